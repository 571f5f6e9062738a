# 40,000 bids a second into links that carry a third of that

**Problem.** On 21 machines with 2 vCPUs, 120,000 bids in the last 3 s are 146 MB/s into and out of every node.
The links there are tunnels that run on the same two vCPUs, and carry about 50 MB/s. No promise was broken, since
P7 assumes delays below `grace`, but half of the on-time bids were refused.

Each row adds one change to the row above. It is one run of the same seeded workload (130,000 bids), and counts
the 65,458 bids of two of the four load generators.

| Version | `not_recorded_before_close` | `late` | Received ÷ stored bytes |
|---|---|---|---|
| The close as first built | 7,790 | 23,621 | 2.3 on the node that was checked |
| A batch is in time if its id is; no fetch of queued batches; no verification on full links | 0 | 21,537 | 1.2 to 1.4 |
| Hold batches until the deadline when the links are behind | 0 | 8,337 | |
| Hold them as soon as verification is behind | 0 | 0, and 0 of all 130,000 | |

The three changes of the second row went in together, so their separate gains were not measured.

## What was wrong

1. **The nodes made their own congestion.** Acknowledgements travel on the control connection and overtake the
   batches. After 380 ms a node took a queued batch for lost and asked for it again, which doubled the load.
   The wait now grows with how late the batches of 7 peers have been. One slow sender does not count, because
   fetching its batches from others is exactly right.
2. **Timeliness was about the wrong thing.** The deadline exists so that nobody can compose a bid after it. A
   batch whose hash was seen in time is already fixed, whenever its bytes come. I first sketched a new message
   to announce ids, then saw that the origin's own acknowledgement is one. The freeze waits while such batches
   keep arriving.
3. **`nice` did not give I/O priority.** Most of the cost of receiving is in the tunnel and the kernel, outside the
   process and its control group. So the replica stops starting verification jobs itself.
4. **Uploads competed with broadcasts that were in no hurry.** After change 2 only the client's upload has to
   beat the deadline, and it is a twentieth of the traffic. An overloaded node therefore keeps what it admits
   in the last 5 s, and broadcasts at the deadline. Waiting for the links to show the overload was too slow,
   because by then seconds of traffic were already queued. The verification backlog shows it sooner.

## Rejected

- **A longer `grace`.** It would have fixed the first column by configuration, delayed every result by twice the
  increase, and left the `late` column alone.
- **Answering "overloaded" sooner.** Near the deadline that is the same as refusing.

## The price

In that run the set closed after 7.3 s instead of 4.3 s, and receipts took up to 24 s. A malicious node can now
delay a close by 9 more grace periods, and can decide during them whether to deliver a bid that it fixed in time.
A held bid is on no disk for up to 5 s, so a crash of its entry node in that window costs it unless the client
has time to resend. Holding also lengthens the tail when only the CPU is behind: on a Thursday with two
pinned vCPUs, the p99 of one second went from 2.8 s to 5.7 s where holding began. Without overload nothing changes.

Two more seeds of the workload left 17 and 0 of 130,000 bids uncounted.

**The change had a bug that counted a late bid.** Batches were judged against a freshly read clock, but
acknowledgements against the state of the last poll. A node that was paused across the expiry therefore took a queued
acknowledgement as in time. 600 simulator seeds passed; seed 1884 failed. See [simulator.md](simulator.md).

## Two later failures

**The limit on waiting requests made bids late.** A scale run with 25,000 one-bid submissions a second left half of
them uncounted. Reading the code showed one way: a backlog fills the 20,000 waiting requests, and every new submission
was then answered "overloaded". A submission is now admitted first, and answered without waiting. In a simulation with a
limit of 4, 28 bids counted before the change and 67 after. The scale run was not repeated.

**Holding broke P7.** Thursday on one overloaded 32-vCPU machine lost 26,723 bids that nodes had admitted, and 6,630 more
were uncounted. The first lost row was sent about 5 s before the close, which is where holding begins. The run's logs were
not kept, so the cause is inferred: at the deadline all 21 nodes released about 4 GB through the proxies at once, and the
acknowledgements that announce those batches had to get through the same flood within `grace`. I had moved the bytes
out of the way of the uploads and into the way of the ids.

A node now syncs and acknowledges its held batches first, and sends them 150 ms later. The same workload and network seed
then counted all 800,000 bids, with the set closed after 10.1 s instead of 6.8 s. That is one run on each side, under
different background load, and a 160,000-bid overload did not reproduce the loss. No deterministic test covers the order
of announcing and sending. Announcing while still holding would be safer, but peers would then fetch the batches and
compete with the uploads again.

## From holding to a window

The simulator then got links with a bandwidth, shared by ids and batches, and slow workers. It reproduced the loss with the
150 ms lead reverted, and found that the lead was not enough:

| Case, on FIFO links of 500 kB/s | Admitted bids lost |
|---|---|
| The backlog dips below its threshold 300 ms before the close, so every node releases | 63 of 4,546 |
| Clocks 400 ms apart, which is more than the lead | 32 of 4,227 |

The release at the memory cap had the same shape. All three are one mistake: whatever is held leaves in one burst, and some id
is always behind it. The trigger was wrong too. A verification backlog says nothing about the links, and holding turned a
backlog of 400 ms into receipts of 5 s, exactly in the regime where the sustained rate is measured.

| Option | Outcome |
|---|---|
| Latch the hold until the deadline | Fixes the first case only. |
| Release at the expiry instead of the deadline | Covers skew, but leaves one grace period for the first batch to cross a full link, and peers would fetch every announced batch meanwhile. |
| A new message that announces ids without inviting a fetch | Released nodes would not understand it. |
| Announce at once, and send through a fixed window of 256 KiB | Built. It still lost bids in the first case: three copies of the window are 1.5 s of that link. |
| **Announce at once, and send through a window that follows the delay** | Chosen. It counted every bid in the same tests. |

A batch is now always stored and acknowledged at once, so no admitted bid lives only in memory and no id waits for the
deadline. Only the content waits. The window starts at one batch, grows by half of each batch that 7 nodes acknowledge within
200 ms beyond a round trip, and shrinks by half of any other. After the expiry it is a fixed 4 MiB, because a delay-based
window would shrink to one batch on a link that is slow but not full, and the freeze comes if batches stop arriving.

Announcing early invites the fetches that I had feared. Two rules stop them. The origin ignores requests for a batch that is
waiting or on its way, and a peer restarts its wait when a second node acknowledges a batch, since that shows when it was
really sent.

The trigger is now the links alone: an own batch without 7 acknowledgements after 300 ms, or late batches from 7 peers.

**The window had a bug of its own.** A batch that left at the expiry could be acknowledged after its entry node had frozen, and
36 of 480 simulated runs with delays just under `grace` lost a bid. The freeze now also waits two grace periods after the last
delayed batch was sent. [The simulator's journal](simulator.md) has the runs.

**And a second one.** The origin ignored requests for a delayed batch for 5 s after sending it. If a partition dropped that
batch, nobody could fetch it before the freeze: 24 of 300 simulated runs lost an admitted bid. The origin now answers `Missing` for
1 s and then sends the batch, and 500 such runs lost none. Both bugs were found by [readers who had not written the
window](final-promise-check.md#the-review), after my own tests had passed.

**On the 2-vCPU machines** the first workload of this page left 0 of 130,000 bids uncounted in both runs with the window. Both
precede the second fix. In the later one the set closed after 6.4 s and the p99 was 15.9 s, against 20 to 23 s with holding.

**What remains.** On a link that is one FIFO queue, heartbeats queue too, so the round trip that is subtracted from a batch's
delay absorbs some of the congestion. At 250 kB/s, 383 of 3,628 bids were lost, with delays beyond P7's proviso. The lowest
round trip of the round would be a better baseline there, and a worse one after a route changes; it was not built.
