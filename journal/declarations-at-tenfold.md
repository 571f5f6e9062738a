# Declarations, the conclusion and the awards at Tenfold's size

**Targets.** Thursday's 754,000 declarations, sent at once, within 15 s on 2 vCPUs. Tenfold's within 90 s, and its conclusion within 20 s.
[Performance](../docs/performance.md) has the runs on machines. The figures after the first table are from a host with a load average of 100 to 200, and from one run unless stated.

## Tenfold on machines

One run had 21 firms of three machines with 8 vCPUs each. All 7,660,934 declarations were sent at once, 55 s after the result, by when the nodes had had time to fold the bids.

| | Measured | Target |
|---|---:|---:|
| From sending to the last receipt | 24.4 s | 90 s |
| Concluding | 18.5 s | 20 s |
| Replica steps over 64 ms, on all machines and in all phases | 1,621 of 11.1 million; two took over 0.5 s | None over 50 ms |
| Resident memory of a coordinator, and of a further machine | 5.9 and 3.2 GiB | 32 GiB |

On one coordinator, concluding was 2.5 s for the seals, 7.0 s for the shards' summaries, 5.6 s for the plan's job, and 3 s for the signatures and the end.
The histogram of steps has no phases, so the cause of the slow ones is not known.

## Declarations

| Work on a node, for each declaration | CPU time |
|---|---:|
| Verifying its proof, in a batch of 256 | 12 µs |
| Folding its bid at step 128, without hints | 19 to 23 µs |
| Reading that bid's 4.3 kB again | See below |

The proofs alone take 4.5 s of Thursday on 2 vCPUs. The guess was that they dominate. On 21 machines, with declarations from 10 s after the result, the last receipt took 37 s.
The workers had 29 s of CPU time, of which the largest single part, 4.7 s, was the kernel copying bids from the disk. They waited for it or for a processor for two thirds of their jobs' time.
All other threads and the kernel's network took 22 s.

A bid can be folded only once its lane's clearing step is known, so that work cannot move before the result. A node had folded on one worker, and now uses every idle one.
So the time depends on when the declarations come. Right after the result, the calculation gives at least 21 s. Once the bids are folded, it gives about 15 s.

Smaller changes were a base that is no longer compressed, and precomputed pairs in the verifier. The second is within the noise: 3.19 and 3.11 ms for 256 proofs, the fastest of 100 samples each.

**Not built.** Hints for a declaration's points would save about 3 µs, and need a new format.

## The conclusion

`measure_claim_summaries` merges three shards' 8,000,000 declarations.

| | Before | After |
|---|---:|---:|
| CPU time of the draw, the sums and the digests | 34.2 s | 32.2 s |
| Of that, on one thread | 515 ms | 47 ms |

The limit is about 17 s, for four square roots an answer. None of it runs on a replica's thread. Drafting the conclusion during the claim period was not built.

**The plan has two records.** Its 565 MB were read for every uncached document of an ended round, and the answers were added up again for the totals and the public archive.
The list of declarations is now a second record that only its own document and the standings read, and the first has the sums. A second file was rejected, since two files are not replaced at once.
A plan of an earlier release still decodes, and is not rewritten.

## The exchange

`tally exchange award` posted the notices for 57,565 declarations to four nodes. The two builds alternated, three runs each.

| | Before | After |
|---|---:|---:|
| CPU time | 9.8 to 10.3 s | 5.4 to 5.7 s |
| With `--dry-run`, which proves nothing; two runs | 1.5 s | 1.5 s |

The proofs of a win or a loss were the largest part. They now use the kernel's tables. At Tenfold on 8 vCPUs, `--dry-run` with its CSV file took 49 s. With the proofs, by extrapolation, it needs 730 s of CPU time, or 90 s on 8 vCPUs.
Its notices have about 1.7 GB, which the exchange uploads to each of 21 nodes: 200 s on one link, and the largest cost that remains. Its awards exceed the rows of an xlsx file, so they need CSV.

**A branch on a secret.** The first version added the digits' bias in a loop, where the compiler turned the carry into a branch. The kernel's check under valgrind found it after it had been
on the main branch for five minutes. No release had it. The differential tests had passed, so run that check before any change to `secret.rs` lands.
