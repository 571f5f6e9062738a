# A power loss at the checkpoint lost receipts

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** All nodes lost power less than a second after the last receipt. Every node then answered `unknown` for it. A node with a new disk got no receipt of the round at all.

**Cause.** The checkpoint did not wait for the sync of the outcomes, and nobody signed a root after the round. A peer stopped exporting at its first missing certificate.
The receiver had deleted its own files first, and rejected a list that was not whole. A failed write of these files was only logged.

**Fix.** The queued outcomes are synced before the archive plan, which the checkpoint's signature waits for, and again before the node leaves the round. A failed write stops the node.
Backfill merges by height and deletes nothing, and peers sign a root again after the round.

Waiting for every certificate before signing the checkpoint was not built: it would add a way for a round to block, and new signatures make it unnecessary.

**Cost.** Up to two more syncs before each of a round's three plans.

**Tests.** `archive_plan_is_stored_only_after_the_queued_outcomes`, and the case without `certificates` of `receipts_are_rebuilt_after_every_node_has_lost_them`.
