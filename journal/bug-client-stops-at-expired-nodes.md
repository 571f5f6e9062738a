# The client gave up on receipts that other nodes still served

A model found it while testing the carrier's command against node processes.

**How it showed.** Two of four firms had deleted a round. `submit` exited with 3 in 2 to 5 of 12 runs.

**Cause.** A weak quorum of final errors ends a delivery, but `round_ended` describes only one node's retention.

**Fix.** The client then uploads nothing more, and asks each remaining node once.

**Cost.** Up to 14 more queries for a round that every node has deleted.

**Test.** `receipts_are_fetched_from_the_last_node_that_has_not_deleted_the_round`.
