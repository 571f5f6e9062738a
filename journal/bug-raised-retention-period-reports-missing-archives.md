# Deleted rounds counted as missing once the retention period was raised

A model found it by testing node processes, in 2 of 2 runs. After all firms raised `period_days` and restarted together, `tally status --strict` failed for good.

**Cause.** A node derived "expired" from the export and the current period, and kept no record that it had deleted the bids.

**Fix.** Retention writes the `expired` marker, also for rounds that an earlier release has deleted. Within the new period, the node still restores the archive if a peer has it.

Another model found two cases without the marker: the period is raised in the restart that upgrades the node, or the last holder deletes its copy during a restoration. So an archive that no peer has also counts as expired if this node has exported it.

**Tests.** `deleted_archive_stays_expired_after_the_period_is_raised` and `exported_archive_that_no_peer_has_is_expired_within_the_period` in `tally-node`.
