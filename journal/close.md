# The close

**Problem.** A bid that an honest node admitted in time must count, even if consensus is stalled across the
close, and nobody may hold the close open or slip in a bid after it.

| Option | Why not |
|---|---|
| A block timestamp decides | A stall across the close makes every bid in flight late, and the leader picks the time. |
| Close when 14 nodes say that time is up | The same, in an 11/10 split: whichever comes first after the heal wins. |
| Wait for every origin's last batch | Never ends with a node down. |
| **Each node seals after the batches that it holds with 7 acknowledgements are ordered** | Chosen. Any 8 nodes block the 14th seal until their batches are in. |

## Details that the first draft got wrong

All of these were found by reasoning through the malicious cases, before the code ran.

- **Unsigned acknowledgements let six nodes hold the close open for ever.** They send a batch to one
  honest node and acknowledge it to that node only. It counts 7 and freezes the batch; nobody else ever
  sees more than one. Doing this to each honest node blocks every seal. So a node freezes only batches for
  which it holds 7 *valid signatures*, and relays them.
- **A batch that the node does not hold is not frozen.** Its one honest holder may be gone.
- **A backlog of bids must not block a seal.** With one quota per origin, a node cut off with 64 MB of
  unwitnessed bids could not publish any record. Records have their own quota.
- **The seal must not wait for verification.** Otherwise a 10-second backlog would add 10 seconds before the
  close, and an extension could be executed after the deadline that it moves. The state machine is
  therefore two: the ledger applies records as soon as they are ordered, and execution follows at its own
  pace. A batch id includes the batch's kind, so the ledger can tell bids from records without fetching them.
- **A restarted node would seal at once,** having lost the acknowledgements that it had seen. The freeze
  is one grace period after the node *notices* the expiry, not after the expiry.

Overload changed two of these rules: see [overload-at-close.md](overload-at-close.md).

## Claims reuse all of it

Award claims need the same things as bids: receipts, no censorship, a deadline. They are submissions of
another kind, and the same code closes them. Their deadline cannot be in the manifest, because a delayed
result could pass it. It is the claim period after the median clock of the result's 14 signers.

## The rebuild: clocks and outages

0.1.0 was right while nodes stayed up and clocks stayed put. These schedules, with no malicious node, were run on
21 processes with both programs. [true-time-checks.md](true-time-checks.md) says why no check had noticed them.

| Schedule | 0.1.0 | Now |
|---|---|---|
| Clocks step past the close in turn, never two at once | The result came 59 minutes early | No effect |
| Six clocks are an hour slow | 60 bids sent up to 1.9 s after the close counted | None |
| All killed at −32 s; 13 restart at once, the rest at +8 s | 2,497 of 3,924 rows refused as `late` although sent over 1 s before the close | No valid one |
| An extension is proposed without a quorum, then all are down across the close | Declined; 5 of 8 bids decrypted | Held, extended; 8 of 8 |
| 13 nodes for the whole claim period | No result or archive served; every award void | Both served; the period resumes |
| Entry nodes are down while the set closes | `late` | `not_recorded_before_close` |

The close was spread over ten files, with three copies of its deadline. It is now one module, whose state machine is a pure
function of an observation, and which hands out a view that nobody stores. The move was done first and alone, with
identical simulator traces.

The options below were compared by reasoning, and only the chosen ones were built.

### Time

| Option | Why not |
|---|---|
| A node says "time is up" once, and 7 such statements close | This was 0.1.0. Wrong readings at different times add up. |
| The median of the peers' clocks | Network delay looks like skew, and 6 liars move a correct clock within the honest spread |
| Heartbeats are fresh by their time of arrival | A healed link delivers old ones |
| **The own clock, clamped by the 7th lowest and highest fresh reading; a seal needs 14** | Chosen. Nothing is latched, and a correct clock is never moved by 6 wrong ones. |

On processes, 13 clocks an hour ahead for 12 s sealed nothing, and the other 8 nodes kept taking bids.

### Outages

| Option | Why not |
|---|---|
| Extend the close automatically | The nodes cannot know how long carriers need, and the terms are the exchange's |
| Hold until the exchange acts | An absent exchange blocks the committee for ever |
| Hold whenever the quorum was lost | An 11/10 split takes every bid, so it would delay a complete result |
| Count the hold in wall time | A long outage uses it up before anyone can approve anything |
| **Hold if 8 nodes could not take bids, for a period of time with a quorum** | Chosen. Any 14 reports decide, so 14 live nodes never wait for a 15th. |

### What the first version of the rebuild got wrong

- **A release also ended the claim period's suspension.** It set the period of whichever set was open to zero.
- **A resumed node shortened a hold by half a second.** It took queued messages for live peers. Only fresh heartbeats count now.
- **A split looked like no outage,** for the same reason: slow links kept delivering batches from before it (seed 109350).
- **The drain gave up on batches that were still coming,** when a link was more than a quiet period behind. It now
  waits for what a live peer has announced.
- **The true reason did not reach the carrier.** The client asked its entry nodes, but only after it had passed `late` to the
  page, which keeps the first verdict. The simulator reads the final report, so it passed. A command that was repeated after the
  outage did not know its entry nodes at all. Now `late` is passed on last, and a resend asks every node. The price is up to
  6 s more for a late bid whose entry node is down.
- **Two more ways to miss the true reason,** which simulator seeds found. An entry node counted as heard after any refusal, although
  screening gives one for a single item. And an entry node with a verification backlog looked silent, because an older request to it was
  still waiting. Entry nodes are now tracked per item, and always get a new query. One gap remains: if the round ends before a lagging
  entry node has answered, the reason stays `late`. That takes a lag of the whole claim period.
- **The last live node never got the bid.** A process test of the previous point seemed to need a fast machine, but 3 of 14
  runs failed on repetition. The client had asked that node for outcomes while its upload to a dead node was failing, and a pending
  query excluded a node from uploads. Queries and uploads are now tracked apart.
- **The status misled.** It showed a claim deadline in the past while the period was suspended, and nothing when a round
  that took bids had only 13 key shares.

A test of restored data directories hung in about 1 run of 24. Two of four nodes lost the records of the next round's first
block, and the third holder was down. A committed record cannot be skipped, so the nodes rightly waited for that holder. The test had
asked for more than is promised, and now checks that the ended round stays ended.

## Sealing after one grace period

The seal came two `grace` periods after the close, which was 4 of the 4.3 s to the closed set. The first period lets a batch
reach 7 other nodes, and the second lets their acknowledgements come back. But no batch becomes timely after the first. If every
batch that a node has heard of is ordered by then, the second period waits for nothing. P7 is unchanged: each of its 8 nodes has
heard of the bid by the expiry, so none of them skips the wait.

| Option | Outcome |
|---|---|
| A shorter `grace` | It is P7's allowance for delay and skew, so this weakens a promise |
| Close before the expiry once all 21 say that they are done | Not built. It gains 2 s more, but nothing with one node paused, which is the case that matters. |
| Skip the wait whenever all known batches are ordered | Keeps P7, but loses bids that 0.1.0 counted. In the simulator, 7 nodes were cut off from −1 s to +2.6 s, and 45 of 54 admitted bids counted. |
| **The same, unless 7 peers are silent or the node has just connected** | Chosen: 54 of 54. With exactly 14 live nodes the close still takes two periods. |

Milliseconds from the close to the closed set, on 21 processes at 30 to 80 ms with 1,000 bids, alternating the two programs. The machine was
heavily loaded by other work, and the programs also differ in commits that do not touch these timers.

| Faults | Before | After |
|---|---|---|
| None | 4,322; 4,299; 4,274 | 2,326; 2,289; 2,282 |
| 5 paused and 2 slowed by 3 s, from −1 s | 6,465; 4,336; 4,323 | 2,396; 2,372; 2,365 |

That version tested for silent peers only at the instant of the seal. A later change made the test above lose 11 of 54 bids: seven
returning peers stopped being silent with their first message, before their acknowledgements came. The condition must now have held for a
quiet period. With no fault the times are unchanged (2,301; 2,301; 2,306). With 5 paused and 2 slowed they are 2,863, 2,855 and
2,871, because the two slowed nodes are silent for a moment.

1,500 new seeds passed with the first version. With a planted bug that ignores unordered batches, 4 of the 24 scenarios on the close and on overload fail.
The exchange now has about 2 s less in which to cancel after the close.
