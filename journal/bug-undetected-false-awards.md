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

## A loser of the draw told that it won: fixed in version 4

**Cause.** A notice proves a loss, but not a win. No winner is displaced: the exchange has signed an award beyond its demand.

**Why it needed a new format.** A winner's notice has as many unused bytes as a loss proof. It could prove
`ahead.yes + total.cheaper < demand` with the same range proof. That proof's size follows from the demand, and the loss proof's from the
surplus, so it often does not fit. The size is fixed by the nodes' stored standings, and released clients report a winner's non-zero
body as the exchange's fault. Opening `ahead` instead would reveal others' answers. No proof can stop an exchange and a carrier that collude.

**Fix.** In [format version 4](format-version-4.md), a yes that wins gets that proof, and every notice of a lane has the size of the longer proof. A cheaper answer
wins whatever the counts are, so it gets none.

**Limit.** A round of version 3 or earlier keeps the gap, for those reasons: `known_issue_version_3_notice_tells_a_loser_that_it_won`. Nodes open no such round once one of version 4 has ended.

**A trap.** A lane's notices with and without re-listing share a keystream. Both bodies were zeros, so their XOR showed nothing. With a proof in one of them, it would show
who won. A re-listed lane's body is therefore pseudorandom.

**Tests.** `award_beyond_the_demand_is_a_provable_fault`, `no_assignment_of_bits_makes_a_loser_win` and `notices_with_and_without_relisting_do_not_reveal_a_win_proof`.
The Python verifier checks the vectors' proofs from the specification. No command signs a false notice, so real processes show only that honest ones verify.
