# Client failover

## The problem

A receipt normally takes 300 to 450 ms at 30 to 80 ms round trips. With 7 of 21 nodes killed or
paused, p99 has to stay under 2 s, and a bid sent just before the close has to reach a live node.
Each upload through a new node can cost the committee a broadcast to 20 peers, so a client that
resends whenever a receipt is slow turns a backlog into a collapse.

A missing receipt looks the same for a paused entry node, which calls for a resend at once, and for a
slow committee, which calls for none.

## Options

Only the last was built. The others were rejected by arithmetic, not measured.

| Option | Why not |
|---|---|
| Resend after a fixed timeout | It must exceed a normal receipt, say 700 ms. A third of the resends hit another paused node, and (1/3)^4 is above 1%, so without shared knowledge p99 is about 3 s. Under a 10 s backlog every bid is uploaded 14 times. |
| Always upload to two nodes | It doubles the cost of the normal case, and both are paused in a tenth of the cases. |
| HTTP/2 pings | A browser cannot send them, and they do not show that a node is cut off from its peers. |
| Probe `GET /v1/status` beside the upload | Chosen. A live node answers within a round trip whatever its backlog. The reply also gives its live peers, its backlog and the time to the close on its own clock, so the client's clock does not matter. |

The rules are at the top of `crates/tally-client/src/delivery/rules.rs`. A node counts as silent only if
another node answers meanwhile. Otherwise a stalled client or uplink would make all nodes look
paused, and resend everything.

## Measurements

`cargo bench -p tally-client --bench failover` drives the production state machine on a simulated
clock: 2,000 submissions in 4 s, a verdict 300 ms after admission, and the fault from 2 s on. The model
has no consensus, bandwidth or CPU limit, so it shows the client's share of a delay and nothing else.
"Shared" is one client for all submissions; "new" is a client without knowledge for each.

| Scenario | Accepted, shared / new | p99 ms, shared / new | Uploads per submission, shared / new |
|---|---|---|---|
| Healthy | 2,000 / 2,000 | 380 / 380 | 1.00 / 1.00 |
| Healthy, up to 50 ms before the close | 2,000 / 2,000 | 380 / 380 | 1.03 / 1.17 |
| 7 killed | 2,000 / 2,000 | 384 / 444 | 1.03 / 1.21 |
| 7 paused | 2,000 / 2,000 | 590 / 632 | 1.04 / 1.21 |
| 7 paused 200 ms before the close | **1,999** / 2,000 | 533 / 627 | 1.06 / 1.21 |
| 7 cut off from their peers | 2,000 / 2,000 | 472 / 456 | 1.04 / 1.21 |
| 6 drop submissions and look healthy | 2,000 / 2,000 | 3,442 / 6,955 | 1.15 / 1.22 |
| 6 sign false refusals | 2,000 / 2,000 | 480 / 482 | 1.23 / 1.21 |
| 10 s backlog, in the statuses | 2,000 / 2,000 | 10,096 / 10,096 | 1.00 / 1.00 |
| 10 s backlog, not in the statuses | 2,000 / 2,000 | 10,096 / 10,090 | 1.19 / 3.00 |

Probes cost a healthy committee 0.27 requests per submission from a shared client, and 23 from a new one.

Two replays on 21 real processes (200 bids/s, 7 nodes paused 6 s before the close, on a 32-core machine
with a load average of 150 to 210) counted all 3,000 bids. The slowest receipt of a submission sent
within 1.5 s of the pause took 636 and 662 ms. The overall p99 was 4.4 and 2.1 s, and not from the
pause: the first submission of each run already took 4.3 and 1.9 s. Its cause was not isolated.

## What the first version got wrong

The fixes were measured together. Each mainly affects the scenario that exposed it.

| Scenario | Fault | Fix | Before | After |
|---|---|---|---|---|
| 6 drop submissions, shared | Only new submissions earned resend budget, so after a burst the rest were never resent | The budget also grows with time, and a resend is free once a later submission has its verdict | 219 unknown after 120 s | 0 |
| 7 paused 200 ms before the close | Failover from a paused node ignored the backoff, and went from one `closing` answer to the next | One backoff for all resends | 1.36 uploads | 1.06 |
| The same | The second upload before the close could go to another node that had just stopped | Take the most recently heard of four candidates, and avoid a node whose probe is 25 ms late | 8 refused as late | 1 |
| Half of the bids are late | Uploads continued until the closed set | After two `closing` answers past the deadline, wait with an outcome query | 4.48 uploads | 1.54 |
| All nodes overloaded for 120 s, new | All nodes were probed every second | The interval grows with the submission's age | 1,807 probes | 220 |

The first fix has a price: an unreported backlog now costs 1.19 uploads instead of 1.08.

On real processes with 13 nodes running, `tally carrier submit --timeout 3` took 6.1 s: finding the
current round waited 3 s for a 14th status. Just before a close that loses the bid. It now waits
300 ms once 7 nodes have answered.

## A holder that lags

An entry node answers only once it has executed the block itself, and near the ceiling the slowest third of the machines are
seconds behind. Steering new submissions away from them does not help the ones that they already hold. Their batches are
broadcast on time, so the client now asks a second node for the outcomes when a holder's backlog is above the median.

| 7 nodes fall 3 s behind, in the model | p99 ms, shared / new | Worst, new | Uploads, new | Queries, new |
|---|---|---|---|---|
| Wait, and upload again after 2 s | 2,225 / 2,263 | 2,277 | 1.20 | 0 |
| Query another node, at most twice | 448 / 454 | 2,080 | 1.00 | 0.21 |
| **Query until a node does not lag** | 448 / 454 | 576 | 1.00 | 0.21 |

I first capped the extra queries at two. A new client's statuses are up to a second old, so it sometimes picked three lagging nodes
in a row. No cap is needed: fewer than half of the nodes can be above the median.

## One client per carrier

The figures above are of a client that probed all nodes, in a model without handshakes. A carrier's client now uses
[one node and a standby](crowd.md) and [paces its uploads](slow-uplinks.md), and the model charges two round trips for a new connection.

| Scenario, one client per submission | p99 ms, before / now | Uploads | Probes | Connections, of 21 before |
|---|---|---|---|---|
| Healthy | 380 / 380 | 1.00 | 3.9, of 23 before | 2.0 |
| 7 killed | 444 / 618 | 1.26 | 4.4 | 2.5 |
| 7 paused | 632 / 824 | 1.19 | 4.7 | 2.4 |
| 7 paused 200 ms before the close; all accepted | 627 / 571 | 1.19 | 5.3 | 4.3 |
| 7 cut off from their peers | 456 / 774 | 1.26 | 4.0 | 2.1 |
| 7 fall 3 s behind | 454 / 414 | 1.00 | 4.3 | 2.6 |
| 6 drop submissions and look healthy | 6,955 / 6,886 | 1.21 | 6.9 | 2.2 |
| 10 s backlog or delay, in the statuses | 10,096 / 10,096 | 1.00 | 11.5 | 7.0 |
| 10 s backlog, not in the statuses | 10,090 / 10,090 | 3.00 | 38.9 | 4.0 |

So failover has a p99 that is 170 to 320 ms higher than before. That is about the cost of the handshakes with a second and a third node,
which the old model did not charge. A pooled client keeps its connections, and its p99 stays at 384, 578 and 478 ms.

## What remains

- A bid sent in the last round trip before the close goes to two nodes. If both stopped within the
  last 200 ms or so, it is refused as late. Eight uploads would rule that out, at eight times the load
  at the peak of the burst.
- A new client that meets several nodes that drop submissions waits 2, 4, 8 and 16 s. The worst case
  in the model was 31 s. Half a second before the close it resends regardless.
- When all nodes answer `overloaded`, a submission is uploaded about every 1.5 s until its timeout.
  Those uploads cost bandwidth, but no broadcast.
