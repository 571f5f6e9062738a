# The Python example bid again after a restart

**Found.** A model found it while testing the commands on node processes. Restarted while it waited for the awards, it bid
the old prices in the next round.

**Cause.** It did not keep its round across runs.

**Fix.** It notes the round and the prices until the run has finished. A required argument for the round was rejected, since
it would break existing callers.

**Test.** `python_example_bids_reconciles_receipts_and_reads_awards`.
