# The restarted Python example did not claim after a duplicate

**Found** by a model on four node processes. Another device had bid on one lane, so that bid of the example was a duplicate. Restarted while it waited for the result,
the example exited, and its accepted bid on another lane ended `not_claimed`.

**Cause.** The first run had recovered the other device's price into the saved bids. The continued run passed its sheet again, `submit` refused it for contradicting that price, and the example took this as final.

**Fix.** A continued run leaves the lanes with a sent bid out of its sheet. If none remains, it runs `recover` for the missing answers.

**What failed.** The first fix put the saved prices into the sheet. Another model showed that this confirmed a thief's bids, so that they were declared, and that a decoy still stopped the run.

**Test.** `python_example_bids_reconciles_receipts_and_reads_awards`, which now has such a duplicate, and requires that it stays unconfirmed.
