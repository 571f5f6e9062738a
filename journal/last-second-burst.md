# Counting every timely bid of a last-second burst

## Problem

With 120,000 bids in 1.5 s at four nodes of two cores, 0.4.0 lost about 20,000 timely bids, without a hold. The uploads would have fit
the links several times over. A node declined submissions once 64 MiB waited for screening, and the clients' queries used up its one
network thread: in one run a node served 19,400 queries and 7,100 heartbeat streams for 6,600 uploads.

## Method

Four nodes of two cores, and separate TLS clients. The burst lasts 1.5 s and ends 1 s before the close, after 15,000 earlier bids. The machine's 32 vCPUs
were shared with builds, at a load of 110 to 320. The nodes had priority, but their sibling threads were busy. So the figures below are one run each, and rank the
changes only roughly.

## Steps

Each row includes those above it.

| Change | Burst | Timely bids lost | Sent / payload |
|---|---|---|---|
| 0.4.0 | 120,000 | 17,769 | 2.53 |
| The screening queue overflows; a quiet period; queries name the silent node | 120,000 | 0 | 1.13 |
| | 240,000 | 71,897 | 1.82 |
| Batched signatures on their own thread; batches free the requests' buffers | 180,000 | 18,426 | 1.83 |
| The heap is faulted in; admitted ids in a hash set | 180,000 | 0 | 1.16 |
| | 240,000, seeds 1 and 2 | 37,088; 24,605 | 1.86; 1.83 |
| One request a carrier | 240,000, seed 2 | 24,319; 42,971; 28,812 | 1.94; 1.83; 1.68 |
| No purge of free pages in the last 20 s | 240,000, seeds 1 and 2 | 0; 7,918 | 1.14; 1.56 |

The three changes of the second row were not measured apart, nor were the pairs in later rows.

**Zeroing pages was the largest cost:** 45% of the time of the network and replica threads at first, 30% after batches had stopped keeping two copies, and 19% with the
heap faulted in. Then it returned, and hid the gain of one request a carrier. I suspected the allocator's size classes. The cause was the guard against floods: 9,300 connections
held 212 MB of the API's budget, which counts as memory pressure, so the node returned every free page at the peak. In the last 20 s a flood can now keep more memory.

## Options

**Telling a busy node from a failed one.**

| Option | Outcome |
|---|---|
| Wait 1 s before asking | Not built. A bid that has 1 s left and meets a paused node would be lost. |
| TCP acknowledgements | A paused process's kernel sends them too. |
| **Ask the peers** | Built. The query names the silent node, and the asked one waits while it hears that node. Peers hear the replica's thread, which a busy API does not delay. |

The wait first applied to every overdue upload, which gave a silent censor 0.7 s more. And a fixed 400 ms before asking further nodes lost 10 of 2,000 bids
to paused nodes with 1.2 s left. Both waits now end 0.8 s before the deadline at the latest.

**When a client is quiet.**

| Option | Outcome |
|---|---|
| Always, once acknowledged | Not built. One censor would suffice at any time. |
| In the last 3 s, without a proof | 57,932 lost against 71,897, both beyond the cliff. Dropped, since it gives way to censors without an overload. |
| **In the last 5 s, with a delay certificate** | Built. In such an overload one malicious entry node can now withhold a bid, where it took two. Arrival certificates are the way to close that. |

My first version took any certificate that verified. A model that reviewed it saw that last week's would do: six censors then made 31 of 200 bids late in the
committee model. The period is now at most six times the delay that the certificate still proves.

**One request a carrier.** Submissions of 96 kB showed what it could gain: 2,123 and 32 lost, against 37,088 and 24,605. But a slow uplink would lose 30 bids at the
deadline in place of 10. Answers for every part of a pipeline would have changed the API. So two submissions share the existing pipelined request, and the earlier one
asks for its receipts once the last has its own. Behind a buffering proxy that counted 1,921 bids where the test requires 2,000, so it applies to direct connections only.

**Dropped.**

- Two network threads on two cores took 2.3 s of CPU for a burst that one served in 1.3 s, and delayed the result from 10 to 15 s.
- Three warm connections in place of five would save about 0.4 connections a page. They lost 1 of 95 bids of the last second to seven paused nodes. The warm-ups remain the
  largest part of a node's requests in a burst on separate machines.

## What separate machines then showed

[Those runs](time-table.md) found three more causes.

| Loss | Cause | In the committee model |
|---|---|---|
| The tails of long uploads to a paused node | Each submission of the pipeline asked for itself, and then went through the window, which a busy node opens slowly | 8,526 of 9,200 counted before, and all after |
| 1,130 bids of brokers | A carrier's transfers shared its uplink, and all ended late | 80 of the first transfer's 200 before, and all after |
| 459 bids of brokers with over 70 small transfers | My first queue made each wait for the one before, which cost a round trip | 500 of 1,200 before, and all once only a long upload makes others wait. Not repeated on machines. |
| 2 bids that were sent 5 s early | Probably my own rule that only the oldest submission asks about a silent node, which also applied when that one was stored | Not reproduced as a loss. Copies later than 1.7 s fell from 14 to 4 of about 100. |

## A client for many carriers

A flood of invalid bids made a pooled client lose over half of its valid ones. I would have guessed at the shared backoff after `quota_exceeded`, and removing that
changed nothing. The client checked each refused proof while it held the lock on the nodes' health. It now checks evidence first. Both changes are kept.

## Late bids with the wrong reason

A saturated node acknowledged an upload when it had read it, and a client whose estimate of the deadline was late took that as proof of a timely arrival. This is from reading;
the run was not repeated. The acknowledgement now follows admission.

## Result

The same burst after 120,000 earlier bids, without other load and without priority. On the first machine the builds alternated, with one seed. The second is the machine of the
steps above, with three seeds.

| Machine | Build | Burst | Timely bids lost | Sent / payload | Result, s |
|---|---|---|---|---|---|
| First | 0.4.0 | 120,000 | 35,894; 33,711; 26,489 | 2.04 to 2.09 | 20, 18, 20 |
| | `9d4dd55c` | 120,000 | **0; 0; 0** | 1.10 to 1.15 | 24, 18, 18 |
| | 0.4.0 | 240,000 | 152,614; 137,223; 156,229 | 2.52 to 2.86 | 33, 46, 28 |
| | `9d4dd55c` | 240,000 | **1,496; 28; 2,435** | 1.35 to 1.54 | 52, 50, 95 |
| Second | `152023eb` | 120,000 | **0; 0; 0** | 1.07 | 5.4, 6.2, 5.6 |
| | | 240,000 | **47,769; 41,526; 67,401** | 2.06 to 2.48 | 19, 18, 20 |

No result was held. The run of 95 s waited 558 s for its host's processors. At 240,000, the new build's result is later, with about 1.7 times as many bids to verify.

I expected the idle second machine to do better than it had under load, and it did worse. The cause is not established. These runs have eight times as many earlier bids, which may use up the
faulted-in pages before the burst, and the earlier profiles were dominated by page faults. So the cliff lies between 120,000 and 240,000, or 20,000 and 40,000 bids a second at one node.

Several runs on separate machines suggested that the new client suffers more on a starved machine. With one of four generators stopped for 0.7 s in every 0.76 s around the close, it lost
3,744 bids and 0.4.0 lost 4,155, and every bid had a verdict. That is one pair, and it does not explain the 9,321 bids without a verdict in one of those runs.

## From 120,000 to 240,000

These are one run each of 240,000 bids after 120,000 earlier ones, on the second machine at a load of 95 to 330, with priority for the nodes. The first row has [arrival certificates](arrival-certificates.md), and each includes those above it.

| Change | Timely bids lost | Sent / payload | Connections a page |
|---|---|---|---|
| Before | 9,955 | 1.50 | 3.2 |
| The heap is faulted in again 6 s before the close, and 75% more of it | 357 | 1.33 | 3.3 |
| A large crowd opens one spare connection a page, in place of four | 16 | 1.24 | 2.5 |
| An upload is judged by the kernel's time of its arrival, and clients are quieter after the deadline; two runs | 0; 0 | 1.17; 1.14 | 2.0; 2.0 |

**The suspicion about the pages was right.** The resident memory grew by 390 MB during the burst, and page faults took 30% of the samples. After the change it grew by 25 MB.

**The warm-ups** were 13,500 handshakes for each node in 5 s, and the nodes logged a stalled API before the burst had begun. Fewer for everybody would have lost the one bid of the test above. So the number follows the roster, and a page now checks its own node too, and replaces each that is silent for 1 s.

One spare connection was too few. On separate machines with the brief's faults, that build lost 1,052 bids, where builds with four spares had lost 48 and 84. One page in 21 then has only paused nodes, and a handshake at a saturated node is slow.
That cause is inferred, not traced, and the next build lost only 92 with one spare. A crowd now opens two, and then lost 131.

In the same run the set closed 18 s after the last batch. I suspect uploads that were read just before the expiry, and so were timely at only a few nodes: with five paused, three that await a batch keep the set open. An upload now counts only if it is read
within 1.3 s of the deadline, and a batch is timely at every node that has signed for it.

**The time of arrival** comes from `TCP_INFO`, which no dependency wraps, so it takes one `unsafe` call. It is the time of the connection's last data, so a later request on that connection makes an upload look later than it was, and never earlier.

**On the second machine, the cliff is now between 240,000 and 360,000.** At 360,000, two runs lost 32,361 and 41,205 bids, and were not held. The nodes' listen queues stalled only from the deadline on, which is no outage. The second run already counted a node that reads most uploads 600 ms late as not serving, but its
generators were 0.9 s behind, so it shows nothing about that rule.

**The first machine** is slower, and its cliff is still below 240,000. The builds alternated there, with seeds 1 to 3. The new one has one spare connection.

| Build | Burst | Timely bids lost | Sent / payload | Result, s |
|---|---|---|---|---|
| 0.4.0 | 120,000 | 35,324; 107,405; 25,154 | 2.02 to 3.47 | 17, 21, 19 |
| `df17e7e5` | 120,000 | **0; 0; 0** | 1.11 to 1.15 | 32, 19, 18 |
| 0.4.0 | 240,000 | 139,994; 102,754; 153,095 | 2.74 to 3.32 | 32, 69, 26 |
| `df17e7e5` | 240,000 | **258; 6,877; 1,384** | 1.28 to 1.61 | 42, 70, 46 |

That is no better than `9d4dd55c` was there. No result was held, nor was any of three at 400,000, which lost 56,623 to 110,761 bids with generators that were 0.5 to 1 s behind. So the rule about late reads has not yet held a round.

## What stands in the way

- Beyond the cliff the round was not held, since the nodes counted as not serving only from about the deadline on. [A later rule](overrun-hold.md) holds it.
- On 2 vCPUs with five nodes paused, the others have no idle time, and a failover in the last 1.5 s can still be too slow.
- The delivery code has no import cycle any more, but grew from 2,860 to 3,506 lines. Arrival certificates [replaced](arrival-certificates.md#what-they-replace) only the holder check.
