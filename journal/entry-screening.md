# Screening bids at the entry node

## Problem

In 0.1.0 an invalid bid was broadcast, synced and searched for by all 21 nodes. When 300 enrolled carriers
sent invalid proofs at twice the ordinary rate, honest receipts took over 20 s after only 20 s of it.
[Lists of suspects](#the-earlier-design-lists-of-suspects) had been built against this, and gained nothing.

For 256 bids on one busy core with IFMA (`cargo bench -p tally-crypto --bench bids -- verify`, fastest sample):

| Batch | With decompression hints | Without |
|---|---|---|
| All valid | 14 ms | 21 ms |
| 1% corrupted | 24 ms | 26 ms |
| All corrupted | 51 ms | 46 ms |
| 1% forged to fail only the second stage | 35 ms | 46 ms |
| All forged | 74 ms | 78 ms |

So 9,400 forged bids a second are 2.9 cores on every node, or 0.14 if each costs only its entry node.

## Design

The entry node verifies first, and omits what cannot count ([replication.md](../docs/spec/replication.md) 2.1).
The first design had rejected that unbuilt, because it adds to every receipt and could make a bid late. But 20
bids take 2.2 ms, and whatever is not screened in 400 ms, or by the deadline, leaves unscreened. The check also
yields the [decompression hints](decompression-hints.md), which save the other 20 nodes a third of theirs.

An entry node can lie, so an omitted bid has no outcome, and a client believes one node's refusal only after
checking the bytes itself. Otherwise it needs seven nodes' refusals, and so seven uploads. The commands and the
replay check. The page does not, since its bids are valid and the verifier would enlarge its download.

## Measurements

21 virtual machines with 2 vCPUs and IFMA, round trips of 30 to 80 ms, three pooled generators, and 4,700
ordinary bids/s. Their processors differ by up to a factor of two, and the virtual network takes a quarter
of them. `--flood-carriers 300 --flood-factor 2`. A cell has one value per run, from the worst generator.
The versions ran in turn on the same machines, with the same seeds. Unless noted, every on-time bid counted.

| Flood, for 20 s | Version | Honest p99 | Result after the close |
|---|---|---|---|
| Invalid | 0.1.0 | 20.9, 22.9, 23.3 s | 27.6, 29.7, 29.8 s |
| Invalid | Screening | 1.02, 0.69, 0.79 s | 6.1, 6.5, 6.6 s |
| Forged | Screening | 0.68, 0.69 s | 6.3, 6.1 s |
| Valid duplicates | Screening | 0.70 s for up to 50 bids, 0.92 s above | 6.5 s |

With invalid proofs, submissions of up to 50 bids had 0.53 to 0.60 s. The tail is the larger ones, which are
[paced](fleet-uploads.md). Runs of 30 s with the first pacer gave 0.65 s for invalid and 0.75 s for forged proofs.

The replay's flooders check their own refusals, which is polite. These runs removed that check, so that each
bid went to seven nodes and was retried when declined:

| Flood | Client | p99 of ordinary submissions of up to 50 bids | On-time bids that came late |
|---|---|---|---|
| Forged, 30 s | Retries within 2 s, and hedges at the deadline | 5.7 s | 2,843 |
| Forged, 20 s | Backs off after seven `quota_exceeded` | 1.24 s | 0 |
| Duplicates, 30 s | Retries within 2 s | 0.92 s | 0 |

In the first, one node answered 15,600 uploads, 12,300 of them with `quota_exceeded`. Screening was bounded, but
receiving was not, and the ordinary bids shared the flood's connections and addresses. Screening does nothing
against a flood of bytes: that is for the limits per address, and for operators.

## What the first version got wrong

| First version | Fault | Now |
|---|---|---|
| One omitted bid penalized its carrier | An honest fleet with one bad bid would wait behind the flood | Penalized while omissions exceed published bids by 16. A valid bid costs 21 nodes, so invalid ones up to that ratio add little. |
| 8 MiB of penalized bids could wait at a node | At the deadline they leave unscreened: about 60,000 forged bids on every node | 512 items, and fewer near the deadline |
| They were declined as `overloaded` | A pooled client then avoids the node for all its carriers | `quota_exceeded` |
| Omitted duplicates were only in memory | After a restart the node called them `late`, in about 1% of simulator seeds | Their ids go to a log |
| A client that could not check a refusal reported `late` after the close | The bid had been on time | It reports `not_recorded_before_close` |

The first three were found by reading, and have unit tests but no measurement of their own.

## Duplicates

A duplicate is valid, so only the log can tell that it is one. The first 32 refusals of a carrier go through the
log and get receipts. After that, entry nodes omit its duplicates and show the accepted bid's receipt.

| Load | Duplicates sent | Stored on every node |
|---|---|---|
| One carrier, 6,000 a second | 134,980 | 840 |
| 300 carriers, 9,400 a second | about 210,000 | 13,720 |

That needs a running log. I considered counting a carrier's items in other nodes' unordered batches, but their
signatures are unchecked at that point, so a malicious node could lock any carrier out. Instead each node bounds a
carrier's undecided items at one per lane plus 256. The worst case for 3,000 lanes is then 85,000 items across the
committee, where 0.1.0 allowed 22,000 through each node.

## A flood of duplicates with separate clients

With separate clients, 300 carriers' duplicates at twice the honest rate put 75,000 to 87,000 of them into the log in 20 s. Each figure is one run on 2 vCPUs.

| Guess | Change | Honest p99, s |
|---|---|---|
| | None | 9.5 |
| The 400 ms timeout lets them through | A timeout of 2 s. It also failed a simulator test, and was dropped. | 8.8 |
| Each carrier spends its 32 logged duplicates at many nodes | At most 10 a second for all carriers | 7.9, 7.1 |
| The nodes with the slowest workers publish them unscreened. One had sent over 40% of what it received. | A submission of known duplicates is penalized from its admission | 1.7, 1.4 |

The last change was measured only together with the one before. Afterwards I limited `quota_exceeded` to penalized carriers again, since the simulator found an honest duplicate that
it made `late`. That build has not been on separate machines. The target of 1 s is missed.

## What remains

A carrier with a clean record can send its flood in the last moments, when nothing is screened. That delays the
last receipts and the result. I did not measure it.

## The earlier design: lists of suspects

Version 0.1.0 (`cae1524`) has this design, and the setting `screen_proofs`. "Hints" below are its lists of suspects.

### Problem

Nodes verify proofs in batches. One invalid proof fails the batch check, and every node then searches
for it. On one Zen 3 core with the portable backend, 256 bids take 227 ms if all are valid, 285 ms if
10% are invalid, and 242 ms if the verifier is told which ones.

### Options

1. **No screening** (`limits.screen_proofs = false`). Every node searches.
2. **Verify, then broadcast.** Rejected without being built: it adds verification and its queue to
   every receipt, and a bid that reaches a busy node just before the close could become late.
3. **Broadcast, then hint** (`true`). The entry node broadcasts at once, verifies its own batch first,
   and sends the invalid positions. Peers wait 25 ms for that hint before they verify a batch that is
   not yet ordered. They still verify every bid, and only a batch's sender can hint, so a false hint
   costs time and changes no verdict.

### Measurements

`benchmarks/run invalid:RATE:PATTERN:SCREEN`: 21 nodes on 32 idle Zen 3 cores, portable backend, 10%
invalid proofs. Each cell is one run, with honest p99 and the highest CPU time of a node.

| Bids/s | Invalid proofs | Hints | No screening |
|---|---|---|---|
| 700 | None | 596 ms, 19.7 s | not run |
| 700 | Scattered | 2,111 ms, 21.6 s | 1,790 ms, 22.1 s |
| 700 | Flood from 3 carriers | 842 ms, 20.5 s | 2,158 ms, 20.5 s |
| 4,000 (overload) | None | 24.2 s, 98 s | 23.2 s, 94 s |
| 4,000 (overload) | Scattered | 32.7 s, 114 s | 35.5 s, 123 s |

With IFMA, on 32 otherwise idle vCPUs of Zen 5, at 5,000 bids/s. The five cases ran in turn, three times. A cell has the
honest p99 of each run in ms, then the highest CPU time of a node in s.

| Invalid proofs | Hints | No screening |
|---|---|---|
| None | 568, 406, 419; 21.8, 18.7, 19.5 | not run |
| Scattered | 682, 626, 439; 21.8, 21.3, 21.5 | 437, 568, 625; 21.8, 23.7, 21.9 |
| Flood from 3 carriers | 536, 552, 411; 22.9, 21.3, 17.2 | 459, 461, 722; 21.5, 19.5, 22.6 |

### Decision

Hints stay on, on weak evidence. With the portable backend they kept the flood within twice the clean p99, and under
overload they saved 7% of the CPU time with scattered proofs and cost 4% without any. They did not help latency
with scattered proofs there. That machine was nearly saturated at 700 bids/s, and three clean runs at 800 bids/s range
from 786 to 1,296 ms, so single runs cannot separate small differences.

I had blamed the portable processor, which takes 20 ms for a submission of 20 bids and so often misses the 25 ms wait, and
expected a clear gain with IFMA, where it takes 2 ms. There is none: the two settings overlap in every row. The workload's
invalid proofs are corrupted, and [the first stage of verification](vector-kernel.md#invalid-proofs) finds those cheaply
without a hint. What is left for hints is a proof that is forged to fail only the second stage, which makes a batch 2.5 times
as expensive in the benchmark. No workload sends those, so that gain has not been measured on a committee.
