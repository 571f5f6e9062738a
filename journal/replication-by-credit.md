# One flow control for the whole round

## Problem

Batches were pushed to every peer without a limit, and 20 mechanisms repaired that: a pacer that withheld ids, a broadcast window for the
last 7 s, two measures of congestion, and rules that suppressed each other's fetches. On full links a node received 1.2 to 1.6 times what it
needed, and uploads queued behind batches. 64 MiB without acknowledgements made a node decline new bids.

## Options

| Design | For | Against |
|---|---|---|
| The origin keeps a queue for each peer, clocked by acknowledgements | No extra round trip | A receiver that fetches from another holder races that queue, which is the old tangle. |
| Receivers request everything | Each byte arrives once. One path serves new batches, backlogs and restarts. The receiver picks the order, the holder and the hints. | A sync and a round trip more for every batch, and two more packets for each peer |
| **Requests, with pushes within a credit** | The latency of pushes while there is room, and requests otherwise | Two paths. The credit is 0 as soon as anything waits, so they hardly mix. |
| Credit as bytes for each heartbeat | No state at the origin | An origin's traffic is so bursty that the credits must add up to far more than the link, and nothing would bound the queue. |

| Controller | Outcome |
|---|---|
| Delay-based, on the round trips of heartbeats | Not built. It needs a gain, a target and a base delay, and sees nothing when TCP keeps the queue in the sender's socket. |
| A window for each peer alone | Rejected on paper: 20 maxima from different times add up to about twice the link. |
| **The most that arrived in a round trip plus 150 ms,** for the node and for each peer | Built. It has two constants. In a model of links of 5 to 200 MB/s it fills the link, with a queue under 190 ms. |

The base round trip must not include the node's own queue, or the window feeds itself. It rises only while the window is too small to cause a queue.

**Verification is part of the credit.** At twice the capacity, replicating at the offered rate takes the CPU that verification needs. So a node
with busy workers leaves new batches at their origins, in the order of the carriers' virtual clocks. That replaced the pacer without any
estimate of the committee's load. The price is that a bid is on one disk for longer. So the drain also waits for an origin that was live
within a grace period of the deadline, and nothing is deferred after the deadline.

**The drain's cap** counts from the last time that 7 origins delivered, not from the start. Ending it when fewer than 7 are backlogged would
lose the tail of an uneven backlog.

## What went wrong on the way

The first run at 10,000 bids/s on 2 vCPUs gave 2,500 to 3,500 receipts a second, no better than 0.2.0:

- Batches that clients had asked for were verified at once, in another order on each node, and kept the workers "busy". They now wait until they are ordered.
- Batches are written with direct I/O, so each of 20 requests read one from the disk into new pages: 8% of a vCPU, and more in the host. Offered
  batches now stay in a cache of 64 MiB.
- Offers and requests left at once, which doubled the packets. They now leave with votes.

The cap of 8,192 unknown ids for each peer counted batches that had long arrived, so it forgot a backlog after about 20 s. It now counts only those still unknown.

With those changes the same run gave 5,000 to 5,800 receipts a second during the load, and lost no bid. After the close, with no client traffic,
nodes fetched and verified 9,100 a second.

A review found that six peers could fill a node's window with offers that they never delivered, which left each honest peer one request a round trip.
A holder now takes no more of the window than it has lately delivered.

The smallest credit was a constant, 320 KiB, which is no bound on a slow link. In the simulator, links of 250 kB/s had a queue of 1.6 to 3.6 s over eight seeds,
and the test's own seed had passed by chance. Half the constant, without any push that exceeds it, gave 1.6 to 3.8 s. The mean size of a batch gives 1.1 to 1.8 s.

## Where the time goes with separate clients

At 10,000 offered bids/s on 2 vCPUs, in percent of a vCPU: workers 53, the tunnel 34, the host's share (steal) 27, the API 17, the replica 16, peers 9,
disk reads 6, and about 35 in the kernel's network threads. So about half of the machine moves 7,500 packets a second, at over 100 µs each, and
verification gets a quarter. At 106 µs a bid on a shared hyperthread, that is the 5,000 a second that we see. Page faults are 10% of the samples: memory grows
by 22 MB/s under a backlog. I suspected a leak, but the faults are spread over the workers, the API and the peers' thread.
The test harness itself sent a third of the status requests, and now shares one rate among its generators.

Not tried: fewer and larger batches under a backlog, requests without any push, and faulting the heap in before the burst.
