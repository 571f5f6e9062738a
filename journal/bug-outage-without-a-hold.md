# Two kinds of outage caused no hold

A model found it while testing 21 node processes, on `08fd9ab`.

**How it showed.** A 12 s outage that began 0.35 s before the close lost up to 81 bids, and the result was published. So was that of a round which an outage in key generation left open for only 3 s.

**Cause.** A node counted as available for as long as its peers had not timed out, which carried it past the deadline. And the measurement began only with the round's keys.

**Fix.** A disconnection is dated back to the peers' last heartbeats, and the deadline passes only with heartbeats that arrive after it. Time without keys is downtime, except for 15 s after the node has seen the manifest adopted. Without that exception, key generation alone would hold every round that is shorter than two minutes, which only test policies allow.

**Cost.** An outage that starts within a heartbeat interval after the close can cause a hold too. The fixed 15 s [held short rounds with absent nodes](bug-absent-nodes-hold-a-short-round.md).

**Test.** `outage_that_starts_within_a_liveness_timeout_of_the_close_holds_the_result` and `outage_that_starts_in_key_generation_holds_the_result` in the simulator.
