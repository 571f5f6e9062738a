# Seven cut-off nodes kept clients with a delay certificate

A model found it while testing 21 node processes, on `08fd9ab`.

**How it showed.** In a 14/7 split at 27 bids/s, 6 to 14 of 400 bids were lost with no hold, although they were sent 10 to 25 s before the close.

**Cause.** Seven nodes are a weak quorum, so they certified their own delay, which was the age of the split. A client whose first three nodes were among them then waited twice a delay that kept growing, and ignored that they lagged.

**Fix.** A node with fewer than 7 live peers is *isolated*. It signs no delay, relays no certificate, and answers its waiting clients when it becomes isolated. The client ignores such a node's certificate, and leaves it also in an overload or a long poll, until 14 have said so.

**Cost.** If no side of a split has 8 nodes, a waiting client tries 14 nodes in place of 7.

**Test.** `seven_nodes_that_are_cut_off_keep_no_client_with_a_delay_certificate` in the simulator, and `waiting_client_is_told_once_the_node_has_fewer_than_seven_peers`.
