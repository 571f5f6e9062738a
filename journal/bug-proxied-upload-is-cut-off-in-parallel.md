# Behind a proxy, the close cuts off many requests of an upload

**Open.** A model found it in a review. The fix for [the path of the last requests](bug-pipeline-guessed-the-path.md) had moved two tests to the direct path, which hid what it cost behind a proxy.

**How it shows.** The tests have the proxied path again. That of a stalled upload passes. These are the accepted bids of an upload that cannot finish, in the client's model, with 2 Mbit/s and 2.9 s left:

| Bids | Node | Direct | Behind a proxy |
|---|---|---|---|
| 300 | Idle | 205 | 181 |
| 600 | Idle | 205 | 193 |
| 1,000 | Reads after 0.8 s | 140 | 62 |
| 3,000 | Reads after 0.8 s | 140 | **20**, and 100 before that fix |

The last row is a regression of that fix, `5d22081`. On node processes behind nginx, an idle node counted 459 of 600 bids, against 485 with release 0.3.0, which always sent one request.

**Cause.** A proxy may pass only 64 KiB of each request in a round trip, so the client sends several. They share a slow uplink, and the close cuts off one submission of each.

**What failed.** A lower limit on the requests while no rate is known. It moves the loss to uploads that would have finished:

| Requests | 2 | 4 | 8 | 16 or 32 |
|---|---|---|---|---|
| 3,000 bids on 2 Mbit/s | 140 | 100 | 88 | 20 |
| 1,500 bids on 100 Mbit/s, over a further 200 ms and behind flow control | 212 | 441 | 833 | 1,500 |

The client cannot tell these cases apart in time. A busy node's first acknowledgement shows only its delay, and a question about a later submission is answered when under a second is left.
So it keeps the choice that loses no bid of an upload that fits.

**Tests.** The expected failures `known_issue_truncated_upload_to_a_busy_node_behind_a_proxy_loses_most_bids` and `known_issue_truncated_upload_has_fewer_accepted_bids_behind_a_proxy`.
