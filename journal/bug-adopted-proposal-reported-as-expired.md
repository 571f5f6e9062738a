# An adopted proposal was reported as expired

A model found it by reading, and a test on four node processes confirmed it.

**How it showed.** If a round ended between two polls of `exchange release`, the command exited with 1 and said that the release could no longer take effect.

**Cause.** Nodes list only the current round's proposals, and the command took a later round for the expiry of any proposal but a cancellation.

**Fix.** A cancellation of an ended round is decided by that round's certified ending. For any other proposal the command downloads and audits the public archive,
whose checkpoint certifies the adopted proposals from version 4 on. Without an archive, [other documents decide](bug-amendment-of-an-old-round-stayed-unknown.md).

**A first fix that was wrong.** It inferred the decision from the round's final state. A model saw by reading that a release then counted as `adopted` if its hold had run out without it,
and a test on four node processes confirmed that. Likewise an extension that was never adopted could be `superseded`, and an adopted one of a cancelled round was `expired`.

**Cost.** One download and audit, only if the round ends before the command has seen a decision.

**Related.** `release` reported success although an extension had reopened bidding; it now reports `superseded`.
`extend` acted on whichever round was current, so a repeated command could extend the next one. It now takes `--round`, as the other amendments do.
And `carrier submit` kept asking for the chain of committees, without a pause, if it learned of a running successor while it waited for verdicts. That was found by reading, and has no test.

**Tests.** `release_is_reported_as_adopted_if_the_round_ends_between_two_polls`, `release_that_no_node_approved_before_the_hold_expired_is_reported_as_expired`, and `proposal_that_another_has_overtaken_is_not_reported_as_pending_or_adopted` for `--round`.
