# `recover` gave up before it had asked every node

**Found.** A model found it on 21 node processes, of which 14 had deleted the round. In 26 and 31 of 100 runs, `recover` exited with 3 without asking all of the other 7.

**Cause.** Each node that answered `not_available` used up an attempt, and a download ends when the budget refuses one and none is pending.

**Fix.** In the commands' search for a carrier's lists, that answer costs no attempt. Waiting for the budget was rejected: a command for a round that every node has deleted would take about 20 s, by calculation.

**Cost.** For such a round, a command asks all 21 nodes.

**Test.** `search_of_every_node_reaches_the_last_one`.
