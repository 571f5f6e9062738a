# Absent nodes cause a hold in a round of under two minutes

**Open.** A model found it by testing 21 node processes, five of them paused, in 2 of 2 runs. The default policy declines such short rounds.

**Cause.** [Time without keys is downtime](bug-outage-without-a-hold.md) after 15 s, but key generation with an absent node waits for two timeouts of 15 s.

**Fix to try.** Count the time without keys only while the node lacks a quorum. A longer allowance would hide real outages of that length.

**Expected failure:** `known_issue_key_generation_with_an_absent_node_exceeds_its_allowance` in `tally-replica`. It compares the two limits, since the simulator has shorter timeouts.
