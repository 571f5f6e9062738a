# Absent nodes caused a hold in a round of under two minutes

A model found it by testing 21 node processes, five of them paused, in 2 of 2 runs. The default policy declines such short rounds.

**Cause.** [Time without keys was downtime](bug-outage-without-a-hold.md) after 15 s, but key generation with an absent node waits for two or three timeouts of 15 s.

**Fix.** The allowance grows with the time in which the node has a quorum, by up to three timeouts, but not into the last 10 s before the close. A longer fixed allowance would hide real
outages of that length. Excusing all time with a quorum would hide a key generation that stalls for days.

**Test.** `key_generation_with_a_quorum_holds_the_result_only_if_it_outlasts_its_timeouts` in the simulator.
