# Deleted rounds counted as missing once the retention period was raised

A model found it by testing node processes, in 2 of 2 runs. After all firms raised `period_days` and restarted together, `tally status --strict` failed for good.

**Cause.** A node derived "expired" from the export and the current period, and kept no record that it had deleted the bids.

**Fix.** Retention writes the `expired` marker, also for rounds that an earlier release has deleted. Within the new period, the node still restores the archive if a peer has it.

**Test.** `deleted_archive_stays_expired_after_the_period_is_raised` in `tally-node`.
