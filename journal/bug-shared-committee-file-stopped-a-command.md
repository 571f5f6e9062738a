# A command did not follow a successor that another command had saved

**Found.** A model found it while testing the commands on node processes, without a fault. Of five `submit` commands that shared a committee file in a successor's
first round, two exited with 1 and sent nothing. A waiting `round result` ended likewise after `committee update`.

**Cause.** A failed command ran again only if it had itself changed the file.

**Fix.** It runs again whenever the file has another chain than at its start, whoever wrote that.

**Test.** `waiting_command_follows_a_successor_that_another_command_has_saved`.
