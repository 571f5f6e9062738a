# A node with a round trip time of 8 s never connected

A model found it by testing node processes, in 3 of 3 runs. At 4 s the node connected.

**Cause.** The name lookup and the handshakes of TCP and TLS shared a timeout of 15 s.

**Fix.** One attempt of a link at a time has 45 s. Giving that to [all attempts](bug-dial-attempts-multiply.md) would triple the sockets in a split; this adds one per link.
The acceptor waits for only one round trip, so its 15 s stay, and outsiders can hold its connections no longer than before. That limits the round trip to 15 s.

Such a node [could not backfill](bug-slow-link-cannot-backfill.md) either.

**Test:** `handshake_of_sixteen_seconds_completes` in `tally-node`.
