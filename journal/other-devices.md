# Bids from another device

**Problem.** A key can bid from several devices, and only declared bids win. The command and the page each had their own
loop that fetched the other devices' bids, and the two differed. Reading them side by side showed four faults.

| Fault | Cause |
|---|---|
| One node could cost a carrier its awards | A list that equalled the saved bids ended the recovery. A node knows which bids a device sent, so it can return exactly those. |
| So could one unreadable bid | A listed bid whose randomness is not derived from the key failed the whole recovery. |
| A thief's bids were claimed unasked | Recovered bids were treated as the carrier's own. |
| The page showed no bids, or the refused price | It recovered only with an empty book while bidding was open, or after the result. |

## One state machine

`Recovery` returns the next step: fetch a list, open bids, fetch verdicts. The command and the page only run those. Opening
bids stays outside it, since the page does that in workers.

| How many nodes to ask | Verdict |
|---|---|
| One, if its list equals the book | The fault above. |
| One, with a certified digest of each carrier's bids | Needs a tree over 40,000 carriers in every result, and exists only after the close. |
| A weak quorum, always | Every page load before the close would make 7 requests, when the nodes are busiest. |
| **A weak quorum before declaring, or while a duplicate's first bid is missing. Otherwise one.** | Chosen. Before the result, an omission changes only what is shown. |

Two things were wrong with the first version of that.

- **Seven whole lists are costly.** By calculation, 20 bids of 2.8 kB for 40,000 carriers make 16 GB when the result appears, each
  list read from batches on disk, instead of 2.2 GB. The request now says how many receipts the book has. Receipts are for a subset
  of the closed set, so equal counts mean equal sets, and the node answers with an empty list from memory. A digest of the ids was
  not needed. One sum for both kinds would be wrong: a node that lags in claims could hide a bid.
- **An honest node can be behind.** Seven nodes that were cut off before the close would all list too few bids. Before declaring,
  the request demands the closed set. The 14 signers of the result have it.

## Confirming

The book marks a recovered bid as unconfirmed, and `list_undeclared_bids` omits it, so a caller that forgets to ask declares
nothing of a thief's. The mark is stored: otherwise `status` followed by `claim` would lose it.

- A question before the first declaration was the first design. An unattended `claim --wait` on a terminal would then sit at
  the prompt until the deadline, and lose the carrier's own bids. So those are sent first.
- Sending one sheet from two devices is the usual case. A recovered bid at the price that it replaces needs no confirming.
- A thief can declare too, so confirming alone protects nothing. The exchange must hear of it.

## The exchange

Leaving a suspended carrier out of the awards was rejected: its notice would break the rule, which it can prove to anyone. Adding
its lanes to `--unfilled` was rejected too, since a carrier that only lost its laptop would be booked twice. `exchange award`
warns, and writes those lanes to a separate sheet.
