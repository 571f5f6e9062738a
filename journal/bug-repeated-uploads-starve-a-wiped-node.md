# Repeated uploads kept a node with an empty disk from catching up

**Found by** the simulator: seed 70002344 violates P7 on `1a77ee8` and `41c5dbf`.

**How it showed.** Of four nodes on links of 400 kB/s, two restart with empty data directories 0.3 s before the close, and a third is cut off. The result lacks bids that the fourth admitted in time.
The only peer that had heard their announcements needed 22 s to get the manifest, and the drain had ended by then.

**Cause.** That peer answered uploads with `recovering`, and clients that could upload to no other node repeated them every second, for 17 s after the close.
Those 9 MB kept a queue of 5 s on its link, and each fetch of a record waited in it. `recovering` also made a client forget that another node had answered `closing`.
The first guess, that the node should store batches before it has the manifest, was wrong: they would have waited in the same queue.

**Fix.** After the deadline a client treats `recovering` like `closing`. It asks, and uploads again only to a node that admits items.

**Cost.** After an extension that the client has not seen, or in a claim period that an outage has prolonged, an upload that meets a recovering node is repeated up to about a second later.

**Test.** `upload_after_the_deadline_is_repeated_only_once_a_node_admits_items` in `tally-client`. The seed passes on `41c5dbf` with only this fix.
Later changes have shifted that seed, and no simulated scenario or run of node processes repeats it.

**Limit.** Only the client changed. Clients of earlier releases can still fill such a link, which P7 counts as delay.
