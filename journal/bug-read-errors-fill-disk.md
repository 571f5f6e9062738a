# Read errors filled the disk

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** With failing reads and working writes, a node's segments grew from 1.6 to 52 MB in 10 idle seconds, and it stayed ready.

**Cause.** An unreadable batch was fetched and appended again without a limit.

**Fix.** A batch that is stored again is read back after its sync. If that fails, the node exits with 1.

**Test.** `batch_that_is_unreadable_after_it_was_stored_again_fails_the_writer`.
