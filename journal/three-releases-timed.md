# 0.3.0 against 0.2.0 and 0.1.0, on one machine

**Problem.** The figures of each release came from different machines and workloads, so they could not be compared.

**Result.** Within the machine's capacity, 0.3.0 is as fast as 0.2.0, and needs about 42% of the processor time of 0.1.0.
In an overload, 0.2.0 loses 12 to 13% of the on-time bids and 0.3.0 none, but its median receipt is usually later.

## Method

`cdd912c` ran alternately with `128292d` (0.2.0) and `218592a` (0.1.0). Each build is also its own load generator. The older one
writes the workload, with a new seed for each pair. The 21 nodes and the generator share 32 AMD EPYC cores **without AVX-512 IFMA**,
at 30 to 80 ms, with their directories in memory. Nothing else ran in that virtual machine.

    OLD/tally testnet generate workload --seed SEED --shape constant --carriers 2000 OPTIONS
    BUILD/tally testnet replay workload --output run --network-seed SEED [--clients separate]

Each cell lists the runs in order. Every replay exited with 0.

## Within the capacity, against 0.2.0

`--bids 30000 --duration-ms 15000`, separate clients, seeds 7301 to 7303. No on-time bid was uncounted.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| Receipt p50, ms | 470, 457, 387 | 449, 400, 391 |
| Receipt p99, ms | 891, 690, 568 | 943, 693, 655 |
| Close to result, s | 13.0, 13.2, 9.5 | 12.1, 9.1, 8.6 |
| Processor time of the busiest node, s | 31.7, 31.1, 25.2 | 32.9, 28.2, 27.6 |
| Peak memory of a node, MiB | 321, 280, 338 | 344, 342, 336 |
| Connections per client | 3.1, 3.2, 3.1 | 2.5, 2.5, 2.5 |
| Time for which the vCPUs waited for their host, s | 130, 145, 0.4 | 162, 3, 0.2 |

The host disturbed the first three runs, so only the last pair is clean. There the result is 0.9 s earlier, the p99 is 87 ms
later, and a node uses 10% more processor time. One pair establishes none of these.

## In an overload, against 0.2.0

`--bids 200000 --duration-ms 20000`, separate clients, seeds 7101 to 7104. I chose 10,000 bids/s for a machine with IFMA, so this
overload of about three times the capacity was unintended.

| | 0.2.0 | 0.3.0 |
|---|---|---|
| **On-time bids uncounted** | 26,881, 23,540, 24,524, 26,717 | 0, 0, 0, 0 |
| Receipt p50, s | 32.5, 15.1, 15.5, 18.2 | 24.9, 26.5, 27.1, 30.7 |
| Receipt p99, s | 93.8, 69.4, 75.4, 75.3 | 35.8, 36.6, 38.6, 43.4 |
| Close to result, s | 67.0, 47.6, 49.7, 58.1 | 47.8, 50.1, 50.2, 57.3 |
| From then until every client has verified it, s | 44.8, 46.5, 39.3, 38.1 | 0.5, 5.9, 0.7, 0.7 |
| Processor time of the busiest node, s | 119, 94, 98, 97 | 114, 120, 118, 126 |
| Peak memory of a node, MiB | 1,040, 888, 880, 938 | 1,132, 1,148, 1,146, 1,152 |
| Time for which the vCPUs waited for their host, s | 177, 3, 7, 13 | 5, 10, 11, 91 |

0.3.0 verifies 14% more bids here, which explains most of its additional processor time.

## Against 0.1.0

`--bids 15000 --lanes 300 --duration-ms 15000`, seeds 7201 to 7203. The clients are pooled, since 0.1.0 has no separate ones. No on-time bid was uncounted.

| | 0.1.0 | 0.3.0 |
|---|---|---|
| Receipt p50, ms | 361, 364, 450 | 366, 370, 368 |
| Receipt p99, ms | 633, 1,068, 1,010 | 552, 563, 572 |
| Close to result, s | 9.0, 9.0, 9.3 | 4.2, 4.5, 4.4 |
| Audit, s | 2.4, 2.6, 2.6 | 1.1, 1.1, 1.2 |
| Processor time of the busiest node, s | 26.5, 26.5, 27.6 | 11.1, 11.3, 11.2 |
| Peak memory of a node, MiB | 108, 114, 114 | **192, 200, 204** |

The cause of the higher memory was not investigated.
