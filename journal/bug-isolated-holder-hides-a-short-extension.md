# After the deadline, a client waits at a cut-off node and misses a short extension

**Open.** A model found it on four node processes. One node was cut off and stored the bids of 24 carriers, and the others were down from 4 s before the close to 40 s after it.
The exchange then extended the held round by 15 s. In three runs, 2 to 10 carriers ended `not_recorded_before_close`. With that node stopped instead, all uploaded within 3 s.
With 15 s of a claim period left after such an outage, 1 of 32 carriers lost declarations.

**Cause.** A cut-off node learns of no extension. Once it stops admitting items, the client's questions to other nodes back off to 32 s, and one that fails at a stopped node uses up its turn.
An extension by minutes loses nothing.

**What failed.** Keeping the interval at 3 s while an isolated node is polled, whether or not it admits items. With seven isolated nodes of 21, the longest delay in the client's model fell only from 27 s to 18 s,
against 5 s if they are stopped, since each of them uses up a turn too. It would also multiply the queries of every undecided submission by ten throughout such an outage, so it was not kept.

**Test.** The expected failure `known_issue_isolated_holder_delays_an_upload_after_an_extension`.
