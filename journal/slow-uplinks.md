# Slow uplinks

## The problem

The first client sent all of a carrier's submissions at once, 64 bids each, and took a late receipt or a late status probe for
a failed node. On a slow uplink both are late because of the client's own bytes. So it uploaded again to other nodes, which made
everything later still, and since the copies shared the link, none ended before the close. Its failover model had no bandwidth
limit, so no test could see this. Downloads had a fixed timeout, and the round with its roster is 2 MB.

## Options

Only the chosen ones were built. The others were rejected by reasoning, not measured.

| Question | Option | Verdict |
|---|---|---|
| How far has an upload got? | Count what the socket accepts | No: the kernel and the modem take hundreds of kilobytes at once. `fetch` has no upload progress, and `XMLHttpRequest`'s causes a preflight. |
| | Longer timeouts | No: 128 kbit/s needs minutes, and failover from a dead node must take half a second. |
| | **The node answers 202 once it has the body** | Chosen. It works in `fetch`, and gives the client its rate. |
| Is the node alive meanwhile? | Status probes | Not alone: they queue behind the upload. |
| | **A heartbeat stream from the node** | Chosen. It needs only TCP acknowledgements from the uplink. |
| How much is in flight? | One submission | No: 32 KiB per round trip is 3 Mbit/s at 80 ms. |
| | **A window of the measured rate times 0.5 s and two round trips** | Chosen. The half second covers a proxy that holds the 202 back until the receipt. |
| How large is a submission? | 64 bids | No: 12 s at 128 kbit/s, all of it lost if the close comes first. |
| | One bid | No: each submission costs every node a signature check, and has a receipt of 14 signatures. |
| | **32 KiB, growing to a sixteenth of the bytes before it** | Chosen. The close cuts off 2 s at 128 kbit/s, or 6% of a long upload. |

A download is never abandoned for being slow. It is raced against a second node for 3 s after a stall, and whenever its age has
doubled, and gives way only to one that is four times faster.

## Measurements

`npm run benchmark:uplink` in `web/`: 21 node processes with TLS, 3,000 lanes and 40,000 carriers. The kernel limits both directions
with a 64 kB queue, and adds no delay. The page runs in Chromium. The machine's 32 cores had a load average of 60 to 300, which
lengthens the times of both versions. Each cell is one run. "Sent" is TCP payload, with TLS and retransmissions, divided by the size
of the bids: 3,648 bytes each before, and 2,944 now.

| kbit/s | Bids | Client | Before: time, sent, accepted | Now: time, sent, accepted | One copy now |
|---|---|---|---|---|---|
| 128 | 50 | Command | Cannot get the round's status | 12.5 s, 1.078, all | 9.2 s |
| 128 | 50 | Page | No round after 330 s and 4.7 MB | 12.4 s, 1.035, all | 9.2 s |
| 1,000 | 500, at −22 s | Command | 120 s, 7.8, **none** | 13.6 s, 1.014, all | 11.8 s |
| 1,000 | 500, at −22 s | Page | 133 s, 8.6, **128** | 13.9 s, 1.017, all | 11.8 s |
| 1,000 | 200, at −10 s | Command | 42 s, 6.7, **72** | 5.5 s, 1.019, all | 4.7 s |
| 5,000 | 1,000 | Command | 16.1 s, 2.6, all | 5.9 s, 1.010, all | 4.7 s |
| 5,000 | 1,000 | Page | 20.3 s, 3.3, all | 6.8 s, 1.010, all | 4.7 s |

The mechanisms were built and measured together. The smaller bid accounts for a fifth of the time, and for none of the ratio.

The model now has an uplink (`cargo bench -p tally-client --bench failover`), with a first-in-first-out or a fair queue.

| kbit/s | Sent / payload: 20, 500 and 3,000 bids | Last receipt of 500 bids | One copy |
|---|---|---|---|
| 128, first in first out | 1.096, 1.025, 1.026 | 104.6 s | 101.6 s |
| 128, fair | 1.033, 1.022, 1.026 | 104.3 s | 101.6 s |
| 1,000 | 1.028, 1.010, 1.005 | 13.8 s | 13.0 s |
| 5,000 | 1.028, 1.009, 1.005 | 3.0 s | 2.6 s |
| 50,000 | 1.030, 1.008, 1.004 | 0.75 s | 0.26 s |

With a dead first resolver (a socket that never answers, before a working one), `carrier submit` used to fail after 5 s. It now
prints the receipt after 5 s, because timeouts start after the lookup. It exits 5 s later, when the standby's lookup has ended.

## What remains

- Handshakes and probes are a few kilobytes whatever the payload, so an upload of a few bids exceeds 1.1 times its size.
- Receipts are 1.8 kB a bid in small submissions, so a symmetric link is more than half full in the other direction.
- At 128 kbit/s a long upload opens up to 9 connections in the model, because its node looks silent.
- A saturated node keeps the window from opening, so the last submissions [bypass it](pipelined-uploads.md).
