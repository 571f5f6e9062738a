# Peers did not fetch the batches that a node with a stalled disk announced

A model found it on node processes, while testing the fix for [stalled disks](bug-stalled-disks-count-as-available.md).

**How it showed.** The data disks of 2 of 7 nodes stalled from 1.5 s before the close until 40 s after it. Three runs lost 30 to 60 of 750 bids, without a hold. None had a receipt.
`08fd9ab` lost 35 to 60. The set closed after 22.3 s instead of 2.3 s, since the drain waited for those batches.

**Cause.** A batch without push credit is only announced before its sync. `Mempool::handle_offer` expected it, but the fetcher ignored an origin that had not acknowledged it.

**Fix.** The announcing origin counts as a holder, though not as an acknowledgement, and serves the batch from memory. A peer first waits two periods, since the batch may have been pushed.

**Cost.** A push that takes longer than that can be requested as well.

**Test.** `announced_batches_of_a_stalled_disk_are_counted` in `tally-sim`. In one run each on processes, all 1,440 bids counted instead of 1,391, and the result took 2.2 s instead of 22.2 s.
