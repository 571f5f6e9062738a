# A replaced disk answered `unknown` for a round that few peers kept

Found by a model that tested [the fix for false `late` refusals](bug-stopped-node-calls-duplicate-late.md).

**Symptom.** Most firms had deleted a round under a shorter retention period. A node with a new disk restored it from the rest, but answered `unknown` for a bid that it had called `late` before.

**Cause.** Backfill does not restore the log, so the node needs 7 peers to confirm that it has every block with outcomes. Retention deleted that number with the bids.

**Fix.** Retention keeps `block-count`, peers ask for it, and it is restored with an expired round's documents. Restoring the log would need no peers' word, but would transfer and execute every block.

**Limit.** Release 0.3.0 stored no such number. If fewer than 7 peers still kept a round at their upgrade, a node without its log can only answer `unknown`.

**Test:** `replaced_disk_calls_a_bid_late_although_only_one_peer_keeps_the_round`, on node processes.
