# Nodes without their bulk connections kept their clients

A model found it on 21 node processes. `08fd9ab` has it too.

**How it showed.** The bulk connections between 7 nodes and the others stalled, while their control connections worked. Of 60 commands that started up to 35 s before the close, 9 to 11 lost their bids, without a hold.

**Cause.** Only heartbeats decided whether a node was isolated. So the 7 certified their growing delay, and clients waited for twice that.

**Fix.** Once a peer's bulk channel has had no connection for 1 s, the transport marks its heartbeats as those of a peer that does not hear this node. It is then unreachable for isolation, quorums and holds.
Closing the control connection was rejected, since the peer's votes are still of use.

**Cost.** None known. A stalled connection takes 5 s to fail, so a stall that starts in the last 6 s is not detected in time.

**Test.** `peer_without_a_bulk_connection_is_unreachable` in `tally-node`.
