# `claim --wait` could miss the whole claim period

**Found** by a model: 5 of 120 `claim --wait` commands exited with 1, with 7 of 21 nodes down and a claim period of 4 s. Another reproduced it on node processes. With 7 nodes paused 1 s before the close,
25 of 60 commands reported that the period was over. Killed nodes did not show it, in three runs of 60.

**Cause.** A watch asked a second node only 12 to 16 s after a deadline, whatever the claim period. That interval also grew with the delay of the result, to 10 minutes.
So after a hold of 40 minutes, nodes that withhold the result could hide the shortest claim period that the default policy allows.

**Fix.** While declarations wait, the interval is at most a sixteenth of the claim period. It is at least 0.25 s, and at least the time that the nodes need for one connection from every carrier. None of the 60 commands failed then.

**Cost.** With a period of 10 minutes, each waiting command asks one node every 37 s during a long hold. The first check after the close comes earlier only with a period under 256 s.

**Tests.** `short_claim_period_is_noticed_behind_seven_paused_nodes` and `claim_period_after_a_long_hold_is_noticed_although_six_nodes_withhold_it`.
