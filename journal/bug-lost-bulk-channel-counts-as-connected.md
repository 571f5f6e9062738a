# Nodes without their bulk connections kept their clients

A model found it on 21 node processes. `08fd9ab` has it too.

**How it showed.** The bulk connections between 7 nodes and the others stalled, while their control connections worked. Of 60 commands that started up to 35 s before the close, 9 to 11 lost their bids, without a hold.

**Cause.** Only heartbeats decided whether a node was isolated. So the 7 certified their growing delay, and clients waited for twice that.

**Fix.** Once a peer's bulk channel has had no connection for 1 s, the transport marks its heartbeats. It then does not count for isolation and holds.
The first version also took it out of quorums. Another model showed that, with 14 or 15 running nodes, a few lost links then blocked the round until their repair.
Closing the control connection was rejected, since the peer's votes are still of use.

**Cost.** None known.

**Still open.** A stalled connection takes 5 s to fail, so a stall that starts in the last 6 s is not detected in time. Then 10 to 13 of 60 commands lost their bids, and 15 with `08fd9ab`.
To a client it looks like an overload, in which [further questions](bug-censors-in-an-overload.md) do harm. The expected failure is `known_issue_undetected_bulk_stall_keeps_clients` in `tally-sim`.

**Test.** `peer_without_a_bulk_connection_is_reported_and_stays_a_voter` in `tally-node`.
