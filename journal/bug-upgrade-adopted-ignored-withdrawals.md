# An upgrade adopted withdrawals that the old release had ignored

**Found** by a model, once, on node processes. A round of 0.3.0 had 72 withdrawals in its log, of which that release considered 64. Upgraded nodes replayed the log, and adopted the other 8.
In an earlier run with 7 old nodes of 21, those ignored a 65th withdrawal, and reported the others' shares as invalid.

**Cause.** [The higher limit](bug-withdrawal-limit.md) changed a rule of the log for every format, although both releases apply the log of a version 3 round. With 8 to 13 upgraded nodes, neither set of lanes would have a quorum.

**Fix.** Rounds before version 4 keep the limit of 64.

**Test.** `adopted_withdrawals_make_room_for_others_only_from_version_4`.
