# Decryption shares from the totals' bases

## Problem

[Tenfold](scaling-by-machines.md#tenfold) closed its set at 2.7 s and had its result at 7.3 s. Its coordinator's machine ran four steps in a row, at 4 of 8 vCPUs: it received 170 MB of summaries, added them,
created its shares, and combined. Nothing could start before the last byte had arrived, because the proof of a share set hashed the whole total.

**The limit.** The last bid settles at 0.9 s. After the changes below the machine needs about 19 s of CPU time: 2 for its own summary, 7.6 for the shares, 5.5 for adding and weighting the totals, and 4 for combining and folding.
That is 2.4 s of 8 vCPUs. With 0.6 s of messages the limit is **3.9 s.** These times are the run's jobs, scaled by their counts of square roots and additions.

## Changes

A share `x·R` needs only `R`, which is 1 of a total's 87 points. The closed set's digest already determines the others, so format 5 leaves them out of the proofs.

| Change | Gain by itself | Source |
|---|---|---|
| A shard reports its set and every `R` first, in 2 MB | The shares, 7.6 s of CPU, run during the transfer and the grace period | The run's jobs |
| The sum is not compressed and decompressed again | 2 of 5 square roots a point, or 2.9 s | Counted |
| A node's secret weights for the check have 64 bits, [like those for bids](short-weights.md) | Half of the additions, or 1 s | Counted |
| All holders combine, if the chunks outnumber the first 14 | 12 chunks a primary instead of 17 | Counted |
| Chunks shrink until every node has equally many | Thursday's busiest node combines 144 lanes instead of 256 | Counted |
| Two short jobs are queued for each worker | Unmeasured. Marketplace's shares took 0.92 s, and their jobs 0.71 s a worker. | |
| A summary's parts have 512 lanes instead of 128, and a downloaded head starts the shares | A quarter of the round trips, and 1.3 s of shares during the download | Counted from the run with faults below |

In Tenfold, adding and weighting together took 9.4 s before, and 3.7, 6.7 and 7.4 s on three coordinators afterwards.

## Measurements

21 firms with 8 vCPUs a machine and 30,000 lanes, one run a row, in seconds after the close. The builds after the change have the first four rows above and the queue.

| Run | Set closed | Result, median node | 50% and 99% of the pages, later |
|---|---|---|---|
| Tenfold before, three machines | 2.7 | 7.3 | 3.1; 11 |
| Tenfold after, on other machines | 2.5 | **4.7** | 1.6; 7.1 |
| 3,000,000 bids on four machines | 2.5 | 4.3 | 0.4; 0.8 |
| 2,800,000 bids on three, of which 14 firms had lost one | 4.6 | 9.8 | 0.6; 29 |

So Tenfold is at 1.2 times that limit. The last node followed at 8.0 s.

**Pages** ask for the status at each of three changes of phase, and then for an excerpt of about 11 kB. In Marketplace 99% had their lanes 1.2 s after the result, without any change. Tenfold has about as many pages for each node's machine,
but 22,000 for each generators' machine instead of 10,000. Its 18 such machines took 2.5 to 28 s for 99% of their pages, although all of them used the same nodes, and lost up to 5 of 8 vCPUs to their hosts. So the tail is probably the generators'.
Nothing was changed for pages, and a node's CPU time for each request was not measured.

In the last run six coordinators had no replica of one shard. They downloaded its summary in 2.4 s, eight parts of 352 kB a round trip, and only then created their shares in 1.3 s. The last change above answers that, and has not run on separate machines.

Thursday on 2 vCPUs took 4.0 s before the chunks were balanced, of which 1.3 s passed between 14 released nodes and the check. Ten primaries had two chunks of 0.33 s each, and the median machine was a third idle.

## What failed, or was not built

- **Keeping a window of the secret multiplication in the L1 cache.** A block's table has 123 kB, and I blamed it for an addition that costs twice the multipliers' limit. With eight secrets a window, 400 share sets took 11.4 s of CPU instead of 11.8,
  side by side at a load of 200. The constant-time selection is about a fifth of the loop, so a layout with one base a vector and a permutation could not gain much more. Dropped.
- **A benchmark of 4 firms and 8,000 pages on one quiet machine of 32 cores.** The clients lost 15,000 to 24,000 timely bids with either build, two of the new build's three runs exceeded the timeout of 150 s, and the old build's took 139 to 150 s.
  The pages opened within seconds, which probably saturated the machine. The results came after 10.4 to 10.8 s with the old build and 10.5 s with the new, and say nothing about decryption.
- **Hints in summaries** would save 3 s of CPU and add 42 MB, ahead of the report of the shard's seal. By calculation that gains 0.2 s.
- **Combining without the proofs** saves 40% of a combiner's time. But shares that shift a plaintext by a small amount would then make an honest combiner look like a liar.
- **Signing the summary at the shard's own seal** saves 0.28 s of waiting, which the weighting fills anyway.

## What stands in the way

The shares are 2,580,000 constant-time multiplications on the one machine that may hold the key. Every node creates all of them, although 14 of 21 suffice, because the signers of a check must keep whole sets for the archive.

## Faulty combiners

The simulator bounds the delay by 3 s for slow, stopped, equivocating and lying combiners, and now for one that calls easy and empty elements hard, whether or not its report is plausible.

Seven real nodes with a threshold of 5 ran 3,000 lanes at 30 to 80 ms, as a development build at load averages of 27 to 55. A throwaway patch made nodes 1 and 2 faulty. The faults alternated, and every curve was exact.

| Both nodes | From the closed set to the median honest node's result, s |
|---|---|
| Are honest | 0.50, 0.42, 0.29 |
| Abort at their first chunk | 0.48, 0.46, 0.58 |
| Report a wrong plaintext | 0.73, 1.00, 1.21 |
| Report every element as hard, which is implausible here | 0.59, 0.49, 0.71 |
| Sleep for 8 s before each chunk | 2.03, 2.04, **4.29** |

**The last run misses the bound.** A timeout is up to 2 s, and a slow node can be the first backup of another. Two such timeouts fit that run, but its logs were not kept. So one slow combiner costs under 3 s, and
several can cost a timeout each, until the fallback after three. The simulator's timeouts stay near their minimum, which hides that. A second backup that starts half a timeout after the first would close it for two. It is not built.
Earlier runs at a load of 350 to 540 took 2 to 15 s, and 7 s without a fault.

## Left from the review of shards

- **A shard's report** is now bounded by the round: the size of its totals, and from the result on 80 bytes a bid. A machine omits a summary until its coordinator's report allows that bound.
  A fixed bound was no help, since a summary of claims may have 4 GiB.
- **The seals of a shard stay uncertified.** A compromised machine can make its own coordinator seal early. The control log needs 14 seals, and such a firm already counts among the six faulty ones, so eight honest firms must still have seen every shard's seal.
  A certificate would only let the faulty machines be counted per log, and would add an exchange to every close.
- **The close that was 20 s late** in [the promise check](promise-check-shards.md) is still unexplained. That is `max_drain`, for which the drain awaits a batch that a live node has announced. A node that was wiped after announcing one
  fits that, but one attempt with four nodes on links of 8 Mbit/s closed after 2.4 s.
