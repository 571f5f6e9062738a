# A crash as a short round opened held its result

**Found by** a full CI run. `restarted_nodes_take_bids_and_serve_documents_without_a_quorum` got an outage hold instead of a result, and did so again in 1 of 40 parallel runs.
It kills all four nodes about 100 ms after the round opens.

**Cause.** A node wrote its first uptime record when it opened the set. After a restart without one it cannot know when the round began, and counts the whole last two minutes as downtime.
Every restart during key generation did that too. It matters only if the round opens within two minutes of its close.

**What failed.** At first the test was made to wait for the record. A reviewing model objected that this hid the bug, and the test has its old timing again.
One record that grants the whole allowance for key generation in advance would hide a real outage of up to 15 s.

**Fix.** From the adoption of the manifest, a node stores every second up to when it has had no downtime. The record's layout is the same.
A node that was down before it saw the manifest still counts all that time, since it was down for an unknown part of it.

**Cost.** Up to 60 small writes during key generation.

**Tests.** `crash_as_a_short_round_opens_causes_no_hold` in the simulator, with the control `long_outage_from_the_opening_of_a_short_round_holds_the_result`.
