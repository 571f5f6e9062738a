# A test killed nodes before they had stored the round

**Found by** a full CI run. `restarted_nodes_take_bids_and_serve_documents_without_a_quorum` got an outage hold instead of a result, and did so again in 1 of 40 parallel runs.

**Cause.** The test killed all four nodes as soon as `create` returned, about 100 ms after the round opened. `create` needs only one node that has the round.
A node that restarts without an uptime record cannot know when the round opened, so it counts the whole last two minutes as downtime. The test's round is
40 s long and leaves only two nodes running, so one such node causes a hold. That is the specified behaviour: a lost record can only delay the seal.

The failing run itself was not traced, since 80 runs with tracing passed. The evidence is indirect:

- In 2 of 240 traced starts, a node was killed before it had opened the set.
- Deleting one node's uptime log at that point gives the same error.
- The other suspect, slow restarts, gave at most 2 s of downtime in those 80 runs at a load average of 144. An outage needs 10 s.

**Fix.** The test waits until both remaining nodes have written two uptime records. Its faults, times and assertions are the same.
