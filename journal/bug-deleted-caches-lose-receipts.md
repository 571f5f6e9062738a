# Deleting the documented caches lost an ended round's receipts

Found by a model that tested release 0.3.0 on node processes.

**Symptom.** After `outcomes` or `certificates` was deleted on each stopped node, as the specification allowed, no node had a receipt of the round. `/ready` passed and no metric moved.

**Cause.** Only a running replica computed and signed outcomes. Backfill only copied them, never looked for missing certificates, and did not report missing outcomes.

**Fix.** A node inspects outcomes and certificates, reports what it lacks in `/ready` and `missing_archives`, and restores it in three steps: it merges its peers' certified blocks, executes its stored log again, and collects new signatures.
The second step runs the ordinary replica without peers, so there is no second implementation of the ledger or of verification.

| Option | Verdict |
|---|---|
| Only call the files data in the manual | Not enough: operators have the old manual, and a power loss has the same effect. |
| Rebuild the accepted items from the plan | It has neither the blocks nor the refusals, so the roots would differ from those of the issued receipts. |
| Execute the log again, and sign again | Chosen |

**Cost.** Receipts are now transferred near a close too, at 1 MB/s, since `/ready` waits for them. A start reads every certificate within retention.
A disk that was replaced has no log, so a loss on all nodes is repaired only while a quorum has its original disks. The manual therefore also forbids the deletion.

**Test.** `receipts_are_rebuilt_after_every_node_has_lost_them`.
