# One failed read made a node overwrite its archive plan

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** After one `EMFILE` at a start, the complete plan was replaced by one without batches, and the archive was no longer served.

**Cause.** Backfill took the error for a missing plan. Opening a round, building standings, the markers and the succession keys had the same mistake.

**Fix.** Each returns the error. Documents are stored only after a successful read has shown that there are none.

**Test.** `documents_do_not_replace_a_plan_that_cannot_be_read`.
