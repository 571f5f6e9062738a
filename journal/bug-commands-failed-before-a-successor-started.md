# Commands failed for good while a successor was starting

**Found.** A model found it while testing the commands on node processes. After `committee update`, and until the nodes had restarted, commands exited with 1 and `--wait` did not wait.

**Cause.** A status of any other committee was a final error, also if that was a predecessor in the client's own file.

**Fix.** Such a node counts as not available yet, so commands exit with 3 or wait.

**Proposals** had two more such faults. With the old file, `exchange create` got the final `invalid_proposal` from nodes that had adopted a successor, and now gets `not_open`.
After the succession, a repeated `cancel` of a predecessor's round got `bad_signature`, since its signature covers that committee. It now gets `round_ended`, so the certified ending decides.

**Tests.** `waiting_command_follows_a_successor_that_another_command_has_saved` and `carriers_follow_a_certified_successor_and_confirm_a_new_exchange_key`.
