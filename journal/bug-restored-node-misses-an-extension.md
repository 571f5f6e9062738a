# A restored node declined bids during an extension

Seed 41036437 of the simulator found it: 32 bids were lost. The checker [excused it](bug-allowances-in-the-checks.md) without a time limit.

**Cause.** A node whose data directory was from before an extension learned the new close from 7 peers' heartbeats, or from its log once it had verified the dealings
again. If it reached fewer informed peers and its workers were slow, it declined bids after the first close.

**Fix.** One peer's committed blocks already prove the extension. While a node catches up, it looks past the dealings for an ordered extension that a quorum's approvals follow, and admits
bids until that close. Believing one heartbeat, or approvals that are not ordered, would let malicious nodes make it admit late bids. If the set was closed before the last approval, nothing that it admits counts.

**Test.** `restored_nodes_find_an_extension_in_the_log_of_one_peer` in the simulator, which can stall a node's workers.
