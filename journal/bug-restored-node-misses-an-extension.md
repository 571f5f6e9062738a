# A restored node declines bids during an extension

**Open.** Seed 41036437 of the simulator found it: 32 bids were lost. The checker [excused it](bug-allowances-in-the-checks.md) without a time limit.

**Cause.** A node whose data directory is from before an extension learns the new close from 7 peers' heartbeats, or from its log once it has verified the dealings
again. If it reaches fewer informed peers and its workers are slow, it declines bids after the first close. A client that reaches another node is not affected.

**Fix to try.** Take the extension from one peer. A heartbeat cannot prove it, and believing one peer would let a malicious node make honest nodes admit late bids.
So the peer must send a certificate of the new close, which is a new message between nodes. It was not attempted.

**Expected failure:** `known_issue_restored_nodes_decline_bids_during_an_extension` in `tally-sim`.
