# Each step of a command waited for the same paused nodes

**Found.** A model found it while testing the commands on node processes. With 5 of 21 nodes paused, 3 to 7 of 100 carriers
that started 2 s before the close were late.

**Cause.** A hedged request that lost was cancelled, so its node stayed first in the order.

**Fix.** A node that a status read or a download overtakes goes to the end of the order, and the winner to its start.

**Test.** `watch::slow_nodes` in tally-client.
