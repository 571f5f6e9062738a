# Live nodes run one format

**Problem.** A node could still run an open round of formats 1 to 4. That kept rules alive that no simulated seed exercised, and four expected failures.

| Code | Decision |
|---|---|
| Approving manifests of versions 3 and 4 | Deleted |
| Batches without origins or quotas, and the version check before `Downtime` | Deleted |
| Executing the claims and seals of version 1 | Deleted. Such a log is never executed again, and the audit has its own code. |
| The table of files that may have untagged records in the current round | Deleted. An idle round that release 0.3.0 began loses its records on every node, and starts again. |
| The ledger's rules of version 3 for releases, extensions and withdrawals | Kept, since restoring an ended round's receipts executes its log. |
| Decoding old plans, outcomes, archives and saved bids | Kept |

## Finding an open round

| Option | Outcome |
|---|---|
| Read the round's archive plan | A round in key generation has none. |
| Refuse any stored proposal of an old format | An old exchange could then stop every node's next start, with a proposal that all had declined. |
| **Refuse one that a quorum has approved** | Chosen. The node reads the round's records only if `owner.toml` lacks `round_format`, so a restart in a burst does not pay for it. |

All four stored nodes are refused with no byte changed, and serve their ended round once the open one is deleted. All five stored weeks pass `fixtures/check-upgrade`.
Two tests that resumed those open rounds are gone, so nothing reads `expected.toml` until a release must resume an earlier one's round of format 5.
