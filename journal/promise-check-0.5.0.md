# The promise check of 0.5.0

**Problem.** The client's delivery was rewritten after [the first check with shards](promise-check-shards.md), and the release needed an independent check.
The tester is a model that wrote none of the product. It listed the promises from the documents, recorded what clients sent and got back
while real processes failed, and checked each record with its own scripts. Those are not in the repository.

**Result.** In 375 rounds with 1,217,000 bids, no receipt was lost, and no total, price or award was wrong. Nothing was decrypted early, for a thin or
withdrawn lane, or in a cancelled round. No late or invalid bid counted, and every bid of a round with a result got a verdict. Directed tests made six finds. **Two are open, and one is partly fixed.**

## Method

| | First pass | After the last fixes |
|---|---|---|
| Build | c445cae2 | 46 rounds on e082d41c, and 22 on 05bf824d, the final code |
| Replays, and their bids | 185; 878,587 | 41; 194,320 |
| Rounds with the real commands, and their bids | 122; 118,242 | 27; 26,356 |
| Of those: held, extended, cancelled | 35, 47, 19 | 4, 10, 7 |
| Declarations and awarded units in those | 56,570; 28,977 | 11,399; 5,654 |
| Rounds with 4 or 5, 7, 10 and 21 firms | 113, 146, 40, 8 | 24, 32, 12, 0 |
| Rounds with 1, 2, 3 and 4 shards | 65, 98, 67, 77 | 13, 22, 24, 9 |
| Kills, pauses, splits | 279, 189, 59 | 57, 45, 16 |
| Empty, old or damaged disks | 76 | 11 |
| Slow links, wrong clocks, kills of the service | 31, 32, 63 | 7, 8, 9 |

A fault is one action on a group of processes. A firm had one to three machines. Every round had a new seed.

- **Replays** ran `testnet replay --history` with one client for each carrier, at 30 to 80 ms. The traffic had a hot lane, brokers, timer bursts, and late, duplicate, invalid and resent bids.
  The checker derives each carrier's shard, and applies the quorums, P7's conditions and the hold rule to that shard's processes. It recomputes every curve and price from the plaintexts.
  `testnet check` also read the disks.
- **Rounds with the commands** had 30 carriers in `carrier serve` and 10 with `submit` and `claim`, on lanes with up to 7 units. Extensions, withdrawals, cancellations and releases raced the close or a hold's end.
  A split dropped the packets of one machine's links, and the links had no delay. The checker recomputes curves and awards, and compares them with each carrier's notice and the service's events.
  Every firm's archive was audited, and in most rounds every firm was asked for a sample of the verdicts. The Python verifier ran in 62 rounds.
- **Planted errors.** The checkers detected all 15, such as a dropped bid, a counted late one, a changed supply, a decrypted thin lane, an early close, another shard's receipt and a missing awarded unit.

| Directed test | Result |
|---|---|
| Entry nodes stop with a backlog on slow links | All 2,028 timely bids that were uploaded again after the close counted. |
| Combiners are paused, killed or slow, and share holders are wiped at the result | Every result was right. 14 archives had the plaintext check, and passed the audit. |
| Shards with known counts, while machines are killed, replaced and cut off | No status or timing record had a shard's count. Refused bids were not part of this test. |
| Units | Ciphertext sizes depended only on `max_units`, no point repeated, and saved notices had one size. Four carriers with 64 units were withheld. |
| Each log needs machines whose firm has lost its other one; a sealed shard is reopened; shards move between rounds | Every round finished rightly. |
| A succession, then a machine removed and added | Four rounds were right, and the first one's receipts stayed available. |
| A second device, recovery from the key, re-listing, award proofs, a void, unsigned requests | As documented. The audit refused all 480 archives with one changed bit. |

## Finds

| | Find | Evidence | State on the final code |
|---|---|---|---|
| 1 | The Python verifier refused a valid archive of one shard if a firm had further machines. | Every such round | Fixed |
| 2 | With all coordinators down and no placements in the committee file, a command reached no machine. Timely bids were `late` without a hold, and a claim was lost. | 61 of 61 bids; none with `committee update` | **Partly fixed.** Commands save the placements, but `prepare --round N` does not: 58 bids were late after it, and none after a plain `prepare`. |
| 3 | A cancellation 5 s before the close lost to the seals if only the control log lacked a quorum. The round was decrypted. | 3 of 3; an extension was adopted | Fixed: adopted in 4 of 4 |
| 4 | If one shard's outage spans the claim deadline, the status shows a later one. The other shards have closed, and refuse claims before it as `late`. | 5 of 5; 0 of 3 with a shorter outage | **Open,** with an expected failure |
| 5 | The public count of a draw's losers was a lower bound, but was shown as exact. | 8 shown, 21 true | It now says "at least" |
| 6 | A `submit` that waits through a hold stops uploading if receipts are slow after the extension. Its other bids are `late`. | 33 of 37 resumed commands, and 2 of 35 first runs | Fixed in two steps. After the first, 11 of 27 resumed commands still lost 16 to 38 of 60 bids, or 207 to 378 of 400. After the second, none of 64 commands lost any. |

Finds 1 to 3 were rechecked on e082d41c, and the first step of find 6 on 05bf824d. Its second step came after the last pass, and its author ran the tester's script four times.
A command with `--round` never learns the new deadline, so it kept asking for its submissions in place of uploading them. The first step's test had no deadline.

To reproduce find 6, stop all four nodes from 3.5 s before the close until 13 s after it. Meanwhile start `submit` with 60 bids, kill it, and start it again.
Extend the held round by 12 s, and starve the nodes' worker threads until the new close. Without the starved workers, or without the hold, nothing is lost.

## What starvation caused

All runs shared a 32-core machine whose load average was 10 to 3,000, so no time here is a benchmark. In 69 of the 226 replays the generator lagged by over 150 ms.

- 23 of those lost 4,062 timely bids without a hold, which proves nothing about the product. All eight rounds with 21 firms were starved, and the one with the commands lost 106 timely bids.
- Of the 157 other replays, 10 lost 628 bids without a hold. Each was sent in the last 1.5 s, or its shard had no steady group that could keep the set open. None met P7's conditions.
- Worker threads have a low priority, and stood still for up to 20 s in several unrelated runs at once.
- Two nodes stopped because the machine could create no more threads. That left one round without a quorum, and so without a result.
- **Two idle nodes exited with code 0, and the cause is not established.** In the code only SIGTERM or SIGINT does that, and the tester sent neither. Process ids wrapped quickly, so another program may have signalled a stale one. A node logs nothing about such a signal.

## Wrong guesses

- The checker reported 8 late bids as counted. The lagging generator had sent their resends first, in time. The checker now uses the earliest send.
- In two runs, 23 bids seemed to be acknowledged in time and then called `late`. In one the generator lagged by 377 ms. In the other the node had a wrong clock, and the history does not tell its acknowledgement from an error.
- Four replays had declarations refused as `late`. They were sent after the deadline, since the replay first waits for every page, and the claim period was only 14 s.
- One replay had no result. Its schedule left three of the five key shares that it needed.
- With a damaged carrier's file, the service reports an `error` and no `finished`. That follows the documents, but a client that waits for `finished` needs a timeout.

## Not covered

Malicious nodes, power losses, real machines, full-size loads, 21 firms without starvation, more than 4 shards, the browser page, sheets, retention and upgrades.
Signatures were left to the client, the audit and the Python verifier. That no share exists for one shard's total rests on `testnet check` and the audit.
