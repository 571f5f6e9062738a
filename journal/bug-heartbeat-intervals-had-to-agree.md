# One node's heartbeat interval stretched the claim period

**Found by** a model, on four node processes. With `heartbeat_interval_ms = 1000` at a node that the quorum needed, a claim period of 15 s took 35 s. The sample configuration says that nodes need not agree.

**Cause.** A peer is silent after three of the receiver's intervals, so the others lacked a quorum for half of the time.

**Fix.** The interval is clamped to 150 to 300 ms, where any two values work together. Refusing other values would stop a node that runs today. Sending the interval in the heartbeat would change the peer protocol.

**Cost.** A value outside that range no longer has its full effect.

**Test.** `nodes_with_any_two_heartbeat_intervals_stay_live_for_each_other` in `tally-replica`.
