# `tally status` showed a replaced committee's round

**Found.** A model found it on 21 node processes, of which one or seven still ran the old committee. With the old file, the first line said "awaiting manifest" while the successor took bids.
The table and the exit code were right.

**Cause.** That line was the median of the nodes of the file's committee, however few.

**Fix.** If a weak quorum runs another committee, it says that the round is unknown.

**Test.** `commands_follow_a_successor_while_a_weak_quorum_runs_the_old_committee`.
