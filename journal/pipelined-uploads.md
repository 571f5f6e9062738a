# Pipelined uploads

## The problem

A client keeps [a window](slow-uplinks.md) of bytes unacknowledged. It starts at two submissions, and grows only if acknowledgements come within half a second.
At 20,000 bids/s on 2 vCPUs, three times the capacity, nodes acknowledged after 350 to 1,000 ms. Two runs lost 166 and 185 timely bids without a hold.
In the first, they were the ends of four uploads that began 1.1 to 1.7 s before the close, one of them on 49 Mbit/s.

## Options

| Option | Outcome |
|---|---|
| Open the window near the deadline | Not built. HTTP/2 interleaves the streams, so a slow uplink would finish none of them in time. |
| Estimate the rate from the spacing of acknowledgements | Not built. A stalled node bunches them, so slow uplinks look fast in just that case. |
| A window of 1 s | Not built. On those four traces, the third round would still start too late. |
| One ordered request for everything, with an acknowledgement for each submission | Not built. `fetch` cannot read a response during its upload, and without those a failover after minutes would not know what had arrived. |
| **One ordered request for what is left in the last 3 s** | Chosen. It is the upload of the last submission, with the others in front of it, so it reuses that delivery's timeouts and errors. |

The node admits each submission as it arrives. The client then queries that node for each, in place of an upload's response.

## What failed

The first version (`9a1b427` has the second) sent everything again after a failure. With six faulty nodes it lost 5 to 16% of 120 bids on 2 Mbit/s, where the window lost up to 6%.
Some of that was the model, which could not stop a request. Three changes followed:

- One submission goes ahead by itself. If its answer demotes the node, the request is cancelled.
- After a failure the submissions ask another node, so only missing ones are uploaded, within the window.
- Heartbeats during the request raised the estimate of a submission's upload time, and so hid a pause. It is now divided by their number: 2,400 bids of 2,400 instead of 2,240.

A review by another model found three more faults. An ordinary delivery could wait on its own stalled upload. One request could make a node check 257 signatures for the price of one.
At 128 kbit/s, a request could outlast the close and leave 640 late bids without a verdict.

## Measurements

In the client's model (`crates/tally-client/tests`), as bids counted:

| Case | Of | Window | With the pipeline |
|---|---|---|---|
| Nodes read 800 ms late, and the upload could end 1 s before the close: 60 bids on 1 Mbit/s | 300 | 200 | 300 |
| 300 on 5 Mbit/s | 1,500 | 200 | 1,500 |
| 3,000 on 50 Mbit/s | 15,000 | 260 | 15,000 |
| 1,000 on 5 Mbit/s, which takes 5.2 s | 5,000 | 600 | **2,465** |
| The close comes after half of the upload, on 1 Mbit/s | 1,000 | 450 | 450 |
| 120 bids on 2 Mbit/s with 2.9 s left, and six nodes killed or paused | 2,400 | 2,400 | 2,400 |
| Six censor | 2,400 | 2,260 | 2,320 |
| Six are isolated | 2,400 | 2,400 | **2,330** |
| Six decline | 2,400 | 2,400 | **2,360** |

On four local nodes that get 700 ms more round trip 3 s before the close, ten carriers with 10 to 50 Mbit/s each start 60 to 150 bids, 1.5 to 2.9 s before it.
The builds ran alternately. Each cell has the timely bids lost, and the bytes sent over the payload.

| Bids | `ea4639c` | `de886ae` |
|---|---|---|
| 1,063 | 447; 1.08 | 0; 1.77 |
| 1,065 | 432; 0.94 | 0; 1.29 |
| 999 | 383; 1.03 | 0; 1.47 |

With all nodes paused for 550 ms of every 700 instead, neither build lost a bid.

**On separate machines the loss did not recur with the old build,** so these runs of 20,000 bids/s for 20 s show no gain. Each cell has the timely bids lost, and all uncounted bids that began before the close.

| Seed | `ea4639c` | `d5476ac` |
|---|---|---|
| 501 | 0; 1,910 | 0; 1,738 |
| 502 | 0; 1,542 | 0; 1,355 |
| 503 | 0; 2,835 | 0; 2,904 |
| 94039, which had lost 166 | 0; 2,403 | **113,537,** on `b495391` |

All of that last loss was on one of three generators. Its host took 2.5 to 3.6 of its 8 vCPUs, it had under 0.5 idle, and it lagged by 3 s. The other two lost nothing.
The starvation lasted through one more run of each build, and neither ended within its time limit. I did not repeat them.

## What remains

Later changes: [proxies](bug-pipeline-behind-a-proxy.md), [long uploads](bug-slow-acknowledgements-truncate-an-upload.md) and [faulty entry nodes](bug-faulty-node-truncates-a-pipeline.md). Before them:

- An upload that needs more than 2 s still depends on the window before the last 3 s.
- A faulty entry node costs a question before each copy, and so up to 6% of an upload that barely fits.
- The simulator delivers every submission of such a request, so only the client's model covers one that fails midway.
