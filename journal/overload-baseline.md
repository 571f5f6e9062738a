# Overload: the checks, and the baseline of 0.2.0

## The problem

Under overload a replay printed "Every checked promise held" while tens of thousands of timely bids were missing. P7 applies to a bid
that *reached* a node, and these were never read. Every workload also had one of three fixed shapes, and the design had been tuned to them.

| Question | Rejected | Chosen |
|---|---|---|
| What is timely? | An acknowledgement by a node: that is what an overloaded system withholds | The workload and the uplink alone: the upload can end 1 s before the close, after the carrier's earlier ones |
| What excuses a loss? | The faults in force, as for P7 | Only a hold, which lets the exchange extend |
| What is a backlog? | Any waiting row: a few slow uploads would make the offered rate look like the capacity | At least a mean second's rows, each waiting for a whole second after its upload |
| How is a local link limited? | One queue in front of the 4 MiB window: it would hold minutes of traffic. Reading while a bounded queue has room: the first connections in the table would starve the others. | Each connection queues 16 KiB at a time, and the proxies' receive buffers are small, so that the sender sees the limit |

The rejected options were not measured. 2 MB through a limit of 40 Mbit/s took 0.47 to 0.50 s with the test's start, of which the limit is 0.40 s.
A row without a verdict after the result was already a violation; it now has a test for a committee on other machines.

## 0.2.0 on separate machines

21 machines with 2 vCPUs and AVX-512 IFMA, in three sites: 30 ms within one, and 55, 55 and 80 ms between them. The vCPUs also run the network's tunnel.
18 generators on three machines with 8 vCPUs ran `--clients separate --uplink-kbit 1000-50000 --outage-hold-ms 5000 --skip-archive`, with
0.2.0's client and the new checks. **Each row is one run,** of seed 1. *Lost* is `crowd.timely_uncounted`, the p99 is beyond the upload in the
worst 10 s, and the result is the first node's report of it. The backlog's rate omits seconds without a quorum.

| Load | Lost | No verdict | p99, s | Result, s | Sent / payload | Connections a page | Receipts/s in a backlog | Generator lag p99, s |
|---|---|---|---|---|---|---|---|---|
| A full round at 4,700 bids/s | 0 | 0 | 0.61 | 6.7 | 1.06 | 2.1 | | 0.00 |
| Four bursts of 10 s at 12,000 to 20,000 bids/s | 181,835 | 0 | 206 | 76 | 4.8 | 46 | 2,938 for 200 s | 3.5 |
| Five bursts at 8,000 to 14,000; 4 nodes starved of CPU, and 4 repeatedly | 135,516 | 11 | 194 | 101 | 4.4 | 43 | 2,970 for 203 s | 2.4 |
| The same bursts; 7 nodes restart repeatedly | 164,346 | 0 | 218 | 97 | 5.5 | 52 | 2,668 for 217 s | 1.3 |
| The full round; all die at −44 s, 13 restart at once and 8 at +8 s | 16,705 | 0 | 96 | 54 | 3.3 | 16 | 4,080 for 44 s | 0.01 |
| The full round; all are down from −9 to −0.7 s | 35,303, **held** | 0 | 25 | 16 | 1.3 | 5.5 | | 0.03 |
| The full round, on links of 175 Mbit/s | 117,424 | 40,923 | 303 | 126 | 5.5 | 52 | 1,824 for 352 s | 9.3 |
| 10,000 bids/s for 30 s | 2,199 | 0 | 33 | 26 | 1.8 | 11 | 6,071 for 45 s | 0.02 |
| 50 s at 4,700 bids/s, 40,000 pages; 7 nodes killed at −20 s | 0 | 0 | 1.5 | 8.9 | 1.06 | 1.7 | | 0.01 |
| The same; a rolling restart, three at a time for 2 s | 0 | 0 | 1.3 | 6.3 | 1.09 | 2.7 | | 0.01 |

- The bursty rows have 800,000 bids in 120 s: `--shape bursts --bursts 4 --burst-ms 10000 --burst-rate 12000-20000`, and `--bursts 5 --burst-ms 4000-10000
  --burst-rate 8000-14000`. Their mean of 6,700 bids/s is above what 0.2.0 serves once it is in trouble, so it never recovers from the first burst.
- **In the four rows with a lag above 1 s, the clients' retries also saturated the generators.** Those figures show the collapse, and do not measure it exactly.
- On the limited links, 3 of the 18 generators gave up before they saw the result. Nearly all rows without a verdict are theirs, and count as lost although some may be counted.
- The outage at the close was held, so it is no violation. The partial restart was not.
- Not run: 47,000 bids/s on 8 vCPUs, CPU starvation of all nodes at the close, the rising load, the split, floods and fleets.

| The median node in the last 20 s | Full round | Four bursts | Partial restart | 10,000 bids/s |
|---|---|---|---|---|
| Percent of a vCPU: workers, tunnel, API, replica, peers | 38, 27, 11, 10, 8 | 38, 47, 26, 11, 7 | 26, 47, 35, 10, 8 | 35, 41, 24, 9, 14 |
| Idle; stolen by the host | 79; 2 | 4; 31 | 0; 32 | 1; 33 |
| New connections a second | 21 | 442 | 464 | 215 |
| TCP segments received a second | 8,000 | 18,700 | 20,500 | 15,000 |
| Mbit/s received | 138 | 142 | 171 | 291 |
| The highest peak memory of any node, MiB | 705 | 2,099 | 1,601 | |

Stolen time rose with the load in every saturated run, so a busy machine of this kind has about 1.7 vCPUs, not 2. At 10,000 bids/s the workers
got no more CPU than at 4,700, and receipts rose from about 3,600 to 12,000 a second once the uploads had ended.

## 0.2.0 on one machine

`benchmarks/overloads`, with 10 nodes on a busy machine with 32 cores. One run each.

| Setting | Seed | Mbit/s | Lost | p99, s | Result, s | Sent / payload | Connections a page |
|---|---|---|---|---|---|---|---|
| The defaults | 1 | 44 | 0 | 15 | 11 | 1.8 | 6.2 |
| | 2 | 50 | 0 | 13 | 10 | 1.7 | 5.7 |
| `NODE_CORES=0-1 RATE=1500` | 3 | 102 | 2 | 30 | 36 | 1.4 | 7.9 |
| | 4 | 103 | 16,196 | 78 | 48 | 2.5 | 10.5 |
| | 5 | 80 | 15 | 42 | 30 | 1.9 | 8.7 |
| | 6 | 98 | 9,211, **held** | 88 | 46 | 2.4 | 9.3 |

I expected the limited links alone to lose bids. In 30 s they only multiplied the uploads; the losses came once the nodes were also short of CPU.
