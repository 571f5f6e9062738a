# Damage in an ended round was served, or never repaired

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** One flipped bit in the plan, outcomes, certificates, notices or openings made one node fail or serve corrupt bytes for good, although its peers were intact. No check showed it.

**Cause.** A complete round was never inspected again, the award files were only tested for existence, and the API kept its index of the batches after a repair.

**Fix.** A read that misses something has the round inspected again, and each repair clears the API's caches. Standings, notices and openings are verified when they are read, and once per run in the background.
Standings are rewritten in place. Damaged notices or openings are unpublished, so that a peer or the exchange replaces them. A checksum file was not chosen, since stored rounds have none.

**Cost.** Each read of these files verifies a signature or a certificate. Damage that nobody reads while the node runs is found only after its next start, or for a batch at the next download.

**Test.** `damage_that_a_read_finds_is_repaired_from_peers`.
