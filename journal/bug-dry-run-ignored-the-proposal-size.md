# `create --dry-run` passed a round that no node would read

**Found** by a model, testing the exchange's commands. 50,000 lanes with five details of 200 bytes passed the dry run,
and the nodes refused the proposal as above 48 MiB.

**Cause.** Each count and text was checked, but not their sum, which no document for the exchange stated.

**Fix.** `create` checks the encoded size before it contacts a node, and `docs/exchange.md` has the limit.

**Test.** `dry_run_refuses_a_manifest_that_no_node_would_read`.
