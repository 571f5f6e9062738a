# A round that had ended was confirmed as abandoned

A model found it by testing node processes, in 2 of 2 runs. It was a regression of [the report of abandoned rounds](bug-abandoned-round-is-not-reported.md).

**Symptom.** One of four nodes was down. Another crashed after it had signed the checkpoint, and before it had the certificate. The other two ended the round, served its awards, and left.
The successor showed the round as cancelled, and retention deleted its bids without an export.

**Cause.** A node declared a round abandoned if it had no certificate. But its signature counts whether or not it sees the certificate, so the declarers did not exclude a quorum of signers.

**Fix.** A node signs only after it has synced the whole archive plan. With that plan, or a damaged one, it no longer declares. The round then counts as a missing archive, unless enough others declare or the operators set `unfinished_round`.

**Test.** `node_that_may_have_signed_a_checkpoint_declares_no_abandonment` in `tally-node`.
