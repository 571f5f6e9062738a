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
