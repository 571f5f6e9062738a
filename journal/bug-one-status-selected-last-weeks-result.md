# One node made `--wait` succeed with last week's round

**Found.** A model found it while testing the commands on node processes. `round result --wait` and `exchange award --wait`
exited with 0 for the round that one uncertified status named.

**Cause.** The round was selected from the first status.

**Fix.** A weak quorum confirms that status first.

**Regression.** A model that tested the fix found that `--round N --wait` then failed without a weak quorum. A certified result or
ending now ends that wait (`final_awards_stay_final_after_an_unopened_round_and_offline`).

**Test.** `one_node_does_not_pass_a_cancelled_round_off_as_the_current_one`.
