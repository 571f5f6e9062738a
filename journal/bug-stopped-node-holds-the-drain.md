# A stopped node's batch held the close for 20 s after the backlog

**Found** on 21 machines. Five nodes were killed 2 s before the close of Last-second. No bid was lost, and half of the nodes had decided every bid 20.7 s after the close, but the set was closed at 40.7 s.

**Cause.** The drain awaits the announced batches of a peer that stopped near the deadline, for `max_drain`. That timeout restarted with every batch from any other peer.

**Fix.** Each peer has its own timeout, from the start of the drain or from when it was last live. After it, a batch that only such peers have is neither awaited nor counted as unordered, so no further quiet period follows the backlog.
In the simulator, with a `grace` of 1 s and a backlog of 12.3 s, the first shares left 13.2 s after the close instead of 22.9 s. It was not measured on machines.

**Cost.** A node that returns later than `max_drain` after the expiry no longer gets its bids in, although the others' backlog kept the set open until shortly before. P7 does not cover it.

**Not taken.** Awaiting a peer that stopped before the deadline for only two quiet periods. A node cannot tell whether that peer's clients have uploaded elsewhere, since a batch's id does not show its submissions. So without a backlog, such a batch still
delays the close by `max_drain`: to 22 s by default. [Announcements that name their submissions](arrival-certificates.md) now end the wait as soon as those are ordered.

**Tests.** `backlog_does_not_prolong_the_wait_for_a_stopped_node` fails without the fix. `node_that_stops_during_the_drain_is_awaited_from_then_on` fails if the timeout runs from the start of the drain for every peer. Its first two versions did not, since the node had nothing left to deliver.
