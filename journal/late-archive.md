# A restarted node's late archive

**Problem.** In [the promise check](promise-check-0.3.0.md#misses), a node that restarted in the claim period had no archive 100 s after the round's end.

**Likely cause.** A certified round waits 3 s for nodes that have not laid out their archive. A slower node skips to the checkpoint, and takes a peer's
plan. The checkpoint does not certify the plan's batches, so the node first audits the whole archive. It did so on one thread at the lowest priority,
and logged nothing until the end. That node's log was not read, so this is inferred from the code and from the replay below.

`benchmarks/run backfill:BIDS` stops one of four nodes for the claim period, and times its restoration on 2 cores. The builds ran alternately.

| Machine | Bids | One thread | `worker_count` threads |
|---|---|---|---|
| Idle, AVX2 | 30,000 | 14.5, 14.4, 15.3 s | 7.9, 7.9, 8.5 s |
| Load average of 45 to 73 on 32 cores, AVX-512 IFMA | 60,000 | 9.6, 11.4, 11.4 s | 7.5, 12.9, 12.3 s |

At the second row's rate, 800,000 bids take 130 to 150 s on one thread. So a wait of 100 s was too short for a working node.

| Option | Verdict |
|---|---|
| Audit on `worker_count` threads, and log the start | Chosen. It is 1.8 times as fast on 2 idle cores, and gains nothing on busy ones, since the priority stays the lowest. |
| Keep the round open for longer | Not built. One slow node would delay the next round. |
| Skip the proofs of bids that the node has verified itself | Not built. It would gain the most, but needs a second, partial kind of audit. |

A full round still takes such a node more than a minute on 2 cores, by extrapolation. Meanwhile it is not ready, and clients use other nodes.
