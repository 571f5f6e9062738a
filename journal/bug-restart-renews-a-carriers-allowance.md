# After restarts, a node published batches that no peer stored

**Found by** a model, on four node processes. One carrier sent 8,000 bids to a node that was restarted after every 1,280. The last 2,112 were lost without a hold, against P7.

**Cause.** A node publishes up to 4 MiB at a carrier's expense, and its peers store `n` times that. The totals were only in memory, so each restart renewed the allowance, until the peers refused the batches.

**Fix.** A node that starts with stored submissions names itself as the origin of every batch.

**Rejected.** Storing each carrier's total needs a record for every upload. Storing it in steps lets enough restarts add up again.

**Cost.** If a client sends one submission to two restarted nodes, it crosses each link twice. That was already so for batches of several submissions.

**Test.** `restarted_entry_node_gives_no_carrier_a_second_allowance` in `tally-replica`.
