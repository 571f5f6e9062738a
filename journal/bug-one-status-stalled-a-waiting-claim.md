# One false status kept `claim --wait` waiting past the deadline

**Found.** A model found it while testing the commands on node processes. A node reported a close that was 1 ms too late,
without a certificate. 7 and 8 of 24 carriers lost their awards.

**Cause.** `Watch::add_round` checked only a status that had already arrived. Statuses are ordered by their close before
their phase, so no true one was ever after the false one.

**Fix.** The watch keeps the terms, and checks a later first status against them. Any report that is behind an unconfirmed,
uncertified status starts a quorum read.

**Test.** `terms_that_precede_the_first_status_refute_it` and
`unattended_claim_outlasts_a_false_status_a_lock_and_failing_nodes`.
