# `claim --round N --wait` kept an outdated committee file

**Found.** A model found it while testing the commands on node processes, without a fault. After a certified succession, a device with the old file
retried for the whole `--wait`, and its winning bids were not claimed. Release 0.3.0 had no such retries, and updated the file.

**Cause.** The round's terms did not verify, and the download returned one node's `other_committee`. One node's error is never final, so the retry
loop did not return it to the code that updates the file.

**Fix.** The download asks for the current round then. That fails finally by the successor's certificate, or by a weak quorum of another committee.

**Test.** `commands_follow_a_successor_while_a_weak_quorum_runs_the_old_committee`.
