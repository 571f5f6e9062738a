# Nodes whose reads had stalled kept their clients waiting

A model suspected it after [the fix for stalled writes](bug-stalled-disks-count-as-available.md), and another showed it on 21 node processes.

**How it showed.** On 7 nodes, reads of the data directory never returned, while writes worked. In 2 of 6 replays of 3,000 bids, some bids had no verdict until 18 and 27 s after the result, against a limit of 12 s.
The slowest receipt of a run took 2.8 to 43 s, and 0.2 s without the fault. No bid was lost. Five single carriers' commands all worked, also for the ended round.

**Cause.** Only writes were timed. A node whose worker waits for a read executes nothing, but its heartbeats and syncs go on. So it holds its clients' queries, and seven such nodes can certify their own delay. The clients' steps were not traced.

**Fix.** The host times the current round's reads. Once they have waited 2 s without one finishing, the data directory is stalled, as for writes: the node sends its clients to others, and counts as unavailable for a hold. After 5 s, the status and `/ready` say so.
In 10 replays, no promise was broken, and the slowest receipt took 0.7 to 8.2 s. All runs shared a machine with a load average of 30 to 80.

**Cost.** Two locks of a mutex per read. Reads of ended rounds are not timed, since clients fail over from those.

**Tests.** `waiting_client_is_told_once_the_reads_of_the_node_stall` in `tally-replica`, and `read_is_overdue_only_while_it_runs` in `tally-node`. The simulator has no such fault.
