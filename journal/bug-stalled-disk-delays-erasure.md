# A node with a stalled data disk keeps its key share

**Open.** A model found it by testing node processes, in 2 of 2 runs. The share was still in the healthy key directory 15 s after the end of the round.

**Cause.** A node erases its secrets when it has the certified result. It counts an endorsement only once that is synced to the data directory, and it leaves a round only
after a sync of that directory. The share is erased when the disk recovers.

**Fix to try.** Count verified endorsements for the erasure on their arrival, and erase at a certified checkpoint before waiting for the data directory. It was not attempted.

**Expected failure:** `known_issue_node_with_a_stalled_data_disk_keeps_its_key_share` in `tally-sim`.
