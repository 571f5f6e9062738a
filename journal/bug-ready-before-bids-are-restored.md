# `/ready` passed before the round's bids were restored

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** On a slow link, a node with a new disk was ready with none of the receipted bids. In one of 51 runs with two nodes, the next disk was replaced in that window, and all 15 bids were lost.
After a 7 s partition at its start, a node was ready throughout its restoration.

**Cause.** Two blocks that had just arrived were excused as the normal lag, but in a catch-up every block has just arrived. And the timeout that lets a node vote below the reported height also ended its recovery in the status.

**Fix.** The status, `/ready` and a carrier's list of submissions wait for the height that the peers reported, and no block up to it is excused. The node's duties still start after the timeout, since waiting for a block that only failed nodes hold could block a bare quorum.

**Test.** Those of `consensus/recovery.rs`.
