# `claim --round N --wait` kept an outdated committee file

**Found.** A model found it while testing the commands on node processes, without a fault. After a certified succession, a device with the old file
retried for the whole `--wait`, and its winning bids were not claimed. Release 0.3.0 had no such retries, and updated the file.

**Cause.** The round's terms did not verify, and the download returned one node's `other_committee`. One node's error is never final, so the retry
loop did not return it to the code that updates the file.

**Fix.** The download asks for the current round then. That fails finally by the successor's certificate, or by a weak quorum of another committee.

**Two related faults** were found the same way. If fewer than a weak quorum of the firms stayed, `recover --round N` and `round awards --round N` exited with 3 for good with the old file,
since they read no status. After such a failure, a command now asks the nodes for up to 2 s whether they run another committee.
`committee update --accept` exited with 1 before the successor was certified, and now exits with 3.

**Tests.** `commands_follow_a_successor_while_a_weak_quorum_runs_the_old_committee` and `command_for_an_earlier_round_updates_its_file_although_only_one_firm_stays`.
The first passed without the fix at first, since its earlier steps had updated the file. It now restores the old one.
