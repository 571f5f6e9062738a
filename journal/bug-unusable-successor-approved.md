# Operators could approve a successor that could not work

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** With too many lost succession keys, the approvals left a committee that could neither open a round nor certify its successor, and every check passed. Another model showed that a successor without any earlier node loses all earlier rounds.

**Cause.** Nothing looked for the key before the log had adopted the successor. Backfill asks only the running committee's nodes.

**Fix.** The status says whether the key is lost. `tally status` warns below a quorum, and fails once a successor is adopted. `approve-successor` refuses both cases; `--discard-earlier-rounds` allows the second.

**Test.** `successor_that_cannot_be_signed_or_cannot_serve_earlier_rounds_is_not_approved`.
