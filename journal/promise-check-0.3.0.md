# The promise check of 0.3.0

**Problem.** [The check of 0.2.0](final-promise-check.md#the-third-check-for-020) lost 62,432 and 90,272 timely bids with separate
clients. The client and the replication have changed since. A model that wrote none of the product repeated the check on `d7fa03b`.

**Result.** P1 to P6 held in every run, and so did the awards. **One run failed the replay's check of P7,** and another lost
timely bids under a hold. Neither is fixed, and no run was repeated.

## Method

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

## Schedules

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

## Results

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

## Misses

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
The other 20 served it. The cause was not found.

**A split logs an error about key shares.** In all five runs with a split, nodes logged "too few live nodes hold key shares to decrypt this round",
also in the one that lost no share.

## Two changed tests

**`burst_above_the_capacity_of_the_links_loses_no_bid` is stricter.** Its burst has six lanes instead of five, and its bound on the bytes is 1.3 instead of 2.
The seed, the links and the other assertions are the same. By its author's account, the old burst failed only the assertion that a backlog existed.

**`stalled_screening_publishes_each_bid_once_and_unscreened` was replaced,** with the removal of the 400 ms screening timeout. That change is not in
`d7fa03b`, so it was only read. The new test is as exact about the new rule. `bids_that_wait_for_screening_leave_unscreened_at_the_deadline` still
shows that a running job's bids are published once. The removal loses no bid by its logic, since everything that waits is published when admission ends. It reduces three margins:

- Up to 64 MiB can now wait at the deadline, and must be hashed, synced and announced within `grace` by a node that is short of CPU. No test has a full queue with a slow disk.
- A bid stays only in memory for longer. If its node stops near the close, it is lost, outside P7.
- A node with stalled workers fills its queue and answers `overloaded`, where it kept publishing.

## Not covered

- Any commit after `d7fa03b`.
- An MTU of 1,500. Every run had one of 60,000.
- Malicious nodes, corrupt disks, limited links, thin lanes, non-declarers, re-listing, extensions during the load and a second round.
- Declarations came from pooled clients. In seeds 301 and 303 they began after the second power loss.
- `outage_holds_the_result` had no case, since eight nodes always ran.
- The checker got the drawn times of the splits, which were applied up to 3.3 s later. The other faults' times were recorded on their machines. It was not told of starved nodes.
- These power losses keep completed `O_DIRECT` writes.
- The secrecy in P3, and that every node checks every proof (P6), cannot be observed in a history.
