# Paused nodes make bids late while the others are saturated

**Open.** A model found it on 21 node processes. `08fd9ab` has it too.

**How it showed.** 160,000 bids with a burst of 10,000 a second saturated all 32 cores. Five nodes were paused and two slowed from 5 s before the close.
About 2% of the timely bids were lost without a hold, some sent 7 s early. Up to 730 got their verdict 13 to 20 s after the result.
At half the rate, five of six runs lost none. Nor did a run with only a verification backlog.

**Cause, in the simulator.** With a saturated API, 2 paused nodes of 10 raise the lead of the earliest lost bid from under 0.7 s to as much as 5.3 s. Their clients notice in time, but need a new connection.
Its handshake waits up to 5 s, and only the answer `missing` starts the upload. Meanwhile they connect to up to eight more nodes, which lengthens every queue.
The run on processes was not traced, so it may have further causes.

**What failed.** In the last 6 s, the first copy of a stalled upload went without a question. In three seeds, 13,379 bids counted instead of 13,283, of about 14,100, and the largest lead rose to 5.8 s.
Without a fault it sent 3 to 7% more bytes. It was dropped, since the handshake is the wait. Opening spare connections earlier costs the same handshakes for every client.

**Expected failure:** `known_issue_paused_nodes_make_bids_late_at_a_saturated_api` in `tally-sim`.
