# Review of the award proofs

A model that wrote none of them read `tally-crypto/src/bid/award`, `secret.rs`, `bid/randomness.rs` and
sections 1 to 8 of the awards specification at `67aaefd`. It derived each relation again on paper and ran no
tool. This is not an outside audit. [Private awards](private-awards.md) records what became of the findings.

## Checked without a finding

| Question | Argument |
|---|---|
| Does the folded bid determine the answer? | A valid bid has at most one slot. `b^t`, `−b^t` and 0 are distinct, and the unpublished slots of the last element are above every clearing step, so they map to no. |
| Can `D` hold another answer? | `λ` is hashed after `R`, `C` and `D`, and `R` fixes both plaintexts. The verifier compares the declaration's `R` with the bid's. |
| Does `r·X` open the bid? | Only if `X` is related to an `H_j`. The manifest fixes `X` first, also when key generation restarts, and a dealer cannot steer `H_j` to a point whose logarithm it does not know. |
| Is the exchange a decryption oracle? | An opening gives `x·ΣR`, which the counts already imply. `z·R` is only hashed. Each `R` has a proof of knowledge bound to its carrier, lane and round, so it cannot be copied from a victim. |
| Can a deterministic nonce or keystream repeat? | Both transcripts determine the bases, the images and the plaintext. |
| Are the counts unique? | Both are below 2^32, so the packed value is below the group order. |

## Findings

1. **A loser learns the exact count ahead of it,** where the rule needs only "at least the demand". If the
   count equals its rank, all who are ahead said yes. If it is the supply less one, all who are behind said
   no. Two losers who compare notices learn the sum of the answers between them.
2. **A public count also gives the non-declarers' sum,** as the supply less the count. With one non-declarer
   that is its answer, and on a lane with one step at or below the clearing price, its price.
3. **Who declared is public.** It says nothing only while losers declare too, so no client may skip a
   declaration because no bid won.
4. **An award beyond the demand has no fault.** The exchange can tell an outranked carrier that it won. That
   passes over nobody, and costs only the exchange.

## Second review: the loss proof

The first finding led to the loss proof of section 4.3, and the second to the condition for opening a lane. The
same reviewer read `bid/award/loss.rs` and the specification at `3d74e58`, again on paper, and had no finding.

| Question | Argument |
|---|---|
| Are the committed values bits? | `f·(e − f)` has the coefficient `σ·(1 − σ)` at `e²`, and `A + e·B` has no such term. |
| Can the packed counts be traded against each other? | The low half of each relation is below 2^32 in absolute value, since the demand and supply are below 2^30. So the high halves are equal, which fixes `total.cheaper` and then `ahead.cheaper`. |
| Does an honest exchange always have a witness? | The loser's own yes keeps the first number at or below `Y − d − 1`, and the second at or above 0. The clearing step is the lowest that meets the demand, so fewer than `d` answers are cheaper. |
| Does the proof reveal a count? | Each `f` is masked, and `T_i` follows from the responses. Its size depends only on `d` and `Y`. With `Y = d + 1` the statement itself implies the count, which no proof can avoid. |
| Can an opening show that a named carrier said yes? | Each group has at least `Y + 2` members and at most `Y` answers of yes, so a member cannot single out another. |
