# Sharing a node's API among clients

**Problem.** The API had a limit for each resource, and whoever reached it first kept it. One connection with
65,536 unfinished uploads left 0 of 1,000 honest bids accepted. Responses that nobody read counted against no
budget, and took 2.5 GiB from 24 connections. Four slow readers held all four archive slots. At 16,384
connections a new client was refused, while every open connection was idle.

The constraint that rules out the easy fixes: hundreds of honest carriers can share one address, and an honest
carrier can be as slow as 128 kbit/s.

## Options

Only the chosen ones were built. The others fail on one of those two facts.

| Resource | Option | Verdict |
|---|---|---|
| Memory | A fixed share for each address | A share that fits a brokerage's 500 carriers lets a few addresses take everything. |
| | A minimum rate for bodies | Any rate that a 128 kbit/s uplink meets is also met by a client that trickles on purpose. It is also a timeout on a transfer that progresses. |
| | At the limit, close a connection of the address that holds the most bytes, the one with the most byte-seconds | Chosen. Nobody is limited while memory is free, and a short request outlives a parked one of its own address. |
| Connections | Refuse at the limit | That was the fault. |
| | Close the idlest connection of the address that has the most | Chosen |
| Processor time | Delay handlers, as a rate-limiting layer does | A delayed request still holds its stream and its memory, and its handshake is already paid for. |
| | Stop reading and writing the address's sockets | Chosen. The backlog stays in the client's own TCP buffers. Costs are constants for a connection, a request and a byte, so the rule is deterministic. |
| Archives | More slots | Any number can be held. |
| | Take a slot for one disk read, when the connection asks for more | Chosen. A reader that does not read holds no slot. |

There are two traps. A finished stream's last frames can still be queued behind a full socket, so its
charge moves to the connection until the socket drains. And a refusal is itself a response that the client need not
read, so a request that cannot get even its 8 KiB closes the connection.

## Measurements

In `benchmarks/api_flood`, 4,000 separate carriers send 2,000 bids/s to four local nodes while one other address floods them with unfinished
uploads, unread responses, connections, handshakes, downloads, polls or slow archive reads. In one run of each, most on a busy machine, the honest p99 was 152 to 317 ms, against
171 ms undisturbed. A node needed at most 766 MiB, against 398.

- The first `handshakes` run never finished. The hog closed each connection normally, and the likely cause is that
  its sockets in `TIME_WAIT` used up the ephemeral ports of the one machine that the honest clients share with it:
  20 s against two nodes open 10,000 connections. It now ends them with a reset.
- The first runs printed only latency and memory, and `unread` had exactly the memory of `none`. That is plausible,
  since all readers share one copy of a document, but it would look the same if the hog had not connected. So the
  script prints the node's counters too.
- The first runs had a p99 of 416 to 486 ms, also without a hog, and the later ones 134 to 187 ms. The client's
  and the node's connection handling changed between them, so only runs of one build compare.
- With the load generator on four busy cores, the run without a hog failed by itself. Separate clients verify the
  round as real ones do, so they need 16.
