# A rolling restart held the result

A model found it on 21 node processes, in two of two runs.

**How it showed.** Three groups of five nodes were down in turn, for 12 s each, in the last 70 s. All 300 bids were accepted, but the result was held. Restarting the same five nodes three times caused no hold.

**Cause.** Each node reported one flag for its own downtime, and the flags were counted whether or not the outages overlapped.

**Fix.** A node with downtime exchanges `Downtime` messages with its peers, and lowers its own to what seven of them have not exceeded. It passes that on to the next group.
The age of a report counts as downtime, so reports that a pause has queued hide nothing. This needs no list of intervals, and no change of the stored record or the heartbeat.

**Limits.** It stops 10 s before the close, when clients have no time to find another node. Rounds of version 3 behave as before, since a node of an earlier release closes a connection that brings an unknown message.

**Test.** `restarts_hold_the_result_only_if_they_overlap` in the simulator.
