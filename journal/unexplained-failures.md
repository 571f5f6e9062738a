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

## A second attempt, with each suspected cause applied

Another model ran these on a shared machine with 32 cores and a load average of 60 to 160. They are again far smaller than the originals.

| Event | Run | Outcome |
|---|---|---|
| 113,537 timely bids lost | 12,000 bids in 20 s from 600 separate clients to 4 nodes. The generator was stopped for 3 s at a time, and ran for 0.15 s in between. | **It recurs:** with the same lag of 3 s, 2,266 timely bids were lost, against 0 without the stops. One run each. The earliest lost bid was scheduled 19 s before the close, so a starved generator loses more than its lag suggests. The run ended in time. That fits the original, but the clients' steps were not traced. |
| Declarations were not accepted | 6,000 declarations over 30 s, in a claim period of 20 s | **It recurs, as guessed:** all 3,932 that were sent up to 22.5 s after the close were accepted, and all 2,068 later ones were refused as `late`. The result came at 2.45 s. The replay exits with 0. |
| Memory grew | 100,000 bids, then 95,121 declarations within 1 s, on 4 nodes | Peaks of 598 to 760 MiB, against about 260 MiB with 6,000 bids. All were accepted. So memory grows with such a burst, which fits the 4 to 5 GiB of one eight times as large on 3 nodes. No cause was isolated. |
| Clients converged on a resumed node | The split above, with 1,500 bids, 6 times, with pooled and with separate clients | No bid was lost. In the two runs whose uploads were counted, the resumed node got 0 of 56 and 6 of 51 first uploads after its resume. |
| A stall after a heal | The same 6 runs | The result came 2.0 to 2.6 s after the heal. |

The first submissions that once took 4.3 and 1.9 s, at a load average of 150 to 210, did not recur: in the run below, the first took 0.3 s.
The simulated bid that newer messages overtook came from a version of the link fault that is gone, so its seed cannot be repeated. CI's seeds still combine reordering with limited links. The 123 uncounted of 200,000 one-bid submissions were [all scheduled](scale.md) within 272 ms of the close, so they were not timely.

## Two violations in a sweep of crashes during backfill

A sweep kills a node, or fails one disk operation, at each step of a start with only its identity. It then gives the node 12 s to serve what its peer serves. At a load average of 130 it reported two violations, whose output was not kept.

A model ran it again. At load averages of 20 to 120, about 1,060 steps had no violation. It then ran on one core beside two busy loops, and **both steps tried there failed.** Backfill has the lowest priority, so the audit of 117 kB took 58 s instead of 0.02 s.
The node was not ready meanwhile, and answered `not_available`. In the first step it restored two of three archives in 162 s. In the second, it had everything within a second of the loops' end, and the following steps passed. No data was lost. That fits the original, but cannot prove it.

## Conditions that no run had combined

One run had 21 node processes, an MTU of 1,500, TLS, the default hold, 205 thin lanes, and six nodes that restarted with corrupt or torn files. Five nodes were paused and two slowed 1 s before the close. It had 30,000 bids from 1,500 separate clients, at a load average of 50 to 95.
Every check passed, and there was no hold. 117 valid bids of the last 3 s were refused as `late`, 21 of which had time to arrive. The result took 43 s, and the test network's proxies ran out of descriptors 15 s after the close.

The burst of declarations was then repeated at its full size on `b5368f4`, which [charges awaited answers](bug-http2-tables-exceed-the-memory-budget.md): 800,000 bids on 3 nodes, and their declarations within 1 s.
The nodes peaked at 1,291 MiB, of which about 950 preceded the declarations, instead of 5.4 GiB. That was one run on a busy machine, the declarations' verdicts were not counted, and it does not show which change helped.

## Weak tests that remain

- Tests on node processes race real deadlines of 30 to 40 s. The one with 8 s now has 40 s.
- `node_that_imports_from_lying_peers_is_needed_for_the_result` needs a lie in only 8 of its 16 seeds. It is deterministic, and was left as it is.
- On processes, P7 is not checked for the last bids, and SIGKILL hides a missing sync. Unit tests now make each log's sync fail, and a scenario in CI gives `outage_holds_the_result` a case.
- Only the simulator applies P7 to declarations. That check had 38,131 cases and no violation in 2,000 seeds.
- In seed 70001514 on `1a77ee8`, five verdicts came 12.25 s after the result, against a limit of 12 s. It was not traced, and the seed passes from `41c5dbf` on.
  Seed 70007219 of that run was the checker's fault: its check of failover gave a client no time after an extension.
- No run at full load had an MTU of 1,500, the default hold or malicious nodes. Windows and the oldest supported browsers were never run.
