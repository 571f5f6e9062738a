# A round that had ended was confirmed as abandoned

A model found it by testing node processes, in 2 of 2 runs. It was a regression of [the report of abandoned rounds](bug-abandoned-round-is-not-reported.md).

**Symptom.** One of four nodes was down. Another crashed after it had signed the checkpoint, and before it had the certificate. The other two ended the round, served its awards, and left.
The successor showed the round as cancelled, and retention deleted its bids without an export.

**Cause.** A node declared a round abandoned if it had no certificate. But its signature counts whether or not it sees the certificate, so the declarers did not exclude a quorum of signers.

**Fix.** A node signs only after it has synced the whole archive plan. With that plan, or a damaged one, it no longer declares. The round then counts as a missing archive, unless enough others declare or the operators set `unfinished_round`.

That fix was incomplete. Another model got the same result, in 4 of 4 runs, with one signer whose data disk was replaced or whose directories were restored from a copy. Eight declarers tolerate no faulty node.
A confirmation now needs 14, of which 8 are correct. With 8 to 13 firms staying, the operators must therefore set `unfinished_round` too.

**Tests.** `node_that_may_have_signed_a_checkpoint_declares_no_abandonment` and `confirmation_needs_a_correct_blocking_minority_of_the_round_or_a_quorum_or_a_weak_quorum_of_confirmers` in `tally-node`.
