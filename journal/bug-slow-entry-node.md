# The client never left a slow entry node

A model found it while testing the carrier's command against node processes, on `08fd9ab`.

**How it showed.** Carriers with 160 kbit/s to one node and 100 Mbit/s to the others lost 68 of 200 bids with 20 s left. A node that sent heartbeats and no acknowledgement made bids late with 5 s left.

**Cause.** A node that runs gets the time of a 128 kbit/s uplink, whatever time is left.

**Fix.** If an upload is unacknowledged after 1 s and the deadline is at risk, the client times a query of 4 kB at another node, and moves if that is twice as fast. A shorter allowance or a trial copy was rejected: on a slow uplink, either makes a timely upload late.

**Cost.** Up to four connections and 8 kB on a slow uplink. The probe cannot show over 200 kB/s, so a node above about 800 kbit/s is kept.

**Test.** `client_leaves_a_node_that_is_too_slow_for_the_deadline` in the client's model. `client_whose_own_uplink_is_slow_makes_no_copy_near_the_deadline` guards the other side.

**Still open.** A node above that rate can make a large upload late. A probe must take about 20 ms to stand out from jitter, and a new connection carries only 14 kB in its first round trip,
so a larger query would raise the limit to under 3 Mbit/s. Only uploading to two nodes at once removes it, which needs a window for each node. It was not built.
The expected failure is `known_issue_client_stays_at_a_slow_node_above_the_rate_of_the_probe`.

**Later.** [A second query of 17 kB](delivery-machine.md) raised the limit to about 3 Mbit/s, and that test now passes as `client_leaves_a_slow_node_that_takes_a_megabit_per_second`.
