# A node with a round trip time of 8 s never connects

**Open.** A model found it by testing node processes, in 3 of 3 runs. At 4 s the node connected.

**Cause.** The name lookup and the handshakes of TCP and TLS share a timeout of 15 s, which never grows. Such a node is as good as stopped.

**Fix to try.** Start the timeout after the lookup, and double it after each timeout. The acceptor's timeout would have to grow too, which lets outsiders hold its
connections for longer, and [attempts](bug-dial-attempts-multiply.md) would have to start less often. It was not attempted.

**Expected failure:** `known_issue_handshake_of_sixteen_seconds_never_completes` in `tally-node`.
