# The 65th withdrawal of a round was refused

**Found** by two models, testing the lifecycle and the exchange's commands. No document stated the limit.

**Cause.** The log considers 64 proposals of each kind, and counted the adopted ones.

**Fix.** Adopted withdrawals no longer count. A round can have 1,000 withdrawals of any number of lanes each. Some limit must remain, since
each node has 4,096 records in a round, and it is now documented.

This changes a rule of the log, so it [applies only from version 4](bug-upgrade-adopted-ignored-withdrawals.md). Extensions keep their limit of 64.

**Test.** `adopted_withdrawals_leave_room_for_further_ones`.
