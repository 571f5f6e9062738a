# The 65th withdrawal of a round was refused

**Found** by two models, testing the lifecycle and the exchange's commands. No document stated the limit.

**Cause.** The log considers 64 proposals of each kind, and counted the adopted ones.

**Fix.** Adopted withdrawals no longer count. A round can have 1,000 withdrawals of any number of lanes each. Some limit must remain, since
each node has 4,096 records in a round, and it is now documented.

**Cost.** This changes a rule of the log. A node that is not upgraded ignores a 65th withdrawal that 14 upgraded nodes adopt, so it is of no
use for that round's result. In one run with 7 such nodes of 21, they reported the others' shares as invalid, and then served the same result. Extensions keep their limit of 64, because such a node would also close at the wrong time.

**Test.** `adopted_withdrawals_leave_room_for_further_ones`.
