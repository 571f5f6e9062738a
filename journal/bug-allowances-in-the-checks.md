# Allowances in the checks excused lost bids

**Found by** a model that reviewed every change of the fault tests between 0.2.0 and 0.3.0. It reverted each allowance, and planted bugs.

**Cause.** When a rare seed failed for a reason that was understood, the checker was changed to expect it. Three such allowances excused real
losses, and others were wider than their reasons. One slow link left P7 with 0 cases for 4,391 timely bids.

| Allowance | Now |
|---|---|
| A malicious node's batches counted as link delay | Removed. The [flood](bug-malicious-node-floods-links.md) is an open bug. |
| A node could forget an extension for any time | Any node must know an extension after 4 s of connection to a peer that knows it. [One case](bug-restored-node-misses-an-extension.md) was a bug. |
| A clock kept any lead that it had ever had | Removed. The [lead in a split](bug-corrected-clock-keeps-its-lead.md) was a bug. |
| The longest queue of any link added to a wrong clock's error | Only the shortest queue between the node and a peer, since either of them started |
| One node's queue of uploads delayed every link | It delays only that node's links |
| The slowest link extended "around the close" for every group | Only for groups that include its node |
| Data loss counted from a submission's first admission | Removed |
| In an extended round, a node without a quorum was no witness of a timely bid | Removed |
| Clock steps whose time had passed were skipped | They are postponed together |
| Any node's jitter extended the time with a quorum | Only where stale heartbeats on the links with jitter can complete a running node's quorum |
| A verdict had no time limit, if it came before the end of the run | 12 s with a result and a quorum, and no change of the faults |

**Two exceptions are left in that limit.** Before a client reports `late`, it waits up to 30 s for an entry node that is cut off, since
only that node knows whether the bid was in time. The limit for `late` is 30 s longer while a running node has no quorum, and 6 s while a node is stopped.
And the limit starts only when no simulated API is stalled: in an [overload that clients multiply](bug-clients-multiply-an-overload.md), a verdict took 34 s.

The limit failed 3 of the first 2,060 seeds at once, before the [client's polls in a split](bug-no-verdict-in-a-split.md) were fixed. The other changes failed none of them.
With the fixes and all these checks, those 2,060 seeds pass, and so do 1,500 new ones from 81,000,000.

**Not restored.** The client's test of a slow committee allows 7,000 queries, where 0.2.0 allowed 1,000. That client believed one node's report
of a backlog. The present one asks a weak quorum unless the delay is certified.

**A test without its case.** `entry_node_waits_for_the_acknowledgements_of_a_delayed_batch` delayed no batch. It stays, and
`batch_that_leaves_after_the_expiry_keeps_the_set_open_during_a_split` adds busy workers to the same faults. In each of its 6 runs over 500 bids waited at their
entry nodes, and the last reached a quorum after more than 50 s.

**Tests** of the checks themselves: `limited_link_narrows_p7_only_for_the_bid_and_the_node_that_it_delays`, `corrected_clock_excuses_no_timely_bid` and
`verdict_is_due_within_its_timeout_unless_there_is_no_quorum` in `tally-history`.
