# Commands failed for good while a successor was starting

**Found.** A model found it while testing the commands on node processes. After `committee update`, and until the nodes had restarted, commands exited with 1 and `--wait` did not wait.

**Cause.** A status of any other committee was a final error, also if that was a predecessor in the client's own file.

**Fix.** Such a node counts as not available yet, so commands exit with 3 or wait.

**Test.** `waiting_command_follows_a_successor_that_another_command_has_saved`.
