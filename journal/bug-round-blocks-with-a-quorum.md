# A round can block although 14 nodes run

A model found the first case by reading, and the simulator confirmed it. A [test](close.md) found the second.

**Too few shares, and no void.** Seven nodes miss key generation, and one of the 14 holders stops before they are repaired. The other 20 close the set. Then 13 holders cannot decrypt
or repair, a closed round cannot be cancelled, and a void needs 8 nodes that state that they have no share. The round waits until the holder returns, with or without its
shares. If its identity is lost too, there seemed to be no exit.

*Resolution.* The wait cannot be fixed: 13 shares decrypt nothing, and nodes cannot tell a stopped holder from a lost one. The exit was missing only from the
[runbook](../docs/operators.md#too-few-key-shares): one live holder deletes its share, and so makes the eighth statement. No code changed. A void without that statement was not taken,
since it would break the promise that no round is voided while 14 shares may exist.

**A committed batch is left only on stopped nodes.** Seven of its 14 holders lose their disks, and the other seven are down. That is beyond the bound of 6
faulty nodes. No fix is possible: the batch may have receipted bids, so the others must wait.

**Tests,** of the first case: `round_whose_holder_is_gone_is_voided_once_another_holder_deletes_its_share`, in the simulator and on four node processes. They replace an expected failure
that asked for a void with too few statements.
