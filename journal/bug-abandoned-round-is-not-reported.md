# Carriers are not told that a round was abandoned

Found by a model that tested node processes. **It is open.**

**Symptom.** All firms install an uncertified committee over an open round. Its carriers' bids still show as accepted, and no command says that the round will never end. `carrier status` exits with 3, and warns that too few nodes answer to tell whether the round was cancelled, although all run.
The round cannot be exported, so retention never deletes it.

**Cause.** Only the round's own committee can certify its end. To a node or a client, an abandoned round looks like one whose checkpoint is on a node that is down.

**Attempt.** None was built. A node cannot take its own `abandoned_round` for that statement, since the setting also covers a round that ended without it. A fix needs a new signed statement of the successor's nodes.
The manual says that the exchange must tell the carriers, and how to delete the bids.

**Test.** `known_issue_abandoned_round_is_reported_to_its_carriers`, which is expected to fail.
