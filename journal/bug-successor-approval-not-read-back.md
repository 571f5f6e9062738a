# `approve-successor` succeeded before the approval was stored

A model found it by reading release 0.3.0. Without a quorum, the command exited with 0 although `tally node proposals` showed no approval. By reading, a crash just after the command lost it.

**Cause.** The node replies once it has queued the record. [The fix of `node approve`](bug-operator-approval-lost-in-a-restart.md) missed this command.

**Fix.** Both commands wait until the log has the approval, and otherwise exit with 3.

**Test:** `successor_is_not_reported_as_approved_before_the_log_has_that`, on node processes.
