# Another network's archive counted as an export

Found by a model that read release 0.3.0, and then shown by the test.

**Symptom.** With `--round-committee`, `tally node export` accepted any committee's archive of the same round number. Retention would then delete the only copy of the bids.

**Cause.** The archive was audited only against the given file.

**Fix.** Its checkpoint must equal the node's, if the node has that.

**Test.** `archive_of_another_network_is_no_export`.
