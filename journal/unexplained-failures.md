# Attempts to repeat failures that were seen once

Earlier runs on 21 machines left several events unexplained. A model tried each once on one shared machine, with 10 node processes, 300 separate clients and an MTU of 1,500.
**None recurred, but these runs have under 1% of the original bids, so they explain nothing.** All checks passed in both.

| Run | Conditions |
|---|---|
| Overload | 6,000 bids in 15 s on links of 6 Mbit/s, about twice their capacity; then declarations |
| Split | 1,200 single bids in 12 s; a 5/5 split from −8 to 8 s; one node paused from −9 to −0.68 s |

| Event | Run | Outcome |
|---|---|---|
| [113,537 timely bids lost](pipelined-uploads.md) with the pipelined client | Overload | No timely bid was lost. 324 bids whose uploads could not end 1 s before the close were late, although 260 of them had time to arrive. The generator was not starved on purpose. |
| [Memory grew](replication-by-credit.md) under a backlog, and with many declarations | Overload | At most 156 MiB until the result. The largest node stayed between 137 and 151 MiB for the last 50 s. |
| [Declarations were not accepted](final-promise-check.md) | Overload | All 5,307 were accepted. None was sent near the deadline. |
| [Clients converged](final-promise-check.md) on a node that resumed just before the close | Split | All 1,200 bids counted. The uploads of each node were not compared. |
| [A stall of 20 s](history-checker.md) after a heal | Split | The result came 2.3 s after the heal. |

One cause of growth under faults was found: in a long split, [connection attempts multiplied](bug-dial-attempts-multiply.md).

## Weak tests that remain

- Tests on node processes race real deadlines, the shortest of 5 s.
- On processes, P7 is not checked for the last bids, and SIGKILL hides a missing sync. No check applies P7 to declarations.
- No run at full load had an MTU of 1,500, the default hold or malicious nodes. Windows and the oldest supported browsers were never run.
