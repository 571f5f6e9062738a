# A node with a stalled data disk kept its key share

A model found it by testing node processes, in 2 of 2 runs. The share was still in the healthy key directory 15 s after the end of the round.

**Cause.** A node erases its secrets when it has the certified result. It counts an endorsement only once that is synced to the data directory, and it left a round only
after a sync of that directory.

**Fix.** While that directory is stalled, a node erases once the signed statuses of a weak quorum are past decryption. It also erases at a checkpoint, before it waits for the disk.
Counting endorsements on arrival was rejected: a node stops fetching records while its disk is behind, and a cancellation has none.

**Limit.** A node that starts while its data disk hangs cannot open its round, and is as good as down.

**Test:** `node_with_a_stalled_data_disk_erases_its_key_share` in `tally-sim`.
