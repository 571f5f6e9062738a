# The last requests were sized for a proxy that was not there, and by a burst

A model found it on node processes, and another in a sweep of the client's model. The fix for [parallel requests](bug-parallel-requests-truncate-an-upload.md) introduced it.

**How it showed.** Behind a buffering proxy, after a traffic shaper's burst of 300 kB, 99 to 143 of 600 bids counted although 560 were sent in time. Direct uploads that could not finish counted 6 to 17% fewer bids than with `08fd9ab`.
In the model, a fast upload to a distant busy node counted 525 of 1,500 bids, with or without a proxy, where `08fd9ab` counted all.

**Cause.** One rule served three paths that need opposite things: one request on a direct connection, many behind flow control, and small ones behind a buffer. It also kept the highest rate that it had seen, and sent everything if that sufficed.

**Fix.** A node's status says whether the request came directly. The client then sends one request, as `08fd9ab` did. Behind a proxy, requests cover the lower of the recent rate and 1.3 times the needed one,
so a burst cannot release the whole upload. At a busy node everything goes at once again.

**What was tried.** The sweep had 945 cases: three proxies, 0.5 to 100 Mbit/s, 1.2 to 2.9 s left, bursts, distance and busy nodes. These are the mean percentages of accepted bids.

| Proxy | Node, link | One request | Before | 1.3 times the needed rate, 16 requests | 2 times, 4 requests | 3 times, 32 requests |
|---|---|---|---|---|---|---|
| Without a limit | Idle | 66.6 | 64.2 | 64.3 | 64.3 | 64.3 |
| | Idle, burst | 81.2 | 78.3 | 77.0 | 76.7 | 75.7 |
| | Busy | 46.3 | 42.2 | 42.7 | 43.3 | 42.8 |
| Flow control | Idle | 50.7 | 57.3 | 57.3 | 57.3 | 57.3 |
| | Busy | 30.1 | 36.8 | 40.4 | 36.8 | 40.6 |
| Buffering | Idle | 34.4 | 49.9 | 54.3 | 54.6 | 54.6 |
| | Idle, burst | 52.3 | 61.3 | 70.4 | 67.7 | 64.4 |
| | Busy | 21.3 | 23.5 | 23.8 | 24.3 | 23.8 |

No setting equalled one request on a path without a limit, which is why the node now reports the path. Staging a remainder of under 224 KiB doubled the loss to censors, so that goes at once.

Two versions failed on node processes. One noted the path when an upload started, but a prepared `submit` uploads before it has a status, so its uplink idled.
The other staged a fitting upload over a round trip of 200 ms, and lost 64 of 1,500 bids. Staging now needs 16 round trips.

**Measured** with `carrier submit` and four node processes on a busy machine, as accepted bids. `08fd9ab` ran three times, and the others once.

| Path | Mbit/s | Round trip, ms | Bids | Time left, s | `08fd9ab` | Before | After |
|---|---|---|---|---|---|---|---|
| Direct | 10 | 60 | 1,500 | 2.9 | 1,107 | 1,043 | 1,107 |
| | 5, burst | 40 | 600 | 2.5 | 587 to 600 | 551 | 587 |
| | 0.5 | 60 | 100 | 2.9 | 55 | 55 | 55 |
| nginx | 100 | 200 | 1,500 | 2.9 | 257 | 1,500 | 1,500 |
| | 10 | 100 | 1,000 | 2.9 | 485 | 939 | 1,000 |
| | 5 | 40 | 600 | 2.5 | 485 | 485 | **459** |
| Buffering | 5, burst | 40 | 600 | 2.5 | 11 | 143 | 324 |
| | 5 | 40 | 600 | 2.5 | 11 | 401 | 376 |
| | 2 | 200 | 600 | 5 | 66 | 44 | 66 |

**Cost.** The status has one more field. A proxy that speaks HTTP/2 to the node, and adds no forwarding header, needs `is_behind_proxy`. Behind a proxy that limits nothing, an upload that cannot finish
still counts fewer bids than with one request, above all a large one to a busy node.

**Tests.** `burst_of_a_shaper_does_not_lose_a_truncated_upload` and `fast_upload_to_a_distant_busy_node_is_complete` in the client's model, and `status_reports_no_direct_connection_behind_a_proxy` in `tally-node`.
