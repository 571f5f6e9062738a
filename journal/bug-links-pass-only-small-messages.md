# Links that pass heartbeats but no batches lost bids without a hold

A model found it on 21 node processes. `08fd9ab` has it too.

**How it showed.** From 20 s before the close to 40 s after it, every peer connection stalled at its first write of over 1,400 bytes, as in a path MTU black hole. All 200 bids of that time were lost.

**Cause.** Connections are established again at once, so heartbeats show a quorum, and the drain times out. The fix for [lost bulk connections](bug-lost-bulk-channel-counts-as-connected.md) does not apply.

**Fix.** The drain's clock also stops while 8 holders of missing timely batches have let a request time out, and have sent nothing since. Every quorum includes one of those, so no working quorum waits for this.
A node that has lost a batch says so, and then does not count. The bids count after the repair, so no hold is needed.

**Rejected.** A bulk connection that has timed out could count as down until it carries a large frame. But an idle link carries none after an ordinary split, which would cause false holds.

**Cost.** The round waits for the repair.

**Test.** `links_that_pass_only_small_messages_lose_no_bid` in `tally-sim`. On node processes, all 300 bids of the case above then counted.

**Still open.** With fewer than 8 such holders the drain times out, since they may be outside the quorum for good. That is the case of [a few nodes](bug-lost-bulk-channel-counts-as-connected.md).
