# A client that had left many isolated nodes stayed at the next one

**Found by** the simulator, once it drew [lasting splits](bug-simulator-missed-a-plain-split.md) and gave verdicts a time limit: 10 of 188 such seeds.

**How it showed.** A client's uploads failed at every node but one, which was cut off. Its verdict came up to 31 s after the result, when the split healed.

**Cause.** A client stops leaving isolated nodes once it has left a quorum's worth, since all nodes are then probably alike. That count was never reset,
and a node counted again each time that the client returned to it.

**Fix.** An answer of a node that has a quorum and does not lag resets the count. In an outage of all nodes there is no such answer, so clients stay as quiet as before.

**Test:** `client_that_has_left_many_isolated_nodes_gets_its_verdict_from_the_quorum` in `tally-sim`, which fails without the fix. It was not run on node processes.
