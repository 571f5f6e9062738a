# A wait for a document stopped at a paused node

**Found by** a model that tested 21 node processes. With five of them paused, `exchange create` said after 120 s that the round had no keys, although bidding had opened after 30 s.

**Cause.** A download asks the nodes in turn. Returning to a node that has timed out needs the budget of attempts, whose interval grows to 32 s. The download waited
for that at each paused node, and meanwhile asked none of the running ones, which cost no budget.

**Fix.** A download that waits for a document skips a node that it cannot afford.

**Cost.** Such a wait keeps polling the running nodes, as it does without paused ones.

**Test:** `wait_for_a_document_polls_running_nodes_while_paused_ones_exhaust_the_budget` in `tally-client`.
