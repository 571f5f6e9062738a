# Nodes without their bulk connections kept their clients

A model found it on 21 node processes. `08fd9ab` has it too.

**How it showed.** The bulk connections between 7 nodes and the others stalled, while their control connections worked. Of 60 commands that started up to 35 s before the close, 9 to 11 lost their bids, without a hold.

**Cause.** Only heartbeats decided whether a node was isolated. So the 7 certified their growing delay, and clients waited for twice that.

**Fix.** Once a peer's bulk channel has had no connection for 1 s, the transport marks its heartbeats. It then does not count for isolation and holds.
The first version also took it out of quorums. Another model showed that, with 14 or 15 running nodes, a few lost links then blocked the round until their repair.
Closing the control connection was rejected, since the peer's votes are still of use.

**Cost.** None known.

**Second fix.** A stalled connection takes 5 s to fail, and one that reconnects never counts as down. The 7 then certified their own delay. A node now relays only a delay that 8 nodes have.
With a stall from 6 s before the close, 6 of 60 commands lost their bids, against 10 to 13 before. With a path MTU black hole it was 3, against 7. That is one run each.
Its test is `delay_is_certified_by_a_blocking_minority_of_current_measurements`.

**What remained.** A simulated trace showed why some remain: the other nodes are then exactly a quorum, and have a true delay of 1 to 2 s. To a client that is an overload, in which [further questions](bug-censors-in-an-overload.md) do harm.
A node could call itself isolated once its requests for batches time out. So would every node whose link is full, and its clients would then ask 14 nodes each, so that was not built.
With [arrival certificates](arrival-certificates.md) those clients ask again after the deadline, and the 16 seeds of `undetected_bulk_stall_loses_no_bid` pass.

**Test.** `peer_without_a_bulk_connection_is_reported_and_stays_a_voter` in `tally-node`.
