# One malicious node's batches make honest nodes lose timely bids

**Open in part.** Seed 39041401 of the simulator found it: 96 timely bids were lost. The checker [excused it](bug-allowances-in-the-checks.md) for a while.

**Cause.** Only the sender of a batch observed the receiver's credit. One node of four pushed every upload to every peer, on links of 300 kB/s with a buffer of 10 s.
Honest announcements queued behind those batches and missed the expiry. The bids had no receipt, and were refused as `not_recorded_before_close`.

**Fix of a lasting flood.** A receiver counts each peer's pushes from the moment that it withdraws its credit. Beyond what an honest peer can have sent by then,
each batch stops the reading of that peer's bulk connection for 0.5 s more, up to 4 s, so that TCP stops the sender. Dropping the excess would gain nothing, since the link has carried it.
An honest peer whose heartbeats are lost can be paused too. That delays its batches, and not their announcements. In 2,200 simulated scenarios, no honest node was paused.

**Tests.** `only_a_peer_that_keeps_pushing_without_credit_is_paused`, `paused_peer_delivers_control_messages_and_no_batch`.

**That did not fix the seed, and no rule of a receiver can.** Whoever has a connection can send a whole TCP window before the receiver reads a byte. That is at least 2 MB here, which the closing burst
[needs](closing-burst.md), and takes 7 s on the seed's links. A smaller window would leave the control connection, any number of connections to the API, and packets outside any connection.
The queue is in a router before the node, so only the operator can bound it, with fair queueing or a buffer shorter than `grace`.

**Expected failure:** `known_issue_malicious_node_floods_the_links` in `tally-sim`.
