# A bid counted as replicated with one holder too few

A model found it while testing 21 node processes, on `08fd9ab`.

**How it showed.** In a 13/7 split with one node down, 57 to 84 of 600 bids were lost with no hold.

**Cause.** A node reported `replicated` at 7 acknowledgements, and the client then ignored `missing` from nodes without a quorum. It takes 8 holders to keep the set open.

**Fix.** A node reports `replicated` at 8. The client does not take that report from a node that lags, and drops it when its holder becomes isolated.

**Cost.** One copy of each bid that is sent to a side of 7.

**Test.** `bids_on_seven_nodes_are_copied_to_the_thirteen_without_a_quorum` in the simulator, and `submission_is_replicated_at_eight_holders`.
