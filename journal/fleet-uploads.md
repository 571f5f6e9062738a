# Pacing fleets' uploads

## Problem

Blocks are executed in order, so a receipt waits for everything that was ordered before it. When 15 fleets upload
34,000 bids in one second, a carrier with 20 bids waits 5 s. Only an entry node can reorder, before it broadcasts.
But 21 entry nodes share one capacity, and know neither that nor each other's queues.

All figures are from 21 virtual machines with 2 vCPUs and IFMA, round trips of 30 to 80 ms, and three pooled
generators, and are those of the worst generator. These machines take about 10,000 bids/s. *Small* submissions
have at most 50 bids.

## Options

Two loads pull in opposite directions. *Fleets* is 4,700 bids/s plus 30 fleets with 67,500 bids within 2 s.
*Near capacity* is 10,000 ordinary bids/s, where over a third of the bids are in submissions above 64 and so are
paced too. Each cell is one run of 30 s with the same seed.

| Signal that stops releases | Fleets: small p99 | Near capacity: p99 | Code |
|---|---|---|---|
| None | 11.2 s | 1.31 s | |
| This node's verification backlog | 10.6 s | 3.6 s | `ee8b5f2` |
| Backlogs of a quorum, from a flag in heartbeats | 9.6 s | not run | not kept |
| Items in flight divided by throughput, with a client that sees progress | 1.94 s | 1.08 s | `0b74193`, with other constants |

The last two builds also have unrelated savings in verification, so 1.08 s against 1.31 s is no gain of pacing.

**The local backlog was worse than nothing.** Every node verifies every batch, so I took one node's backlog for
the committee's. Both halves of that were wrong:

- Under fleets, the links filled first. Workers ran at 40% of a vCPU, the network took over 100%, and nodes
  fetched batches that were only queued. The backlog rose late, and then outlasted the 3 s for which it was obeyed.
- Near capacity, three to six slow machines had a backlog while the quorum had none, and held their carriers' bids.

The heartbeat flag addressed only the second. A client's rules also made it resend each paced submission after 2 s,
because later small ones had overtaken it.

**Little's law covers every bottleneck.** Each node sees every batch, or at least its announcement, and every
outcome signature, so it can divide the items in flight by those signed in the last second. That needs no message
and no estimate of capacity, and it rises when items enter, where a measured latency rises when they leave. A slow
node counts the quorum's signatures, not its own progress. A client now restarts its stall timeout whenever its
node decides an earlier part of the upload. I did not measure these two changes apart.

Lowering the target by 100 ms changed 1.94 s to 1.83 s, and with two waves of 10 fleets 0.78 s to 0.67 s, at no
cost to the fleets. So large uploads got about that target, and short ones kept theirs.

## Result

4,700 bids/s for 20 s, and one wave. The versions ran in turn with the same seeds, and every bid counted.

| Wave | Version | Small p99 | Fleets' p99 |
|---|---|---|---|
| 15 fleets, 33,000 to 35,000 bids in 1 s | 0.1.0 | 4.6, 4.7, 5.4 s | 5.0, 5.4, 5.9 s |
| | Paced | 0.79, 1.25, 1.00 s | 10.9, 8.4, 9.4 s |
| 30 fleets in 1 s | Paced | 1.55 s | 17.0 s |

The target of 1 s is met in one run of three, and fleets wait nearly twice as long. Three things bypass the
controller: receiving and screening the uploads, the first parts of a fleet while it still looks small, and the
forced release every 1.8 s. I have not separated them. These runs are also 20 s long, so a wave is a larger share
of them than of a whole burst.

A wave of 21,000 bids that started 260 to 510 ms before the close was counted in one run. In another, 7,139 of
them reached their node after the deadline. Pacing plays no part in that.

## Batches wait on disk

The first version paced before screening, in memory, for up to 20 s. A node that crashed just before the close
would have lost bids that 0.1.0 had synced. A batch is now screened and stored at once, and only its
acknowledgement, broadcast and verification wait. A restart announces everything on disk, so this needed no new
record. A client that fails over can make another node publish the same batch, so a hold also ends when a peer
acknowledges its id or the log orders it.
