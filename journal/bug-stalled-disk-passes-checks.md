# Stalled disks passed every check

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** With two of four data disks stalled, no bid got a receipt for 75 s, while `/ready` and `tally status --strict` passed.

**Cause.** The checks used only heartbeats and flags of the start, and the histogram counts only finished syncs.

**Fix.** Each writer records when its unsynced group began. After 5 s the status, `/ready`, the margin and an alert show it. It is a field and not a new kind of alarm, since clients of 0.3.0 cannot parse a status with an unknown kind.
Another model found that `/ready` also passed without key shares while the round waited for them. It now tests the same phases as `tally status`.

**Test.** `write_that_is_not_synced_becomes_a_stall` and `node_is_not_ready_with_a_stalled_disk_or_without_a_needed_share`.
