# One queue for a broker's transfers

## Problem

In Marketplace with uneven traffic and five killed nodes, brokers lost 3,686 timely bids. Most filled uplinks of 1 to 4 Mbit/s for a minute or more.
I expected the kill to be the cause. But in the committee model such a broker lost nearly as many without a fault.

A transfer waited only for an earlier one that was long by itself. So dozens of small ones shared the uplink, and those that could no longer finish took their share from the timely ones.
And a long one made the next wait for its acknowledgement, which at a busy node left the uplink idle for most of the time.

## The rule

A transfer waits while all earlier ones together need the uplink for over 0.5 s and three reply times.

- **The rate** is that of all acknowledged bytes between the first heartbeat of a transfer and its first acknowledgement. A busy node delays both alike, so its delay is not part of the rate.
- **The reply time** is the shortest to a first heartbeat since the queue was empty. A mean would include the client's own backlog, and so raise itself.

## Options

`cargo bench -p tally-client --bench deadline roker` draws 60 brokers a row. Each fills 1 to 4 Mbit/s for 30 s with transfers of 20 to 100 bids, which could end 2 s before the close. Further transfers follow too late, and are not counted.
The cells are the lost bids of about 165,000. The model is deterministic.

| Limit for the earlier transfers | No fault | 5 paused at -2 s | 5 killed at -2 s | Busy nodes | Busy nodes, and a fast uplink |
|---|---|---|---|---|---|
| Before | 3,923 | 5,036 | 4,653 | 56,814 | 29,685 |
| The old rule, and 1 s in all | 27 | 526 | 150 | 47,458 | 33,833 |
| 2 s in all, or one transfer of over 256 KiB | 262 | 1,580 | 983 | 9,526 | 29,332 |
| 0.5 s and 2 reply times | 0 | 56 | 11 | 8,879 | 0 |
| **0.5 s and 3** | **0** | **61** | **0** | **4,863** | **0** |
| 0.5 s and 5 | 0 | 97 | 20 | 5,281 | 0 |
| 0.5 s and 10 | 0 | 479 | 205 | 6,049 | 0 |

The chosen row was measured with [the entry check](entry-check.md), which was left out. Without that, the kills cost 10 bids. The two busy cases were changed afterwards, in when the stalls and the fast broker's transfers begin.
They now lose 3,669 and 1,236 bids, against 53,342 and 32,435 with the old rule.

The round on separate machines was not repeated.
