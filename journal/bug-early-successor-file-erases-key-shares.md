# One early start with the successor's file erased key shares

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** A firm installed `next.toml` while the round was open. `tally node check` passed, the start erased the key shares and the succession key, and the old file was then refused.
In another case the check passed and the start failed.

**Cause.** The handover looked for bids only in the successor's first round, and only at the start.

**Fix.** The check and the start share all tests. Without the stored committee's certificate of succession, they refuse while its current round has certified keys or bids. `abandoned_round` overrides that for one round, so a forgotten setting cannot affect a later one.

**Cost.** In the fallback, a node that was down when the last round ended needs that setting too. Secrets alone do not show an open round, since a node makes its transport key before the manifest.

**Test.** `uncertified_successor_cannot_start_over_an_open_round_unless_that_is_abandoned`.
