# Where a node's time goes

All runs are on 21 virtual machines at 30 to 80 ms. Their vCPUs are hyperthreads on hosts shared with others: two
Ed25519 benchmarks at once ran 1.3 times as fast as one. The verification benchmark, 80 µs a bid on an idle core,
took 90 to 200 µs there. Their network is a tunnel that runs on the machine's own vCPUs. Unless stated, a figure is
one run, so only large differences mean anything.

## Roofline

| Resource, per bid of 3,648 bytes | Cost | Limit on 8 vCPUs | Limit on 2 vCPUs |
|---|---|---|---|
| Multiplier ports | 40 µs of a core | 100,000/s, if they are 4 cores | 25,000/s |
| Verification as built, on a busy hyperthread | about 155 µs | 52,000/s | 13,000/s |
| Disk, 248 MB/s | | 68,000/s | 68,000/s |

## Each change

| Change | Before | After |
|---|---|---|
| The [vector kernel](vector-kernel.md) | 570 µs a bid | 80 µs |
| Acknowledgements and heartbeats leave in the same write as a vote | Tunnel 25 s, network thread 11.5 s and replica 7.7 s of CPU for 50,000 bids | Not measured by itself: the next run also had the kernel and larger submissions |
| Shares are drafted during the grace periods | 4 to 10 s of CPU after the close | The same CPU, of which about 3.5 s on each worker comes before the set is closed. Not measured by itself. |
| Clients avoid nodes whose backlog is above the median, and the data directory syncs at most every 20 ms | 5,000 bids/s on 2 vCPUs: p50 1,270 ms, p99 2,280 to 2,550 | p50 520 ms, p99 850 to 900. The writer's CPU fell from 0.9 to 0.5 s. The two went in together. |
| [No fetch of batches that are only queued](overload-at-close.md) | 2.3 bytes received per byte stored, under overload | 1.2 to 1.4 |

**Acknowledgements with votes.** I had set a 10 ms acknowledgement interval to keep latency low. It was the largest
source of packets, and bought nothing: under load the next leader cannot propose before it has 14 precommits, so an
acknowledgement that leaves earlier than the precommit just waits at the leader.

**Steering.** A receipt needs the 14 fastest nodes, and also the entry node, which verifies before it answers. With
clients spread evenly, the slowest machine set the p99. It also sends 20 copies of what it admits, so steering clients
away helps it twice.

## Wrong guesses

- I expected verification to be the whole story on 2 vCPUs. At 5,000 bids/s the profile was 58% workers, 12% tunnel,
  10% network thread, 6% replica and 10% disk, with 11% of the time stolen by the host. Over a whole Thursday the tunnel
  took about 100 µs a bid, against 17 µs at 30,000 bids/s on 8 vCPUs: its cost is per packet and wake-up, not per byte.
- I expected the disk to be the ceiling on 8 vCPUs. It is the CPU: at 30,000 bids/s a typical node was 81% busy (59%
  workers, 8% network, 6% tunnel, 2% writer, 2% replica), and the slowest third had no headroom.

## Considered and not built

| Idea | Why not |
|---|---|
| Send each point's x coordinate, so that no square root is needed | Saves 30% of verification and doubles the bytes. Receiving already costs about as much as it would save. |
| Drop the verifier's weight on the element equation, for 128-bit scalars | Halves the multiscalar multiplication, and is unsound: errors of many bids can be made to cancel by a generalized birthday search. |
| 64-bit weights | Weakens a soundness parameter. |
| Each bid checked by 14 nodes instead of 21 | A node must check what it sums, and any node may be needed to decrypt. |

## The second pass

I had blamed the 2-vCPU miss on costs "per bid" that were averages over a whole Thursday. A run at 1,000 and then 7,000
bids/s separated the fixed cost from the marginal one. The figures are percent of one vCPU on one node, out of 200.

| | Workers | Tunnel | Disk threads | Node's I/O threads | Replica | Stolen | Idle |
|---|---|---|---|---|---|---|---|
| Before, 1,000 bids/s | 18 | 28 | 12 | 7 | 6 | 12 | 116 |
| Before, saturated at 6,200 bids/s | 83 | 42 | 21 | 15 | 8 | 20 | 4 |
| After the [host's changes](host-costs.md) and part of the [kernel's](vector-kernel.md), 1,000 bids/s | 15 | 21 | 7 | 6 | 6 | 2 | 139 |
| The same, offered 10,000 bids/s and executing 6,700 | 82 | 44 | 12 | 22 | 9 | 24 | 3 |

"Disk threads" include the kernel threads that feed the tunnel. When the machine is saturated the host takes another 20 to 30,
apparently for its own side of the I/O. So the tunnel, the kernel and the host have 80 of the 200 at Thursday's peak, whatever
the node does, and 10,000 bids/s would need verification at 85 µs on a hyperthread where it took 120.

| Change | Measured by itself | Kept |
|---|---|---|
| Outcome signatures wait up to 50 ms for the packet of the next vote | 5,500 bids/s on 2 vCPUs, one run each: the same CPU time on four nodes, 2% fewer segments, and a median receipt of 395 ms against 376 | No. It is commit `8eb9c1f`. |
| Jobs of up to 1,024 bids under a backlog | At most 3% in the benchmark, within its noise | No. It is commit `b9a6c24`. |
| B-trees instead of hash tables for the outcomes | In a program with only these two maps, three runs each: the longest pause falls from 31 to 174 ms to under 0.5 ms at 800,000 bids, and from 0.8 to 2.0 s to 4 ms at 8 million. An insertion costs 0.7 µs more. | Yes |
| [A client asks a second node when its holder lags](client-failover.md) | p99 2,225 to 448 ms in the client's model | Yes |
| [A window instead of holding](overload-at-close.md), started by the links and not by the backlog | At 7,000 bids/s the p99 had jumped from 5.3 to 9.5 s where holding began. At 10,000 bids/s with the window it stayed at 5.2 s. Those runs also differ in the host and kernel. | Yes |

I expected a third of the control packets to be worth 8% of a vCPU. Two-way connections had already removed most of their
acknowledgements, and nodes that read every 4 ms no longer wake for each one.

### Beyond the ceiling, nodes made it worse

At 42,000 bids/s on 8 vCPUs the nodes executed 20,000 to 29,000 a second with up to two vCPUs idle, blocks took 330 ms, and
every sampled node spent 11 to 25% of a vCPU reading batches back to send them again. One submission of 16 bids came late. Two
causes were visible in the code, and I changed both before the next run, so neither has a figure of its own:

- **Steering overshot.** A node counted as lagging at 400 items above the median, which at that rate is noise. Clients used half
  of the nodes, and the busiest sampled node sent 2.4 times the segments of the quietest. The limit is now twice the median plus 1,000.
- **Every resend was a broadcast.** A node that already had a resent submission sent its batch to every peer that had not
  acknowledged it yet, which on full links is most of them. It now leaves them to fetch it, and sends it only near the expiry.

### Where the ceiling ended up

With everything above, on 8 vCPUs, for 30 s. Each figure is that of the worst of ten generators, and no bid was uncounted.

| Bids/s | Start | p50, ms | p99, ms |
|---|---|---|---|
| 32,000 | From idle | 489 | 1,030 |
| 34,000 | From idle | 504 | 1,226 |
| 38,000 | After 5 s at half the rate | 534, 496, 488 | 824, 696, 689 |
| 40,000 | The same | 606 | 1,076 |

The first two rows looked like a ceiling below 32,000. Their excess is all in the first 4 s, after which the p99 is about
700 ms. The likely causes are TCP's slow start and first touches of memory; I did not separate them. The later runs therefore
have a lead-in, which counts towards their p99. The 27,000 bids/s of the first pass were from idle, and were not rerun with a
lead-in. So part of the step to 38,000 is a change of method.

At 38,000 bids/s a node's 800% divide into 440 to 470 for workers, about 100 for the tunnel, 43 for its network threads, 25 for
the replica, 27 for disk and kernel threads, 7 to 36 stolen, and 135 idle. That is 175 µs of a vCPU a bid, and 120 of them
verify it. A perfectly filled machine would do 45,700 bids/s, so 47,000 needs cheaper verification, whatever the scheduling.

### Thursday on one machine

21 nodes on 32 vCPUs have 152 µs a bid at the peak. Three runs fell behind 17, 27 and 35 s before the close, with a p99 of 7.8 to
9.0 s; the first pass had 16 s.

| Share of all CPU samples | Constant 9,000 bids/s | Thursday, 12 s before the close |
|---|---|---|
| Workers, in the program | 67% | 51% |
| Replicas and network threads, with their system calls | 19% | 19% |
| Proxies | 5% | 4% |
| The kernel giving out new pages, in any thread | 3% | 18% |

The last row surprised me. By then the nodes' tmpfs holds over 50 GB, and this virtual machine's memory is slow on first touch.
So I expected the disk to do better, with direct I/O and no new pages. It was the worst of the three runs: that disk writes
857 MB/s, and the peak needs 770. Without either cost the machine would still end near 9,000 bids/s.

With 7 nodes killed or paused 60 s before the close, the other 14 kept up to the end, with a p99 of 578 and 575 ms over the round.

### Counted and not built

| Idea | Why not |
|---|---|
| The leader waits until the previous block has its outcome signatures | Blocks already slow from 10 to 7 a second under load, and heartbeats and acknowledgements would fill the gaps: about 12 writes a second for each peer instead of 16. |
| Votes through a collector instead of to all nodes | A tenth of the packets, and three more hops, about 100 ms, on a 500 ms target. |
| Propose batches before they have 14 acknowledgements | About 60 ms less, but one slow origin would stall the log. |
| One folding coefficient for all bids of a submission, for 128-bit scalars | Its 86 sums have only 20 terms each, which needs 32 additions a point against 21. |
| Each node skips a third of the blocks during a burst | A receipt would wait for the slowest of a fixed 14 instead of the 14th fastest, and the work returns before the result. |
