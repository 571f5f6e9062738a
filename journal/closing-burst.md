# The sustained rate, after verification became cheaper

Runs are on 21 virtual machines in three sites at 30 to 80 ms, as in [the earlier passes](node-throughput.md). Their
vCPUs are hyperthreads on shared hosts, and their network is a tunnel on those vCPUs. Submissions have 20 bids on
average. A figure is that of the worst load generator in **one run** of 12 to 14 s, unless stated. Runs in one table
row used the same machines, one after the other, with the change behind a switch. The hosts' other work moves a p99 near
saturation by a factor of two, so only larger differences, and the shape of the per-second series, mean anything.

## Roofline

Percent of one vCPU, as the mean of 21 nodes:

| | Workers | Tunnel | Node's other threads | Stolen | Idle | Packets each way |
|---|---|---|---|---|---|---|
| 2 vCPUs, 6,300 bids/s, version 0.1.0 | 80 | 50 | 21 | 10 | 40 | 1,500/s |
| 2 vCPUs, 10,000 bids/s | 79 | 57 | 25 | 15 | 24 | 1,750/s |
| 8 vCPUs, 50,000 bids/s | 387 | 162 | 78 | 13 | 171 | 5,400/s |
| 8 vCPUs, 56,000 bids/s | 433 | 151 | 83 | 13 | 129 | 5,800/s |

| Resource | Per bid | Limit on 2 vCPUs | Limit on 8 vCPUs |
|---|---|---|---|
| Multiplier ports: about 190 vector additions and 76 hinted points | 14 µs of a core | 70,000/s | 280,000/s |
| Workers as built, on a busy hyperthread, with screening, totals and interrupts | 77 µs, and 127 in version 0.1.0 | 26,000/s | 104,000/s |
| The same, with the host, the tunnel and its fixed cost | | About 11,000/s | About 66,000/s |
| The tunnel's throughput, 180 to 200 MB/s on the slower machines | 3,552 bytes with hints | | 51,000 to 56,000/s |
| Disk, 248 MB/s | 3,552 bytes | 70,000/s | 70,000/s |

So on 2 vCPUs the limit is still CPU, of which the node's own threads have only half. On 8 vCPUs it is now the network:
nodes fall behind with two vCPUs idle. An idle committee already costs 15 to 20% of a vCPU in the tunnel, for 400
packets a second.

## Each change

| Change | Load | Before | After |
|---|---|---|---|
| [Hints](decompression-hints.md) in batches | 2 vCPUs, 10,000/s | Workers 96% | 77% |
| Batch signature checks, and no second check of screened bids, together | The same | Workers 80.4% | 78.1% |
| Small submissions grouped for 100 ms instead of 20 | The same | Idle 24%, screening 2.0 s, p50 528 ms | 28%, 1.5 s, 545 ms |
| The same for 60 ms; 50 was chosen | 2 vCPUs, 11,000/s | p99 2,765 ms | 1,374 ms; an earlier pair showed no gain |
| The broadcast window starts only after a congestion | 8 vCPUs, 50,000/s, last 5 s | p50 720 to 790, p99 1,130 to 1,380 ms | 510 to 610, 650 to 820 ms |
| The receive window opens at once | 8 vCPUs, 50,000/s from idle, two pairs | p99 1,607 and 2,103 ms | 1,222 and 1,144 ms |

**The last five seconds.** Every run's latency stepped up exactly 5 s before the close. I first blamed the clients' hedging
and then real congestion. The [broadcast window](overload-at-close.md) treated a batch as delayed if the clock had advanced
since it was queued. Since screening, a batch is queued while an event is handled and sent in the following poll, with
a later clock reading. So every node ran stop-and-wait from an empty window. The simulator gives both the same time, and
could not show it. The window now counts the batches that it has itself kept back.

**The ramp from idle.** The earlier guess was slow start or first touches of memory. It was the receive window: Linux starts at
128 KiB and widens it only after it has limited the sender, and 20 links need 700 KB each. Raising and resetting `SO_RCVLOWAT`
widens the buffer without ending its autotuning. Only authenticated connections for batches get it. The first two seconds are still
the slowest, at about 1.2 s; clients' connections are not widened, since anybody can open one.

**The tail at 10,000 bids/s** was not CPU. With a p50 of 510 ms, the p99 was 1.4 to 2.2 s, and 830 ms for small submissions.
Slow nodes paced their carriers' larger uploads by their own backlog. [The pacer](fleet-uploads.md) now follows the committee.

## Tried, and not kept

| Idea | Result |
|---|---|
| CUBIC instead of the machines' BBR | It looked decisive: a p99 of 1.6 s against 4.3 and 10.9. But that run also had the wider receive window. Separated, CUBIC gave 1,493 ms against 1,607, and with the window 1,547 and 1,160 against 1,222. |
| Reads every 10 ms, syncs every 100 ms and 70 ms more between blocks | 4% of a vCPU less in the node and the tunnel, the same number of packets, and 75 ms more at the median. |
| Reads every 8 ms and syncs every 100 ms | At 11,000/s a p99 of 1,095 ms against 1,374, and at half that rate 65 ms more at the median. Ordinary load matters more. |
| Import a block's outcomes after 120 ms instead of 300 | No difference in two pairs. |
| No hints on disk | Its one run, without the wider window, could not be told from the others. |

I expected the tunnel's cost to follow packets, and fewer batches to cut it. Five times the grouping interval removed 3% of the
packets: batches already fill their segments, and the rest are votes and acknowledgements.

## Full links

A node that is short of CPU delays receipts, and counts every bid. A node that is short of bandwidth does worse. With each
machine capped at 185 Mbit/s in one queue, and 6,500 bids/s for 20 s, which is 185 Mbit/s with hints:

| Build | Received by a node; 520 MB are needed | p99 | Result | On-time bids refused as late, of 146,000 |
|---|---|---|---|---|
| Version 0.1.0, at 6,300 bids/s | 1,418 MB | 46 s | 56 s | 1,043 |
| Hints for every peer | 1,191 MB | 44 s | 41 s | 453 |
| [Peers decline hints](decompression-hints.md) | 1,001 MB | 26 s | 30 s | 311 |
| Also, overdue batches count as late | 835 MB | 24 s | 26 s | 202 |

The third build also collapsed at 5,000 bids/s, 77% of the cap, with a p99 of 18 s and 170 late bids.

Nodes fetch a batch that trails its first acknowledgement, and wait longer when batches have been late. But a batch that
had become overdue gave no sample, or one of zero if a fetched copy had overtaken it. So the measure fell when the links
were fullest. That is fixed, and **the collapse is not**: a node still receives 1.6 times what it needs, and clients'
uploads share the full link. The likely remedy is the broadcast window throughout the round, and not only near the deadline.
It is not built. Operators need bandwidth well above the peak's 3.6 kB a bid each way.

## Where it ended up

One run each, for 30 s after 5 s at half the rate. The hosts were busier than in the runs above, and the 8-vCPU machines were others.

| vCPUs | Bids/s | p50, ms | p99, ms | On-time bids refused as late |
|---|---|---|---|---|
| 2 | 6,300 | 413; version 0.1.0 had 417 | 710; 770 | 0 |
| 2 | 9,000 | 496 | 811 | 0 |
| 2 | 10,000 | 495 | 751 | 0 |
| 2 | 11,000 | 1,078 | 3,461 | 0 |
| 2 | 12,000 | 1,429 | 7,282 | 0 |
| 8 | 47,000, from idle | 589 | 1,721 | 0 |
| 8 | 52,000 | 1,040 | 9,243 | **39,989** of 1,690,000 |
| 8 | 60,000 | 14,561 | 38,431 | **69,392** of 1,950,000 |

I expected the 56,000 bids/s of the short runs, with their p99 of 887 and 952 ms, to hold for 30 s. On these machines 52,000 did
not: latency crept up from the eighth second, with two vCPUs idle. At 47,000, one generator's p99 was under 1 s in all but the first and
last three seconds. **No 8-vCPU run of 30 s met the bound,** and none was run below 47,000.

The late bids are the fault of the previous section. Nodes answered submissions with 503, and the median jumped to 6 s when the
broadcast window began. The likely cause is that batches behind the window count against the 64 MiB that an origin may have without 7
acknowledgements, which is 7 s of its intake. Shorter overloads of an earlier build, 10 s at 50,000 and 13 s at 58,000, had a p99 of 9 to
11 s and no late bid. Whether the length or a later change makes the difference was not separated.
