# A round can block although 14 nodes run

**Open.** A model found the first case by reading, and the simulator confirmed it. A [test](close.md) found the second.

**Too few shares, and no void.** Seven nodes miss key generation, and one of the 14 holders stops before they are repaired. The other 20 close the set. Then 13 holders cannot decrypt
or repair, a closed round cannot be cancelled, and a void needs 8 nodes that state that they have no share. The round waits until the holder returns, with or without its
shares. If its identity is lost too, there is no exit.

*Fix to try:* let the exchange and a quorum of operators void such a round without the eighth statement, always as a late void. That changes the rules of the log
and of the audit, and it lets them discard a result that the absent holder could compute. It was not attempted.

**A committed batch is left only on stopped nodes.** Seven of its 14 holders lose their disks, and the other seven are down. That is beyond the bound of 6
faulty nodes. No fix is possible: the batch may have receipted bids, so the others must wait.

**Expected failure,** of the first case: `known_issue_closed_round_waits_for_one_stopped_holder` in `tally-sim`.
