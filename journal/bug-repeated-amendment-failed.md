# A repeated amendment failed although it was adopted

A model found it on four node processes, in 2 of 2 runs, with operators who approve by hand.

**How it showed.** `release --round N` exited with 3, and was then adopted. From the result on, the documented repeat exited with 1 and "not in an outage hold".
Repeats of an adopted `extend --round N --close TIME` or `withdraw-lane` exited with 1 once the round had ended.

**Cause.** These commands checked the current round and phase before they asked for the proposal's decision. Only `cancel` and `void` [had been corrected](bug-repeated-cancellation-failed.md).

**Fix.** With `--round`, every amendment goes on to its decision, which for an ended round [its archive has](bug-adopted-proposal-reported-as-expired.md). `extend --by` still fails there, since it names no proposal.
If no node serves the round's ending, the command exits with 3 instead of 1.

**Test.** `repeats_of_adopted_amendments_succeed_in_the_claim_period_and_after_the_round`.
