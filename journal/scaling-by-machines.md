# How the sustained rate grows with a firm's machines

## The question

With 21 firms, how does the highest rate with a p99 under 1 s grow from one to two and four machines a firm, and what limits it?
The target is 3.2 times for four. One machine cannot answer it: 84 processes with 2 vCPUs each need 168 cores, and local processes pay nothing for a network.
The smallest cluster that answers it has those 84 machines, added in two steps, and six generators' machines with 8 vCPUs.

## Method

It is that of [the time table](time-table.md), with the build `d4a4b5e5`, one shard a machine and one run a row. Each rate lasts 30 s on 3,000 lanes, with one carrier for 20 bids.
All pages open in the first 23 s. A firm's machines are in one site, and so 30 ms from each other. All curves equalled the plaintext sums, and the archives were not audited.

| Machines | Bids/s | p50; p99, s | Lost | Set closed | Result for 50%, 90%, all | Connections a page |
|---|---|---|---|---|---|---|
| 1 | 5,000 | 0.41; **0.98** | 0 | 2.3 | 2.9, 2.9, 2.9 | 1.7 |
| 1 | 6,500 | 0.48; 1.33 | 0 | 2.3 | 3.0, 3.0, 3.2 | 1.8 |
| 1, with `72666e65` | 6,500 | 0.45; 1.19 | 0 | 2.3 | 2.9, 2.9, 3.0 | 1.8 |
| 1 | 8,000 | 7.0; 12.7 | 0 | 3.9 | 8.1, 11.5, 12.3 | 3.0 |
| 1, with `a911f7c6`, on other machines | 8,000 | 3.8; 7.2 | 0 | 2.3 | 4.2, 10.0, later | 2.0 |
| 2 | 10,000 | 0.43; 1.15 | 0 | 2.6 | 3.6, 3.6, 3.6 | 2.3 |
| 2 | 11,500 | 0.52; 1.59 | 0 | 2.5 | 3.8, 4.4, 6.6 | 2.5 |
| 2 | 13,000 | 2.2; 10.6 | 0 | 2.9 | 6.8, 11.9, 13.3 | 3.3 |
| 4 | 16,000 | 0.40; 2.6 | 0 | 2.5 | 3.8, 3.8, 3.8 | 2.5 |
| 4 | 18,000 | 0.43; 1.56 | 0 | 2.6 | 4.1, 4.2, 7.8 | 2.7 |
| 4 | 20,000 | 0.48; 3.7 | **381** | 2.6 | 4.3, 5.2, 9.4 | 3.0 |

In all three runs with four machines, one generators' machine lost 4 to 6 of its 8 vCPUs to its host for a second or more, also after it was replaced. The 381 were all lost on that machine.
One generator on each of the other five machines had a p99 of 0.9 to 1.2 s at 16,000, 1.2 to 1.9 s at 18,000, and 3.3 to 3.7 s at 20,000. So the last figure is the nodes'.

**The target is missed.** Only one machine at 5,000 bids/s had a p99 under 1 s. At a p99 of up to 1.6 s the rates are 6,500, 11,500 and 18,000, which is 1.8 and 2.8 times.

| The last 25 s, median vCPUs of 2 | Workers | API | Peers | Replica | Outside | Steal | Idle | Mbit/s in | Requests/s |
|---|---|---|---|---|---|---|---|---|---|
| One machine at 5,000 | 0.45 | 0.09 | 0.10 | 0.14 | 0.49 | 0.03 | 0.67 | 144 | 109 |
| One at 6,500 | 0.57 | 0.11 | 0.11 | 0.14 | 0.57 | 0.10 | 0.29 | 186 | 149 |
| Two at 10,000, the coordinator's | 0.46 | 0.10 | 0.12 | 0.15 | 0.59 | 0.09 | 0.42 | 148 | 120 |
| The other | 0.46 | 0.08 | 0.11 | 0.14 | 0.50 | 0.03 | 0.60 | 145 | 70 |
| Four at 20,000, the coordinator's | 0.46 | 0.15 | 0.13 | 0.15 | 0.69 | 0.21 | **0.08** | 142 | **193** |
| The others | 0.46 | 0.08 | 0.11 | 0.14 | 0.55 | 0.05 | 0.55 | 147 | 71 |

## What limits it

- **The shards scale.** At 5,000 bids/s a machine, a further machine spends what a single one does.
- **The coordinator's machine saturates first.** It runs a full shard, and every page also opens there: a handshake, the status, the terms and its roster entry. That load grows with the total rate.
  The test exaggerates it, since Thursday's pages open over two minutes. A returning page now starts at its shard's machine, but the generator models only first visits, so that gain is unmeasured.
- **A p99 of 1 s is near the floor** of these machines. Thursday has 1.0 to 1.2 s with a third of each machine idle, so the rate at exactly 1 s says little.
- Not tried: fewer shards on the coordinator's machine, several shards in one process, and four machines with 8 vCPUs.

## Tenfold

The question: does the round of 8,000,000 bids and 400,000 pages meet its targets on three machines of 8 vCPUs a firm? It ran once, with `a911f7c6`, three shards and seed 7101.
Twenty machines ran five generators each. All 30,000 curves equalled the plaintext sums. The archive was not audited, because it exceeds a machine's disk, and nobody declared.

| Lost | Receipt p50; p99 | Every proof checked | Set closed | Totals decoded | Result for 50%, 90%, all | Limit | Sent / payload |
|---|---|---|---|---|---|---|---|
| **0** | 0.40; **1.01** | 0.6 | 2.7 | 7.2 | **7.3,** 7.6, 8.0 | 2.6 | 1.05 |

The limit is the grace and 0.6 s of messages, since there was no backlog. It does not count decryption. Another 7,540 bids started too late for their uplinks.

| Median vCPUs of 8 | Workers | API | Peers | Replica | Outside | Steal | Idle | Disk busy | Mbit/s in; out | Requests/s |
|---|---|---|---|---|---|---|---|---|---|---|
| The last 120 s, the coordinator's machine | 1.72 | 0.44 | 0.25 | 0.22 | 1.30 | 0.29 | **3.80** | 6% | 564; 718 | 710 |
| The others | 1.72 | 0.35 | 0.24 | 0.20 | 1.13 | 0.11 | **3.97** | 7% | 560; 556 | 488 |
| Until the closed set, the coordinator's | 0.76 | 0.38 | 0.29 | 0.09 | 1.37 | 0.11 | **4.73** | 2% | 502; 195 | 3,974 |
| The others | 0.73 | 0.33 | 0.06 | 0.06 | 1.05 | 0.06 | **5.63** | 1% | 22; 432 | 3,861 |
| Until the result, the coordinator's | **4.00** | 0.21 | 0.22 | 0.22 | 0.82 | 0.15 | 2.13 | 8% | 339; 357 | 1,640 |
| The others | 0.00 | 0.20 | 0.03 | 0.03 | 0.50 | 0.03 | **7.25** | 0% | 6; 65 | 1,104 |

- **The burst leaves half of each machine idle.** A coordinator's process needs 3.3 GiB.
- **Decryption takes 4.6 s, on one machine of the three.** Its jobs there last 7.6 s for `create_shares`, 5.9 for `sum_lanes`, 5.1 for `decrypt_totals` and 3.5 for `weigh_totals`, summed over the threads.
  The other machines wait, and the tail is only 0.4 s.
- **Pages.** On the 17 generators' machines that finished normally, the median page had its own lanes 3.1 s after the median node, and 99% within 11 s. They opened 2.0 connections each.
  Three machines lost over 4 vCPUs to their hosts. On two of them 17,709 pages had no result when I stopped the nodes, 110 s after the close, although all their bids had verdicts.
  That resembles [the earlier collapse](time-table.md#invalid-runs-and-a-wrong-first-reading) of a starved machine, and is not traced.
- The generators' estimate of their encryption was too low, so they extended the round. Generator 1 had the keys 9.5 s after its proposal.

## The second question

With pages that open at their shard's machine and the faster opening, decryption and declarations: does Tenfold meet its targets from the opening to the audit? Does it lose a bid if 14 firms each lose a machine at the peak,
and does a replaced machine catch up under that load? What do four machines of 8 vCPUs sustain? The smallest cluster has 63 such machines, 21 more for the last question, and 18 for the generators.

The build is `0a828969`, which still has the old delivery. Each row is one run, with 400,000 carriers in the roster and 30,000 lanes. A page opens 3 to 15 s before its first bid, or to 10 s in the last two rows, whose carriers have 60 bids.
Four machines use `--steps-per-element 4`. Phases are for 50% and 90% of the firms without a fault, and the last one. The limit is 2.6 s in every row.

| Machines | Load | Lost | Receipt p50; p99; in the worst 10 s | Every proof checked | Set closed | Result | Pages after it: 50%, 99% | Connections |
|---|---|---|---|---|---|---|---|---|
| 3 | Tenfold | **0** | 0.40; 0.79; **1.03** | 0.4, 0.5, 0.5 | 2.5 | **4.7,** 5.0, 8.0 | 1.6, 7.1 | 1.4 |
| 3 | 47,000/s for 60 s; 14 machines killed at −40 s | **0** | 0.43; 1.00; 1.17 | 0.7, 0.7, 0.7 | 4.6 | 9.8, 9.8, 9.8 | 0.6, 29 | 2.7 |
| 4 | 150,000/s for 20 s, **invalid** | 0 on 19 of 21 machines | 0.52; 1.9 in the worst | 0.5, 3.7, 21 | 2.6 | 4.6, 6.3, 15 | 0.9, 2.0 | 2.1 |
| 4 | 152,000/s for 20 s | **0** | 0.51; 1.82; 1.99 | 1.3, 2.0, over 18 | 2.5 | 4.3, 4.5, 15 | 0.4, 0.8 | 2.4 |
| 4 | 200,000/s for 15 s, **invalid** | 48 on 16 of 18 machines | 0.87; 3.0; 3.3 | 1.4, 5.2, 34 | 2.7 | 5.6, 6.9, 15 | 0.4, 0.9 | 2.9 |

All 30,000 curves were exact in the three valid runs. In the other two, two generators' machines collapsed and wrote no output, so the curves were only checked against their bounds.
At 152,000/s, 470 late bids got their refusals up to 20 s after the result, which the replay reports as a violation. They were in the queues of carriers with slow uplinks, who went on uploading after the close.

| Median vCPUs of 8 | Workers | API | Peers | Replica | Outside | Steal | Idle | Disk busy | Mbit/s in; out | Requests/s |
|---|---|---|---|---|---|---|---|---|---|---|
| Tenfold's last 120 s, the coordinator's machine | 1.32 | 0.31 | 0.20 | 0.18 | 1.02 | 0.34 | **4.42** | 6% | 563; 644 | 672 |
| The others | 1.38 | 0.31 | 0.19 | 0.16 | 0.99 | 0.41 | **4.47** | 6% | 559; 632 | 563 |
| Until the closed set, the coordinator's | 3.27 | 0.28 | 0.23 | 0.08 | 0.96 | 0.19 | 2.67 | 2% | 561; 78 | 1,607 |
| Until the result, the coordinator's | 2.77 | 0.27 | 0.25 | 0.27 | 0.96 | 0.22 | 2.66 | 10% | 492; 621 | 1,897 |
| The others | 0.00 | 0.27 | 0.02 | 0.03 | 0.59 | 0.22 | **6.89** | 0% | 28; 56 | 1,735 |
| 152,000/s, the coordinator's | 2.66 | 0.35 | 0.33 | 0.26 | 1.37 | 0.27 | 2.52 | 8% | 1,123; 1,102 | 638 |
| The others | 2.69 | 0.30 | 0.30 | 0.22 | 1.18 | 0.37 | 2.65 | 9% | 1,082; 1,080 | 424 |
| 200,000/s, the others | 3.54 | 0.37 | 0.42 | 0.27 | 1.35 | 0.45 | 1.19 | 15% | **1,381;** 1,322 | 715 |

### Tenfold, from the opening to the audit

| Step | Time | Target |
|---|---|---|
| From signing the proposal until generator 1 had the terms; 7.4, 6.3 s in two other runs | 6.5 s | 6 s |
| From the close to the result, at the median node | 4.7 s | 8 s |
| 7,660,934 declarations, sent at once 60 s after the close, until the last receipt | 24.4 s | 90 s |
| Concluding | 18.5 s | 20 s |
| `round audit --full` of 34.6 GB on 8 vCPUs, in 2.9 GiB and 1,310 CPU seconds | 314 s | It passed |
| `exchange award --dry-run` | 49 s | |

- **The result is at 1.8 times its limit,** which counts no decryption. The coordinators now create their shares during the grace. The last node's host withheld 3.3 to 3.6 of its vCPUs in all four runs without a fault.
- **The coordinator's machine no longer saturates first.** It answers 672 requests a second against 563, and uses the same CPU time.
- The audit's list of counted bids equalled the carriers and lanes with receipts. It chose a firm 80 ms away, and read 30 MB/s from it, which would have taken 19 minutes. I removed the delay after 45 s.
- The declarations were proved in the 55 s after the result, in which the nodes also read their bids back. Carriers that declare at once would wait longer.
- On the median machine, 16 of the replica's steps took over 64 ms, and none over 128 ms, from the opening to the conclusion. The worst machine had 151, and four over 256 ms.
- The pages' 99% was 2.5 to 5.6 s on 14 generators' machines, and up to 28 s on the four others. Nine of the 18 lost over 3 vCPUs to their hosts for a second.

### Fourteen firms lose a machine

Seven coordinators and seven machines of shard 1 were killed 40 s before the close. The median receipt rose from 0.53 to 0.81 s for one second.
One of the seven machines started with an empty disk 4 s later. Its counts stood still for 7 s or more, and followed the others' 12 s after its start. The run does not show that a quorum needed its votes.

The result took 9.8 s on idle machines: 4.3 s for the shards' seals, 3.4 s until the 14th set of shares, and 1.4 s more. The pages' 29 s were on two starved generators' machines, and 11 pages never had the result; elsewhere the 99% was 2.9 to 4.8 s.

### What stops four machines

- **At 152,000 bids/s, the tail.** The median machine is a third idle and the median receipt takes 0.5 s, but the p99 is 1.8 s, so the target of 1 s is missed. Some hosts withheld 2.7 to 3.5 vCPUs, and a bid waits for its entry machine.
  That this is the whole tail is a guess: these runs had no trace of the receipts' path.
- **At 200,000, the links.** The nodes accepted 195,000 a second while every machine received 1,380 Mbit/s, of about 1,450. A bid is 3,552 bytes with its hints, so four such links end at 204,000.
  240,000 needs five machines, or smaller bids, and I did not run it. The workers need 71 µs a bid, so the CPUs would end at about 260,000.
- **The generators' machines collapse before the nodes.** Once one falls behind, its kernel and tunnel take 5 to 6 vCPUs for 20 Mbit/s, also after the host has stopped withholding any, and stay so for a minute.
  That looks like small packets, from retransmissions and new connections, filling a tunnel that thousands of pages share. Real carriers share none. It was not traced.

## The third question

Does Tenfold meet its targets with the released code? No run of this size has had the rewritten delivery, the smaller receipts or the faster upload of the manifest. It needs the second question's 63 machines, and 20 for the generators.
While one firm then serves the audit, a third of the machines repeat Marketplace, to see whether its seal still waits for a timeout, and the sustained rate of one machine.

### Tenfold with `e082d41c`

One run, with seed 7102, on hosts with processors of family 26, and 21 generators' machines. The build lacks only the client's last change. **It met every target of the round,** and all 30,000 curves were exact.

| Step | Time | Target |
|---|---|---|
| Timely bids lost | 0, with 7,994,656 counted | 0 |
| From signing the proposal until generator 1 had the terms | 4.2 s | 6 s |
| Receipt p50; p99; p99 of the worst 10 s | 0.36; 0.61; **0.74** s | 1 s |
| From the close to the result, at the median node | **4.0 s** | 8 s |
| From there until 50%, 99% and all of the pages had their lanes | 0.8, 2.1, 2.6 s | |
| 7,637,282 declarations, sent at once 50 s after the close | 18.4 s | 90 s |
| Concluding | 18.6 s | 20 s |
| `round audit --full` of 34.6 GB at a round trip of 30 ms, in 2.9 GiB and 1,050 CPU seconds | 455 s | It passed |

| Phase, in s after the close | 50% of the firms | 90% | The last |
|---|---|---|---|
| Every bid decided, and every proof checked | 0.46 | 0.46 | 0.46 |
| Set closed | 2.55 | 2.55 | 2.55 |
| Totals decoded | 3.86 | 3.87 | 3.97 |
| Result certified | 3.99 | 4.00 | 4.07 |

| Median vCPUs of 8 | Workers | API | Peers | Replica | Outside | Steal | Idle | Disk busy | Mbit/s in; out | Requests/s |
|---|---|---|---|---|---|---|---|---|---|---|
| The last 120 s, the coordinator's machine | 1.25 | 0.28 | 0.20 | 0.16 | 1.01 | 0.19 | **4.68** | 5% | 560; 630 | 648 |
| The others | 1.27 | 0.27 | 0.18 | 0.15 | 0.96 | 0.29 | **4.73** | 5% | 559; 626 | 526 |
| Until the closed set, the coordinator's | **3.37** | 0.25 | 0.22 | 0.07 | 0.92 | 0.14 | 2.87 | 1% | 558; 45 | 2,570 |
| The others | 0.66 | 0.23 | 0.04 | 0.04 | 0.57 | 0.11 | **6.34** | 1% | 16; 320 | 2,446 |
| Until the result, the coordinator's | **3.21** | 0.11 | 0.24 | 0.23 | 0.81 | 0.10 | 3.20 | 8% | 638; 674 | 473 |
| The others | 0.00 | 0.07 | 0.02 | 0.03 | 0.19 | 0.02 | **7.72** | 0% | 7; 2 | 205 |
| The declarations, the coordinator's | 2.41 | 0.51 | 0.49 | 0.58 | 0.92 | 0.12 | 2.80 | 13% | 605; 659 | 2,778 |

- **The result is at 1.5 times its limit** of 2.6 s, which is the grace and 0.6 s of messages, and counts no decryption. The other 1.4 s are the exchange of shares and their combination, on the coordinators alone.
- **There is no tail:** 0.07 s. The last firm's host withheld 0.56 vCPUs against 0.33. The busiest of the 63 machines still had 2.4 vCPUs idle in the burst.
  In the earlier run one had lost 3.6, so **the lower p99 may be the hosts' as much as the code's.**
- **Replica steps over 50 ms of processor time:** 1,279 on the 63 machines, of which 1,273 were in the shards during the declarations, and two in the burst. Their median was 60 ms, and the longest 233. Polling took most of 789 of those, and handling inputs most of 484.
- The auditor read from the one firm that I kept running, at 76 MB/s, with 2.3 of its 8 vCPUs busy. That is 2.3 MB in flight, as at 80 ms, so [the connection's window](streaming-audit.md) limits it. Its list of bids equalled the carriers and lanes with receipts.
