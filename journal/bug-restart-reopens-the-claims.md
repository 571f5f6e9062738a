# A restart after the claim deadline reopened the set

A model found it while testing node processes, on `08fd9ab`.

**How it showed.** A quorum was killed 1.2 s after the claim deadline, and restarted 25 s after it. A declaration that a cut-off node had admitted 15 s late was accepted, and displaced a timely winner.

**Cause.** The deadline is computed from the time and the quorum uptime, and only the uptime was stored. After a restart the deadline was therefore the time of the restart, with a new grace period.

**Fix.** The end of the period is stored when it is reached, in a field of the uptime record that claims did not use. A restarted node counts all time since then.

**Cost.** None known. The record's encoding is unchanged.

**Test.** `claim_deadline_that_has_passed_stays_after_a_restart`.
