# Real clients in the simulator

## Problem

The client of 0.2.0 [caused its own overload](overload-baseline.md), and no simulation showed it. Each submission had a `Transfer` and a
node ranking of its own, no `Watch` ran, no client knew the deadline, and connections and requests cost a node nothing.

## Design

| Question | Options | Choice |
|---|---|---|
| What is a client? | One `Transfer` for the whole round; one each time that the carrier sends | The latter, on one `NodeHealth` and beside one `Watch`, as in the page. A `Transfer` gets its submissions when it starts. |
| How do malicious nodes get more than their share? | `first_node`; drawing rankings until one starts with such a node | Drawing. `first_node` bypasses the budget, and the page never sets it. |
| What costs time? | A delay for each request; one queue for each node | One queue. Only a shared queue makes one client's handshake delay another's heartbeat. Handshakes enter it one at a time, since the accept loop yields. The replica hears of a listen queue that is not empty for 0.6 s. |
| How do 150 carriers load a node? | More carriers; multiplied costs | Multiplied costs. The bids' cryptography already dominates a run. The price is granularity: at a factor of 130 a handshake takes 58 ms, as long as the client's margin for a reply, so the model is pessimistic. |

The costs are those of an unloaded node: 450 µs for a handshake, 85 for a status, 200 for a query, and 2 more for each KiB of an upload.
Not modelled: the download of documents, headers and TLS bytes, the client's uplink, and a power loss that resets no connection.
The old scenarios and 60 seeds took 1,171 s of processor time before and 1,188 s after, in one run each.

## Results

Ten nodes, 150 carriers at a factor of 130, bids of 3 kB, and two thirds of them in the last 10 s. *Sent* has uploads and queries.

| Burst | Change | Uploaded / payload | Sent / payload | Connections |
|---|---|---|---|---|
| Each job takes 3 s | | 1.08 | 1.25 | 4.1 |
| | The client ignores `stored` | 5.42 | 5.47 | 6.3 |
| | It asks a further node every 0.7 s | 1.09 | 1.39 | 8.0 |
| Links of 100 kB/s | | **1.35** | **1.49** | 3.9 |
| | The client ignores `stored` | 2.91 | 3.01 | 4.6 |
| | It asks a further node every 0.7 s | 1.35 | 1.66 | 5.5 |
| | An asked node has at least 1.5 s to fetch | 1.30 | 1.45 | 3.9 |
| | A node without credit to give never answers `missing` | 1.11 | 1.28 | 3.6 |

No bid is lost that was sent 0.14 s before the close with slow workers, or 0.49 s with full links, whose buffer adds 0.3 s.
An extension reaches the last carrier 0.7 s after its proposal, a cancellation 0.8 s, and a hold 3.5 s after all nodes restart. None of the
three arrives in time if the watch ignores certificates. At a factor of 800, half of the bids are never read in time, and the result is held; without the
report of the listen queue, it is published.

## What it found

- **Full links miss the target of 1.3.** An asked node cannot fetch the batch in time, answers `missing`, and gets a copy, which fills its link further.
  With an earlier client, 7 nodes and links of 90, 60 and 40 kB/s sent 1.3, 1.5 and 2.4 times the payload, over 2.8, 4.0 and 8.3 connections, and 21 nodes at 60 kB/s
  1.9 times over 10.9. The last row of the table meets the target. It is not adopted, because an entry node could then censor by withholding
  whenever the links are full.
- **Opening pages amplify a slow API.** The first status request goes to 2, 4 and then 8 nodes at intervals of 0.4 s. At a factor of 400,
  about 800 new pages a second at each node, clients opened 9 connections, and bids sent 9 and 16 s before the close were never read. Doubling the interval from the first step on
  lost only those of the last 0.7 s, and did not help at 600. It would slow the first load behind several paused nodes, and is not adopted.
- **Queries multiply when nodes let few requests wait.** Of 200 seeds, the six with the most traffic all had tight limits, under which four requests
  may wait. Two of them sent 36 and 45 times their payload, although they uploaded only twice. The probable cause is that each `stored` restores the
  budget that a declined poll has used.
- **The client's stack overflowed.** Just before the deadline it copies an upload to up to five nodes. In a committee of four it never reached five, cleared
  the list of used nodes, and started over. No simulated client had known the deadline.

## What went wrong

- With bids of 560 bytes, queries alone were half of the payload. The tests of traffic use bids of the real size.
- An upload that a pinned carrier could not make still occupied the link, and counted as sent.
- Uploads alone put a link of 250 kB/s 2.1 s behind, even without copies. Where they overtake the queue, the
  test of the nodes' flow control now limits what peers add to that.
- At round trips of 2 s, a round that opened 4.5 s before its close got no bid, because a first request takes three round trips. For the same
  reason, no bid followed a restart of all nodes 137 ms before the close. Both scenarios now leave time to connect.
- My first test of the stack overflow paused all nodes, and passed without the fix. The loop also needs a node that has refused the submission.
