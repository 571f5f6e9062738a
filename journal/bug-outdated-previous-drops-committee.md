# An outdated `--previous` dropped a committee

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** A fallback file was assembled with the file of two committees ago. Every node forgot the committee in between, and its rounds failed.

**Cause.** The file's chain won over the stored one, and then replaced it.

**Fix.** A node refuses a file that omits a stored committee which has ended a round. Merging the chains would hide the mistake from the operators, who give the same file to clients and new firms.
Since the stored chain can now stop a start, it got a checksum.

**Test.** `committee_file_cannot_omit_a_committee_that_has_ended_a_round` and `stored_chain_with_a_changed_digit_is_ignored`.
