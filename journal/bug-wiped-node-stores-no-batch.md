# A node whose data disk is replaced in the last second may not keep the set open

**Found by** the simulator: seed 70002344 violates P7 on `1a77ee8` (290 of 453 bids) and on `09a37a7`. Real nodes were not run.

**How it shows.** Of four nodes on limited links, two restart with empty data directories 0.3 s before the close, and a third is cut off. The result is held, but lacks bids that the fourth admitted in time.

**Probable cause,** by reading. A node stores batches only once it has the manifest and a weak quorum reports the deadline. The only peer of the entry node needed 19 s to replay the log.

**Open.** No fix was attempted, and it has no expected failure yet.

That run of about 8,000 new seeds had four other failures. Two are [wrong reasons](bug-deferred-bid-is-called-late.md). In 70007219, the check of failover gave
a client no time after an extension, which is corrected. In 70001514, five verdicts came 12.25 s after the result, against a limit of 12 s; it was not traced.
