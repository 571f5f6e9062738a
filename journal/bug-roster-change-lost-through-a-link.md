# Concurrent roster commands lost a confirmed change through a symbolic link

**Found** by a model, testing the exchange's commands. `suspend --roster roster.csv` and `rekey --roster link.csv` both
exited with 0, and one change was missing in 48 of 60 trials.

**Cause.** The lock was beside the path as given, and the write went to the link's target. A link to a roster that did not exist yet was
replaced by a second roster.

**Fix.** The command resolves links first, and then locks, reads, backs up and writes that one path.

**Test.** `commands_share_one_file_and_one_lock_through_a_symbolic_link`.
