# A hold and a claim period ran out while no batch could pass

**Found by** a model, on four node processes whose proxies refused the bulk connections and passed the control connections.

**How it showed.** The log could order nothing, but the hold ended, so the exchange could not extend the round. In another run the whole claim period passed.

**Cause.** Quorum uptime counted every peer that sent heartbeats.

**Fix.** A node that lacks bulk connections to a quorum takes itself to have no quorum while it is isolated, or knows of a batch that seven running nodes hold and that has been unordered for 2 s.
Both sides of a split see such a batch, since acknowledgements use the control connection.

The first version stopped only the uptime. Another model then showed that an extension which was pending through such a split was declined as late.

After later changes to the client and to decryption, the test of the claim period failed: 8 s of a 40 s split counted. The log had ordered 16 blocks in it, which takes declarations that are uploaded to both halves, and then had nothing overdue for 6 s.
A node now remembers an overdue batch for 10 s, or until it has the connections again. Remembering it for good could block a round whose peers relay the batches.

**Rejected.** Leaving those peers out of the quorum. With 14 running nodes, a few lost links would then [block the round](bug-lost-bulk-channel-counts-as-connected.md), although peers relay the batches.

**Cost.** In a split of the bulk connections, the time up to 2 s after the first proposal or declaration still counts.

**Tests.** `hold_does_not_run_while_lost_bulk_connections_stop_the_log` and `claim_period_does_not_run_while_lost_bulk_connections_stop_the_log` in the simulator, which has a new fault for it.
`extension_that_is_pending_through_a_split_of_the_bulk_connections_is_adopted` covers the second case.
`hold_and_claim_period_end_although_no_node_has_bulk_connections_to_a_quorum` guards against the rejected fix.
