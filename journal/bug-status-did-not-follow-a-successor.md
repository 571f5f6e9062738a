# `tally status` did not follow a certified successor

A model found it by testing node processes, in 2 of 2 runs. With the predecessor's file it reported 0 ready nodes and exited with 1, although the runbook tells a leaving firm to wait until it passes.

**Cause.** Commands update the committee file after an error that names another committee. `status` prints a report instead of failing with one.

**Fix.** It updates the file once a weak quorum runs another committee, and then reports on the successor. Without a certificate it reports as before.

**Test.** The `status` case of `commands_follow_a_successor_while_a_weak_quorum_runs_the_old_committee`, on node processes.
