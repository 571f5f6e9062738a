# Review of version 3

A model that wrote none of the code read the changes since 0.2.0 for the close, voiding, succession, re-listing and the
public record. It read code and ran targeted tests. It ran no cluster and no batch of seeds.

## Fixed

| Finding | Evidence | Fix |
|---|---|---|
| Re-listing reused a notice's keystream | The keystream does not depend on the decision. If the exchange posts a round, fails, and posts it again with another `--relist`, a node XORs the two tags: `0 ^ 3` is a no and `1 ^ 3` a yes, of a named carrier. | The tag of `relisted` is 4 or 5 by a secret bit. |
| A restarted node reported no key share | Stored outcomes give `accepted_bid_count`, and the stored deadline gives the phase, before the ledger has verified the dealings again. Only `has_key_share` waited for the ledger. This made the fixture test fail once. | The status takes the dealers from the stored round. Heartbeats still wait, since the node cannot help with a repair yet. |
| A precondition of two overload tests was always true | It asked for a seal more than 1 s after the close, and the grace period is 1 or 2 s. It held in 170 of 170 runs, while the count that it replaced was 0 in all. | The partition test counts runs in which a quorum stored a counted bid over 2 s late: 97 of 120. For the other test, see below. |
| The test of 300 lanes let 172 bids miss | 1,153 of 1,197 count. | It allows only that one submission to miss. |

A separate keystream for `relisted` was the first idea. It fails because most notices have one byte, so the carrier could not tell
which stream was used.

`exchange award` could also sign two selections of re-listed lanes by accident, since it took any error of `get_openings` for "not published", and a failed
upload leaves signed notices on nodes. It now stores the selection beside the key before the first upload, and refuses another.

`adopt_predecessors` took a predecessor's addresses and succession from the first reporter. Each field now needs a weak quorum, and
a succession must verify.

## Open

| Finding | Smallest fix |
|---|---|
| `entry_node_waits_for_the_acknowledgements_of_a_delayed_batch` has no delayed batch. In 50 runs a quorum had every counted bid within 2,983 ms, so the 35 s partition caught none, also when it began 1 s earlier. | Exhaust the entry node's credit at the close, and require `max_replication_delay` above 10 s in some runs. |
| `are_consistent` still allows `invalid_proof` and then `late`. One replica's reason is checked to be final, and the API's promise was narrowed to that. | Screen a resent bid before refusing it as late, or keep the narrower promise. |
| P7's interval for a bid that no quorum stored is extended by the slowest limited link, even if that is not on the bid's path. | Use the links of the entry node and of its group. |

## Read, without a finding

- **The shortfall proof.** The plaintext is `(d − 1 − e − c) + 2^32·c` with `e, c < 2^30`, which fixes `c` as the number of cheaper answers and
  bounds the supply by `d − 1`, also for `d = 1` with no bits. The challenge binds the key, lane, demand, sum and every commitment.
  The nonces hash the statement, whose domain differs from the loss proof's. The size depends only on the demand.
- **The public record.** Every route that names a carrier authorizes first, and is not cached. A plan without a result has no bids.
  The result's certificate binds each sorted list of ciphertexts and the withdrawn lanes, and the audit compares both.
- **Succession.** The log adopts either a successor or a manifest. Every statement that a client verifies selects its committee by round, or is
  checked against its round's. Keys are erased again at each start.
- **Voiding, withdrawal, the clock and the hold.** Each approval checks its motion again, so the 14th `HoldsShare` ends a pending plain void.
- **The repaired checks** of counted bids, acknowledgements, `plan_writers` and verdicts after the end are at least as strict as before they were loosened.
- **Harmless leniencies.** The simulator compares `is_withdrawn` with its model, and the audit with the proposals. An earlier exchange key
  opens only its own rounds. The backfill mock now serves plans, which the node must still not restore. The recovery test that replaced
  that of `is_confirmed_by` covers a node that omits bids.

## Not read

The Python verifier, the page, the commands for succession, `close/state.rs`, `close/uptime.rs`, `decryption/`, the audit's
checks of seals and holds, and the client's delivery and the replication by credit.
