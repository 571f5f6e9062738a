# `claim` succeeded for last week, and lost this week's awards

**Found.** A model found it while testing the commands on node processes. On a second device, `claim --wait` that started in
a 2 s outage exited with 0 for the saved round. Without `--wait` it did so with no fault, at any time before the result.

**Cause.** A failed status read selected the latest round with saved bids. Without `--wait`, the default was the latest round
with a result.

**Fix.** The default is the latest round that has opened. If too few nodes answer, `claim` warns, works on the saved round,
and then establishes the latest one: it continues there if that differs, and exits with 3 if it stays unknown.

**Failed attempt.** The first version failed without a weak quorum. A carrier that reaches only a few nodes could then not
have declared its saved bids.

**Test.** `claim_that_starts_in_an_outage_does_not_settle_for_the_saved_round`.
