# Explaining a round afterwards

**Problem.** After a result that took 27 s because the quorum was lost, the log had no warning and no command gave the cause.
The status says why a round is slow only while it is.

## What is recorded

| Option | Verdict |
|---|---|
| Prometheus | It scrapes every 15 s, a close lasts 3, and each firm sees only its own node. |
| Events from the replica | Exact, but a paused process or a stuck thread emits none, and they say nothing about resources. |
| **A sampling thread** | It sees pauses as its own late wake-ups, and needs only the status. |

It samples every 50 ms near a deadline and every 250 ms otherwise. A span lasts a twentieth of its distance from the deadline or the step's start, so a
week takes about 1,400. In rounds of 25 to 60 s, a debug build's thread used 0.08 to 0.14 s of processor time and wrote 22 to 40 kB.
The file is not synced: a power loss costs seconds of diagnostics, while a sync would compete with the votes.

The record is public, since the report needs every firm's. It has times and rates in whole Mbit/s, and the public status already has the exact count of bids.
**A shard's own machine must not publish its rates or processor time,** which would give its number of bids. Serve those to operators only, or sum them per firm.

## Three real rounds

Seven nodes with threshold 5 shared three cores, in a debug build, on a machine whose other work gave it a load of 140 to 300. One run each.

| What was done | Result after | The report's first cause |
|---|---|---|
| Nodes 5 to 7 killed at −1 s, and started 16 s later | 17.2 s | Lost quorum for 16.3 s, between −1.0 s and +15.3 s; down: nodes 5 to 7 |
| 15,000 bids in 2 s | 7.0 s | Overload: saturated for 6.6 s, mostly waiting for a CPU |
| Node 5 at niceness 8 on one core with two busy loops | 2.6 s, and 26.8 s on node 5 | Slow machine: node 5 waited for a CPU for 32.9 s, and the median for 9.5 s |

The third also listed an overload of 1.4 s, which the machine's other work caused. A second run of each named the same first cause, and so did one of 21 nodes with 8 killed.
The command took 0.04 to 0.1 s, and 0.2 s at round trips of 30 to 80 ms.

## Wrong guesses

- **A full link blocks a write.** With links of 30 Mbit/s, 859 of 8,000 bids were late, and the report found no cause: flow control by credit never fills a socket.
  The node now asks the kernel for unsent bytes, which showed as 16% of the closing phase behind a token bucket. The test network's proxy buffers even those, so the report
  also recognises replication that keeps its rate after the close. It then named the links, at 30 Mbit/s.
- **The median node's downtime shows a lost quorum.** A rolling restart would then be one. The report counts the working nodes at each instant.
- **The last machine to have the result is the slow one.** If the quorum needs it, all have the result together. So a lag in any earlier phase counts.
- **A late machine that is no busier than the others was waiting.** In an overload all are saturated, the others with the next phase. Its own activity during the lag now counts.

## Not covered

An overload that ends before the close is not a cause, since the nodes do not record the time to a receipt. The time that a hypervisor withholds is read from
`/proc/stat`, but no run had a known amount of it. No run had a slow disk. The CPU limit is the only limit that is computed.
