# The promise checks of 0.3.0

**Problem.** [The check of 0.2.0](final-promise-check.md#the-third-check-for-020) lost 62,432 and 90,272 timely bids with separate
clients. The client and the replication have changed since. A model that wrote none of the product repeated the check on `d7fa03b`, and
another did on `3a6fd1e`. The later check comes first.

## The second check, of `3a6fd1e`

**Result.** The three fixed cases broke no promise and lost no timely bid. **Of the three drawn runs, one broke P2, and one could not be
checked in full. All three lost timely bids, from 1,485 to about 87,000,** and held their results, as the replay's rule requires. No check found a lost receipted
bid, a wrong curve or a wrong award. Nothing was fixed during the check, and no run was repeated.

### Runs

The machines, clients and checks are [those of the first check](#method), with new scripts. The outage hold is 5 s, and the claim period 90 or 110 s.
In the drawn runs 5% of the carriers do not declare. A separate script computes each lane's price, qualified declarers, number of winners and shortfall from
the plaintexts, and compares them with the table of `tally exchange award`. Six runs shared their hosts, which took about 15% of a busy node's CPU time.

The seeds came from the operating system, and the schedules were written down before any run. They follow [the earlier rules](#schedules), and add
a node with 300 ms more delay. Times are seconds from the close. Those of power losses and delays are measured, since they came up to 13 s after the drawn ones.

| Fault | Seed 82582 | Seed 41519 | Seed 89521 |
|---|---|---|---|
| Bursts, and the last one's bids/s | 4; 18,000 | 3; 16,000 | 3; 15,000 |
| Power loss, for 3 to 8 s | 7 at −68 and 72; one at 5 | 7 at −71 and 79; one at 4 | All at −40 and 58; one at 4 |
| Two nodes return with old data, one with old keys too | −46 | −54 | −49 |
| Two lose their data | −56 | −5.5 | −23 |
| Two lose data and key shares | −18 | −39 | −19 |
| First split | 11/10, −49 to −40 | 17/4, −90 to −82 | 14/7, −76 to −64 |
| Second split | 17/4, −4.5 to 5.6 | 14/7, −0.8 to 12 | 13/8, −1 to 9 |
| Of six clock steps, those in force at the close | −5, −30, −3,600 | ±30, ±3,600 | −30, −3,600, +3,600, +3,600 |
| Pauses of 2 to 6 s | 3 at −67; 2 at −9 | 3 at −85; 1 at −7 | 3 at −80; 1 at −7 |
| Starved of CPU | 5, −86 to 16 | 3, −83 to 15 | 5, −78 to 32 |
| One node delayed | −12 to 40 | −24 to 35 | −18 to 41 |

The fixed cases run at 4,700 bids/s. In *Kill*, 7 nodes stop at −20 s. In *Pause*, 5 are paused from −1 s, and 2 are both starved and delayed for at least 45 s.
No stopped or paused node returns. *Split* is 11/10 from −60 s to 10 s.

| | 82582 | 41519 | 89521 | Kill | Pause | Split |
|---|---|---|---|---|---|---|
| Violations of the 27 checks | 0 | **11** | Not run | 0 | 0 | 0 |
| P1: receipts | 787,238 | 794,070 | | 802,691 | 802,488 | 802,995 |
| P1: signatures checked against disks, in millions | 7.0 | 7.1 | | 11.2 | 11.2 | 11.2 |
| P2: refusals | 20,133 | 13,309 | | 4,511 | 4,713 | 4,205 |
| P6: bids counted | 783,884 | 790,695 | 696,061 | 799,493 | 799,289 | 799,796 |
| P7: cases of `admitted_bid_is_counted` | 592,482 | 514,134 | | 562,620 | 616,566 | 799,796 |
| **Timely bids lost** | **5,521,** held | **1,485,** held | **About 87,000,** held | 0 | 0 | 0 |
| Uncounted, of those whose upload could end 250 ms before the close | 11,573 | 4,723 | | 0 | 101 | 0 |
| Receipt p99 beyond the upload, in the worst 10 s | 134 s | 115 s | About 200 s | 7.1 s | 1.5 s | 77 s |
| Closed set after the close | 47 s | 54 s | 86 s | 4.6 s | 2.7 s | 27 s |
| Certified result after the close | 109 s | 103 s | 145 s | 11.9 s | 7.6 s | 44 s |
| From then until every page had verified it | 7.7 s | 19 s | | 2.7 s | 27 s | 3.2 s |
| Declarations, all accepted | 712,711 | 724,759 | | 768,355 | 751,327 | 762,704 |
| Awards, none wrong | 220,628 | 212,269 | | 213,592 | 224,803 | 222,326 |
| Bytes sent over the payload | 1.85 | 1.99 | About 2.4 | 1.06 | 1.06 | 1.24 |
| Peak memory of a node, MiB | 2,243 | 2,502 | 3,004 | 1,907 | 1,689 | 1,607 |
| Generators' lag, p99 | 8 ms | 10 ms | | 3 ms | 2 ms | 3 ms |

In all six runs, the public and the full archive passed the audit, the exchange posted its notices, and no node crashed. In the five that were checked in
full, all 3,000 curves equalled the plaintexts, and 16 carriers got the right awards from their keys alone.

### Violations and losses

**Seed 41519 left one submission of 11 bids without a verdict (P2).** It was sent at −0.7 s, and was not counted. The replay gave up at 155 s,
which was 100 s after the closed set, and 70 s after the last restart. The cause is not confirmed, since the uploads of that submission were not kept.
One node had the result only at 172 s. A client that polls such a node waits twice the certified delay before it asks another, and that delay could be about 100 s.

**Seed 82582 lost 5,521 timely bids, mostly on four nodes that were cut off.** The generators had 2.5 or more idle vCPUs, and the losses are spread over all of them.
The table classifies the lost bids of every third group of this run, and of every group of seed 41519, at up to about 40 bids a group.

| Uploads of a lost timely bid | 82582 | 41519 |
|---|---|---|
| Acknowledged before −1 s by a node that was cut off at −4.5 s | 1,134 | |
| First sent after −1.3 s, although its group began earlier | 300 | 839 |
| Never sent | 119 | 283 |
| Sent earlier, and not acknowledged before the close by a connected node | 49 | 44 |

The first row is outside P7, since its entry nodes lacked 7 peers. But the clients had seconds to notice. One sent 7 bids at −5.92 s, got the
acknowledgement at −5.76 s, and never uploaded them elsewhere. Those that did upload a second copy mostly did so after −0.7 s. Bids from 1.5 s before the split were lost too.

**Seed 41519 lost 1,485, with healthy generators.** They are the later parts of 49 groups. Nodes without idle CPU often acknowledged uploads after 1 to 2.5 s,
and a client sends a further part only as earlier ones are acknowledged. One with 25 Mbit/s began 153 bids at −5.4 s, which its link sends in 0.14 s, and lost 109, partly at the delayed node.

**Seed 89521 counted only 696,061 of 800,000 bids.** The two generator processes that finished lost 9,592 timely bids among 88,244 rows, which gives the estimate.
All nodes had lost power at −40 s, and half of all bids had no receipt at the close. A page opened 25 connections in this run, against 12 and 15 in the other drawn runs,
and a node accepted 390 a second. Each generator resent 32,000 TCP segments in the last 6 s, against at most 830. The generators had only 1.2 to 1.6 idle
vCPUs, so they may have added to the loss. The check's own timeout ended the other 16 processes at 290 s, before they wrote their histories.

**Wrong clocks admitted late bids.** In seed 41519, 14 rows that were sent 0.26 to 1.16 s after the close were accepted. Another 45, and 96 in seed 82582,
were refused as `not_recorded_before_close` instead of `late`. `tally testnet merge` knows no faults and fails on them, whereas `tally testnet check` allows them
under the [bounds](../docs/threat-model.md#bounds). In seed 41519, one node acknowledged uploads until 3.2 s. Its clock was 30 s slow, it had restarted at −4 s, and it was in the smaller side of the split.

**Decryption took 49 to 62 s in the drawn runs,** against 4 to 39 s in the first check. In two of them a power loss of 7 nodes fell in that interval, 25 s after it began.

**The last page still gets the result late** with five paused nodes. And three nodes of seed 89521 logged "too few live nodes hold key shares" at −26 s, before any node had lost its shares.

### Two commits, read by the same model

**`3a6fd1e` keeps `node_that_imports_from_lying_peers_is_needed_for_the_result` as strict.** It requires 8 runs in which a peer lies, as before, and applies the other
assertions to 16 seeds instead of 8. A peer lies in 15. The test would not notice if that fell to 8.

**`8977ea7` changes no verdict and drops no batch that the log needs.** One entry node's unsigned report now turns `late` into `not_recorded_before_close`, so a
malicious or slow-clocked one can cause the wrong reason, as it already could with a signed refusal. An unreadable batch is fetched again when a peer acknowledges it, and from any peer once it is
ordered. Neither change has a named test.

### Gaps

- **An MTU of 1,500,** for which no machine time was left. Every run had one of 60,000.
- Any commit after `3a6fd1e`, and the default outage hold.
- A power loss at the close. All three came at 4 or 5 s.
- The disks of three nodes of seed 82582, whose inventories were not collected in time.
- The checker got the drawn times of the delays, which came up to 15 s later, and was not told of starved nodes. `outage_holds_the_result` had no case.
- The first check's [other gaps](#not-covered), except non-declarers.

## The first check, of `d7fa03b`

**Result.** P1 to P6 held in every run, and so did the awards. **One run failed the replay's check of P7,** and another lost
timely bids under a hold. Neither is fixed, and no run was repeated.

### Method

Each run has 21 virtual machines with 2 vCPUs and AVX-512 IFMA, at 30 to 80 ms, and three load generators with 8 vCPUs. 40,000 separate
TLS clients with uplinks of 1 to 50 Mbit/s send 800,000 bids and 5,600 invalid, duplicate, repeated or late rows. The outage hold is 5 s, and the
claim period 120 or 150 s. Seven runs used shared hosts at the same time, and a busy node lost about 15% of its CPU time to its host.

| Promise | Checked by |
|---|---|
| P1 to P7 | The 27 checks of `tally testnet check`, on all clients' histories, the inventories of 21 disks and the full archive |
| No timely bid is lost without a hold | `tally testnet merge`. A bid is *timely* if its upload could end 1 s before the close. |
| Anyone can audit | `tally round archive --require-checkpoint`, for the public and the full archive |
| A declaration with a receipt is certified, with the right answer | The replay's `--declare-ms` |
| Winners bid at most the clearing price, and fill the demand | `tally exchange award`, compared with the plaintext bids by a separate script |
| A carrier gets its awards from its key alone | `tally carrier recover` and `awards` for 16 carriers, compared with the exchange's table |

### Schedules

Four schedules were drawn beforehand. The load lasts 120 s, with 3 or 4 bursts of 6 to 12 s at 12,000 to 20,000 bids/s, of which the last
ends at the close. Six nodes lose disks and get wrong clocks. Eight others run and stay connected from −10 s to 30 s, but may be starved of
CPU by one busy loop for each vCPU. Times are the drawn seconds from the close.

| Fault | Seed 301 | Seed 302 | Seed 303 | Seed 304 |
|---|---|---|---|---|
| Power loss, for 3 to 8 s | All at −82 and 65; one at 4 | 7 at −60 and 71; one at −2 | All at −34 and 53; one at −4 | 7 at −85 and 59; one at −3 |
| Two nodes return with old data | −93 | −47 | −79 | −68 |
| Two lose their data | −37 | −7 | −47 | 12 |
| Two lose data and key shares | −24 | −71 | −8 | −32 |
| First split | 10/11, −49 to −39 | 10/11, −80 to −73 | 10/11, −102 to −89 | 17/4, −66 to −59 |
| Second split | 14/7, −2 to 7 | 12/9, −4 to 8 | 13/8, 1 to 9 | 17/4, −10 to 1 |
| Of six clock steps, those in force at the close | +5, +5, +3,600 | +5, +5, +3,600, −3,600 | +5, −30, +3,600 | +5, −3,600, −3,600 |
| Pauses of 2 to 6 s | 3 at −91; 2 at −9 | 1 at −28; 3 at −9 | 1 at −66; 1 at −2 | 1 at −82; 2 at 2 |
| Starved of CPU | 5, −40 to 7 | 3, −41 to 21 | 3, −55 to 35 | 4, −100 to 22 |

Three fixed cases run at 4,700 bids/s. In *Kill*, 7 nodes stop at −20 s. In *Pause*, 5 are paused and 2 starved from −1 s. None of those
returns. *Split* is 11/10 from −122 s to 10 s.

### Results

| | 301 | 302 | 303 | 304 | Kill | Pause | Split |
|---|---|---|---|---|---|---|---|
| Violations of the 27 checks | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| P1: receipts | 800,315 | 773,834 | 801,155 | 801,194 | 802,984 | 802,715 | 802,849 |
| P1: signatures checked against disks, in millions | 8.8 | 8.0 | 7.9 | 8.5 | 11.2 | 11.2 | 11.2 |
| P2: refusals | 6,983 | 33,315 | 6,080 | 6,062 | 4,218 | 4,486 | 4,351 |
| P3: cases of `shares_are_for_the_closed_set` | 384 | 357 | 384 | 336 | 336 | 384 | 390 |
| P6: bids counted | 797,020 | 770,751 | 797,926 | 797,944 | 799,784 | 799,515 | 799,649 |
| P7: cases of `admitted_bid_is_counted` | 512,394 | 442,775 | 396,489 | 546,243 | 564,693 | 607,853 | 799,649 |
| **P7: timely bids lost** | **190,** held | **20,292,** not held | 0 | 0 | 0 | 0 | 0 |
| Uncounted, of those whose upload could end 250 ms before the close | 722 | 26,165 | 285 | 103 | 0 | 77 | 0 |
| Receipt p99 beyond the upload, in the worst 10 s | 94 s | 67 s | 25 s | 27 s | 0.98 s | 0.82 s | 145 s |
| Closed set after the close | 38.9 s | 30.9 s | 12.8 s | 23.8 s | 4.4 s | 2.6 s | 35.3 s |
| Certified result after the close | 62.2 s | 35.2 s | 51.5 s | 27.8 s | 8.6 s | 6.2 s | 60.1 s |
| From then until every page had verified it | 49 s | 31 s | 69 s | 61 s | 3.6 s | 31 s | 17 s |
| Declarations, all accepted | 755,056 | 735,811 | 761,942 | 768,702 | 756,349 | 739,524 | 763,816 |
| Awards, none wrong | 215,875 | 213,660 | 215,935 | 217,347 | 218,185 | 213,418 | 223,537 |
| Bytes sent over the payload | 2.15 | 1.43 | 1.47 | 1.41 | 1.06 | 1.06 | 1.33 |
| Peak memory of a node, MiB | 2,402 | 1,863 | 1,472 | 2,402 | 1,988 | 1,668 | 1,931 |
| Generators' lag, p99 | **392 ms** | 50 ms | 3 ms | 4 ms | 5 ms | 4 ms | 5 ms |

In every run, each row got a verdict (P2), both audits passed (P4), all 3,000 curves equalled the plaintexts (P5), and no node crashed.

### Misses

**Seed 302 lost 20,292 timely bids without a hold.** The first guess was the faults: from −7 s to −2.6 s five nodes were down or paused,
and from −4 s no side had a quorum. But the losses follow the generators, each of which has a third of the carriers.

| Generator | Timely bids lost | vCPUs of 8 taken by its host, in the last 5 s | TCP segments resent then |
|---|---|---|---|
| 1 | 152 | 0.5 | 476 |
| 2 | 36 | 0.7 | 466 |
| 3 | 20,146 | 3.9 | 63,200 |

This count ignores a carrier's earlier uploads, so it has 42 more in all. The likely cause of 99% of the loss is that the tunnel of generator 3
could not carry its uploads. The generators' lag hardly shows that, since it ends when a submission is passed to its client.

**The other 188 have no such explanation.** They are in 11 groups of rows, sent from −5.8 s to −1.2 s. One is a single bid, sent at −1.67 s, whose
upload needs 7 ms. The running nodes had almost no idle CPU, and each accepted about 250 connections a second. Node 2 lost power
within 2 s of the close. So the likely cause is a failover that ends after the deadline. P7 does not cover an entry node that stops, but the
histories were not kept, so the entry nodes of these bids are unknown. `admitted_bid_is_counted` cannot clear them: it sees only uploads that
a node acknowledged in time.

**Seed 301 lost 190, and was held.** They are parts of five groups of 49 to 136 bids, sent from −2.6 s to −1.6 s. Their generators
lagged by up to 0.8 s, which may be the cause.

**The last page gets the result late.** With five nodes paused it took 31 s, and with seven killed 3.6 s. The likely cause is a long poll
that waits at a paused node until its timeout. In three of the drawn runs a power loss also fell in that interval.

**A node restarted in the claim period had no archive 100 s after the round's end.** This was node 8 of seed 302, whose host took 40% of its CPU time.
The other 20 served it. The check did not find the cause; see [the later analysis](late-archive.md).

**A split logs an error about key shares.** In all five runs with a split, nodes logged "too few live nodes hold key shares to decrypt this round",
also in the one that lost no share. The alarm now needs a live quorum.

### Two changed tests

**`burst_above_the_capacity_of_the_links_loses_no_bid` is stricter.** Its burst has six lanes instead of five, and its bound on the bytes is 1.3 instead of 2.
The seed, the links and the other assertions are the same. By its author's account, the old burst failed only the assertion that a backlog existed.

**`stalled_screening_publishes_each_bid_once_and_unscreened` was replaced,** with the removal of the 400 ms screening timeout. That change is not in
`d7fa03b`, so it was only read. The new test is as exact about the new rule. `bids_that_wait_for_screening_leave_unscreened_at_the_deadline` still
shows that a running job's bids are published once. The removal loses no bid by its logic, since everything that waits is published when admission ends. It reduces three margins:

- Up to 64 MiB can now wait at the deadline, and must be hashed, synced and announced within `grace` by a node that is short of CPU. No test has a full queue with a slow disk.
- A bid stays only in memory for longer. If its node stops near the close, it is lost, outside P7.
- A node with stalled workers fills its queue and answers `overloaded`, where it kept publishing.

### Not covered

- Any commit after `d7fa03b`.
- An MTU of 1,500. Every run had one of 60,000.
- Malicious nodes, corrupt disks, limited links, thin lanes, non-declarers, re-listing, extensions during the load and a second round.
- Declarations came from pooled clients. In seeds 301 and 303 they began after the second power loss.
- `outage_holds_the_result` had no case, since eight nodes always ran.
- The checker got the drawn times of the splits, which were applied up to 3.3 s later. The other faults' times were recorded on their machines. It was not told of starved nodes.
- These power losses keep completed `O_DIRECT` writes.
- The secrecy in P3, and that every node checks every proof (P6), cannot be observed in a history.
