# Two false awards by the exchange went undetected

**Found** by a model that reviewed the award proofs. The threat model listed both.

## A short lane re-listed for only some of its winners: fixed

**Cause.** A carrier read the exchange's public list of re-listed lanes only if its own notice said `relisted`.

**Fix.** An award on a lane of that list is now a fault, with a dispute that anyone can check. The exchange must list the lane, or the other
carriers' notices fail. Fetching the list only for an award would tell the nodes who won, so every declarer fetches it if the public counts
allow the lane to be short.

**Cost.** One more download for most carriers. Without it, as offline, `carrier awards` warns that the list is not checked.

**Limit.** A favoured carrier that keeps silent is not detected, and its proof of the award verifies, since that file has no list.

**Test.** `relisting_of_a_filled_lane_is_provably_wrong`.

## A loser of the draw told that it won: open

**Cause.** A notice proves a loss, but not a win. No winner is displaced: the exchange has signed an award beyond its demand.

**A fix exists, but needs a new format.** A winner's notice has as many unused bytes as a loss proof. It could prove
`ahead.yes + total.cheaper < demand` with the same range proof. That proof's size follows from the demand, and the loss proof's from the
surplus, so it often does not fit. The size is fixed by the nodes' stored standings, and released clients report a winner's non-zero
body as the exchange's fault. Opening `ahead` instead would reveal others' answers. No proof can stop an exchange and a carrier that collude.

**Test,** expected to fail: `known_issue_award_beyond_the_demand_is_a_fault`.
