# Decryption in one exchange

## Problem

Thursday's result came 6.5 s after the close on 2 vCPUs, and its limit is 2.6 s: the grace period and 0.6 s of messages. One run of 0.4.0 on
21 machines ([method](time-table.md)) had these phases, in seconds after the set had closed at 2.3 s:

| Phase | First node | Median | Last that logged it |
|---|---|---|---|
| Every total decrypted | 3.64 | 3.68 | 5.49 |
| Every total decoded | 4.01 | 4.07 | 6.16 |
| Result certified | 4.15 | 4.16 | 6.23 |

So decryption was 3.7 of the 4.2 s. [Each chunk had seven combiners](divided-decryption.md), and every node sent all its share sets to all peers: 122 MB.

A throwaway program timed each step on one thread, with the histograms of a generated Thursday (77,129 non-zero elements, 18 of them hard).
These are CPU times on a shared AMD EPYC with AVX-512 IFMA at a load of over 100. The same jobs took about three times as long on the 2-vCPU machines.

| Step | CPU, ms | In 0.4.0, before the result |
|---|---|---|
| Create all share sets | 290 to 340 | Every node, in the grace period |
| Verify and combine 14 sets of one chunk | 92 to 135 | Every node, 8 to 14 times |
| The same with a new decoder, which builds its tables | Up to 232 and 332, in two runs | Once |
| Fold all plaintexts for the check | 198 | Every node |
| Create and verify the check's shares | 1 and 7 | Every node |
| Search for the hard elements | 1,040 to 1,680 | All nodes together |

## Options

The hard part is not the routing. Nodes erase their key shares at the result, so whatever proves it must exist by then, on honest disks.

| Option | Outcome |
|---|---|
| Send each set first to its chunk's seven combiners | Rejected. It needs no new format, and keeps a third of the bytes and all of the computing. |
| One combiner, and erase the key shares only when the sets are replicated | Rejected. With 13 honest holders running, a 14th contributes to the check and withholds its sets. The result is then certified, has no proof, and can no longer be voided. |
| The same, only if 20 nodes hold key shares | Rejected. The proof then exists in the end, but one malicious node withholds it for as long as seven honest ones are down. |
| Archive only the check, and never replicate the sets | Not chosen. It saves the 122 MB and about 8 s of CPU after the result, and proves as much. But the product promises decryption shares of the totals themselves. Format 5 already accepts such an archive, so this is a small change. |
| **One combiner; the archive has the sets, or the check if they are withheld** | Chosen. It needs [format 5](../docs/spec/archive.md#5-shares-and-the-result). |

[The specification](../docs/spec/replication.md#61-one-combiner-for-each-chunk) has the rules. These are the reasons for the less obvious ones.

| Rule | Reason |
|---|---|
| Plaintexts and check shares are records, not messages | A node that endorses the result then has its proof on disk, and the mempool gets it to every peer. Equivocation becomes visible to all. |
| A node syncs its sets before it contributes to the check | The first design delayed the erasure instead. This way the erasure is unchanged, and 14 signers of a check are 14 owners of synced sets. |
| The primaries come from the log | Senders must agree on them. Sets of live nodes differ, and then no combiner gets 14 sets. The first 14 holders are also the fast nodes, and 24 chunks put two on the busiest of 14 or of 21. |
| Backups request shares | Senders need no timer and no agreement, and a backup with a verification backlog asks for nothing. |
| Timeouts run from when 14 nodes have released | In a backlog the first node is ready many seconds before the 14th. |
| A lie leads to backups and a dispute, not to the fallback | Decrypting every chunk on every node takes 2 vCPUs about 4 s, which is beyond the 3 s that a liar may cost. |
| A plaintext with too many hard elements is malformed | Calling easy elements hard passes the check, and would start a search of 77,000 elements. |

## Each change's gain

**Thursday on 21 machines** with 2 vCPUs, one run of each build. The new one had everything but the longer timeout, the hash table and the two fixes under [What failed](#what-failed) that concern the table and late nodes.
The table has the median node, in seconds after the close.

| Build | Set closed | Decrypted | Decoded | Certified | 90% of the nodes |
|---|---|---|---|---|---|
| 0.4.0 | 2.3 | 6.0 | 6.4 | 6.5 | 6.6 |
| Combiners | 2.29 | 3.26 | 3.60 | **3.76** | 3.80 |

That misses the target of 3.5 s. Backups still repeated 8 chunks in that run. The run with five paused and two slow nodes was not repeated for Thursday.

**Bytes and CPU.** 21 local nodes on 3 cores in all, at 30 to 80 ms, with 15,000 bids on 3,000 lanes that ended 25 s before the close. The release builds alternated.
Other work kept the machine's load between 140 and 560, so the times only compare the builds. The other columns are the median node's, from the close to its result, by its
metrics and its threads' CPU times. They cover the 12 to 18 nodes that were sampled before the run ended.

| Build | Sent, MB | CPU, s | Of which workers | Close to result, s |
|---|---|---|---|---|
| 0.4.0 | 187, 213, 137 | 4.2, 3.4, 6.5 | 2.5, 2.0, 2.8 | 33.9, 26.4, 66.6 |
| Combiners, weighted totals and the table | 9, 16, 24 | 1.7, 1.9, 3.0 | 0.9, 1.0, 1.3 | 12.0, 13.6, 26.4 |

The sets are 6 MB. The rest of the new bytes is heartbeats, acknowledgements and the requests of 10 to 28 backups, since these starved nodes missed even the longest timeout. None fell back.

**The combiners alone** ran on 21 machines with 2 vCPUs, in a round whose proofs were all checked when its set closed. The result followed after 1.93 s, against Thursday's 4.16 s above.
That is one run, with other bids and 4 hard elements. Its jobs showed the next costs: one node's folding took 1.1 s of its workers, and the first two chunks 1.3 to 1.4 s, while a decoder built its tables.

| Further change | Before | After |
|---|---|---|
| Weight each total in the grace period. The check's shares then depend only on the folded `R`, and a plaintext folds as scalars. | 198 ms of CPU on every node after the last plaintext | 18 ms, and 119 ms in the grace period |
| Build the decoder's table in the grace period | The slowest chunk took 232 ms | 119 ms, and 140 ms in the grace period |
| Keep the search's trails in a hash table. A node stores its peers' on the replica's thread, which took 56 to 206 ms in the simulation below. | 161, 170 and 142 ms for 300,000 random trails in a `BTreeMap` | 53, 56 and 63 ms |
| Clear the lanes in a job | 7 to 15 ms of the replica's thread for the histograms alone, and ten times that at 30,000 lanes by extrapolation | A copy of the lanes |

Faulty combiners, in the simulator, from the first share to the result. One run each, with 9 nodes of which 2 are faulty, 6 chunks and jobs of 20 to 40 ms:

| Fault | ms |
|---|---|
| None | 295 |
| Withheld share sets; invalid shares | 306; 366 |
| A malformed plaintext; a wrong one of every chunk | 496; 505 |
| Three nodes stop before the set closes; with the first shares | 547; 540 |
| A wrong plaintext; with 6 colluders among 21 nodes | 657; 703 |
| Two plaintexts of one chunk | 1,008 |
| A slow combiner; a silent one | 1,245; 1,265 |

A withheld proof also ran on four real nodes: one was down, and another was killed between the result and the replication. After 15 s the nodes
served the check, and both verifiers accepted that archive.

## What failed

- **Dropping the plaintexts of a node with invalid shares.** Only some nodes had seen those shares. They waited for a backup that saw no need, and the result
  took the fallback: 3,000 ms in the simulator, and 426 ms once such plaintexts were merely ranked last. The test's bound of 3 s had passed it.
- **The first rotation of backups** gave all 17 chunks of a dead primary to one node, if exactly 16 nodes were live.
- **The first timeout,** which was the time to create the sets plus four round trips, or about 0.8 s. Backups repeated 11 of 24 chunks on the 2-vCPU machines. It now counts that time twice.
- **Preparing the table by adding the expected giant steps.** A round of 400,000 bids then got the second largest table, and built the largest in the middle of its decoding.
- **Preparing the check only on idle workers.** A node that finished its verification after the result had every share set by then, and decrypted all chunks instead. The check now comes first.
- **Fewer walks in a job of the search,** so that trails end sooner. A throwaway simulation of 21 nodes with 2 workers, real walks at 2.5 times their CPU time and 30 ms links ran three seeds each.
  It took 167, 294 and 466 ms with 1,024 walks; 169, 286 and 321 with 256; 167, 243 and 409 with 128; and 259, 361 and 385 with 64. That is within the noise, so nothing changed.

## What stands in the way

Thursday's 1.47 s after the set closes are 0.97 s until the check passes, 0.34 s of search and 0.16 s for clearing, endorsing and syncing.

- **A verification backlog.** In Last-second the 14th node has checked every proof 9 to 14 s after the set closes. From the first backup's request the check then takes 0.7 s.
- **Combining** takes each of a primary's two workers about 0.4 s, two thirds of it for the 14 proofs. A combiner could skip those, since the check proves its plaintext anyway. But invalid shares would then make an honest node look like a liar.
- **The search** could start on unchecked plaintexts, which saves one exchange, or about 0.1 s. Nodes with different plaintexts would then take each other's solutions for false ones.
- **After the result,** every node still fetches 122 MB and spends about 8 s of its workers on the archive's shares, while declarations arrive.
- **TCP's slow start** is not measured: the machines' tunnel has large packets. The bulk connections are idle in the grace period, and then carry 0.5 MB each.

## Two later findings

**A combiner could still call easy elements hard.** The rule above needs 950 unexplained bids for each such element, and bids that say no at every step are in no element.
A throwaway test marked as many as the rule allows, and ran the search on one thread with three seeds:

| Histograms | Hard elements | CPU time of the search, s |
|---|---|---|
| Thursday, honest | 18 | 1.0, 1.9, 1.6 |
| Thursday, with the largest easy elements marked | 52 | 1.2, 2.9, 3.3 |
| Tenfold, honest; marked | 22; 41 | 0.9, 0.4, 0.7; 1.2, 1.0, 0.7 |
| Thursday with nine bids in ten saying no, honest; marked | 0; 239 | 0; **124**, with one seed |

The last is about 9 s on 21 machines with 2 vCPUs, and padded units make such rounds ordinary. Walks miss a share of their targets on each level, and the lane's
unexplained bids let them climb to the largest. A node now decodes the unsolved elements itself once each of its workers has finished two jobs of walks. Four jobs and the
retry then solved those 239 elements in 0.18 s with each seed, of which the retry took 3 ms. An honest Thursday
needs under one job a worker, so it pays nothing. Doing so for every report would have put that work on every node's path to the result.

**The API kept serving the check after the share sets had arrived,** until the round ended. With four real nodes, one down and one paused from its result for 25 s, the archive had
15,144,992 bytes during the pause and 15 s after it. A cached archive of a check is now compared with the replica's state at each request, and the second download had 27,378,022 bytes.
`archive_with_a_check_is_replaced_once_the_share_sets_arrive` repeats that with nodes that delay their replication.
