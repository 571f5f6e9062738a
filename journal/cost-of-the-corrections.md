# What the corrections cost in an overloaded close

21 nodes and the load generator shared one idle machine with 32 cores, which the last seconds saturate. The builds ran alternately, three times each.

```sh
tally testnet generate w --bids 160000 --carriers 2000 --min-lane-bids 5 --duration-ms 24000 --lead-ms 16000
printf 'at_ms,action,nodes,value\n-5000,pause,1-5,\n-5000,slow,6 7,300\n' > faults.csv
tally testnet replay w --faults faults.csv --output out --clients separate --skip-archive
```

| | `08fd9ab` | `1a77ee8` |
|---|---|---|
| CPU seconds of the machine | 2,243, 2,243, 2,223 | 2,332, 2,329, 2,271 |
| Timely bids uncounted | 3,474, 3,368, 2,669 | 3,601, 3,662, 3,013 |
| Seconds from the close to the result | 23.5, 23.3, 20.3 | 24.4, 22.8, 22.5 |
| Connections a page | 4.5, 5.0, 5.2 | 4.9, 5.2, 4.7 |

Neither build held the result. `1a77ee8` lost more bids in each pair, and 620 to 730 of its verdicts missed the checker's limit of 12 s after the result, which `08fd9ab` does not check.
With half the bids in 30 s, `1a77ee8` lost 0, 9 and 0 timely bids.

Three further pairs ran a later build in the same way. The last two rows are `benchmarks/overloads` on 10 nodes, which lost no bid with either build.

| | `08fd9ab` | `b1748e9` |
|---|---|---|
| Timely bids uncounted | 2,357, 2,040, 3,505 | 3,422, 3,003, 3,190 |
| Seconds from the close to the result | 28.0, 24.3, 27.1 | 24.5, 13.8, 17.4 |
| Bytes sent over the payload | 1.13, 1.14, 1.15 | 1.12, 1.11, 1.12 |
| Connections a page | 4.6, 4.8, 6.1 | 4.6, 4.5, 4.6 |
| Seed 101, with faults: bytes; connections | 1.19 to 1.20; 3.43 to 3.46 | 1.18 to 1.19; 3.48 to 3.49 |
| Seed 102, without | 1.17 to 1.18; 3.40 to 3.41 | 1.14; 3.40 to 3.46 |

So the corrected builds lost more in five of six pairs, although every such run is within 5% of the old build's range, 2,040 to 3,505.

## The search for a cause

None was found.

**Processor time.** The same faults with 16,000 bids of 1,000 carriers, once for each build under `perf record`, on a busy machine. `08fd9ab` took 270 CPU seconds and `41c5dbf` 264.
The workers had 16,540 and 16,485 samples, and the replicas 8,473 and 8,219. Only the disk writers grew, from 757 to 1,038 of about 46,000. Neither build lost a bid.

**Simulator.** `create_crowd` with 17 lanes and workers that take 3 s, summed over seeds 100 to 123, which have 57,240 bids. The faults are two paused nodes and one slow one from 5 s before the close.
Each cell has the lost bids, the bytes sent over the payload, and the connections per client.

| `api_cost_factor` | Faults | `08fd9ab` | Now |
|---|---|---|---|
| 130 | yes | 240; 1.55; 3.91 | 240; 1.54; 4.48 |
| 400 | no | 6,465; 2.03; 9.14 | 992; 1.57; 4.18 |
| 400 | yes | 8,994; 2.05; 9.23 | 2,993; 1.69; 4.99 |

The simulator gives each node processors of its own, so it does not show the contention of 21 nodes and their clients on one machine.

## Random faults

A model's script drew 17 new schedules for 21 node processes and about 3,700 bids, and repeated two old ones, on `bb9c9e3`. The machine's load average was 90 to 200.
No bid was lost that could have reached 8 steadily connected nodes 3 s before the close, and 14 runs had no finding. Of the other five:

- Two lost 7 and 2 bids that were sent 1 to 1.5 s early, without a hold. One restarted 14 nodes three times across the close, and one added 800 ms to every link.
- Two were held, and lost 118 bids that were sent up to 1.9 s early, and 903 that were sent up to 3.7 s early. In the second, 14 nodes were killed 3.6 s before the close.
- In three, including those two, 3 to 30 bids were refused as `not_recorded_before_close`, and as `late` when a new client resent them after the close. That client did not know of the first upload, so it did not ask the entry node.
