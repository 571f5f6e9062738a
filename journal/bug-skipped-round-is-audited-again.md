# A node that skips to a round's end served its archive late

A model saw it once in [a promise check](promise-check-0.3.0.md#misses): a node that restarted in the claim period had no archive 100 s after the end.
Meanwhile the node is not ready and answers `not_available`, so clients use others.

**Cause.** The checkpoint does not certify the list of batches, so the node audits a peer's whole archive, including the bids that it has verified itself.

**Attempt.** [More threads](late-archive.md) were 1.8 times as fast on two idle cores, and gained nothing on busy ones. An audit that skips known bids was not built:
it would add a mode in which the auditor passes unverified proofs, only to save time.

**Fix.** Peers already report a digest of their archive's batches. If 7 report that of the fetched plan, one of them is honest and has executed or audited those batches, so the
node only checks the documents against the checkpoint. Honest nodes can select different decryption shares, so the report has a second digest for those. A node that has its own shares keeps them.

**Cost.** An honest node's bug is copied without the audit that would have found it. `tally node export` still audits. A node with a new disk still audits if no 7 peers selected the same shares.

**Test.** `node_that_missed_only_the_claims_restores_the_archive_without_an_audit` in `tally-cli` was the expected failure.
It failed once in 14 runs, at a load average of 500, and that output was not kept. Two races could cause an audit there, and the test now waits out both: the node was stopped
before it had stored its own shares, or its peers had not yet inspected the round. A real node audits in those cases too.
