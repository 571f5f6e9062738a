# `node approve` confirmed an approval that a restart would lose

**Found** by a model, reading the code while it tested the lifecycle. Without a quorum, the command exited with 0.

**Cause.** A node answers a proposal only with a quorum, and keeps its operator's command in memory until then.

**Fix.** The command reads the node's log back for up to 30 s. It exits with 3 if the approval is not there, and with 1 if the proposal can
no longer take effect.

**Test.** `approval_that_a_restart_would_lose_is_not_confirmed`.
