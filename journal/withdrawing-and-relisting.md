# Withdrawing and re-listing lanes

## Withdrawal

One wrong lane meant cancelling all 3,000, and every carrier bidding again.

| Option | Verdict |
|---|---|
| Replace the manifest | Every bid's proof is bound to it, so all bids would be lost. |
| Refuse the lane's bids from the withdrawal on | Earlier receipts would still say "accepted", and verdicts would depend on a second position in the log. |
| **Keep the bids, and leave the lane out of the decrypted chunks** | Chosen. Execution and receipts do not change. |

The closed set's digest binds the withdrawn lanes. A node releases shares for one digest only, and the shares' proofs are bound to it,
so two selections of lanes cannot both be decrypted. A node drafts its shares before the set is closed, and a withdrawal during a hold
comes after that: the draft is keyed by the lanes too.

The first idea was to infer the status from a result with enough bids and no curve, which needs no new encoding. A thin withdrawn lane
would then be `withheld`, and `--unfilled` would list the wrong lane again. A third tag beside `None` and `Some` of the clearing step
keeps every old byte.

## Re-listing

A carrier that bids the minimum and never claims moves the clearing price down, and the honest winners haul at that price. The exchange
needs a way out that it cannot use on a lane whose price it merely dislikes.

| Proof that the lane is short | Verdict |
|---|---|
| The public bounds | They prove it only if fewer than `demand` carriers declared. Clients declare every bid, so with one non-declarer the bounds are `demand − 1` to `demand`. |
| Open the total | 56 bytes, but it gives the count. If all declarers but one said yes, that one learns every answer. |
| **A range proof** | Chosen. It is the loss proof with other coefficients: 112 bytes, plus 32 or 64 per bit of `demand − 1`. |

| Place of the proof | Verdict |
|---|---|
| In each sealed notice | Only declarers would see it, but all notices of a round have fixed sizes. Every declaration on every lane would pay for a rare case. |
| Only in the public statement | Carriers would hold a signed "awarded" that another document revokes. |
| **A tag in the notice, and the proof in the public statement** | Chosen. No notice grows, and only a carrier that finds the tag fetches the statement. |

The cost is that a lone non-declarer is shown to have qualified, to whoever knows the bidder list. Any proof of a shortfall implies that, so re-listing is never the default.
