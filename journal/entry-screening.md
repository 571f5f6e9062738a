# Screening proofs at the entry node

## Problem

Nodes verify proofs in batches. One invalid proof fails the batch check, and every node then searches
for it. On one Zen 3 core with the portable backend, 256 bids take 227 ms if all are valid, 285 ms if
10% are invalid, and 242 ms if the verifier is told which ones.

## Options

1. **No screening** (`limits.screen_proofs = false`). Every node searches.
2. **Verify, then broadcast.** Rejected without being built: it adds verification and its queue to
   every receipt, and a bid that reaches a busy node just before the close could become late.
3. **Broadcast, then hint** (`true`). The entry node broadcasts at once, verifies its own batch first,
   and sends the invalid positions. Peers wait 25 ms for that hint before they verify a batch that is
   not yet ordered. They still verify every bid, and only a batch's sender can hint, so a false hint
   costs time and changes no verdict.

## Measurements

`benchmarks/run invalid:RATE:PATTERN:SCREEN`: 21 nodes on 32 idle Zen 3 cores, portable backend, 10%
invalid proofs. Each cell is one run, with honest p99 and the highest CPU time of a node.

| Bids/s | Invalid proofs | Hints | No screening |
|---|---|---|---|
| 700 | None | 596 ms, 19.7 s | not run |
| 700 | Scattered | 2,111 ms, 21.6 s | 1,790 ms, 22.1 s |
| 700 | Flood from 3 carriers | 842 ms, 20.5 s | 2,158 ms, 20.5 s |
| 4,000 (overload) | None | 24.2 s, 98 s | 23.2 s, 94 s |
| 4,000 (overload) | Scattered | 32.7 s, 114 s | 35.5 s, 123 s |

With IFMA, on 32 otherwise idle vCPUs of Zen 5, at 5,000 bids/s. The five cases ran in turn, three times. A cell has the
honest p99 of each run in ms, then the highest CPU time of a node in s.

| Invalid proofs | Hints | No screening |
|---|---|---|
| None | 568, 406, 419; 21.8, 18.7, 19.5 | not run |
| Scattered | 682, 626, 439; 21.8, 21.3, 21.5 | 437, 568, 625; 21.8, 23.7, 21.9 |
| Flood from 3 carriers | 536, 552, 411; 22.9, 21.3, 17.2 | 459, 461, 722; 21.5, 19.5, 22.6 |

## Decision

Hints stay on, on weak evidence. With the portable backend they kept the flood within twice the clean p99, and under
overload they saved 7% of the CPU time with scattered proofs and cost 4% without any. They did not help latency
with scattered proofs there. That machine was nearly saturated at 700 bids/s, and three clean runs at 800 bids/s range
from 786 to 1,296 ms, so single runs cannot separate small differences.

I had blamed the portable processor, which takes 20 ms for a submission of 20 bids and so often misses the 25 ms wait, and
expected a clear gain with IFMA, where it takes 2 ms. There is none: the two settings overlap in every row. The workload's
invalid proofs are corrupted, and [the first stage of verification](vector-kernel.md#invalid-proofs) finds those cheaply
without a hint. What is left for hints is a proof that is forged to fail only the second stage, which makes a batch 2.5 times
as expensive in the benchmark. No workload sends those, so that gain has not been measured on a committee.
