# `exchange create` missed a cancellation

Two models found it on node processes.

**How it showed.** If its round was cancelled in key generation, `create` waited for its whole timeout and exited with 3, so a script would open the cancelled terms again.
Directly after `cancel`, it exited with 3 too.

**Cause.** It waited only for the keys. And `cancel` returns at the adoption, up to 3 s before the nodes leave the round.

**Fix.** It exits with 1 once the round is cancelled, and waits for a cancelled round's end before it proposes.

**Tests.** `creation_of_a_round_that_is_cancelled_in_key_generation_is_superseded`. That passes without the wait after `cancel`, so `creation_waits_until_the_nodes_have_left_a_cancelled_round` prolongs the phase.
