# Receipts without their shared parts, and what limits Thursday's declarations

## Where 25 s go

Thursday's 753,491 declarations, sent at once to 21 nodes of 2 vCPUs, with `5717b4df`. The figures are sums over one of the fastest nodes' counters, in one run.

| Part | CPU seconds | What it does |
|---|---|---|
| Workers | 14 | 19 µs a declaration. The bids were folded already. |
| API | 4.3 | Up to 2,300 queries a second, and the receipts |
| Replica | 4.6 | Acknowledgements, execution and the waiting requests |
| Peers; reading batches for them | 2.3; 1 | 450 MB in each direction |
| The kernel, the tunnel and the host | About 14 | |
| Together | About 40 | **15 s on 2 vCPUs allow 30.** The median node was never idle. |

The generators received 4.3 GB, or 5.7 kB a declaration. A receipt in JSON had 2.1 kB, so each probably came from two or three nodes that were polled at once.

## The change

A submission's outcomes are adjacent in one block, so its receipts share their 14 signatures and all but about two digests of their paths. With `compact=true` a response has those once. By calculation, 20 receipts take 8 kB instead of 42.

| Option | Verdict |
|---|---|
| Omit the bytes that end both encodings | The simplest format, but both sides would still encode and decode each certificate. |
| A list of certificates in the response | It leaves the paths, which are a third of a receipt. |
| **A delta against the previous receipt,** if the client asks | Built. Earlier clients and nodes still interoperate. |

## Measurement

21 nodes and their clients shared an otherwise idle machine of 32 vCPUs. 3,000 separate clients sent 150,000 bids, and declared 142,567 of them at once, 12 s after the close. `52476fc1` alternated with `0c5d6a0d` plus the larger jobs below.
The workers were saturated throughout, and their figure includes folding the bids. The host was much quieter in the last new run, so compare the first two.

| | Before | After |
|---|---|---|
| Bytes that the median carrier received in all, kB | 209, 209, 205 | 146, 143, 122 |
| The 99th percentile | 1,484, 1,508, 1,461 | **752, 734,** 573 |
| API threads during the declarations, CPU s | 16.3, 16.4, 15.8 | **13.8, 14.4,** 10.7 |
| Workers | 862, 905, 872 | 815, 845, 549 |
| Replicas | 27, 29, 28 | **34, 35,** 27 |
| Until the last receipt, s | 31.2, 31.7, 30.1 | 29.0, 29.9, 19.1 |

The first three rows are the receipts' gain. The last cannot be attributed to them.

**Not kept: jobs of 1,024 declarations instead of 256.** They are the likely cause of the workers' 6%. With IFMA, verification alone took 11.4 µs a declaration against 11.0 in the fastest samples, and 14.0 against 14.6 at the median.
The replicas took a fifth longer in this run, which is not explained. On separate machines, without the larger jobs, their cost per bid did not rise: 7.2 µs against 7.4 and 7.7.

## What stands in the way

Of a declaration's 11 µs in the benchmark, 22% is seven square roots, for which the format has no hints, and 39% the multiscalar multiplication. No other function has over 8%.
Removing the API's whole share and a third of the workers' would still leave over 30 CPU seconds, so 15 s needs a cheaper network or a third vCPU.
