# Holding a round beyond the cliff

## Problem

A burst that the nodes could not read in time lost tens of thousands of timely bids, and the result was published without a hold. The hold was decided by downtime before the deadline.
A burst that ends 1 s before the close stalls a node's API for 3 to 12 s, but almost all of that is after the deadline, and a stall is only noticed after 0.6 s.

A first attempt counted a node as down while it read most uploads 0.6 s late. It never held a round, for the same reason.

## Options

| Option | Outcome |
|---|---|
| Count a stall that spans the deadline as an outage, from its true start | Not built. In two runs with lagging generators the API stalled for 3 to 7.5 s, and no bid that left in time was lost. |
| Count the carriers that were declined after the deadline | Not built. A run without a loss had 40 to 49 at each node, which were late by their own choice. |
| Let clients report a loss | Not built. Anybody could claim one, and the reports would reach the nodes that are overloaded. |
| **Count the uploads that the node's own delay has made late** | Built |

The kernel tells how long each read's bytes have waited. A connection adds those waits up while the network threads are busy, from its time in the listen queue on.
If an upload is declined, and its arrival less that sum is at least 1 s before the deadline, this node has lost a timely bid. So has one that admits it only after the expiry.
Two such carriers are an outage of that node, and the existing vote does the rest.

A node used to report at the deadline, before it had read the evidence. It now defers a report of no outage while it is behind, for at most 5 s. A prompt node reports as before.

## Measurements

Four nodes share one core, and get a burst in 1.5 s after 5,000 earlier bids. Each row is one run, on a machine with other load. The instrumented build needed four carriers for an outage.
The columns give the range over the nodes of the carriers that would have been early by each margin.

| Build | Burst | Timely bids lost | API stalled, s | By 0 s | By 0.5 s | By 1 s | Held |
|---|---|---|---|---|---|---|---|
| New | 35,000 | 0 | 0 | 0 | 0 | 0 | No |
| New | 43,000 | 2,870 | 2.9 to 3.9 | 72 to 91 | 43 to 54 | 1 to 3 | No |
| Old | 50,000 | 5,089 | 3.4 to 4.1 | | | | No |
| New | 50,000 | 11,674 | 4.6 to 7.3 | 145 to 160 | 104 to 122 | 29 to 34 | **Yes** |
| Old | 70,000 | 22,105 | 11 | | | | No |
| New | 70,000 | 26,553 | 10 to 13 | 220 to 245 | 135 to 169 | 74 to 105 | **Yes** |

Three more runs, with two nodes a core, sent until the deadline itself, from generators that were up to 0.6 s behind. They lost no timely bid, and had 1 to 49 carriers by 0 s, 0 to 7 by 0.5 s, and none by 1 s.

So a margin of 1 s gave no false evidence, and finds a fifth of the lost carriers in a large overload. It misses the time that a client waited for another node. The threshold is therefore two carriers, which three of the four nodes reached in the second row.
A margin of 0.5 s would find more, but would hold a round for bids that no measure here calls lost.

A model that reviewed this found that two carriers could hold a round at idle nodes. With HTTP/1.1 they could put an upload behind a long poll, and the time from its read to its handler counted in full.
It now counts for no more than the measured waits. The table is from before that change.

## What remains

A loss at fewer than 15 of 21 nodes causes no hold, since seven nodes without an outage rule one out. That is the price of not letting six malicious nodes and one slow one hold a round.

## Tests

`ingress::tests::overrun` in `tally-replica`, and `waits_for_busy_threads_add_up_until_the_connection_is_idle` in `tally-node`. The simulator does not model the kernel's waits.
