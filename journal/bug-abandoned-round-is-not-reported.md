# Carriers were not told that a round was abandoned

Found by a model that tested node processes.

**Symptom.** All firms installed an uncertified committee over an open round. Its carriers' bids still showed as accepted, and `carrier status` warned that too few nodes answered, although all ran.
The round could not be exported, so retention never deleted it.

**Cause.** Only the round's own committee can certify its end. To a node or a client, an abandoned round looked like one whose checkpoint is on a node that is down.

| Evidence | Verdict |
|---|---|
| A later committee runs, and no node has an ending | Rejected. A completed round looks the same once its nodes have left or lost their disks. |
| The node's own `abandoned_round` | Rejected. The setting also covers a round that ended without this node. |
| A certificate of the successor | Rejected. It would need the evidence below anyway, and a checkpoint that is found later could not revoke it. |
| **A blocking minority of the round's committee has left it open, and a quorum has no checkpoint** | Chosen. The other nodes are too few to end it. It was [later raised to 14](bug-ended-round-confirmed-as-abandoned.md). |

**Fix.** Nodes exchange that in [backfill](../docs/spec/storage.md#11-abandoned-rounds), and list the round as cancelled, which clients already believe from a weak quorum. Retention needs no export for it.

The first version missed a round that is abandoned in its claim period: clients took its result as proof that it was not cancelled, and `carrier awards` said "can claim". They now also count `round_ended` replies.

**Limits.** [A second fix](bug-abandoned-bids-still-shown-as-accepted.md) covers offline use, and fewer than 8 of the 21 firms staying.

**Tests.** `abandoned_round_is_reported_to_its_carriers_and_deleted_by_retention`, `round_that_is_abandoned_after_its_result_keeps_both_on_replaced_disks` and `round_that_ended_without_a_node_is_not_abandoned_by_its_setting`.
