# One early start with the successor's file erased key shares

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** A firm installed `next.toml` while the round was open. `tally node check` passed, the start erased the key shares and the succession key, and the old file was then refused.
In another case the check passed and the start failed.

**Cause.** The handover looked for bids only in the successor's first round, and only at the start.

**Fix.** The check and the start share all tests. Without the stored committee's certificate of succession, they refuse while its current round has certified keys or bids. `abandoned_round` overrides that for one round, so a forgotten setting cannot affect a later one.

A second model showed that the first fix missed an empty data disk, and a start between rounds. A key share now shows an open round too. Between rounds, the mistake looks exactly like the fallback, so it is made reversible:
the succession key is erased only once the uncertified committee has decided a block, and until then the old file is accepted again. A setting for every fallback would have broken the documented steps.

**Cost.** In the fallback, a node that was down when the last round ended needs that setting too.

**Test.** `uncertified_successor_cannot_start_over_an_open_round_unless_that_is_abandoned` and `start_with_an_uncertified_successor_can_be_undone_until_a_quorum_runs_it`.
