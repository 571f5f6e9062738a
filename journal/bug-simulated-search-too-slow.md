# The simulator slowed a search beyond its own limit

**Found by** seed 44005194, which had no result for 90 s. A model that reviewed the checks found the cause.

**Cause.** So that faults can hit the shared search, the simulator gave each job one walk in any round of under 128 lanes. Two nodes
then needed 95 s for the 64 hard elements of 33 lanes. With the node's default they need 0.3 s. The node has no bug.

**Fix.** A job has one walk for every four lanes. Rounds of 3 lanes are unchanged, and the limit is still 90 s. The seed passed with this change, before
other changes altered its schedule.
