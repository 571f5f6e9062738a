# One uncleared `--lane` kept a waiting `claim` from declaring

**Found.** A model found it while testing the commands on node processes. `claim --wait --lane L1 --lane L3` exited with 2 at the result because L3 had not cleared,
and the winning bid on L1 was not claimed.

**Cause.** The check for mistyped lanes required a cleared lane, which nobody can know when the command starts.

**Fix.** With `--wait`, the ids are checked against the manifest before the wait, and an uncleared lane causes a warning.

**Test.** `waiting_claim_declares_its_cleared_lanes_and_rejects_an_unknown_one_at_once`.
