# An amendment of an old round exited with 3 forever

**Found** by a model, by reading, and reproduced on four node processes.

| Command | Cause | Fix |
|---|---|---|
| A repeated `extend` or `withdraw-lane`, after retention | Only the archive [decided it](bug-adopted-proposal-reported-as-expired.md), and nodes had deleted that | Without an archive, the certified close and the result's withdrawn lanes decide. A cancelled round, or a later close, gives exit code 1. |
| `withdraw-lane` for a round that was cancelled before its creation | It waited for terms that never exist | It reports the cancellation |
| Any amendment with `--round 0`, which another model found | It waited for an ending that never exists | A round before the committee's first gives exit code 2 |

That model also saw an expired `extend` print the requested `close_time`. It now prints the round's, if it has read that.

**Limits.** Without the archive, a withdrawal counts as adopted if all of its lanes are withdrawn, although another proposal may have done that.
Nothing but the archive says whether a release or the hold's expiry came first, so that repeat still exits with 3 and says why: `known_issue_repeated_release_stays_unknown_after_retention`. A fix would need a further stored document.

**Tests.** `repeats_of_adopted_amendments_succeed_in_the_claim_period_and_after_the_round`, `amendments_of_a_cancelled_round_fail_without_its_manifest_or_its_archive`.
