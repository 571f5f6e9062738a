# A slow sync made the announcement of a timely batch late

A model found it while testing node processes, on `08fd9ab`.

**How it showed.** With syncs of 0.4 to 0.5 s on five nodes, 20 to 80 of 1,300 bids were lost that had been acknowledged before the close.

**Cause.** Only the acknowledgement announced a batch that was not pushed, and it waits for up to two groups of five syncs.

**Fix.** From 8 s before the deadline, a batch that is not synced after 200 ms is announced by an `Offer`, which now makes it timely. Earlier builds ignore such an offer.

**Cost.** If the origin then crashes, the drain waits 10 quiet periods for the batch.

**Test.** `batch_is_announced_in_time_although_its_sync_ends_after_the_expiry` in the simulator.
