# Arrival certificates

## Problem

Five nodes that were killed 2 s before the close of a last-second burst took 2,340 acknowledged bids with them. Their clients had 2 s to notice, ask and upload again, at nodes without idle time.
And the [quiet period](last-second-burst.md) let one malicious entry node censor a bid, since it only proved that everybody was slow.

## What is built

Peers sign that they have heard of a submission before their expiry. With 7 signatures any node admits the same bytes after the deadline, and with 14 the drain waits for that.
[replication.md](../docs/spec/replication.md#23-arrival-certificates) has the rules.

## Options

**What is signed.**

| Option | Verdict |
|---|---|
| A batch's id becomes a Merkle root, and peers sign the ids | The plan. It changes the stored format of a batch, and peers still cannot tell when a stopped node's submissions have been ordered elsewhere. |
| The ids of submissions at admission, before screening | Up to 450 ms sooner. But one invalid bid, which screening omits, would hold the drain for 20 s. An origin cannot retract an id, or a censor would. |
| **The ids of the submissions of published batches** | Built. It costs 32 bytes a submission on each link. The batch's id follows from the list, so its format stays. |

**Who verifies.** Each origin gets a signature of its own from each peer, about 400 a second at every node in the last 8 s and 40 before. One signature for all origins would need a second Merkle level and a broadcast of every peer's
list. Not built.

**How the second node gets the certificate.** In the query that precedes every copy. So an upload and its pipelining did not change, and a node that answers `missing` has already checked the certificate.

**How peers accept a batch after the expiry.** The second node publishes the submission alone, and sends the certificate. Peers compute the batch's id from it and mark that id as timely, so fetching, quotas, restarts and the drain did not change.
Peers that signed already know the submission's id, but 7 signatures may include only one honest node.

**How the client gets it.** In the answer to its upload, which in a backlog of the last 5 s comes as soon as the certificate exists. My first version always answered early. At a busy node without a backlog, that cost a further
request just before the verdict, and the model's queries rose from at most 200 to 400. A separate stream would also certify the early parts of a long pipelined request. It was not built, so those get their certificates only when the last part has arrived.

**How long a silent origin is awaited.** The plan was two quiet periods. But a quiet client asks up to 14 s after the deadline, and a censor can be silent only towards its peers. The drain keeps its ten periods,
and ends as soon as other ordered batches have the submissions. In the simulator the first shares then left within 12 s of the close in 16 cases, and 22.3 s after it with that rule disabled.

## The first version on separate machines

It asked a second node 2.5 to 7 s after the deadline, and replaced one that had not answered in 0.5 s. These are one run each of Last-second on 21 machines of 2 vCPUs.

| Fault | Lost before | Lost | Result before | Result | Connections a page |
|---|---|---|---|---|---|
| None | 0 | 0 | 17.6, 19.4 s | 18.2 s | 2.7 |
| Five killed | 2,340 | 33 | 29.8 s | **45.4 s** | **8.9** |
| The brief's | 84 | 48 | 25.7 s | **36.0 s** | **6.0** |

So it saved the bids and caused a storm. The nodes had no idle time, handshakes took longer than 0.5 s, and each unanswered question caused up to four more. Once the result was 12 s late, all 40,000 pages also asked a second node for the status. I changed four things together:

- In a proven overload, a poll on the open connection shows whether the entry node runs. The question against a censor waits up to 14 s, in proportion to the delay. A fixed 9 to 14 s lost a simulated bid to two nodes with stalled links.
- After the deadline, a node has 3 s to answer.
- A crowd spreads its check of the status over 38 s.
- A node that has signed for a submission admits it without a certificate. The early parts of an interrupted request have none.

With those, five killed nodes gave the result at 22.4 s, with 2.25 connections a page, but **228** bids were lost in six uploads. Three were under way at the kill, and started again from their first submission, through the window.
A node's `missing` now says whether the submission was announced, the client sends the others first, and it pipelines again after a node has stopped. In the model, those three uploads at ten carriers each and with two kinds of queue
lost 410 bids before, 140 with the new order alone, and 30 with both. A fourth, which needs 1.8 s of its 2.95 s, still loses 22 to 38 of 140 bids, where it lost 53 to 68.

**Copies in a backlog.** After the deadline a slow fetch used to end as `missing` without a consequence, and now it caused a copy. A node with a delay therefore asks for one only once its request to every live holder has failed.
A censor that sends other batches slowly could then use up the period, as a model that reviewed this pointed out. So the rule ends 5 s before it, and a longer backlog gets some copies.
The same review found that readmitted batches had no limit for each sender.

## Result

One run each, with `08143ad5`. [The time table](time-table.md) has the other builds, whose losses vary widely.

| Fault | Lost | Result | Sent / payload | Connections a page |
|---|---|---|---|---|
| None | 0 | 14.4 s | 1.11 | 2.3 |
| Five killed | 0 | 19.3 s | 1.19 | 2.0 |
| The brief's | **131** | 22.0 s | 1.24 | 1.9 |

The 131 were the ends of three long uploads, two of them on fast uplinks. No certificate covers bytes that no node has had, and the cause of their delay is not traced.

## What they replace

| Mechanism | Outcome |
|---|---|
| The holder check | Deleted. A client with a certificate waits at a second node after the deadline. |
| The delay certificate | Kept. A censor can give a true arrival certificate. Without a proof of overload, a client must then either ask seven nodes in every backlog, or let two censors win at any time. |
| The rate probe | Kept. It acts while an upload is slow, before any node can certify it. |

I also planned to ask five more nodes shortly before readmission ends, against several censors in an overload. With 100,000 waiting pages that is a million queries in 4 s, so two censors in a row still win there.

## Tests

Each row disables one rule. The tests are `arrivals::` in `tally-sim`.

| Disabled | Effect |
|---|---|
| Nodes ignore a client's certificate | All three fail. Two nodes that stop 0.9 s after the close lose 14 to 24 of 119 bids. |
| A signer's drain does not wait | Two censors of seven nodes make 43 of 117 bids late. |
| Superseding | The close takes 22.3 s. |

The model of the client found that a second node which was paused used up the one question after the deadline, since the poll at the paused entry node still counted as waiting.
Seven node processes then lost 20 of 95,000 bids with two paused 1.5 s before the close. The model loses bids in the same way without a certificate, so that rule now also applies in the last 5 s.

`backlog_does_not_prolong_the_wait_for_a_stopped_node` required that bids were lost, which no longer happens. Its stopped node now announces batches that no client has. It still fails without its rule, with 30 s against 20 s.
