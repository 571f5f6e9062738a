# One state machine for a delivery

## Problem

On separate machines, faults at the peak of a burst lost 48 to 1,052 timely bids, mostly the ends of long uploads. No upload had been traced. The delivery code had 3,516 lines and 39 time constants,
and a submission's state followed from a dozen flags.

## What the traces showed

The load generator now writes the requests of each transfer that loses a timely bid. Two runs with `38ee1a20` gave three causes.

| Cause | Evidence | Fix |
|---|---|---|
| Every client took the path for proxies | A test committee set `is_behind_proxy` to lift the limits per address. An upload on 42 Mbit/s sent its second half only after 1.8 s. | That has its own setting. So earlier runs on separate machines never used the direct path. |
| TCP starts slowly at a node that is slowed by 300 ms | Both uploads that lost 150 bids with the brief's faults were at one such node. Its heartbeats came, so `missing` from a near node was ignored. | A late first heartbeat gives the round trip. If the upload needs too many of those, it moves to a node that answers in half of the time. |
| The rest of a failed pipelined request was not sent again | After a kill, one client repeated only the last submission of each request, and then left its uplink idle until the close. Why the others waited is not established. | Every submission of a request that is given up is queued again. |

I had expected the window at busy nodes to be the cause. The first cause was in the test's configuration, which no model could have shown.

## The design

A submission is in one of eight states, and the uplink reads only those. These rules replaced special cases:

| Rule | Replaces |
|---|---|
| A request that is given up is repeated **in reverse order** | A query for each of its submissions, the order by announcement, three ways to move uploads, and the ban on pipelining after a failure |
| One window, which in the last 3 s takes everything if the path is direct or busy | The measurement of reply times, the test for a saturated uplink, and the staging by needed and recent rates |
| A failed or isolated node does not count as one that the client waits at | Separate intervals for isolation, and the rule for a second node in the last 5 s |
| Every request has a time at which it stalls | Polls that check the holder |
| A follower waits while the last submission of its request does | A list of acknowledged pipelines |

The copy at half time of a small last upload went without a replacement, and its test still passes.

## Measurements

`cargo bench -p tally-client --bench deadline` draws 60 cases a row in the committee model, of 12 carriers with 1 to 50 Mbit/s. Each upload could end 1 to 2 s before the close. The model is deterministic.
An overload has late reads, stalls of up to 0.3 s, and a backlog. The cells are the lost bids, of 70,812 or in an overload 76,713.

| Case | Before | After | In an overload, before | After |
|---|---|---|---|---|
| No fault | 0 | 0 | 0 | 0 |
| 5 paused at -5 s, 2 slowed | 1,434 | 0 | 2,177 | 0 |
| 5 paused at -2 s, 2 slowed | 1,305 | 376 | 4,868 | 2,361 |
| 5 killed at -2 s | 0 | **30** | 1,157 | 600 |
| 6 censor | 2,591 | 2,363 | 15,384 | 15,038 |
| 6 isolated | 0 | 0 | 1,493 | 393 |
| 6 decline | 10 | 0 | 1,494 | 50 |
| 5 at 500 kbit/s | 8,048 | 618 | 8,851 | 8,041 |
| 5 at 2 Mbit/s | 3,726 | 246 | 4,042 | 3,376 |

Without faults, these uploads are cut off after 30 to 90% of their time. The cells are the lost bids of 395,820.

| Path | Before | After | At a busy node, before | After |
|---|---|---|---|---|
| Direct | 222,041 | **224,269** | 314,320 | **314,491** |
| A proxy without a limit | 246,675 | **260,030** | 319,106 | **319,754** |
| Flow control | 257,714 | **273,931** | 320,142 | **320,198** |
| Buffering | 315,055 | 275,259 | 383,410 | 381,260 |

So a truncated upload counts 9 to 12% fewer bids behind a proxy that streams, and half as many more behind one that buffers. At a busy node it sends up to 2.6 times its payload, against 1.9.
Uploads that can finish lose nothing on any path, where flow control cost 1,933 bids. A carrier in an overload makes 40 requests, against 35.

These are one run each of Last-second on 21 machines of 2 vCPUs. The builds differ in more than the delivery, and only the later one has direct connections.

| Fault | Lost with `38ee1a20` | With `5717b4df` | Sent / payload | Connections a page |
|---|---|---|---|---|
| None | Not run | 0 | 1.10 | 1.6 |
| Five killed | 77 | 0 | 1.15 | 1.7 |
| The brief's | 150 | **21** | 1.22 | 1.9 |

The 21 were in two uploads from a generators' machine with 4.9 vCPUs of steal, and one of those began 1.05 s behind its schedule.

In the simulator, seeds 0 to 149 counted 35,578 bids against 35,562, and clients sent 166 MB against 199 MB. That was before the last fixes below, and against `528768cd`.

## What failed on the way

- **A window by the needed rate,** at any time before the deadline. Slow uplinks delay their own heartbeats, so they looked busy: 315 of 1,000 bids counted where the test requires 450.
- **Requests of half a window behind a proxy** ended together, and left the uplink idle. A first request of 224 KiB came back.
- **A margin of half the time left in an overload** delayed failovers before the deadline. It applies only after it.
- **Leaving an isolated node at each answer.** A client that reached only that node stopped uploading. Only the simulator found this, and the next two.
- A client refused to upload to any node that had got an upload during an outage, and so missed an extension.
- A pending poll at a former holder counted as progress, and delayed a verdict by 17 s.
- Uploads take the budget before questions, but sending them first on the wire cost 20 bids to isolated nodes.

Two older reproductions on node processes failed after the rewrite, although the model's tests passed.

- **Nodes that acknowledge 0.7 s late** made 407 and 221 of 3,005 bids late that had 2 s to spare, against none before. The window followed a rate that includes the node's delay. It now follows the rate since the first heartbeat, up to three times the other.
  Three runs then lost none. The model needs a tighter case to show it, which is now a test.
- **Twenty bids on 1 Mbit/s in the last 1.2 s, with five paused nodes.** That reproduction counts a lost bid whose copy started early enough for an idle uplink, and it still fails. The client lost 154 and 209 of 4,001 bids, and the old one 172 and 216, but the old one copied later.
  I restored the copy at half time. The reproduction then passed, while 308 and 209 bids were lost, and a test of the model lost 10. So I did not keep it.

## What stands in the way

The code has 2,651 lines and 19 time constants. The aim was 1,907 lines.

| Part | Lines | Why it stays |
|---|---|---|
| Checking evidence | 362 | It decides every verdict. |
| The probe, with its triggers | About 180 | It is the only rule that leaves a slow node. |
| The downlink's credit | About 70 | [18 to 62 of 150 bids](bug-receipts-fill-a-slow-downlink.md) on 128 kbit/s |
| The quiet period and the delays | 128 | [17,769 of 120,000 bids](last-second-burst.md), together with two other changes |
| Proxies | About 40 | [639 of 1,500 bids](bug-pipeline-behind-a-proxy.md) behind nginx |

Those figures are from when each was added. No mechanism was disabled in the new code to measure it again.
The next step would be one search for a whole transfer in place of one for each submission. It would also end the many questions of a long upload in an overload, which the rewrite increased.

The spare connections of the warm-up are unchanged.

## Later changes

[The brokers' queue](broker-queue.md) has its own file, and so has [an entry check](entry-check.md) that was left out. The code now has 2,691 lines. No rule was found that gains nothing, but only the new rules were disabled to see.

**Truncated uploads behind a proxy.** Most of the loss was in uploads with only a few round trips left. Their first request of 208 KiB ended before an acknowledgement could open the window. The cells are the lost bids of 395,820.

| Rule | Streaming | Flow control | Buffering |
|---|---|---|---|
| Before the rewrite | 246,675 | 257,714 | 315,055 |
| After it | 260,030 | 273,931 | 275,259 |
| Always 400 KiB | 251,714 | Not run | 273,837 |
| Requests of a whole window | 302,050 | Not run | 311,895 |
| A window that grows twice as fast | 258,983 | Not run | 288,700 |
| A window for 1.5 round trips more | 254,776 | 269,515 | 278,069 |
| 600 KiB in the last 8 round trips | 245,551 | 249,841 | 276,028 |
| **768 KiB in the last 6** | **237,849** | **241,083** | **274,377** |

At a busy node nothing changed. Release 0.4.0 cannot run in this model, so the comparison is with the code just before the rewrite.

**A pipelined request was repeated while it ran.** If another node said that it held the request's last submission, the others were queued again and both requests shared the uplink. The request now continues. With the entry check, that saved 20 of 70,812 bids with six isolated nodes, and 81 of 70,560 in the last second.

**A resumed transfer after an extension** uploaded only two submissions until it got a receipt. The others had been missing during the hold, and only the oldest polled. One `missing` now queues them all. A scripted test shows that; the run on node processes was not repeated.

**The verdict `late`** waited up to 30 s for an entry node that kept answering. In the simulator's seed 4000571 with 1 to 4 shards, a restarted node answered `not_available` for 20 s. The wait is now one poll, 6 s. A node that says that it holds the submission corrects the reason at once, so it need not execute the closed set.
The cost is a wrong reason in one more case: a node that stored a bid, failed before it acknowledged it, and needs over 6 s to find it again.

**A fault of the model** looked like a regression. It knew a submission only by its first item, and so refused a query that named the others. Fixing it changed the row of truncated direct uploads from 224,269 to 222,694.
