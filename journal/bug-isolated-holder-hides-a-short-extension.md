# After the deadline, a client waits at a cut-off node and misses a short extension

**Found** by a model on four node processes. One node was cut off and stored the bids of 24 carriers, and the others were down from 4 s before the close to 40 s after it.
The exchange then extended the held round by 15 s. In three runs, 2 to 10 carriers ended `not_recorded_before_close`. With that node stopped instead, all uploaded within 3 s.
With 15 s of a claim period left after such an outage, 1 of 32 carriers lost declarations.

**Cause.** A cut-off node learns of no extension. Once it stops admitting items, the client's questions to other nodes back off to 32 s, and one that fails at a stopped node uses up its turn.
An extension by minutes loses nothing.

**What failed.** Keeping the interval at 3 s while an isolated node is polled, whether or not it admits items. With seven isolated nodes of 21, the longest delay in the client's model fell only from 27 s to 18 s,
against 5 s if they are stopped, since each of them uses up a turn too. It would also multiply the queries of every undecided submission by ten throughout such an outage, so it was not kept.

**Fix.** After the deadline, a client skips the nodes that have said that they are isolated, as long as the others can be a quorum, and asks those others every 3 s. They are down during such an outage, so no running node gets
more queries. With another random order of the nodes, the old client had asked only isolated ones for 160 s, and timed out.

The first version skipped them even after they had reconnected, and in seed 609 asked only two stopped nodes for 21 s. It now skips them only while its holder, which it polls, says that it is isolated.

**Test.** `isolated_holder_does_not_delay_an_upload_after_an_extension`, which was the expected failure. It was not repeated on node processes.
