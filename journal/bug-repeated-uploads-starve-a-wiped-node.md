# Repeated uploads kept a node with an empty disk from catching up

**Found by** the simulator: seed 70002344 violates P7 on `1a77ee8` and `41c5dbf`.

**How it showed.** Of four nodes on links of 400 kB/s, two restart with empty data directories 0.3 s before the close, and a third is cut off. The result lacks bids that the fourth admitted in time.
The only peer that had heard their announcements needed 22 s to get the manifest, and the drain had ended by then.

**Cause.** That peer answered uploads with `recovering`, and clients that could upload to no other node repeated them every second, for 17 s after the close.
Those 9 MB kept a queue of 5 s on its link, and each fetch of a record waited in it.
The first guess, that the node should store batches before it has the manifest, was wrong: they would have waited in the same queue.

**Fix.** A node that has answered `recovering` after the deadline gets a query in place of each further upload, until it admits items.

**What failed.** The first fix treated that answer like `closing`, so the client waited at the node. A model showed on four node processes that a cut-off node then made 12 of 24 carriers miss an extension,
and 3 of 16 lose declarations: it never learns of the later deadline, and the intervals between questions to other nodes grow to 32 s.

**Cost.** One round trip, if such a node admits the items later.

**Tests.** `upload_after_the_deadline_is_repeated_only_once_a_node_admits_items` and `recovering_node_does_not_delay_an_upload_to_the_nodes_that_return` in `tally-client`. The seed passes on `41c5dbf` with only this fix.
Later changes have shifted that seed, and no simulated scenario or run of node processes repeats it.

**Limit.** Only the client changed. Clients of earlier releases can still fill such a link, which P7 counts as delay.
