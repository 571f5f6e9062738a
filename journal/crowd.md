# The crowd

## The problem

Every load figure came from at most 32 pooled clients per generator, in cleartext. The real load is 40,000 carriers, each with its
own connections, downloads and polls. The first client connected to all 21 nodes, polled them all, and downloaded the whole roster
and every curve. 40,000 such pages are 40,000 connections at each node, whose limit was 16,384.

The first release could not be run under the replay's crowd: its client is a different program, and its formats differ. So its
cost was measured for one client, with 21 nodes over TLS, 3,000 lanes and 40,000 carriers. Bytes are TCP payload.

| One client, one run each | First release | Now |
|---|---|---|
| `carrier submit` with 20 bids: sent, received | 113 kB, 2,095 kB | 61 kB, 72 kB |
| Opening the page: received | 1,986 kB | 33 kB |
| An open page for a minute: connections, requests, received | 21, 84, 260 kB | 1, 4, 2.9 kB |
| `round result --wait` for a minute: connections, received | 21, 13.7 MB | 1, 2.9 kB |

## The design

| Question | Rejected, without a measurement | Chosen |
|---|---|---|
| Whom does a page poll? | Every node, or a weak quorum: 7 to 21 connections a page | One node, by long poll. Its word counts for what the certified terms and the clock predict. Anything else needs a *survey* of 7. |
| How does a crowd spread? | The least loaded node: everybody would choose the same one, such as a node that has just returned | A random order per client |
| What does a carrier download? | The round and the result: 5 MB | The terms, one roster entry with a Merkle path, and the result without curves |
| Where does the logic live? | In TypeScript and in Rust, as before | In Rust state machines. The page supplies `fetch` and a timer. |
| What happens at a limit? | Refusing new connections: idle pages would lock out bidders | The address with the most loses its idlest connection |

That passed every test and a small local replay. Then it met 40,000 clients on separate machines, and collapsed in four ways.

## What the first real crowd showed

All runs had 21 nodes with 2 vCPUs at 30 to 80 ms, 40,000 pages, 4,700 bids/s and uplinks of 1 to 50 Mbit/s. Most were shortened to
50 or 70 s, with fewer carriers and more idle pages. Each figure is one run. Latency is the p99 beyond the upload time in the worst
10 s, as the median of 16 or 18 generators. The machines' network is a tunnel on the same vCPUs, so a packet is expensive: at this
load a node has about half a vCPU idle, and the slowest has none.

### Handshakes cost four times the plan

The client listed X25519 first, and I believed that this settled the key exchange. A test through a proxy showed otherwise: a rustls
server ranks P-384 above X25519 whatever either side's order, so every handshake took a retry and the slow curve. Later a profile
still showed P-384, because the certificate library's default key is P-384 too.

| Node's CPU time per handshake, three runs of 500 on a busy machine | µs |
|---|---|
| P-384 exchange, P-384 certificate | 1,974, 2,340, 1,919 |
| X25519, P-384 certificate | 1,225, 998, 866 |
| X25519, RSA 2048 certificate | 1,318, 1,322, 1,128 |
| **X25519, P-256 certificate** | 583, 396, 448 |

### One survey by everybody never ended

Bidding went well, and then 72% of the pages never got the result. A node learns the result slightly before the claim deadline, the
client had not predicted a result without a deadline, and so all pages surveyed: 280,000 handshakes in 3 s. Those timed out, each
survey widened to 21 nodes, and a failed one was repeated after 3 s without backoff. Pages opened 40 connections each. A small local
run had already shown 4.4 connections a page on 4 nodes, and I had overlooked it.

An extension did the same before the close: the two generators that I inspected got 17 bids a second accepted, of 260. The accept
loop also ran ahead of the tasks that close evicted sockets, and one node stopped because storage got no file descriptor.

The result now needs no survey. Other surveys are spread by the roster's size, and widen only by the missing answers. A client whose
requests time out at 8 nodes paces itself. The node counts open sockets. Together: all pages had the result in 1.9 s, with 1.8
connections each.

### A slow committee got more load

After 1 s without a receipt, a client asked 14 nodes whether the committee was slow, and kept probing its own. A backlog in their
statuses is a poor sign of that: with exactly 14 nodes, a receipt waits for the slowest, and the others have none. Without that sign
the client uploaded again. With 7 nodes
killed, the API took 40% of a vCPU instead of 13%, and verification got less than it needed.

Statuses now carry `receipt_delay_ms`, measured where submissions wait. Only a client whose own node reports a delay asks others, and
then 7. If all agree, one of them is honest, and the client waits three times that delay. Five nodes would have been cheaper, but six
liars would then silence one carrier in 3,400.

| 7 nodes fail 20 s before the close | Killed | Paused | Uncounted, of those that had time to arrive |
|---|---|---|---|
| Before; idle pages reconnect over 5 s | No result until 36 s after the close | 8.3 s | 692 when paused |
| With the delay in statuses, P-256, 5 warm connections instead of 7, and 10 s | 4.9 and 3.3 s | 1.6 s | 0 |
| **With reconnections until the close, and the changes below** | 1.8 s | | 0 |

That a pause was cheaper than a kill gave the last step away: after a pause, pages only notice when their polls time out, over 10 s
and more. An idle page has no reason to hurry while bids compete with it.

### An outage never ended

A node without a quorum ranked below a node that the client had not tried. So when the quorum was lost, every page walked through all
nodes and every submission went to 8. The listen queues then took longer than the client's 3 s timeout, and nodes signed handshakes
for sockets that were already closed: 55,856 failed and 3,393 completed on one node.

| 8 nodes killed from 45 s before the close until 8 s after | Late, of those that had time to arrive | Connections a page | Sent / payload | Result |
|---|---|---|---|---|
| Before, in a similar outage of the full-length load | 20% of all bids uncounted | 200 | | 134 s |
| Pages stay, handshakes outlive requests, nodes skip closed sockets, probes slow with age | 33,592 of 329,000 | 16 | 4.7 | 44 s |
| **A node that reaches 7 peers is not isolated, and a loaded node gets up to 8 s to answer** | 0 | 9.1 | 2.2 | 40 s |

The middle row added exceptions to each rule that prefers another node, and missed some. The last removed them: if a node reaches 7
peers but no quorum, the other side has at most 13, so no node is better.

The lesson of all three: a rule that is cheap for one client in trouble is an attack when the trouble is shared, and a client cannot
tell the two apart by itself. The failover model has no CPU limit, so it showed 14 connections and 51 probes per delayed
submission as harmless columns of a table.

### What the simulator then found in these changes

Seven of 24,000 seeds left a bid without a verdict, for three causes. A probe interval that equalled the submission's age never expired
before its cap. Queries that wait for 20 s filled a node's few slots, and it then refused even those whose answers were ready. And a
client whose only reachable node refused falsely never probed the others. All seven pass now.

## The result

A full round is 800,000 bids of 40,000 carriers at 4,700 bids/s, with 18 generators on three machines with 8 vCPUs. The nodes' vCPUs
are hyperthreads on shared hosts, of which the slowest lost 20 to 60% of one to its host. The build lacks the first two of those fixes.
In a run marked *extended*, the generators overran their preparation and extended the round, so each page surveyed 7 nodes on opening.

| A full round, all generators merged | Run 1, extended | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| p99 beyond the upload time, worst 10 s | 954 ms | 884 ms | 774 ms | 1 s |
| The same over the whole run | 774 ms | 722 ms | 669 ms | |
| p99 with the upload time | 2.5 s | 2.3 s | 2.2 s | |
| Uncounted, of the bids that had time to arrive | 0 | 0 | 0 | 0 |
| Late because their upload could not end in time | 343 | 919 | 721 | |
| From the result until every page has verified it | 4.97 s | 3.0 s | 2.3 s | 5 s |
| Bytes that the median carrier received | 116 kB | 94 kB | 94 kB | 400 kB |
| Highest memory of a node | 760 MiB, of 6 nodes read | 715 MiB | 713 MiB | 1.5 GiB |

The other runs were not merged. They give the median and the worst generator, and a generator's p99 rests on few submissions.

| One run each | p99 beyond the upload, worst 10 s | Uncounted that had time | Target |
|---|---|---|---|
| 7 killed at −20 s, full length, extended | 5.5 and 9.6 s; 3.1 s over the whole run | 0 | **Missed:** 3 s |
| 7 killed at −20 s, 70 s of load | 1.0 and 1.3 s | 0 | 3 s |
| 200,000 pages, nodes with 8 vCPUs, 90 s of load | 0.63 and 1.5 s | 0 | 1 s |
| Extended, and 40,000 pages open within 51 s | 2.9 and 6.6 s | 0 | |
| The rising load, up to 10,000 bids/s, extended | 23 and 28 s | **579** | |

With 200,000 pages a node used at most 1,237 MiB, and the result took up to 6.4 s. The four generators of one machine had not finished
36 s after the close and were stopped, although the one whose log I read had all its receipts. I do not know why, and the figures cover the other 28. Under the
rising load a node used up to 1,621 MiB.

## What remains

- With exactly 14 nodes, a receipt waits for the slowest, and on 2 vCPUs that one has no idle time. So the same fault gave 1.0, 1.8 and 5.5 s.
- In the last 30 s of the rising load these nodes are saturated, and uploads can miss the close. Before the changes for a slow committee
  and for outages, the one generator that I inspected had 5% of its bids refused; now 0.2% of all are.
- An extension costs every page 7 handshakes, and an open page may show the old close for a minute. A certificate of the adoption, which one
  node could relay, would remove both. The 14 approvals are not one, since the log can order them after the close.
- A browser decides by itself whether a handshake outlives its request. The crowd was measured with the command's transport.
- The replay limits no download, and its generators are exempt from the limits per address.
