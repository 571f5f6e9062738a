# The vector kernel

All times are from one core of a 32-core AMD EPYC (Zen 5) that other builds and tests shared, at load
averages from 4 to 300. The same binary varied by a factor of three between runs, so variants ran
alternately and their **fastest samples** are compared. Where even those were unstable, a cost is given
as a ratio to the square-root loop in the same profile. Differences below about 3% are not resolved.

## Problem

Every node verifies every bid. With stock curve25519-dalek a bid took 570 µs: 95 decompressions at
4 µs and 95 terms of a multiscalar multiplication at 1.5 µs. Decrypting 3,000 lanes took 29 core-seconds.
curve25519-dalek vectorizes across the four coordinates of one point, and not decompression at all.
Both jobs have thousands of independent points, so the kernel puts one point in each of eight lanes.

## Roofline

A loop of independent instructions gave 0.165 ns per 512-bit IFMA, 0.156 per 64-bit multiplication,
0.167 per shift and 0.094 per addition, at 3.4 GHz. So the two multiplier ports are the limit.

| Operation on 8 lanes | Multiplier instructions | Limit | First version | Now |
|---|---|---|---|---|
| Squaring | 30 + 6 | 5.8 ns | | |
| Multiplication | 50 + 6 | 9.0 ns | | |
| Decompression, per point | 255 squarings, 22 multiplications | 0.21 µs | 0.25 µs | 0.23 µs |
| Addition in 8 windows | 7 multiplications | 63 ns | 97 ns; about 125 with 11-bit windows | |
| Multiscalar term, 25,000 points | 3.3 additions | 0.21 µs | 0.36 µs | 0.33 µs, in chunks of 12,000 |
| Bid of 95 points | | 40 µs | 77 µs | 62 µs |

The first version's profile was 50% multiscalar multiplication, 30% decompression, 8% scalar arithmetic and 5%
BLAKE3. Its bucket addition was furthest from the limit: only about 390 of 1,500 instructions multiplied. The sections
up to "Second version" describe that version, and that section says what replaced it.

## Design

**Radix 2^51.** Radix 2^52 saves the doubling of high halves and most masks. Counted, not built: a squaring
has 60 instructions instead of 71, but 37 on the multiplier ports instead of 36, and a serial carry. It was built
later and won for square roots.

**One window per lane.** The usual vector bucket method gives each lane a point, and must then sort the points
or resolve two lanes that hit one bucket. Here all lanes add the same point, each in its own window with
its own buckets. Nothing conflicts and no input can unbalance the lanes. The window count must be a multiple
of eight, which costs 4% more additions at 25,000 points than the best count, and 9% at 50,000.

I had planned a second algorithm, with one bid per lane, for isolating invalid proofs. The count came out
the same as for the bucket method on 86 points. So there is one algorithm, and only its final doublings run one
sum per lane.

**Points are rows in memory,** transposed on each load and store. That allows slices and arbitrary
selections behind one type. A decompressed point takes 64 bytes, against 160 in curve25519-dalek.

**A token proves processor support.** A function with `#[target_feature]` cannot be `#[inline(always)]` or
implement an operator. So the intrinsics are wrapped once, on a vector type that only a successful detection
can create, and the mathematics is safe Rust with `+` and `*`.

**Fingerprints for decoding** are 64 bits of |x·y|, which is equal on all four representatives of a point and
needs no square root: 26 ns against 650. A point and its negative collide, so every match is confirmed.

## Each change by itself

The first version passed all differential tests, and gave 16x on decompression and 3.2x to 3.9x on
multiscalar multiplication. Rows with two figures are for 2,000 and 25,000 points.

| Change | Without | With | Kept |
|---|---|---|---|
| Interleave 3 vectors in square roots (256 bids) | 24.2 ms | 19.2 ms | yes |
| The same with 2 or 4 vectors | | 19.6, 19.8 ms | no |
| Force a 64-byte aligned stack frame | 1,012 µs, 9.75 ms | 999 µs, 9.70 ms | yes |
| Store each coordinate as it is computed | 973 µs | 1,056 µs | only with the next |
| That, and hide the transposition from the optimizer | 999 µs, 9.70 ms | 972 µs, 9.24 ms | yes |
| Copy the bucket indices, so bounds are checked once | 972 µs, 9.24 ms | 941 µs, 9.14 ms | yes |
| Prefetch the next point's buckets | 933 µs, 9.24 ms | 941 µs, 9.14 ms | no |
| Multiply row by row, with pinned instruction order | 927 µs, 9.08 ms | 939 µs, 9.14 ms | no |
| At most 8-bit windows, so buckets fit the L2 cache (256 bids) | 19.8 ms | 20.9 ms | no |
| Borrow each bid's points instead of copying them (256 bids) | 21.2 ms | 20.8 ms | yes |

- The unaligned frame had 620 unaligned vector accesses to the stack, and one profile had 13% of its samples
  on two spills. That is consistent with a slot across a page boundary, which depends on address randomization.
  The fastest samples cannot show it, so the gain in unlucky processes is inferred and not measured.
- I was sure that prefetching was needed, since 11-bit windows have 1.3 MB of buckets. Two attempts found nothing.
- My first comparison said that assembly fences made everything 60% slower. It was another job on the machine.
- Not copying the points also cut the operating system's share of the profile, mostly page faults, from about 6% to 0.7%.

Scalars got their own four-word arithmetic, with a half-cost product for 128-bit factors. It went in with the
first integration, so its gain was not measured by itself.

## Second version

Verification was the largest cost of every missed throughput target. The aim was 50 to 55 µs a bid, and the result
is 62.

**Method.** Processes that ran one after the other differed by up to 2x, at load averages of 20 to 60. So each variant
was built as a shared library, and one process called the variants in turn, on each of six cores. A figure is the median
ratio of adjacent calls, with the worst core's median in parentheses. Identical code gave 0.997 to 1.010.

| Change | Measured on | Time | Kept |
|---|---|---|---|
| Sorted terms and a running sum, instead of buckets | 256 bids | 0.887 (0.96) | yes |
| Square roots in radix 2^52, 4 vectors interleaved | decompression | 0.889 (0.89) | yes |
| The same with 2, 3 or 5 vectors | decompression | 1.083, 0.906, 0.988 | no |
| Interleave only the vectors that hold encodings | 87 points | 0.93 | yes |
| Reduce scalars by folding at 2^252, instead of Montgomery's method | 256 bids | 0.975 (0.99) | yes |
| Sum the key coefficients unreduced | 256 bids; 20 bids | 0.99; 0.94 | yes |
| Hash 16 transcripts at once | 256 bids | 0.940 (0.95) | yes |
| Mark the addition of queued sums as cold | 12,000 terms | 0.968 (1.00) | yes |

| All changes, by batch | 1 | 20 | 64 | 256 | 1,024 | 4,096 | 256, 10% corrupted | 256, 10% forged |
|---|---|---|---|---|---|---|---|---|
| Time | 0.97 | 0.88 | 0.73 | 0.79 | 0.80 | 0.85 | 0.86 | 0.90 |
| Worst core | 0.99 | 0.89 | 0.79 | 0.82 | 0.83 | 0.88 | 0.87 | 0.93 |
| Fastest sample under load, µs a bid | 284 | 86 | 78 | 74 | 74 | 73 | 110 | 177 |

Batches beyond 256 bids gain nothing measurable, because a sum is split into chunks of at most 16,384 terms.

**No buckets.** A window's sum is the sum of the running sums at the end of each bucket, from the largest digit down.
So each lane sorts the terms by its own window, and adds all of them to one accumulator that is never reset. Every lane
takes the same number of steps whatever the scalars are, and a bucket costs one addition instead of two. Buckets end at
different steps in different lanes, so a queue of eight entries collects running sums until all lanes can add one.

I expected a quarter off the multiplication. It gained 4% at 2,000 terms, where the old buckets fitted the L2 cache, and
10 to 22% from 8,000. Sorting takes 11% of the new time and the queue 11 to 14%, and the points are now read at random.

**Radix 2^52** needs no doubling of high halves and no masks, and a folded column becomes the initial value of a lower
one: 58 instructions a squaring instead of 81. Its obstacle is that column 5 times 608 exceeds 64 bits. The top limb has only
47 bits, so it can be doubled beforehand, which lowers that column's bound from 7.1 to 6.1 times 2^52 and makes it fit.

### What did not help

The addition loop runs at about 1.5 times the time per multiplier instruction of the squaring loop. I held four
explanations in turn, and removing each cause gained little.

| Explanation | Experiment | Time of the multiplication |
|---|---|---|
| Latency | Software pipelining, with the order pinned by assembly fences | 0.94 to 1.00; 0.99 on 256 bids |
| | No dependency between steps (wrong results) | 1.05 |
| | Multiply row by row | slower in unpaired runs |
| Instruction count | The running sum in radix 2^52: about 130 of 1,050 instructions fewer, by count | 1.01 to 1.02 |
| | Rows of 128 bytes, which need no unpacking, instead of 96 | 0.99 to 1.01 |
| | Compile for Zen 5 | 0.98 to 1.00 |
| Stores | Pin the order so that 15 to 28 vectors are spilled instead of 51 | 1.00 to 1.05 |
| Cache misses | Chunks of 4,096, 8,192 or 12,288 terms instead of 24,000 | 1.07, 1.05, 1.04; 1.00 to 1.02 on 256 bids |
| | Chunks of 32,768 instead of 16,384 | 1.01 on 256 and 1,024 bids |
| | No prefetch; prefetch to L2 only; prefetches spread over the step | 1.09; 1.05; 1.06 |

- In a loop of independent instructions, a 512-bit store took the slot of a multiplication, while additions, shifts and
  blends were free. That is why I blamed stores, and it did not carry over to the real loop.
- Doubling by rotation was meant to keep additions off the multiplier ports. A rotation halved the rate of a loop of
  multiplications, and an addition did not slow it at all.
- Extracting the windows with vector instructions, 32-bit counters and a queue of 16 each changed at most 2%.

Counted and not built:

- Batched affine additions have 314 multiplier instructions instead of 392. Conversion and inversions take back about half
  of that, and the formulas are incomplete for equal points, which a bidder can supply.
- 21 windows of 12 bits would save 11% of the additions at 256 bids, but need the large chunks that gained nothing.
- Merging the two stages would save about 0.5 µs a bid in a batch of 256, and lose the cheap search for corrupted proofs.

### Signatures

An Ed25519 verification takes 23 to 26 µs from the key's bytes and 19 to 21 µs with the key decompressed (fastest samples of
three runs), so the committee's keys are now kept decompressed. A batch of 14 takes 13 to 16 µs a signature. It was not
adopted, because votes arrive one by one and waiting for a batch would delay them.

## Invalid proofs

With the kernel, a small multiscalar multiplication gains less than a large one, and each one repeats 128 shared
points. I estimated that the adaptive search of [bid-proof.md](bid-proof.md) would cost about 2.8x a valid batch at
10% invalid, and did not port it. Instead:

1. The two short equations are checked first, as their own batch. Any corruption of a proof, ciphertext or
   context fails there. This was rejected earlier as helping only benchmarks, which still holds for a
   deliberate forger, so the benchmark now has that case too.
2. If the element equation fails, each bid's 86 elements are folded into one point, once. The search then
   visits 4 points per bid and not 89.
3. The search is plain bisection, one level per call, so that eight sums share their doublings. It sums more bids
   than the adaptive search when all are invalid (5x the batch against 3x), and the bounds in its test were changed to match.

| Batch of 256, fastest sample, ms | Stock | Portable, two stages | IFMA |
|---|---|---|---|
| All valid | 146 | 154 | 21 |
| 1% corrupted | 305 | 204 | 24 |
| 10% corrupted | 339 | 186 | 28 |
| 100% corrupted | 422 | 167 | 28 |
| 1% forged | not measured | 259 | 38 |
| 10% forged | not measured | 243 | 47 |
| 100% forged | not measured | 252 | 59 |

The stock figure for a valid batch is from a quiet core, and its others are from a loaded one. A forger can still make a batch
2.2x as expensive at 10%, and 1.8x with a few bids. The second stage also costs small batches: a single bid on the
portable backend went from 1.0 to 1.4 ms.

### Independent check of the changed bounds

The test's bounds on summed bids went from 3x to 5x the batch when all are invalid, and from 4x to 5x at 10%.
A second reader, who had written neither search, derived the counts from the algorithm: 256 + 8 · 128 = 1,280
(exactly 5x) and 1,078 (4.2x).

- The change hides no regression. The unit changed with the search: a summed bid was 89 points, and is now at
  most 6. With every bid forged, the old bound allowed 3 · 89 = 267 points a bid, and the new code multiplies
  6 + 89 + 86 + 4 · 4 = 197.
- The new test was less strict than it could be: 19% of slack at 10% invalid, and a bound of 256 ranges where
  half the batch invalid takes 129. It now asserts the exact counts of all six patterns, and the property test
  bounds every pattern by n + ⌈log₂ n⌉ · n / 2.
- No test counts points, so removing the fold of step 2 would pass every test and show only in the benchmark.

## Decryption

The first port took 160 ms per chunk of 128 lanes against 1,250, with the profile at 43% bucket additions, 30%
decompression and 15% Lagrange chain.

| Change | Without | With |
|---|---|---|
| Fold the lanes with one addition chain for all keys, then fold the keys (one share set) | 8.5 ms | 7.9 ms |
| Follow the chain with two vectors at once (chain ÷ square roots) | 1.82, 1.84 | 1.60, 1.67 |
| Four vectors instead of two | 1.57, 1.66 | 1.58, 1.71 |

The chain has 2,850 additions for 128 scalars of 128 bits, with no transposition, and I expected a third off the
multiplication. But most steps depend on the previous one, and each has 9 multiplications instead of 7. It stayed
because it also replaced the separate code for Lagrange combination and for evaluating commitments.

The ciphertext element joins the Lagrange combination, multiplied by the common denominator. An element without
bids is then the identity before the division and skips it, which is about two thirds of the benchmark's elements.

The multiplier limit is 3.2 µs per element for 15 decompressions and 3.2 µs for 14 chains, or 1.7 s for 258,000
elements before any combining. I aimed at 3 s in all and reached 3.3, with the chains at about twice their limit.

## What the kernel does not help

Encrypting a bid and creating shares multiply by secrets, so they stay on curve25519-dalek. At least two thirds of
encryption is 86 such multiplications. Only the folded key, which is public, moved to the kernel: the best of all runs for
20 bids is 40.7 ms against 43.4 on the portable backend, but single runs gave either order.

Those multiplications need curve25519-dalek's own AVX-512 code, which only a compiler flag enables. A build from
a package does not read `.cargo/config.toml`. Share creation chose its method from the processor alone, and so took the
slower one in such a build; it now checks the flag too.

## Testing

- Field operations are compared with big integers at the limb bounds, and unit tests assert those bounds in every operation.
- Radix 2^52 has its own comparison, and asserts the bounds of the folded columns. Scalar products are compared at the bounds of
  their reduction.
- Sums are tested across chunk boundaries, and with scalars that are all equal, all zero or mostly zero.
- All four torsion representatives, scaled and with the largest limbs, must behave alike.
- Each of the six classes of invalid encoding is constructed from the equations, and tried in every lane.
- Random programs of batch operations run beside curve25519-dalek, as a property test and as a fuzz target.
  The fuzzer ran 1.9 million inputs in 15 minutes on the first version, and 0.95 million in 10 minutes after addition chains were added, and 1.0 million in 4 minutes on three cores on the second version. It found nothing.
- The tests of bid verification, decoding and decryption run on both backends, and simulated committees mix them.
