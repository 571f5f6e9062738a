# One address could evict the peers' handshakes

**Found by** a model, reading the peer port for the mistakes of the API's limits.

**Cause.** Beyond 1,024 unauthenticated connections, a new one evicted the oldest, whoever had opened it. An outsider that connects
fast enough ends every peer's handshake. The limit also ignored the process's limit of file descriptors, and a node stops when its
storage cannot open a file.

**Fix.** The oldest connection of the address with the most is evicted. Handshakes take at most an eighth of the descriptors, and so do
the API's evicted sockets of its share.

**Cost.** At the limit, each new connection counts the addresses of up to 1,024 others.

**Test:** `idle_connections_to_the_peer_port_evict_only_their_own_address` in `tally-node`. The bounds on descriptors have no test.
