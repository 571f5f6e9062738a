# Nodes with stalled disks counted as available

A model found it while testing node processes, on `08fd9ab`.

**How it showed.** With 7 stalled data disks, 12 of 500 bids were lost while 14 nodes issued receipts. With 14 or 21, up to 3,716 of 6,000 were lost with no hold. A hold and a claim period ran out while stalled disks stopped the log.

**Cause.** Liveness rested on heartbeats alone. Seven stalled nodes also certified their own delay.

**Fix.** A directory is *stalled* once writes have waited 2 s without a sync finishing. With either directory stalled, a node's heartbeats say that it is recovering, so it counts for no quorum uptime. For that, the limit is twice the last sync, up to 15 s: with a fixed 2 s, steady syncs of 4 s made a claim period of 20 s last 75 s. With its data directory stalled it also cannot take bids, and answers clients like an [isolated](bug-minority-delay-certificate.md) node. It still admits bids: declining would lose those of a short stall of all disks.

**Cost.** A disk that stalls for 2 s makes its clients ask other nodes. The first 2 s of a stall still count as quorum uptime.

**Test.** `clients_leave_a_weak_quorum_of_nodes_whose_data_disks_stall`, `data_disks_that_stall_across_the_close_hold_the_result` and `claim_period_does_not_run_while_disks_stop_the_log` in the simulator.

**No hold with 14 stalled disks.** The other seven hear their heartbeats, and report no outage. They take the bids, which count once the disks return, so no hold is needed.
With 21 simulated nodes, all 79 timely bids counted in each of three runs. `data_disks_of_a_quorum_that_stall_across_the_close_lose_no_bid` checks that with six.
