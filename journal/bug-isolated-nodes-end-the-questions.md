# Clients did not find the nodes that had reconnected after a split

A model found it on 21 node processes. `08fd9ab` has it too.

**How it showed.** A 7/7/7 split became 14/7 at 19 s before the close. Of 60 commands that had started during the first split, 7 lost their bids, without a hold. In the claim period, 6 to 9 of 40 lost their declarations.

**Cause.** After 14 answers of isolated nodes, further ones counted as nodes that had been reached. The interval between questions then grew to 32 s, whatever the deadline.

**Fix.** Once an isolated node has answered, and until another reports the submission as replicated, an interval is at most a quarter of the time left.
It is at most 3 s if isolated nodes admit items after the known deadline, since an outage moves the end of the claim period.
Never counting an isolated node was rejected: every client would ask every 0.7 s throughout a long split.

**Cost.** By calculation, about 15 further queries for each submission in such a split, and one every 3 s after the known end of a claim period.

**Test.** `clients_find_the_nodes_that_reconnect_after_all_were_isolated` in `tally-sim`.
