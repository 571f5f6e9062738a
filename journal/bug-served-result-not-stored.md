# A served result was gone after a restart

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** All nodes were killed just after one had served the result. Restarted without a quorum, they said that the round had no result yet.

**Cause.** The result was stored only with the archive plan, which waits until the node has verified the shares of its peers' chunks.

**Fix.** The result is first stored as a plan without records, and is served only once that is synced.
The first version kept the key shares of a node that restarted with only that plan, which seed 1614 of the simulator showed. Any stored result now erases them.

**Cost.** The result waits for one write and sync, and a round of several chunks writes it once more.

**Test.** The simulator now checks in every run that a node's disk has the result that it serves. `nodes_take_chunks_from_their_peers` has the case of several chunks.
