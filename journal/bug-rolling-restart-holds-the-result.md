# A rolling restart holds the result

**Open.** A model found it on 21 node processes, in two of two runs.

**How it showed.** Three groups of five nodes were down in turn, for 12 s each, in the last 70 s. All 300 bids were accepted, but the result was held. Restarting the same five nodes three times caused no hold.

**Cause.** `Uptime::has_outage` is one flag for each node, and `evaluate_reports` counts the flags whether or not the outages overlapped.

**Fix to try.** Report intervals of downtime, and count only their overlap. That changes what nodes report to each other, and was not attempted.

**Expected failure:** `known_issue_rolling_restart_holds_the_result` in `tally-sim`.
