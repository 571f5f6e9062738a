# A node that skips to a round's end serves its archive late

**Open.** A model saw it once in [a promise check](promise-check-0.3.0.md#misses): a node that restarted in the claim period had no archive 100 s after the end.
Meanwhile the node is not ready and answers `not_available`, so clients use others.

**Cause.** The checkpoint does not certify the list of batches, so the node audits a peer's whole archive, including the bids that it has verified itself.

**Attempt.** [More threads](late-archive.md) were 1.8 times as fast on two idle cores, and gained nothing on busy ones. An audit that skips known bids was not built:
it would add a mode in which the auditor passes unverified proofs, only to save time.

**Expected failure:** `known_issue_node_that_missed_only_the_claims_audits_the_whole_archive` in `tally-cli`. It shows the audit, not its duration.
