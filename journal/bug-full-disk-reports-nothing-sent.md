# A full disk made submit say that nothing was sent

A model found it while testing the carrier's command against node processes, on `08fd9ab`.

**How it showed.** The disk filled up during the upload. `submit` exited with 2, and all 100 bids counted.

**Cause.** The error of the last save had the default exit code.

**Fix.** It says that everything was sent, and exits with 3.

**Cost.** None known.

**Test.** `failure_to_save_the_answers_is_not_reported_as_nothing_sent`.
