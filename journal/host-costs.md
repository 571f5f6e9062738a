# What a node spends outside verification

## Problem

On 2 vCPUs a node has 200 µs for each bid at Thursday's peak, and [everything but verification](node-throughput.md)
took more than that. A profile on those machines showed fixed costs per packet and per sync. At 1,000 bids/s the
network tunnel took 28% of a vCPU and the kernel's disk workers 9%.

## Method

All figures are from 8 cores of a 32-core Zen 5 virtual machine whose other cores were busy, with ext4 without a
journal and the test network's 30 to 80 ms. **None is from the 2-vCPU machines.**

Runs one after another were useless: the workers' unchanged code took 136 to 218 µs a bid. So the variants ran as
different nodes of one committee (`--node-program`), where they share the noise. Figures are per bid and node, over 5 s
of constant load: CPU time from `/proc/PID/task/*/schedstat`, and segments from `ss -ti`. "Host" is every thread but
the workers. A cell lists every run, in the same order on both sides. Clients spread their bids unevenly, so figures
that depend on a node's own clients, such as data segments, remain noisy.

## Each change

| Change | Load | Figure | Before | After |
|---|---|---|---|---|
| One peer thread, which wakes the replica once per group of packets, together with the lane hashing below | 21 nodes, 700/s | Host, µs | 215, 229, 182 | 213, 223, 185 |
| It reads at most every 2 ms | The same | Host, µs | 213, 223, 185 | 190, 205, 154 |
| It reads at most every 4 ms (chosen) | The same | Host, µs | 213, 223, 185 | 176, 188, 138 |
| | | Context switches | 2.4, 2.2, 3.1 | 1.5, 1.4, 1.6 |
| `TCP_QUICKACK` cleared | The same | Empty segments sent | 0.82, 0.80, 0.85 | 0.59, 0.60, 0.62 |
| Duplex connections (whole committees, one run each) | The same | Empty segments per data segment | 0.60 | 0.23 |
| Direct I/O for segments | The same | Data writer, µs | 20.0, 22.7, 15.4 | 18.7, 22.4, 12.9 |
| | 8 nodes, 4,000/s | Data writer, µs | 8.8, 13.6, 8.8 | 6.7, 7.8, 6.8 |
| Syncs at each commit and otherwise every 50 ms, not 20 (one run) | 21 nodes, 700/s | Data writer, µs | 15.6 | 11.8 |
| 512 KiB of TLS records per write, not 64 | 8 nodes, 4,000/s | Data segments sent | 0.198, 0.148, 0.136 | 0.163, 0.124, 0.115 |
| mimalloc | The same | Host, µs | 51.9, 52.0, 49.7 | 46.9, 47.4, 45.9 |
| It keeps freed pages for 30 s | The same | Page faults (glibc: 0.41 to 0.54) | 0.064, 0.083, 0.087 | 0.001, 0.002, 0.002 |
| Item ids hashed in 16 lanes (one profile each, at different loads) | | BLAKE3 in network threads, µs | 6.1 | 1.1 |

The gain of the larger TLS writes is within the noise of that figure. They are kept because each write ends in a partial
segment.

**Wake-ups.** The scheduler's functions led the profile of the network and replica threads. A separate peer thread
gained nothing by itself: the replica saved 5 to 10 µs and the network threads lost as much. It is what allows the pause
between reads. A send ends the pause, and the first packet after a quiet period is read at once, so a hop gets at most
4 ms longer. The effect on receipts was not measured by itself.

**Acknowledgements.** Nearly half of a node's packets were empty. Linux acknowledges a small segment when it is read,
unless the connection carries replies, and [ours were one-way](transport.md). With both changes, empty segments fell
from about 0.85 to 0.22 a bid. The lower-numbered node now dials the pair's connection. The other still dials when it has
none, only to say that it is up, so a restarted node had all its connections after 0.4 s. Firms upgrade one at a time,
so ALPN keeps the one-way mode for peers of version 0.1.0. A committee of old and new builds passed a replay, and so did
a new one with kills, a partition and pauses.

**Direct I/O** also removes write-back from the kernel's workers, which cannot be attributed to one node here. Its price
is that every read of a batch goes to the disk: a verification backlog beyond `max_cached_bytes`, a peer's catch-up, and
an archive. That was not measured on a slow disk.

**Hashing.** Each byte was already hashed once. But a bid has four BLAKE3 chunks, too few for the library's SIMD, so its
id was a chain of about 60 dependent compressions. The library's parallel compression is not a stable API, so its version
is pinned, and a test compares both paths at every length up to five chunks.

**mimalloc** costs memory: a node's peak rose from 98 to about 165 MiB in those runs.

## Wrong guesses

- **Page faults are a large cost.** Raising glibc's trim and mmap thresholds cut them from 2.9 to 0.7 a bid, with no gain
  in CPU time that I could measure. Nor did huge pages for glibc give one. mimalloc's longer purge delay gains nothing
  here either. It is for the 2-vCPU machines, whose profile shows expensive first touches of pages.
- **mimalloc always helps.** At 700 bids/s on 21 nodes, with its default purge delay, the host was 3 to 7% slower, and at
  2,000 on 14 it was level. It gains under high load, which is where CPU is short.
- **The cipher matters.** ring already uses VAES. AES-GCM is 9% of the peer thread, about 1 µs a bid.
- **A restart is slow because of storage.** With 200,000 bids in 3,953 batches, opening the round took 0.31 s, replaying
  its 215 commits 0.02 s, and reaching the result 7.6 s on 4 workers. The workers had 96% of the CPU samples, and reading
  the batches was about a tenth of theirs. Only storing verdicts and totals would shorten it. That is one run, at a quarter
  of Thursday's size.

## Considered and not built

| Idea | Why not |
|---|---|
| Segments filled with zeros in advance, so that a sync needs no journal commit | It doubles the bytes written. `fallocate` does not help, since marking an extent as written is also metadata. |
| Direct I/O for the vote log | A sync is already one write and one flush. |
| The replica on the peer thread | It saves one wake-up per group, but a slow step would stop keepalives, and both together would fill a vCPU at 47,000 bids/s. |
| Votes over UDP | No acknowledgements at all, but it needs its own encryption and fragmentation. |
| Fat LTO with one codegen unit | The build was stopped unfinished after 330 s on 8 shared cores, so its gain is unknown. |

## A bug on the way

A waiting request kept its whole body's share of the API's memory budget, although the replica keeps only its item ids.
A verification backlog could therefore fill the budget and refuse on-time submissions. The share now shrinks when the
replica takes the request. This was found by reading, after an overloaded run had refused 58% of its submissions, and
that run was not repeated for this change alone.
