# The refusals of timely bids that remain

Each entry under "A timely bid can be refused" in [the known issues](../docs/known-issues.md) is here, with the reason why no rule removes it.

## At the nodes

All of these follow from one limit. A node cannot tell a bid that was sent in time and delayed from one that was sent late, except by the word of seven nodes that saw it in time.
And it cannot tell an honest peer that is slow from a malicious one, which must not keep the round open.

| Case | Why it stays | What bounds it |
|---|---|---|
| An overload | Every machine has a burst that it cannot read. Bytes that no node has had by the deadline cannot be told from a late bid. | [A hold](overrun-hold.md), once 15 nodes have lost uploads. Fewer must not hold a round, or six malicious nodes and a few slow ones could. Shards raise the limit. |
| A flooded link, or uploads that queue on it for longer than `grace` | [The queue is in a router](bug-malicious-node-floods-links.md), before any rule of the node applies. Waiting longer for it admits late bids for as long. | The manifest's `grace`, and fair queueing on the link |
| A backlog at fewer than seven nodes that needs over 60 s | [Six malicious nodes can deliver as slowly](bug-drain-ends-while-bids-arrive.md), for days. Any limit cuts off some honest backlog. | Peers relay the backlog, and its clients can upload elsewhere with their arrival certificates. |
| Links that pass heartbeats but no batches, at fewer than 8 holders | [The same](bug-links-pass-only-small-messages.md): those may be outside the quorum for good, and any 14 nodes must finish the round. | Arrival certificates need only small messages, so those clients upload elsewhere. |
| A million valid bids at every node | Without a quota, one malicious node fills every disk. A quota that only spared honest nodes would have to know them. | It takes 21 times the traffic of a round with that many bids, from carriers on the roster. Each shard has its own quota, and `max_origin_bytes` raises it. |
| A node that has heard fewer than 6 peers since its start, beyond 64 MiB | [It cannot know the time](bug-declined-bid-needs-another-upload.md), and can be cut off for days, so what it keeps needs some limit. | It answers "retry", so the client knows that the bid is not taken. |
| A cut-off node whose fast clock is corrected | [Two runs look the same to it](bug-corrected-clock-keeps-its-lead.md), and the bid is timely in only one. | All but six clocks of a quorum must have shared the lead. |

These are arguments, not measurements. A submission of over 1 MiB whose sender disconnects was on this list, and [is fixed](bug-half-close-drops-a-submission.md).

## At the client

A client sees neither the bytes that have left its uplink nor the cause of a delay. And it cannot take back bytes that it has sent.

| Case | Why it stays | What bounds it |
|---|---|---|
| Its node stops, and the time left does not hold the lost bytes again | [They cross the uplink before the fault can show](bug-copies-make-an-upload-late.md). Sending everything twice halves every uplink. [A check before the upload](entry-check.md) avoids a node that has already stopped, but is not in the product, since its cost in a burst is not measured. | The failover [repeats the newest bytes first](delivery-machine.md), and announced submissions count after the deadline. |
| Two censors in an overload, or one that also withholds the certificate in the last 3 s | Each looks like an honest node in a backlog. Only asking more nodes tells them apart, and [a crowd that does so](arrival-certificates.md#what-they-replace) loses more bids than censors do. | Without a proven overload, each censor costs 0.7 s. |
| A broker that fills its uplink | Headers and queries take a few percent of the link, and a failover repeats what was in flight. After a backlog of a minute, that exceeds the last second. | Its transfers [go in order](broker-queue.md), so only the last ones are late. |
| A slow node that takes over 3 Mbit/s | A probe must last about 20 ms, and costs its bytes if the uplink is the slow part. A query has at most 17 kB. Uploading to two nodes from both ends would remove the limit, so this one is a cost and no impossibility: it doubles the bytes of every upload that looks slow. | The limit was 800 kbit/s. A rise of the round trip is detected separately. |
| A proxy, if the upload cannot finish or only just | [Flow control needs many requests, a buffer small ones, and the deadline few](bug-proxied-upload-is-cut-off-in-parallel.md). The first acknowledgement of a busy node comes too late to tell which applies. | A node that terminates TLS itself has none of this. |

These too are arguments. One delay is not unavoidable, and only not removed yet:

- **A page asks only four further nodes at a time,** so it gets the result late behind more paused nodes than that. More questions after a timeout would also multiply a crowd's connections to busy nodes.
