# Execution in a backlog, and in a round of 8,000,000 bids

Two problems showed on separate machines. A backlog raised the workers' cost from 90 to 150 µs a bid, and the replica's thread stopped for
up to 6 s. The figures here are CPU times from one Zen 5 host of 32 vCPUs at a load average of 45 to 480, so they vary by up to a factor of two.

## Why a backlog makes a bid dearer

`verify_bids_with_weights` alone, on bids in memory, in µs a bid. Each cell is the fastest and the median of 15 interleaved samples.

| Bids in a call | 4 steps an element | 3 steps |
|---|---|---|
| 64 | 50.9, 56.6 | 46.2, 86.2 |
| 280 | 48.9, 55.0 | 42.4, 77.9 |
| 1,050 | 45.5, 49.2 | 41.9, 72.5 |
| 280, without hints | 65.9, 88.2 | 61.4, 113.9 |

| Suspect | Finding |
|---|---|
| **Lost hints** | Confirmed, and fixed. A bid without them costs 35 to 60% more, on every node. |
| **A busy sibling hyperthread** | Probably the rest. The same call on the same bytes took 34 µs in a quiet minute and 72 in a busy one. The guest cannot see its siblings, so this was not isolated. No code changes it: the kernel is 61% of a bid, and fills the vector units. |
| Reading batches back, hashing them again | Wrong guess. With the cache limited to 1 MB, no copy, hash or read was among the workers' 16 largest symbols, so each was under 0.4%. That data directory was in memory; waiting for a real disk was not measured. |
| Page faults | 5% of the workers' time while the heap grows. Not changed here. |
| Snapshots | See below. |

**How the hints were lost.** An entry node computes them when it screens. Screening jobs shared one queue with verification jobs, which are
six times as large, so in a backlog they reached their timeout of 400 ms, and their bids left unscreened. Yet a node screens only its own 21st of the
bids, and each saves 20 nodes their square roots.

| Option | Verdict |
|---|---|
| A priority in the workers' queue | Not built. A node runs two screening jobs at once, and a worker that ends one would take a verification job before the replica submits the next. |
| A longer timeout | Not built. It delays the announcement that makes a bid timely. |
| Start verification only every 200 ms while a full group waits for screening | Kept |

Four nodes and the generator shared three vCPUs, with 48,000 bids in 6 s. The share of bids with hints follows from the size of the stored batches.
The earlier build is main of 20 minutes before, so it also lacks other changes.

| Alternating runs | Before | After |
|---|---|---|
| Bids with hints | 19%, 31% | About 94%, about 100% |
| CPU seconds of all nodes | 29.2, 27.2 | 26.9, 25.9 |
| Median receipt, s | 5.7, 2.5 | 4.1, 3.8 |

A third pair, which also declared, ran at load averages of 319 and 476. Its batches had 177 and 174 MB, so it shows no gain, and the later build's
median receipt took 11 s against 2.5. Workers have a low priority, so other programs probably starved them. Screening then times out whatever its rank.

Receipts in the overload did not get faster. With four nodes screening is a quarter of all verification, so it delays them more than with 21.
**The gain on 21 separate machines is not measured.**

Two smaller losses are fixed too, and were not measured by themselves. A node declined hints on a full link if its backlog consisted of imported blocks.
And an import dropped a batch's cached content and its verdicts, since imported blocks had a second queue. There is now one queue with three priorities.

A long backlog takes jobs of 1,024 bids, which saves about 6% by the first table. Each worker also has a second job queued, because a step of a
busy replica can outlast a job. That was not measured.

## The replica's thread

`measure_replica_steps` in `execution/benchmark/` executes 8,000,000 bids and as many declarations, of 400,000 carriers on 30,000 lanes, in blocks of 16,000
and without proofs. One run of each build, in ms:

| Step | Before | Trees, list, index and locks | And the closed set in a job | Change |
|---|---|---|---|---|
| 256 receipts of different blocks | 1,433 | 2 | 2 | Every block keeps its tree from level 4 up, in 4 bytes an outcome. Only 16 whole trees were cached. |
| 16,000 consecutive receipts | 8 | 26 | 27 | The price: each group of 16 leaves is hashed again. |
| Longest block of declarations | 623 | 27 | 21 | The list has chunks. The index grows without reading it, and its tables grow at different times. |
| Longest block of bids | 391 | 360 | 40 | 30,000 lists of digests grew in the same block. |
| Start of the closed set | 173 | 0 | 0 | It copied a hasher of 1.9 kB for each lane. |
| Start of the claims | 357 | 105 | 0 | The first job builds the tables. |
| List of the accepted batches | 11 | 37 | 17 | None |
| µs for one bid | 1.90 | 1.07 | 0.69 | Hashes are taken 16 at a time, and workers apply acceptances to the totals. |
| µs for one declaration | 1.51 | 0.69 | 0.57 | |

The closed set now costs its job more. A first version gave each thread every n-th lane and an incremental builder, and took 3.2 s of CPU time against 0.39 s,
in cache misses. Grouping the bids by lane first takes 1.8 s at a load average of 310, of which 0.6 s is serial. So it comes no sooner than before, but the replica has no part in it.
In that run a bid took the replica 1.02 µs, and the longest block 47 ms.

A block may now have 32,768 items, which by the median of these runs takes 18 to 26 ms, and in the worst block could exceed 50.
Also, a poll executes no further block after 8,192 outcomes. Before, it executed all that were ready.

**The roster.** Its root took 157 ms and was computed twice on the replica's thread, which also built two tables of its keys. It now has one root and one
table, which the job that checks the manifest computes. An archive plan is encoded by the thread that writes it.
What remains above 50 ms is unmeasured: a node still hashes the 19 MB proposal twice on that thread.

## Long jobs

The workers are a Rayon pool, so one job can use all of them, at their priority. The alternative was a job for each range of lanes, with a state
machine for each of three stages. It would not have helped the audit, the exchange or the API, which call the same functions.

| `measure_conclusion`, 1,000,000 declarations, ms | Before | After: serial part | After: all threads |
|---|---|---|---|
| The draw | 1,301 | 100 | 597 |
| The sums | 1,507 | 39 | 1,768 |
| The digests | 719 | 29 | 622 |

Reading the declarations is parallel too. For 8,000,000 on 8 vCPUs that extrapolates to about 5 s, plus the plan's single record of 544 MB. **A whole conclusion
of that size was not run.**

Checking 400,000 keys was 44% of a node's CPU time at the opening, on one thread, and is now parallel.
With two nodes and the generator on three vCPUs, the time from the start to the adopted proposal was 5.2, 6.3 and 5.1 s before, and 4.2, 4.2 and 4.3 s after.
Those cores were full, so that shows little of the parallel part.

## Snapshots

With 30,000 lanes a snapshot has 167 MB, and took 0.23 s even with two steps a lane. Writing only the changed lanes would save little: 200,000 bids change nearly all.
So a snapshot needs 32 new bids for each lane, or else waits its interval once for every 256 lanes. By calculation, 47,000 bids a second then write one every 20 s
instead of every 4.5 s. The price is that a restart verifies up to 32 bids a lane again, behind new bids.

Corrections for racing duplicates were a list that each accepted bid of the lane scanned. They are now a map. That was not timed.
