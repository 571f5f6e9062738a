# `status`, `verify` and `awards` never fetched missed receipts

**Found.** A model found it while testing the commands on node processes. After `submit` had timed out, `status` exited with 3 on every repeat, and `awards` showed
`bid_unknown` for counted bids, although every node listed them as accepted.

**Cause.** These commands fetched verdicts only if a node listed other bytes than the saved ones.

**Fix.** They also fetch those of the saved items that a node lists, and of no others, so they upload nothing that no node has. They skip that while another command has the lock.

**Test.** `status_fetches_the_receipts_that_an_interrupted_submit_has_missed`.
