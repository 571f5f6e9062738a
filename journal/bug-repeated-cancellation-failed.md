# Repeating an adopted cancellation exited with 1

**Found** by a model, testing the clients. `cancel` exited with 3, and was adopted later. The documented repetition exited with 1, exactly
as for a round that had ended with a result.

**Cause.** The command refused any round but the current one, without looking at how it had ended.

**Fix.** For an ended round, `cancel` and `void` compare their proposal with the certified ending, and exit with 0 if it is theirs.

**Test.** `proposal_that_another_has_overtaken_is_not_reported_as_pending_or_adopted`.
