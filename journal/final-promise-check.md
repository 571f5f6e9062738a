# The final promise check

**Problem.** The close changed after the history checker was written: a batch is in time if its id is, the
freeze waits for slow batches, and an overloaded node holds its batches. Nobody had reviewed that, and the
documentation had grown promises of its own. A model that wrote none of the system repeated the check.

## The promises, listed again

| Source | Promise | Checked by |
|---|---|---|
| Threat model | P1 to P7 | The 21 existing checks |
| Threat model | A malicious node admits no bid after `grace` plus the worst lag | Simulator. **It did not hold;** see below. |
| Threat model, replication | The set closes after the grace period | **Nothing on real processes.** `shares_follow_the_close` orders shares after the seals, and would pass if all nodes sealed early. Added `set_closes_after_the_grace_period`. |
| API | `not_recorded_before_close` means that a node received the bid in time | **Nothing.** The checker took the two reasons as one. Added `late_bid_is_refused_as_late`. |
| API | `late` means that the bid arrived after the deadline | Untrue as written: a node forgets at a restart what it admitted, and a cut-off node may not answer. The text now says so. |
| API, carriers | A resend gets the same receipt; the first bid is final | `bid_has_one_verdict`, `carrier_has_one_bid_per_lane` |
| Operators | Killing a node is safe at any time; a lost disk or machine recovers | The `kill-all`, `fourteenth`, `rollback` and `replaced-machines` scenarios |
| Threat model | Secrets are erased at the result | `secrets_are_erased`, in files only |
| Carriers, exchange | Claims, extension and cancellation | Simulator and command tests. A history does not record them. |
| Threat model, operators | 13 shares decrypt nothing; every node checks every proof; logs hold no secret | Not observable in a history |

## The review of the close

**A late bid could count.** A replica reads its clock before it judges a batch, because the last poll may be long
ago. The new rule lets an acknowledgement decide the same thing, and that path did not read the clock. A node that
was paused across the expiry marked a queued late id as in time, and was then the honest seventh acknowledger.
Found by reading. The first 12 seeds of a scenario written for it passed, probably because a batch earlier in the
queue updates the clock; the 26th counted a bid made 64 ms too late. The long simulator run hit the same bug within
minutes, and its fix is the one that stayed. The test in `close_tests.rs` depends on no seed.

**A slow batch could lose its mark.** A node keeps 8,192 acknowledgements of unknown batches per peer, and the mark
went with the last of them. After the expiry a repeat cannot restore it. 21 origins make about 1,000 batches a
second, so honest traffic on a link that is 8 s behind can do this. That is computed; no run showed it.

| Option | Outcome |
|---|---|
| Keep the mark once the deadline has expired | Chosen. No mark is set after the expiry, so memory stays bounded. |
| Never drop a mark | A malicious node names ids without limit. |
| A separate message in which an origin names its own batches | It would also stop a malicious node from displacing a mark before the expiry, but changes the wire format for a case outside P7's proviso. The threat model states the gap instead. |

**Two costs were missing from the threat model.** Naming is cheap, so one malicious node can name a bid for every
price, and its carrier can choose among them until the set closes. Nothing is decrypted by then. And a held bid
is on no disk for up to 5 s.

**Attacks that failed on reading.**

- Replacing a named batch's content: its id covers every item and the carrier's signature.
- Holding the close open by trickling batches: the wait ends 10 grace periods after it starts, whatever arrives.
- Faking congestion to stop verification: it takes late batches from 7 senders, and ends with the freeze.
- Making a node hold its batches for ever: the hold ends at the deadline on its own clock, and at an extension
  or a cancellation.

## Real processes on one machine

All 39 scenarios passed before the two fixes, with 21 checks, and again after them, with 23. The second pass checked
142,551 receipts and 1,944,578 of their signatures against the signers' disks, and 71,801 bids under P7. Neither
bug could show there: the first needs a malicious node, and the second a far larger load.

## Separate machines

21 machines with 8 cores and 8 load generators, at 30 to 80 ms, with Thursday's 800,000 bids and 5,600 bad or repeated
rows. Both schedules were drawn before the first run, and each ran once. From −120 s to 20 s a fault starts every 7 to
15 s, or every 2 to 5 s between −18 s and 8 s, and lasts 3 to 10 s. It is a crash or pause of 1 to 8 nodes, a power loss on
one, or a split. Nothing limits how many nodes are down together. One power loss on all 21 is added, in the burst for the
first seed and near the close for the second. The checker got the applied times, which were up to 4 s from the drawn ones.

| | Seed 1 | Seed 2 |
|---|---|---|
| Faults | 16 | 18 |
| Power loss on all 21 | −78 s | 8 s |
| Violations | 0 | 0 |
| Receipts checked | 804,800 | 777,166 |
| Their signatures, checked against the signers' disks | 11,267,200 | 10,880,324 |
| Bids counted | 800,000 | 772,635 |
| On-time bids refused | 0 | 27,365 |
| Rows without a verdict | 0 | 0 |
| Time to a verdict, p50 and p99 | 396 ms, 30.5 s | 383 ms, 45.1 s |
| Result after the close | 27.0 s | 38.8 s |
| Result after the last fault ended | 1.5 s | 21.4 s |
| Peak memory of a node since its last start | 987 MiB | 510 MiB |
| Warnings or errors in the nodes' logs | 0 | 0 |

**The refused bids of seed 2 are outside P7.** From −9 s no quorum was up. From −2 s to 3 s six nodes ran, five of which
had restarted at −5 s and could not finish recovering without 13 peers. The share of refused rows rose from 0.3% in the
sixth second before the close to 99% in the last. Every one had 7 signed refusals, and none had a receipt.

**Their reason was `late`, never `not_recorded_before_close`.** All nodes lost power before the set closed, and a node
keeps what it admitted only in memory. The verdict is right and the word misleads: a carrier cannot tell a committee's
failure from its own lateness. The API page says so. Storing admissions would fix it, and was not done.

**P7 was not checked at this load.** The check needs an entry node that keeps the same 7 peers from before the close
until the result, and neither schedule left one. Seed 1 counted every bid anyway. P7's cases come from the single-machine
scenarios and the simulator.

**A restart of all nodes is slow.** In seed 2 the result came 26 s after it. The likely cause is that each node verifies
the round's bids again; that was not profiled.

## What this check missed

The runs on separate machines used `62f778b`, and the scenarios `b78d182`. Afterwards Thursday's load on one overloaded machine
lost admitted bids that nodes had held until the deadline, which breaks P7. The review had accepted the hold, on the argument
that a held bid is like one admitted at the deadline, and no run here overloaded the processors of a healthy committee.
The second check covers the changes after those commits.

## The second check

**Problem.** 57 commits after `34584eb`, the hold had become an adaptive window, acknowledgements left with votes, segments
were written with `O_DIRECT` and synced every 50 ms or at a commit, and peer connections were duplex. All of that lies under
P1 or P7, and the first check had no case of P7 at full load. Two models that wrote none of the system repeated it: one
on `71991ad`, until it was interrupted, and one on `7bd4e83`.

### The promises, listed a third time

| Source | Promise | Checked by |
|---|---|---|
| Threat model | P1 to P7 | The 23 checks, and the simulator |
| README | Results are delayed, never wrong; thin lanes stay encrypted; the first bid is final | `result_equals_the_plaintext`, `shares_are_for_the_closed_set`, `carrier_has_one_bid_per_lane`. These workloads have no thin lane. |
| Storage, operators | A write is reported only after its sync; a node acknowledges nothing that it did not sync | `receipted_bid_is_on_signer_disks` after power losses, with the limit below |
| Storage | Rewriting a segment's last block keeps its synced bytes | A stated requirement on the drive. No run tears a block. |
| Operators | Killing a node is safe at any time | Every run here. It is safe but slow, which the page now says. |
| Operators | A lost disk or machine recovers | The one-machine scenarios and the simulator; not at full load |
| Threat model, replication | A congested node announces a batch at once, and has 11 `grace` periods to send it | The simulator's overload scenarios. **It did not hold for a dropped batch;** see below. |
| Architecture | A verification backlog makes no bid late | P7 in the pause run, which closed with half of its bids still without a receipt. Whether that load slowed its last uploads was not measured. |
| API, carriers | One verdict and one receipt for the same bytes; every bid gets a reason | `bid_has_one_verdict`, `refusal_is_justified`, `bid_is_not_dropped_silently` |
| Threat model | Secrets are erased at the result | `secrets_are_erased` in files; a unit test for the stack |
| Changelog | Nodes of 0.1.0 and of this version can share a committee | Not checked here |
| Carriers, exchange | Claims, extension and cancellation | Simulator and command tests |

### The review

**A delayed batch that a link dropped was lost.** Its origin ignored requests for 5 s after sending it, which is past the
freeze. A partition that ended before P7's proviso begins was enough: 24 of 300 simulated runs lost an admitted bid. Since
`71991ad` the origin answers `Missing` for 1 s and then sends the batch, and 500 such runs lost none. The test is
`delayed_batch_that_a_partition_dropped_is_fetched`.

**A replaced test was weaker.** The simulator's stall timeout had been changed to end the slow-worker fault, which hides any
stall that needs that fault. Since `2c9a15d` the fault stays, and the timeout under it is 180 s.

**The threat model had lost a true sentence.** A delayed batch is announced by its origin's acknowledgement, so the origin's
sync still counts against `grace`, with up to 20 ms of batching, 50 ms between syncs and 100 ms before an acknowledgement.
The sentence had been deleted with the hold, and is back.

Reading the window, the tracker, sealing and the segment writer at `7bd4e83` found no further bug.

### The runs

21 machines with 4 vCPUs and 4 load generators with 8, at 30 to 80 ms. The workload is `generate --carriers 40000
--min-lane-bids 5 --lead-ms 60000`, with 5,600 bad or repeated rows. Faults are drawn as in the first check, with two power
losses on all 21. In a constrained schedule, 8 random nodes are spared from −25 s to 8 s, and the other 13 get one fault
through the close. Each schedule was drawn beforehand and ran once.

| | Split, seed 103 | Pause, seed 104 | Unconstrained, seed 102 |
|---|---|---|---|
| Faults | 19 | 21 | 19 |
| Power loss on all 21 | −96 s, 9.5 s | −99 s, 8.4 s | −79 s, 1.9 s |
| Violations | 0 | 0 | 0 |
| Receipts checked | 799,124 | 804,088 | 802,724 |
| Their signatures, checked against the signers' disks | 11,187,736 | 11,257,232 | 11,238,136 |
| Cases of `admitted_bid_is_counted` | 111,862 | 140,259 | 0 |
| Bids counted | 794,375 | 799,294 | 797,950 |
| On-time bids uncounted | 5,625 | 706 | 2,050 |
| Rows without a verdict | 0 | 0 | 0 |
| Time to a receipt, p50 and p99 | 403 ms, 56.7 s | 58.7 s, 92.3 s | 676 ms, 49.1 s |
| Closed set after the close | 17.7 s | 20.0 s | 14.2 s |
| Result after the close | 56.9 s | 63.2 s | 49.5 s |
| Result after the last restart | 41 s | 47 s | 35 s |
| Peak memory of a node since its last start | 617 MiB | 1,075 MiB | 635 MiB |
| Warnings or errors in the nodes' logs | 0 | 0 | 0 |

Seed 101 ran on `71991ad`, and only its summary was kept. It had 21 faults, power losses on all 21 at −97 s and 9 s, and only
8 nodes up from −6 s to 7 s. No check failed, P7 had 118,495 cases, all 800,000 bids were counted, and the result came at 55 s,
42 s after the restart.

**The check of P7 alone could not clear the uncounted bids.** It does not see the admission of a bid that was sent in the
last second and is on few disks, and the last power loss turns every reason into `late`. So a script looked up each refused
submission's entry nodes in the history, and its first and last bid in the 21 inventories.

| Run | First guess | What the history and the disks show |
|---|---|---|
| Pause | A violation of P7, since the 8 running nodes met its proviso | All were sent in the last 383 ms, first to one of the 8, and none is on a disk of the 8. A node stores what it admits at once, and these ran for 8 s more, so the uploads arrived after the deadline. Why they took over 250 ms was not measured. |
| Split | A dead link, since one node's last batches were on no other disk and it had none of its neighbours' | All were sent in the last 2.9 s, first to the side of 13, and none is on a disk of the 8. Only 5 nodes ran on that side, so no batch got 7 acknowledgements. By the code, the window takes that for congestion and delays batches until the expiry. That node lost power at 0.5 s. |
| Unconstrained | Clients that choose a paused node | All were sent in the last 0.7 s and are on at most 5 disks. All 45 sampled submissions of 135 went first to one node, which had resumed at −0.68 s. |

**The window can cost bids outside P7.** In the split run two more nodes of that side resumed at 0.1 s, so batches that had
been sent at once might have had 7 acknowledgements. The threat model now says that an isolated node delays its batches.

**Clients converge on a node that has just resumed, if no other reports a quorum.** The likely cause is that heartbeats
which were queued before the split make it report one. That was not reproduced or fixed. It needs a split without a quorum
on either side, and a resume within about a second of the close.

**Restarts are slow, and rolling restarts stop receipts.** A restarted node verifies every bid of the round again. In the split run one
node read its log in 1 s and saw the set closed 2 s later, and the result took another 39 s. 800,000 bids at 155 µs on 4 vCPUs
would take 31 s. The pause run restarted 4 to 8 nodes about every 10 s from −71 s to −24 s, and half of its bids still had no receipt at
the close. Storing the totals and outcomes would shorten this. It changes the stored formats, and was not done.

### Limits of the second check

- **The checker got fault times that were too late,** by 897, 110 and 397 ms. The scripts took the close from
  `tally_close_timestamp_seconds`, which is in whole seconds. This was noticed after the machines were gone, when it explained the
  "paused" node that clients chose. The times above are corrected. The shift can change which bids are cases of P7. It hides no loss in the
  constrained runs, since the spared nodes had no fault from −25 s to 8 s on either clock, and the lookup above covers every uncounted bid.
- **These power losses keep completed `O_DIRECT` writes.** So the runs would show an acknowledgement before a segment's write,
  but not a missing `fdatasync` after it. That call was checked by reading. Logs and votes go through the page cache, and are covered.
- No run lost a disk, skewed a clock or limited a link's bandwidth.

## The third check, for 0.2.0

**Problem.** No run at full load had lost a disk, stepped a clock, used separate clients or continued through the claim period.
A model that wrote none of the replica ran these with the 27 [checks by true time](true-time-checks.md). It had by then fixed
some of the faults that the simulator found.

21 machines with 2 vCPUs and 6 load generators with 8, at 30 to 80 ms. 40,000 carriers send 800,000 bids at 4,700 a second,
with 5,600 bad or repeated rows. Separate clients use TLS and uplinks of 1 to 50 Mbit/s. The outage hold is 20 s, and the
claim period 100 s. Each cell below is one run.

- **Disks.** Seven clocks step an hour ahead in turn. Five nodes lose their data, two of them their keys too, and three are
  rolled back. All lose power at −44 s; 13 restart at once, and 8 at 8 s. Three clocks are to be an hour off at the close.
  Later two nodes lose their data, and 8 are down for 30 s.
- **Split.** 11/10 from −122 s to 11 s, with lost and rolled-back disks, restarts, clock steps and a pause inside it. All lose
  power at 23 s. Later two nodes lose their data, and there is a 7/7/7 split of 20 s.

| | Disks, pooled | Split, pooled | Disks, separate | Split, separate |
|---|---|---|---|---|
| Code | About `e8637c4` | The same | `430bd54` | `430bd54` |
| Timely bids not counted | 0 | 0 | **62,432** | **90,272** |
| Rows without a verdict | 0 | 0 | 0 | **11** |
| Checks with a violation | 0 | 0 | 0 | 1, for those rows |
| Signatures checked against the signers' disks | 6,656,729 | 7,903,751 | 6,259,870 | 6,736,175 |
| Cases of P7 | 224,980 | 643,589 | 249,028 | 542,255 |
| Time to a receipt, p50 and p99 | 468 ms, 62 s | 97 s, 172 s | 716 ms, 90 s | 209 s, 285 s |
| Closed set after the close | 20.8 s | 52.6 s | 23.7 s | 93.9 s |
| Result after the close | 34.3 s | 75.1 s | 73.5 s | 237.2 s |
| Peak memory of a node since its last start | 820 MiB | 1,408 MiB | 1,831 MiB | 2,201 MiB |
| Declarations accepted | All 800,000 | All 800,000 | 671,665 of 737,568 | 698,313 of 709,718 |

Every audit passed, and every curve equalled the plaintexts of the counted bids.

**Nodes with 2 vCPUs do not keep up with separate clients under these faults.** The lost bids were sent in the last 25 s
and 40 s, and nearly all were refused as `late`. P7's check passes only because nothing shows that they reached a node.
After the power losses, most nodes did not serve `/metrics` within 1 s for up to 69 s and 82 s. In the split a client opened 52
connections and sent 11 times its payload, on average. The cause was not profiled, and larger nodes were not tried. This is open.

**The first attempt was worse.** On `06e2f05`, clients abandoned their handshakes, and one node saw 985 failed ones for 47
good ones in 2 s. The disk schedule counted 641,164 bids, with the result at 134 s, and the runs were stopped unchecked.
See [the crowd](crowd.md) for that fix.

**The 11 rows are one carrier's submission,** sent at −81 s. It had no verdict 51 s after the result. The cause is unknown.

### Real processes on one machine

48 of the 49 scenarios passed on `430bd54`, on 8 vCPUs. `split-with-backlog` lost 1,026 timely bids from its last 15 s. Its one
pooled client had thousands of long polls waiting, and requests to the first three nodes took up to 40 s. The client had one
HTTP/2 connection to a node, which allows 1,024 streams, so new uploads queued behind the polls. Now it opens another
connection at 512 pending requests. The scenario then passed, and lost only bids of the last 0.2 s. Why the client prefers those
three nodes was not found. A separate client has few requests, so this does not explain the losses above.

### Limits of the third check

- **The fault log was corrected once.** The script logged a restart when `/metrics` first answered, which was up to 82 s late.
  With that log the disk run violated `set_closes_with_a_quorum` and `outage_holds_the_result`, and P7 had 4,600 cases. The table uses
  the start times in the nodes' own logs.
- The same delay postponed two of the three clock steps of the disk schedule until after the close, and the split's later faults
  fell before its result instead of in the claim period.
- `outage_holds_the_result` had no case in the separate runs, where more than 8 nodes ran at the close.
- The generators began to declare late and spread the declarations over 60 s. The unaccepted ones were probably sent after
  the claim deadline, which was not verified.
