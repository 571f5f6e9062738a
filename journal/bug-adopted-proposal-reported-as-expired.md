# An adopted proposal was reported as expired

A model found it by reading, and a test on four node processes confirmed it.

**How it showed.** If a round ended between two polls of `exchange release`, the command exited with 1 and said that the release could no longer take effect.

**Cause.** Nodes list only the current round's proposals, and the command took a later round for the expiry of any proposal but a cancellation.

**Fix.** Every proposal of an ended round is decided by that round's certified ending, manifest or result. The command reports the effect, so a release counts as
adopted also if its hold ran out first.

**Related.** `release` reported success although an extension had reopened bidding; it now reports `superseded`.
`extend` acted on whichever round was current, so a repeated command could extend the next one. It now takes `--round`, as the other amendments do.
And `carrier submit` kept asking for the chain of committees, without a pause, if it learned of a running successor while it waited for verdicts. That was found by reading, and has no test.

**Tests.** `release_is_reported_as_adopted_if_the_round_ends_between_two_polls`, and `proposal_that_another_has_overtaken_is_not_reported_as_pending_or_adopted` for `--round`.
