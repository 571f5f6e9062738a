# A proposal that could no longer be adopted was reported as pending

**Found** by a model, testing the exchange's commands. After the result, a cancellation that operators had not approved exited with 3
and "It can still take effect". So did a `create` that had lost to another.

**Cause.** A proposal expired only when its round ended, and a node skipped its checks for a digest that it knew. Reading the code showed
a third case: any cancellation counted as adopted once the round was cancelled, even by another proposal, such as a late void.

**Fix.** A node's status marks a proposal `is_expired` when the log's rules exclude it, and the node refuses it if it is sent again.
A cancellation whose round has ended is compared with the certified ending.

**Test.** `proposal_that_another_has_overtaken_is_not_reported_as_pending_or_adopted`.
