# Peers do not fetch the batches that a node with a stalled disk announces

**Open.** A model found it on node processes, while testing the fix for [stalled disks](bug-stalled-disks-count-as-available.md).

**How it showed.** The data disks of 2 of 7 nodes stalled from 1.5 s before the close until 40 s after it. Three runs lost 30 to 60 of 750 bids, without a hold. None had a receipt.
`08fd9ab` lost 35 to 60. The set now closes after 22.3 s instead of 2.3 s, since the drain waits for those batches.

**Cause, from reading the code.** A batch without push credit is only announced before its sync. `Mempool::handle_offer` expects it, but the fetcher ignores an origin that is not a holder, so no peer requests it.

**Fix to try.** Let the fetcher request a batch from its announcing origin, without counting an acknowledgement. The origin can serve it from `Pusher::cache`. It was not attempted.

**Expected failure:** `known_issue_announced_batches_of_a_stalled_disk_are_lost` in `tally-sim`.
