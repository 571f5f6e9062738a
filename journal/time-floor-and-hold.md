# A floor for the time, a hold that the log decides, and verdicts after the end

Four wrong answers were left in the close of 0.2.0. Each is a named scenario in the simulator now
(`clocks.rs`, `outages.rs`, `verdicts.rs`, `deadlines.rs`), and was run against 0.2.0's logic to see it fail.

## Late bids that counted

0.2.0 remembered no clock reading, because a latched one had once closed a round 59 minutes early. So without a quorum a
clock that stepped back reopened the expiry, and seven nodes that were slow *in turn* certified a bid sent 20 s late.

| Option | Verdict |
|---|---|
| Latch the highest time that a quorum has shown | One common step forward of 14 clocks would end admission for the round. With exactly 14 live nodes, one liar keeps it useless. |
| Replace it with each new quorum time | The same liar resets it just before the quorum is lost. |
| Acknowledge only while 7 fresh readings are before the expiry | Stateless, but a congested link makes readings stale just when timely batches arrive. It also misses the case in which each node admits the same bytes itself, and so signs the same batch id. |
| A monotonic clock that any 7 readings move | A reading lives for 1.5 s, so when nodes 2 to 7 step back as node 1 returns, 7 are slow for an instant. |
| One that moves only when 14 readings are on one side of it | It stays anywhere within the spread of the correct clocks. After its own step forward, a node kept a lead of 0.1 s for good (1 seed in 700). |
| **One that follows the corrected time while a quorum is heard, and 7 readings before that** | Chosen |

Two wrong guesses, both caught by existing tests, had the same cause. I first let readings raise the floor past the node's
own wall clock. While the first heartbeats arrive, 7 clocks that are 1 s ahead can be all that a node hears. It latched that
time, 14 readings never lowered it, and a correct node refused the last second. Capping only the weak tier still failed seed
29, with offsets of −480 to +403 ms. With both tiers capped, the floor changes nothing unless the wall clock steps back.

What is left: a node that *starts* with a slow clock and hears fewer than 6 peers cannot know. Its signatures count as faulty.

The second cause needed no wrong clock. A restarted node's monotonic clock begins at zero, so a heartbeat that echoed the
earlier run's 7.7 s was fresh 7.7 s after the restart, if a pause had queued it. Its old wall time then turned the node's time
back. An echo now carries a random id of the run.

## A hold that ended early

Each node recomputed the hold from the latest reports, so a seventh report of "no outage" ended it at any time.

| Option | Verdict |
|---|---|
| Each node latches its own finding | If 1 of 14 live nodes latches and 13 seal, the round waits 10 minutes, no hold is shown, and nobody can extend. |
| 7 `Hold` records in the log bind everybody | The other 14 may have seals in flight. Voiding those needs a new kind of seal, in the audit and the verifier too. |
| **The log decides: 8 holds before 7 seals** | Chosen. 8 + 7 − 1 = 14, so any quorum decides, and 8 signers leave only 13 to seal. No format changes. |

A node that sealed does not vote again. I had expected nobody to seal in the reported schedule, but six nodes do: they still
have the reports of the two that stopped. The hold wins 13 to 6, and their seals wait in the log. Malicious signers of a hold can
still seal, so they can end one within the block in which it is first shown, if enough honest seals are in flight.

## Short outages at the end

All nodes down from −9 s to −0.7 s was 8.3 s of downtime, below the 10 s of an outage. One weighted sum (fivefold in the last
10 s) keeps the stored record's format; a table of windows would not. The first version forgave three heartbeat intervals of every gap, for
the handshake after a return, and so missed stalls of 950 ms in every second. A node that was merely not scheduled needs no
handshake, and is forgiven one interval. The record is written every 250 ms in those 10 s, since a crash loses the time since the last write, and
a lost second would be half an outage.

## Items without a verdict

In 1,200 seeds that all passed, 7,387 items had no verdict when their round ended, and the checker stopped there. An ended round
served receipts but no refusals. The same gap made three failing seeds look mysterious: the entry node answered
`round_ended`, so nobody said that the bid had been on time.

A refusal needs only the stored outcomes, whose accepted items are checked against the certified archive when they are loaded. A proof of
absence against the checkpoint would need one node instead of seven, but also a sorted tree of all ids, which the archive does not have.

## Reasons that change

A bid that its entry node screens out is in no log. After the close, other nodes can only say that the set lacks it, so a
resend can get `late` after `invalid_proof`. Checking the bytes again on every node would not help a query by id, and would let a carrier
spend nodes' time without a quota. The API's documentation now says this, and the simulator checks that one replica never changes its reason.

## What new seeds found afterwards

| Finding | Cause |
|---|---|
| A round waited for ever for one `HoldsShare` | Its author was cut off, and its disk then damaged the only copy. Every part publishes a record once, so a node now keeps its own in memory until they are ordered. |
| A node accused honest nodes of bad shares | A cached block was cut exactly before its last field, and so decoded as one of version 2, without the ciphertexts' digests. The totals were right, and the set's digest was not. |
| A restored node declined timely bids | It had a backup from before an extension. While it replays its log, it now takes a deadline that 7 peers report. |
| The checker failed at 200 lanes | It verified each record of shares against all totals, not against that record's 128. |

My first repair of P7's precondition on limited links ended its interval when a quorum had the bid. That reads as stricter, but a
*lost* bid never gets there, so it excused more. The interval now ends when the link's rate can have carried all bids.
