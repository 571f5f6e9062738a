# Three or four steps per element

[The shared search](shared-search.md) has replaced this decision.

Times are the fastest samples on one core of a shared AMD EPYC machine under heavy load, with the IFMA
backend unless stated. For the rows at 40,000 carriers, the roster limit of `k = 4` was raised in a
temporary build, and the benchmarks' layouts were changed to match.

## Problem

Packing `k = 4` steps into each element instead of 3 removes a quarter of the points, and makes the final
discrete logarithm harder. [bid-encoding.md](bid-encoding.md) chose with stock arithmetic. The
[vector kernel](vector-kernel.md) made decoding about 10 times faster, which might have changed the answer.

## Measurements

| 40,000 carriers, 256 steps | k = 3 | k = 4 | Change |
|---|---|---|---|
| Bytes per bid | 3,648 | 2,944 | −19% |
| Verify a bid | 83 µs | 63 µs | −24% |
| The same, portable | 623 µs | 485 µs | −22% |
| Encrypt 20 bids | 43 ms | 35 ms | −17% |
| Create shares for 3,000 lanes | 4.3 s | 3.7 s | −15% |
| Verify and combine 14 share sets | 3.1 s | 2.5 s | −17% |
| Decode 800,000 bids, price deviation 20 steps | 0.09 s | 1.3 s | 15x |
| Decode 800,000 bids, price deviation 8 steps | 0.13 s | 13 s | 100x |
| Decode the worst lane | 0.76 s | about 6,500 s | |

The two rows for shares are scaled from one chunk of 128 lanes, and should gain 26% by point count; the runs were
under different load. The `k = 4` decoding rows are single runs. Its worst lane is extrapolated with the fourth power
of the bid count, from 3.5 s at 6,000 bids and 53 s at 12,000.

On a committee, with 6,000 carriers so that both layouts are allowed: `benchmarks/run steps:8000:3 steps:8000:4`, three times
in turn, with 21 nodes on 32 otherwise idle vCPUs. That rate is near the machine's ceiling for `k = 3`.

| 8,000 bids/s for 10 s | k = 3 | k = 4 |
|---|---|---|
| Receipt p99, ms | 1,552, 681, 1,444 | 484, 582, 485 |
| CPU time of the busiest node, s | 28.7, 25.0, 27.0 | 21.4, 21.9, 21.5 |
| Close to result, s | 9.2, 9.0, 9.0 | 7.5, 8.2, 8.2 |
| Archive, MB | 413 | 328 |

So `k = 4` saves a fifth of a node's whole CPU time, and is right wherever its worst lane decodes.

## Decision

`k = 3` for 40,000 carriers. `k = 4` saves 1 to 2 core-seconds after close on shares, and then loses up to 13 on an
ordinary week, because the busiest lane has 30,000 bids. Its worst lane misses the bound of 60 s by a factor of 100.

I had hoped that the kernel would rescue it. Counted, not built: a table of 2^25 entries that also uses the symmetry
between a point and its negative needs 1.6·10^9 giant steps. At the measured 130 ns a step, of which the arithmetic is
26 ns, that is 200 s and 512 MB on every node and auditor.

`BidLayout::choose_steps_per_element` therefore keeps its rule, the largest `k` whose worst lane decodes in time: 4 up to
6,000 carriers, where its worst lane takes 3.5 s, and 3 up to 70,000.

The kernel alone would allow `k = 4` up to about 12,000 carriers. The limits stay at what the portable backend decodes in
60 s, because a layout must be valid or invalid on every node and auditor alike, and any of them may lack AVX-512.
