# An early release kept an outage out of the archive

A model found it on 21 node processes, in 3 of 3 runs. All nodes were down across the close, and the exchange ran `release` as soon as a quorum was back.

**How it showed.** The round's certified events had no hold, so both verifiers reported a round without an outage, although half of the carriers could not bid.

**Cause.** Nodes approved a release as soon as the close had passed. They vote for a hold up to 3 s after a quorum returns, and an adopted release ends that vote.

**Fix.** A node leaves a release unanswered while it does not know whether the round is held, as it does with an extension. That costs the release up to 3 s.

**Test.** `release_that_precedes_the_decision_leaves_the_hold_in_the_archive`.
