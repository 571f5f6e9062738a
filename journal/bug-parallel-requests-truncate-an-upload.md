# Parallel requests let fewer bids of a truncated upload count

A model found it on node processes. The fix for [proxies](bug-pipeline-behind-a-proxy.md) introduced it.

**How it showed.** Of uploads that started in the last 3 s and could not finish, 12 to 40% fewer bids counted than with `08fd9ab`. Behind a buffering proxy, both builds lost all but the first submission.

**Cause.** The number of requests followed from all queued bytes. The requests shared the uplink, so each had an incomplete submission at the close.

**Fix.** The first request has 224 KiB, and the rest waits for one acknowledgement, which gives a rate. If the upload can finish, all of it then goes as before.
If not, requests take only what keeps the uplink busy. A late heartbeat shows a busy node, and ends the wait. Their number is limited by what the uplink has shown.

**What failed.**

- Keeping the plain window while heartbeats are on time. In the model, it lost 200 of 1,000 bids that just fitted, and 140 instead of 80 to censors.
- Leaving the handshake in the first sample. It passed in the model, whose connections are open. On processes, a link of 100 Mbit/s looked like 2, and 639 of 1,500 bids were late.

**Measured** with `carrier submit` and four node processes, as accepted bids. Each cell is one run on a busy machine, and a submission has 11 bids or more.

| Path | Mbit/s | Round trip, ms | Bids | Time left, s | `08fd9ab` | Before | After |
|---|---|---|---|---|---|---|---|
| Direct | 2 | 100 | 3,000 | 2.9 | 199 | 154 | 199 |
| | 10 | 60 | 1,500 | 2.9 | 1,043 | 918 | **979** |
| | 0.5 | 60 | 100 | 2.9 | 55 | 34 | **44** |
| nginx | 100 | 60 | 1,500 | 1.2 | 292 | 1,500 | 1,500 |
| | 100 | 200 | 1,500 | 2.9 | 241 | 918 | 1,500 |
| Buffering | 2 | 40 | 600 | 2.9 | 11 | 11 | 165 |
| | 10 | 60 | 1,500 | 2.9 | 11 | 11 | 121 |

Two rows are one submission below `08fd9ab`, since two requests are cut off instead of one.

**Cost.** A fast uplink idles for up to one round trip. This fix had [regressions](bug-pipeline-guessed-the-path.md), and now applies only behind a proxy.

**Still open.** A buffering proxy loses a request that the close cuts off. That is all but one submission if the uplink cannot carry 256 KiB in time, or the node is busy.
Another model showed the same after a stall of 150 ms, or with a round trip of 200 ms, since the rest then goes at once.
Smaller requests would wait for acknowledgements, and so make uploads late that fit.

**Tests.** `larger_truncated_upload_has_as_many_accepted_bids` and `truncated_upload_to_a_busy_node_loses_one_submission_of_each_request` in the client's model,
and the expected failure `known_issue_buffering_proxy_loses_a_truncated_upload_to_a_busy_node`.

The model changed with this fix: `frame_count` splits only uploads, where it had split heartbeat requests and queries too. On the changed model, the client from before the fix
still fails the first test behind a buffering proxy, with 50 accepted bids where 750 are required. It passes that test's other two paths.
