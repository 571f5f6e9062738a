# The baseline

The tag `baseline` is commit `218592a`, the first version that ran whole rounds, with curve25519-dalek's
arithmetic only. On 21 processes, 50,000 bids on 3,000 lanes gave exact curves and a passing audit. On a
loaded Zen 5 core it verified a bid of 3,648 bytes in 570 µs, 45 times as fast as `elastic-elgamal`.

## Comparison

`benchmarks/run rate:800`, alternately, on 32 idle Zen 3 cores: 21 nodes, 30 to 80 ms, tmpfs, 10 s.
Every run passed the replay's checks.

| Run | Build | Seed | p50, ms | p99, ms | Close to result, s | CPU per node, s | Memory, MiB |
|---|---|---|---|---|---|---|---|
| 1 | `baseline` | 19450 | 691 | 1,666 | 11.3 | 23.6 | 182 |
| 2 | `b78d182` | 27439 | 485 | 1,296 | 10.2 | 22.7 | 186 |
| 3 | `baseline` | 31664 | 527 | 1,569 | 10.7 | 22.7 | 178 |
| 4 | `b78d182` | 11450 | 408 | 786 | 9.4 | 21.3 | 192 |
| 5 | `baseline` | 31584 | 472 | 1,494 | 11.1 | 23.3 | 184 |
| 6 | `b78d182` | 4867 | 468 | 1,056 | 9.4 | 22.2 | 192 |

The medians fall by 33% for p99, 15% for the result and 5% for CPU time. Neither build holds p99 under
1 s at this rate, and the baseline's highest such rate was not found. In one overloaded pair at
1,500 bids/s, `2660d38` was worse than the baseline: p99 7.1 s against 5.8 s, with 44 s of CPU time each.

With IFMA, on 32 idle vCPUs of Zen 5, `DURATION_S=8 benchmarks/run rate:1500`, alternately:

| Build | p50, ms | p99, ms | Close to result, s | CPU per node, s |
|---|---|---|---|---|
| `baseline` | 2,140, 2,122, 1,775 | 2,942, 3,107, 2,366 | 12.6, 12.2, 12.7 | 27.6, 27.5, 28.5 |
| After announcing held batches first | 311, 327, 324 | 381, 395, 387 | 5.7, 5.5, 5.4 | 7.1, 6.9, 6.7 |

The same with the default 10 s, against the code after [the second pass](node-throughput.md#the-second-pass):

| Build | p50, ms | p99, ms | Close to result, s | CPU per node, s |
|---|---|---|---|---|
| `baseline` | 2,480, 2,624, 2,469 | 3,424, 4,365, 4,041 | 14.7, 14.5, 15.0 | 34.5, 33.1, 35.0 |
| `7bd4e83` | 347, 341, 347 | 414, 418, 436 | 6.1, 5.9, 6.0 | 8.1, 9.2, 8.9 |

At this rate the second pass does not show: per second of load, the CPU time is the same as in the table above. Most of it is
the fixed cost of consensus and of decrypting 3,000 lanes. The two tables are hours apart on a shared host, and the baseline's
own CPU time per bid differs by 2% between them.

## What went wrong

I sized the first series for the [vector kernel](vector-kernel.md) without checking the benchmark
machine's processor. It had no AVX-512, so both builds ran the same arithmetic, and runs of up to
10,000 bids/s spent the available time draining backlogs. The first comparison therefore leaves out the
largest change. The overloaded runs that finished did count every bid, with receipts up to 88 s late.

One idle core of that machine, medians, from `cargo bench -p tally-crypto`:

| Operation | Time |
|---|---|
| Verify a bid in a batch of 256, of 20, alone | 888, 979, 2,105 µs |
| `elastic-elgamal`, 256 options | 43.7 ms (49 times) |
| Encrypt and prove 20 bids | 81 ms |
| Decode the worst lane of 40,000 bids, two runs | 8.6 and 10.0 s |
| Create shares for 128 lanes, two runs | 314 and 340 ms |
| Verify and combine 14 share sets for 128 lanes | 1.7 to 2.1 s |
