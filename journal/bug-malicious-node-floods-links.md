# One malicious node's batches make honest nodes lose timely bids

**Open.** Seed 39041401 of the simulator found it: 96 timely bids were lost. The checker [excused it](bug-allowances-in-the-checks.md) for a while.

**Cause.** Only the sender of a batch observes the receiver's credit. One node of four pushed every upload to every peer, on slow links with a buffer of 10 s.
Honest announcements queued behind those batches and missed the expiry. The bids had no receipt, and were refused as `not_recorded_before_close`.

**Tried.** A receiver counted each peer's pushes after it had withdrawn its credit, and stopped reading the bulk connection of one that went on. That limits a lasting flood, but the test below
still failed, and it is not merged. Whoever has a connection can send a whole TCP window before the receiver reads a byte, so the simulated link still carried the pushes. That window is at least 2 MB, or 7 s on the test's links.
A smaller one would leave the control connection, the API and packets outside any connection. The queue is in a router before the node, so only the operator can bound it,
with fair queueing or a buffer shorter than `grace`.

**Expected failure:** `known_issue_malicious_node_floods_the_links` in `tally-sim`. With a `grace` of 1 s, 4 of 4 seeds lost bids.
