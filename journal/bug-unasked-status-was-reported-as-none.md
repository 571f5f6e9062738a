# Commands reported what they had not read

**Found.** A model found it while testing the commands on node processes. `lanes --round` printed no withdrawn lanes and the
original close. `submit` of prepared bids did not warn of a withdrawal. `status`, `verify` and `verify --receipts` exited
with 0 for a cancelled round whose ending no node served, and the last called a late void a cancellation.

**Cause.** A missing status or ending was treated as an empty one.

**Fix.** `lanes` reads the status, and prints `null` without one. `submit` warns after its upload. An unknown ending gives
exit code 3, unless `--offline` is given or no node answers. The first version lacked that second
exception, and an existing test of offline use caught it. A certified result shows that a round was not cancelled.

**Test.** `saved_round_hides_no_amendment_and_is_not_assumed_to_run` and
`void_after_shares_are_released_is_late_and_says_so`.
