# The peer transport

## Problem

Each node sends its clients' bids to 20 peers and receives theirs: 170 MB/s inbound at 47,000 bids a
second. Votes share the same pairs of machines, and every millisecond that one waits adds to each
receipt. Peers can be paused, cut off without a closed socket, or malicious, and none of that may
block a node or grow its memory. The replica already tolerates loss, so the transport may drop.

## Options

These were decided by reasoning; only the chosen design was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Protocol | TLS 1.3 over TCP | QUIC's streams would separate votes from batches, but it does per-packet work in user space on nodes whose two cores are needed for proofs. |
| Head-of-line blocking | Two connections per direction | Priorities on one connection cannot overtake what is already in the kernel's send buffer. |
| Who dials | Both ends, each sending only on its own connections | One shared connection halves the sockets, but needs a tie-break, and mixes both directions' backpressure. 80 sockets a node cost nothing. |
| Authentication | The identity as a raw public key | Self-signed X.509 adds a generator and a parser, and says nothing more. |
| Version and committee | In the ALPN name | A hello message is one more format and one more state. |
| A full queue | Drop the new message | Blocking would let one paused peer stop the replica. |
| A full inbox | Stop reading that one connection | A shared bound would let one peer starve the others. |

**Wrong guess: 80 sockets cost nothing.** One-way connections made nearly half of all packets empty
acknowledgements. A pair now [shares each connection](host-costs.md).

**Dead connections.** TCP retransmits into a partition with exponential backoff, so a connection can
stay silent long after the partition has healed. Both ends therefore send a keepalive each second and
give up after 5 s. The acceptor's keepalives do not depend on its reading, so backpressure is not
mistaken for death.

**Overlapping dials.** A handshake timeout has to be long for a slow link and short for a fast
recovery. Instead of choosing, the dialler starts an attempt each second and lets each live 15 s. Two
attempts can then both complete, and the acceptor would keep the later, which the dialler has dropped.
So only the kept one sends an opening frame, and the acceptor waits for that.

**Copies.** A broadcast is encoded once, and a batch's bytes are shared by all 20 queues. The sender
copies them once, into TLS records. The receiver copies them through its socket buffer and rustls into
one buffer of the frame's size, which the parsed batch and the disk write then use.

## Measurements

`cargo test --release -p tally-node --lib -- --ignored --nocapture transport` sends 2.2 GB of 72 kB
batches over loopback, with one network thread at each end. The receiver parses and hashes each. The
32-core machine had a load average near 300, so these are lower bounds. Runs alternated.

| Variant | MB/s | CPU seconds, both ends |
|---|---|---|
| rustls send buffer of 256 KiB (the first version) | 962, 722, 816 | 3.0, 3.7, 3.1 |
| rustls's default of 64 KiB (chosen) | 886, 1,007, 781 | 2.6, 2.9, 3.3 |
| 256 KiB, and glibc's trim and mmap thresholds raised | 762, 877, 1,185 | 3.5, 3.0, 2.9 |

At 200 MB/s, sending and receiving together take about 0.3 of a core. A node does both.

- **Wrong guess: a larger send buffer saves system calls worth measuring.** It gained nothing beyond
  the noise, and was removed.
- **Wrong guess: the system time is the allocator returning pages.** Raising its thresholds changed
  nothing beyond the noise.
- **Not measured by itself: the 128 KiB buffer below rustls.** It is there to turn rustls's 4 KiB
  socket reads into large ones. The attempt to switch it off with a capacity of 0 panicked in tokio.
