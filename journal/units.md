# Units

**Problem.** Freight is bought in loads, but a carrier could offer only one on a lane. Operators must not learn a carrier's quantity, and a round without units must cost no more.

## The representation

| Option | What changes | Verdict |
|---|---|---|
| Each unit is an item, with its index in the high bits of the lane | Every use of a lane as an index, in nodes, clients and the page. Receipts, counts and statuses must be regrouped for display. Only honest clients pad, so `min_bids` must count distinct carriers. | Not built |
| Each unit is an item of a virtual carrier | The roster, standings and quotas, and the same regrouping | Not built |
| **One item concatenates `max_units` bids** | Whatever reads an item's bytes: verification, totals, folding, answers and the public archive | **Built** |

The plan was an item for each unit. With one item for all, nothing about outcomes, duplicates, receipts, delivery or the closed set changes. `bid_count` counts carriers by construction, and the
length check enforces the padding, so no client can leak its quantity by mistake. A carrier's units are accepted or refused together.

## What did not carry over unchanged

- **The order of the draw.** Answers were sorted by carrier before the draw, with an unstable sort. A carrier's units can share one `R`, and nodes could then have ranked them differently. They are now sorted by carrier and answer.
- **Openings.** A total is opened only if both groups outnumber the supply by 2. Counted in units, one non-declarer with 16 units would have met that, and the opening would have shown how many of its units said yes. The rule counts carriers.
- **The base.** It must exceed the roster's size times the largest `max_units`. One lane with 16 units takes a roster of more than 3,750 carriers from 4 steps an element to 3, and one of more than 31,250 to 2, on every lane.
- **Hints.** A batch has equally many decompression hints for each item, so only the first unit has them. The others cost what an unscreened bid does.

## Sheets

Reading any quantity as units would turn "Loads per month" or "Capacity (lbs)" into a commitment. So only a short list of titles is read, and only in a round with units. Any other quantity above 1 still needs a confirmation.
Two rows with the same lane and price are refused, since a pasted duplicate would otherwise double the offer.

## Measurements

A week through the commands, with 4 nodes of one worker each, 8 carriers and one shard, all on 3 cores of a machine with a load of 70 to 300 on 32. The three cases ran in turn, three times. Figures are CPU seconds.

| 19,200 bids or units | A node, whole week | All `prepare` | All `claim` | `exchange award` |
|---|---|---|---|---|
| 2,400 lanes, commit 72666e65, before units and shards | 5.9, 5.7, 5.9 | 17.5, 19.9, 19.6 | 8.2, 9.2, 9.0 | 0.4, 0.5, 0.6 |
| 2,400 lanes without units, commit ca28ac71 | 5.9, 5.9, 6.6 | 18.5, 20.0, 20.9 | 9.7, 9.5, 10.6 | 0.5, 0.6, 0.6 |
| 150 lanes with 16 units, the same commit | 4.1, 4.0, 4.3 | 18.6, 18.7, 20.5 | 8.7, 7.9, 8.5 | 1.1, 1.1, 0.9 |

So a unit costs a node no more than a bid. The second row is up to 12% above the first for nodes, and up to 18% for `claim`. That is about the spread between runs, but it has one sign, and the
two commits differ in much else. So these runs do not prove that a round without units costs the same. The audit verifies through the same functions. On one archive of format 4, seven alternating runs of each took
2.17 to 2.86 s before, with a median of 2.50, and 2.27 to 2.78 s after, with 2.45.

`tally-sim --shards 1-3 --max-units 3` passes seeds 0 to 399. Its carriers offer one unit and pad the rest, since the history checker knows one step a bid.

## What remains

- `tally testnet`, its workloads and the history checker have no units, so no burst with units has been measured.
- An entry node's fair queue and its budget for penalized carriers count items. An item with 16 units takes 16 times the work for the same charge. Quotas count bytes, so the total is bounded.
- The decoder's table is prepared for the number of carriers' bids, and grows during decoding if units need a larger one.
- A carrier that has lost its saved bids, and whose nodes serve none, searches every unit's context for each declared unit: up to 16 times the work for each.
