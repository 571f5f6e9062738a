# One malicious node's batches make honest nodes lose timely bids

**Open.** Seed 39041401 of the simulator found it: 96 timely bids were lost. The checker [excused it](bug-allowances-in-the-checks.md) for a while.

**Cause.** Only the sender of a batch observes the receiver's credit. One node of four pushed every upload to every peer, on slow links with a buffer of 10 s.
Honest announcements queued behind those batches and missed the expiry. The bids had no receipt, and were refused as `not_recorded_before_close`.

**Fix to try.** The receiver stops reading a peer's bulk connection beyond the credit that it granted and the batches that it requested, so that TCP's window
stops the sender. That needs the replica's credit in the transport, and back pressure in the simulated links. It was not attempted. Dropping the excess
after its arrival gains nothing, since the link has carried it. A node that ignores TCP's window can be stopped only by the operator's network.

**Expected failure:** `known_issue_malicious_node_floods_the_links` in `tally-sim`. With a `grace` of 1 s, 4 of 4 seeds lost bids.
