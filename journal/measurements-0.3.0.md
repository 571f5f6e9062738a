# The figures of 0.3.0 against their targets

[The performance page](../docs/performance.md) has the method. Every earlier figure for rates, restarts and floods came from pooled cleartext
clients, or from one run before the last changes. Up to five committees ran side by side, each with 18 generators on three machines
with 8 vCPUs; the 8-vCPU committee had 54 on nine. The nodes are in three sites, with 30 ms inside one, and 55, 55 and 80 ms between them.
Each node's machine applied its own faults. A split is a route that drops packets, and clients still reach every node.

## Targets

| | Target | Measured | Met |
|---|---|---|---|
| A full round: p99; memory; a carrier's download | 1 s; 1.5 GiB; 400 kB | 0.66 to 0.97 s; 840 MiB; 100 kB | Yes |
| No on-time bid uncounted | 0 | No timely one. 289 to 591 started too late for their uplinks. | For timely bids |
| 7 nodes killed | 3 s | 1.1 s | Yes |
| From the result to all 40,000 pages | 5 s | 2.0 to 2.4 s | Yes |
| 200,000 pages on 8 vCPUs | 1 s | 0.68 s | Yes |
| Rolling restart | 2 s | 1.0 s | Yes |
| All restart: receipts; the result's delay | 3 s; 3 s | 2 s; 1.2 to 1.9 s | Yes |
| Old disks and a split: under 1 s again | 10 s | 7 s, and one later second has 1.05 s | Yes |
| Seven absent: pending receipts; result | 5 s; 50 s | The first after 6 s, and most after 13 to 21 s; 71 s | **No** |
| From the heal of a long split to the result | 35 s | 53 s, twice | **No** |
| Honest p99 in a flood: invalid; forged | 1 s | 0.70 s; 0.91 s | Yes |
| The same with duplicates | 1 s | 1.4 and 1.7 s | **No** |
| Small submissions beside bulk uploads | 1 s | 1.05, 1.67 and 1.08 s | **No** |
| Sustained on 8 vCPUs | 45,000/s | 36,000. 45,000 has 1.11, 1.02 and 1.05 s. | **No** |
| Sustained on 2 vCPUs; the rising load | 10,000/s; 1 s | 6,500; 9.6 s | **No** |
| Receipts at twice that target | 90% of the sustained rate | 2,000 to 2,400 a second, or about 35%, and timely bids are lost | **No** |
| At 80% of a link cap | 1.5 s | 2.7 s | **No** |
| Bytes from peers over those needed with hints, on those links | 1.1 | 1.04 | Yes |
| Slow and pausing nodes | 1.5 s | 3.2 s | **No** |
| Close to result; with 7 nodes dead | 5 s; 7 s | 6.1 to 6.8 s; 9.4 s | **No** |
| 800,000 declarations in a second | 20 s | 33 s, and 22 s from the last send: the generators started over 11 s | **No** |
| Audit on 8 vCPUs | 7 s | 9.9 to 10.3 s, with 72 s of CPU time | **No** |
| Workers' CPU time a bid; TCP segments a second | 60 µs; 4,000 | 77 to 87 µs; 7,400 to 7,600 | **No** |

Not measured again: the floods from one address, slow uplinks, a restart after three days of blocks, AVX2 nodes, the cryptography, the commands and the page.

## Every run

Build A is `19395d1`, A′ the same with a screening timeout of 2 s for 400 ms, B `3d91bca`, C `f82fea1`, and D `4e6dabf` with the change of `7d7b241`.
Times are in seconds. The p99 covers every row;
that of honest submissions of up to 50 bids is in parentheses. *Uncounted* is `on_time_uncounted`, and *verified* runs from the result to the last page.
*Steal* is the percent of a vCPU that the host withheld in the last 20 s, for the median and the worst node. No result was held, and the generators' p99 lag was at most 16 ms.

| Load | Build | Seed | p99 | Lost | Uncounted | Result | Verified | Sent / payload | Connections a page | Peak MiB | Steal |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Full round | A | 8763 | 0.79 | 0 | 289 | 6.8 | 2.0 | 1.05 | 1.1 | 812 | 1/6 |
| Full round | A | 26336 | 0.66 | 0 | 591 | 6.1 | 2.2 | 1.05 | 1.1 | 1509 | 1/7 |
| Full round | C | 73512 | 0.97 | 0 | 459 | 6.8 | 2.4 | 1.05 | 1.2 | 839 | 2/19 |
| 7 killed | B | 88159 | 1.11 | 0 | 496 | 9.4 | 2.9 | 1.05 | 1.4 | 887 | 1/28 |
| Rolling restart | A | 48321 | 1.04 | 0 | 416 | 7.9 | 9.8 | 1.06 | 2.3 | 816 | 4/27 |
| All restart | A | 46859 | 5.08 | 0 | 571 | 8.0 | 5.3 | 1.10 | 2.2 | 781 | 22/29 |
| Old and empty disks | A | 59718 | 7.60 | 0 | 354 | 6.5 | 9.4 | 1.07 | 1.6 | 980 | 1/17 |
| Seven absent | A | 75693 | 62.70 | 0 | 1903 | 80.9 | 3.0 | 1.28 | 5.5 | 1841 | 1/31 |
| Split | A | 39170 | 153.02 | 0 | 130 | 63.2 | 22.4 | 1.46 | 5.7 | 1845 | 1/31 |
| Split | C | 94160 | 139.80 | 0 | 194 | 63.0 | 4.1 | 1.50 | 5.6 | 1824 | 1/11 |
| 175 Mbit/s | A | 91933 | 2.65 | 0 | 477 | 11.2 | 17.9 | 1.13 | 2.7 | 1392 | 4/24 |
| Slow and pausing | A | 26242 | 3.18 | 0 | 593 | 6.5 | 44.7 | 1.09 | 1.8 | 1349 | 1/26 |
| Rising load | A | 85462 | 9.60 | 0 | 725 | 11.4 | 15.8 | 1.07 | 1.5 | 1316 | 22/34 |
| 6,500/s | A | 71395 | 0.95 | 0 | 680 | 5.3 | 3.9 | 1.05 | 1.7 | 538 | 5/31 |
| 10,000/s | A | 4104 | 18.71 | 0 | 810 | 16.6 | 9.7 | 1.16 | 2.7 | 1222 | 23/32 |
| 10,000/s | A′ | 4104 | 14.99 | 0 | 793 | 12.6 | 10.0 | 1.15 | 2.6 | 1158 | 22/28 |
| 10,000/s for 20 s | B | 5201 | 11.33 | 0 | 1134 | 9.6 | 7.8 | 1.15 | 2.8 | 851 | 25/31 |
| The same, `tcp_min_tso_segs=44` | B | 5201 | 10.33 | 0 | 1152 | 8.6 | 3.6 | 1.14 | 2.8 | 865 | 25/30 |
| 10,000/s for 20 s | B | 5201 | 12.80 | 0 | 1160 | 11.8 | 5.0 | 1.15 | 2.8 | 929 | 25/31 |
| 20,000/s | A | 59007 | 64.81 | **185** | 3769 | 69.8 | 22.4 | 1.50 | 6.4 | 2015 | 27/32 |
| 20,000/s for 20 s | C | 94039 | 37.70 | **166** | 3114 | 40.7 | 1.5 | 1.32 | 4.3 | 1754 | 27/32 |
| Invalid flood | A | 14351 | 1.34 (0.70) | 0 | 359 | 5.0 | 0.2 | 1.03 | 2.3 | 374 | 3/11 |
| Forged flood | A | 4101 | 1.30 (0.91) | 0 | 105 | 5.2 | 0.5 | 1.03 | 2.2 | 378 | 6/18 |
| Forged flood | A′ | 4101 | 1.27 (0.81) | 0 | 107 | 4.9 | 0.6 | 1.03 | 2.2 | 356 | 4/11 |
| Duplicate flood | A | 4102 | 26.68 (9.55) | 0 | 519 | 15.8 | 11.4 | 1.59 | 3.5 | 958 | 25/31 |
| Duplicate flood | A′ | 4102 | 22.22 (8.83) | 0 | 188 | 11.5 | 10.0 | 1.58 | 3.5 | 982 | 22/29 |
| Duplicate flood | C | 27290 | 31.23 (7.92) | 0 | 299 | 13.0 | 0.6 | 1.78 | 3.9 | 1096 | 20/34 |
| Duplicate flood | C | 19135 | 25.89 (7.12) | 0 | 567 | 13.0 | 0.7 | 1.78 | 3.7 | 1038 | 14/32 |
| Duplicate flood | D | 63283 | 3.54 (1.70) | 0 | 106 | 5.1 | 0.5 | 1.12 | 2.6 | 458 | 11/29 |
| Duplicate flood | D | 51295 | 2.54 (1.36) | 0 | 134 | 5.0 | 0.5 | 1.08 | 2.4 | 440 | 10/23 |
| Bulk uploads | A | 4103 | 2.32 (1.05) | 0 | 4072 | 5.1 | 0.8 | 1.04 | 2.1 | 434 | 6/15 |
| Bulk uploads | A′ | 4103 | 2.99 (1.04) | 0 | 3980 | 5.1 | 0.8 | 1.05 | 2.1 | 460 | 5/15 |
| Bulk uploads | C | 93298 | 4.05 (1.67) | 0 | 2154 | 5.1 | 0.3 | 1.08 | 2.4 | 491 | 13/26 |
| Bulk uploads | D | 28738 | 1.66 (1.08) | 0 | 7103 | 4.8 | 0.8 | 1.01 | 2.2 | 420 | 8/17 |
| Bulk uploads that start at the close | D | 23673 | 0.64 (0.62) | 0 | 31334 | 5.4 | 0.9 | 0.85 | 2.1 | 374 | 1/12 |
| 8 vCPUs, 200,000 pages | C | 11965 | 0.68 | 0 | 258 | 3.8 | 6.5 | 1.04 | 1.1 | 1183 | 6/315 |
| 8 vCPUs, 28,000/s | C | 32422 | 0.69 | 0 | 3463 | 4.0 | 0.9 | 1.04 | 1.7 | 993 | 7/167 |
| 8 vCPUs, 36,000/s | C | 8897 | 0.71 | 0 | 2699 | 4.1 | 1.1 | 1.04 | 1.7 | 1147 | 7/105 |
| 8 vCPUs, 45,000/s | C | 68017 | 1.11 | 0 | 5302 | 4.2 | 1.2 | 1.05 | 1.9 | 1837 | 8/76 |
| 8 vCPUs, 45,000/s | D | 26026 | 1.02 | 0 | 4787 | 4.0 | 1.9 | 1.05 | 1.8 | 1841 | 8/63 |
| 8 vCPUs, 45,000/s | D | 7762 | 1.05 | 0 | 4567 | 4.0 | 1.5 | 1.04 | 1.8 | 1854 | 6/75 |

Seed 23673 started the bulk uploads too late for nearly all their bids, so the manual omits that run.
The second full round's memory includes its declarations. The rising load has `--lead-ms 60000`. The slow nodes are two with 300 ms of added delay, two beside four
busy loops, and three that pause for 1 to 6 s every 3 to 12 s. The run with 200,000 pages has 9,400 bidders, and that of 45,000 bids/s has 60,000.

## Roofline for separate clients

Each limit is the vCPUs, less steal, over the median node's CPU time for an accepted bid.

| What is counted | µs a bid on 2 vCPUs, at 6,500/s | Limit | On 8 vCPUs, at 45,000/s | Limit |
|---|---|---|---|---|
| Verification in the benchmark | 39 | 45,000/s | 39 | 200,000/s |
| The workers, with screening and totals | 87 | 20,000/s | 81 | 97,000/s |
| The node's process | 137 | 12,800/s | 103 | 77,000/s |
| The machine, with the tunnel and the kernel | 225 | 7,800/s | 136 | 58,000/s |

A saturated 2-vCPU machine loses a quarter of a vCPU to its host, so that column divides 1.75. In a backlog the cost rises to 260 to 330 µs,
and it serves about 6,700 receipts a second. **Verification is under 40% of the cost.** In a profile at 10,000 bids/s, the workers' own code had
35% of the samples, their time in the kernel 9, the tunnel 13, the API 11, the replica 10 and the peers' thread 6. Zeroing new pages was 7.5%, across those threads.
So workers that cost nothing would give only about 12,700 bids/s.

On 8 vCPUs a node receives 3,410 bytes a bid from its peers, or 1.23 Gbit/s at 45,000. [The tunnel](closing-burst.md#roofline) carries 51,000 to 56,000 bids/s.
The first such run had 1.8 vCPUs idle and no backlog, so it is at about 80% of both limits. One node, whose host withheld 0.7 vCPUs, fell behind.

## Why the misses

- **Overload.** At 20,000 bids/s the API, the tunnel and the host leave the workers 35 to 40% of a vCPU. Peers deliver three times as many bids as get receipts.
  Once the uploads end, the same nodes answer 13,000 a second.
- **The lost bids** were the ends of long uploads. The clients' history of the second run shows four carriers that started 1.1 to 1.7 s before the close.
  A client starts with two parts of 11 bids in flight, and a saturated node acknowledged them after 350 to 750 ms. So 93 bids took three rounds on a link that sends them in 45 ms.
- **Duplicates** saturate the nodes in the first seconds of the flood. After 6 s the median is back at 0.5 s.
- **The split.** Blocks resume within 1 s. Moving the other side's bids takes 25 to 29 s with the CPU saturated, verifying them 17 s more, and decryption 7 to 10 s.
  Drafting no shares under a backlog did not change the total.
- **Seven absent nodes** must each verify 577,000 bids, and all are needed. The fastest was done 31 s after its return, and the slowest after 65 s.
- **The link cap.** No bytes are wasted, but blocks fall from 9.5 to 3.7 a second, probably because votes queue behind batches in the link.
- **The result.** The set closes after 2.4 s, and shares and decryption take 4 s on 2 vCPUs, or 1.7 s on 8.

## What the runs changed, and wrong guesses

- A lagging node withheld the result from its pages until it had decrypted everything itself, for up to 45 s. It now relays the certificate. The last page
  waited 4.1 s for 22.4 after the split, and 0.6 s for 11.4 in the duplicate flood. The other rows of build A still have the old delay.
- Duplicates were replicated and verified as if they were new bids, with an honest p99 of 9.5 s. Bounding those that a node logs gave 7.9 and 7.1 s.
  Never publishing known duplicates on a screening timeout then gave 1.7 and 1.4 s. The seeds differ.
- I first tried a longer screening timeout for that. With 2 s, the forged flood and bulk uploads hardly changed, and saturated runs gained 15 to 20%
  in one pair each. It was not adopted.
- I took the segment counts for small TCP packets. The nodes' connections have an MSS of 59,948, and the counters add the tunnel's own packets.
  Larger offloads gave 10.3 s between two runs of 11.3 and 12.8 s.
