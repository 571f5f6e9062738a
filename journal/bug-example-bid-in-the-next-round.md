# The Python example bid again after a restart

**Found.** A model found it while testing the commands on node processes. Restarted while it waited for the awards, it bid
the old prices in the next round.

**Cause.** It did not keep its round across runs.

**Fix.** It notes the round and the prices until the run has finished. A required argument for the round was rejected, since
it would break existing callers.

**That fix caused another fault,** which a model found on node processes. A weekly run with the same prices, started while the last one still waited for its awards,
printed last week's receipts and exited with 0 without a bid. Two runs also shared one note and one set of prepared bids. Now each run locks a note of its own and passes its
sheet to `submit`, so only an interrupted run is continued. Whether the next start is a restart or a new week cannot be known. So if a later round takes bids, it
makes none there and fails, until it gets `--new`.
A model then found that a restart with two such notes could continue the earlier round, and so miss a claim. It takes the latest.

**Test.** `python_example_bids_reconciles_receipts_and_reads_awards`.
