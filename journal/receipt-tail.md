# What makes the receipts' tail

## Problem

Every rate target is stated at a p99 under 1 s. Thursday had 1.0 to 1.2 s with a third of each machine idle, a median of 0.4 s, and a limit of 0.22 s.

## Method

Nodes now log each step of a receipt under the target `tally_path`, and `benchmarks/receipt_path.py` sums them up. The runs are those of [the time table](time-table.md), on 21 separate machines, one run a row.
Local runs gave no usable latency: on a shared machine at a load average of 170, and on a quiet one of 32 vCPUs at 5,000 bids/s, the workers fell behind by over 10 s.

## The cause is the slowest entry node

Thursday with `38ee1a20`, on 2 vCPUs, in ms. Steps are means, and the clients' round trip is not included.

| Bids | p50; p99 | Until published | Available | Ordered | Executed | Certified | Imported |
|---|---|---|---|---|---|---|---|
| All | 355; 1,024 | 45 | 156 | 121 | 28 | 36 | 2% |
| The slowest 2% | 1,024; 1,634 | **247** | 191 | 135 | **494** | 1 | 52% |
| Of a fast node | 333; 445 | 27 | 148 | 118 | 3 | 39 | 0% |
| Of the slowest, with no idle vCPU | 691; 1,567 | 150 | 177 | 128 | 272 | 5 | 31% |

One node admits 5% of the bids, so the committee's p99 is about that node's 80th percentile. The quorum does not wait for it, but its own clients did, twice:

- It answers only from its own outcomes. It asked a peer for them after 300 ms, and the check of the reply then queued behind verification jobs.
- Screening queued behind the same jobs. Each of those lasts about 100 ms on a worker that gets a third of a vCPU.

| Wrong guess | What showed it |
|---|---|
| Large uploads exceed the credit for pushes, and need a fetch | The p99 is 0.93 to 1.0 s for every size from 1 to 511 bids. Offered batches take 14 ms longer than pushed ones. |
| A slow leader, or view changes | No bid saw a view change, and ordering takes the slowest bids 14 ms longer. |
| Syncs, or the timers of acknowledgements | They are in *available*, which grows by 35 ms. |
| Arrival certificates made it worse | The worst 10 s were not those before the close. Which machines a run gets probably decides between 1.0 and 1.2 s: 0.4.0 had 1.16 s on the same day. |
| BBR paces bursts on idle connections | Every pacing rate between peers was above 85 Mbit/s. |

## Changes

| Change | Why this form |
|---|---|
| A node imports a block once 14 peers have signed it, from one of them | A node of ordinary speed has finished before those signatures arrive, so it needs no timer. The reply has 45 bytes a bid. |
| One further thread takes screening, imports and exports while it is idle | A priority in the queue would still wait for a running job. It has the workers' low priority, so admission stays ahead of it. |
| The queue takes jobs round-robin by name | Peers cause exports, so a strict priority would let them starve verification. It also bounds the wait with several shards in a process, so they need not divide `worker_count`. |
| Announcements and their signatures wait up to 50 ms for the next vote's packet | In the last 8 s each batch sent 40 packets of its own, by calculation a third of those between peers. |
| Relayed batches come from memory while they wait for verification | Reading them back took 4% of a saturated machine in Last-second's drain. Weak references keep the memory's bound. |
| A node asks another holder for an ordered batch whose push or reply is pending | See below. Only with credit and idle workers, so a backlog gets no second copies. |

## Results

The changes ran together, so **none has a gain of its own.** The relay from memory is only in Thursday's run, where it has little to do, and the last change is in none. Each row is one run, and the builds had different machines.

| Thursday at the entry node, ms | p50; p99 | The slowest 2%: published | Available | Ordered | Executed | Median machine's steal, vCPUs |
|---|---|---|---|---|---|---|
| Before | 355; 1,024 | 247 | 191 | 135 | 494 | 0.14 |
| After | 373; **866** | 162 | 243 | 195 | 307 | 0.22 |

The two steps that changed are a third shorter, on noisier hosts. Imported bids take 608 ms at the median instead of 860. An import still takes a starved node 200 ms.

| Round | Build | p50 | p99 | p99 of the worst 10 s |
|---|---|---|---|---|
| Thursday | `38ee1a20`, before | 0.40 | 0.95 | 1.02 |
| Thursday | After | 0.43 | | 1.13 |
| Tenfold | `a911f7c6`, before | 0.40 | | 1.01 |
| Tenfold | `0a828969` | 0.40 | 0.79 | 1.03 |
| 152,000 bids/s on four machines | `0a828969` | 0.51 | 1.82 | 1.99 |

**So these runs show no gain in the worst window.** In Tenfold, every other 10 s has 0.69 to 0.89 s, and only the last, with its pacing and announcements, exceeds 1 s. Neither large run logged the steps.
In both, one machine lost 3.6 vCPUs to its host. At 152,000 bids/s its link carried a quarter of its shard's bytes, and eight others lost about 2 vCPUs.

A healthy node of that machine's shard often had whole blocks unverified, with idle workers. From the code, a slow origin's batch is ordered once 14 nodes have it. The others then wait 0.4 s for its push, or over 2 s for a reply, and
a block needs all of its batches at 14 nodes. That is the reason for the last change. It is inferred from backlogs, and not traced. A client still stays with a slow node that answers.

**The replica's steps.** In Tenfold with its declarations, the median machine had 16 steps of over 64 ms among 153,000, and none of over 128 ms. That is wall time. The target of 50 ms is missed, and which steps those were is unknown.
Their number is near that of the full blocks of declarations, 78 a shard, and the replica's profile then has about 1.6 µs an item, or 50 ms for 32,768. That is a guess. Nodes now log each step that uses over 50 ms of processor time, with its parts.

## What limits the rate

| Per bid and machine, measured | 2 vCPUs at 4,700/s | 8 vCPUs at 40,000/s |
|---|---|---|
| Workers | 100 µs | 82 µs |
| Tunnel and kernel | 85 µs | 33 µs |
| Withheld by the host | 30 µs | 5 µs |
| Replica; peers; API | 25; 19; 19 µs | 6; 9; 10 µs |
| Bytes in | 3,660 | 4,450 |
| Limit of this code | About 7,000/s, by the vCPUs | 40,700/s, by the link of 1.45 Gbit/s |

- **10,000 bids/s on 2 vCPUs** leaves 200 µs a bid, and Thursday takes 280. From 5,000 to 6,500 bids/s, each further bid took 250 µs of idle time, since the host withholds more and the hyperthreads slow each other.
  Two thirds of the workers' time is the vector kernel, whose [variants are exhausted](vector-kernel.md). No other function has over 4% of it.
- **On 8 vCPUs the link is the limit.** [Four steps an element](wide-plaintexts.md) raise it to 51,000 bids/s. 60,000 needs at most 3,000 bytes a bid, which is four steps without hints, and by calculation those need 7 vCPUs of workers.
- **One log's threads are not.** At 40,000 bids/s the replica takes 0.24 vCPUs and the peer thread 0.36, so one log should hold 100,000. More shards on one machine only add votes.

## Counted and not built

| Idea | Why not |
|---|---|
| A batch every 100 ms instead of 50, and five blocks a second instead of nine | A quarter fewer packets, and about 8% of a 2-vCPU machine, for 100 ms on every receipt. That is far from 10,000 bids/s. |
| Decline hints as soon as round trips rise | At 40,000 bids/s, half of them would free 8% of the link for 0.7 idle vCPUs. But round trips rise alike on a machine without spare CPU, whose workers are busy for the same share of the time. Hints are still declined only once the fetch window is full. |
| Jobs that fill a multiscalar chunk exactly | By the count of additions that saves 5% with four steps, but longer chunks gained nothing when measured, probably because of cache misses. |
