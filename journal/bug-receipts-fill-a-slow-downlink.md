# Receipts were fetched many times on a slow downlink

A model found it while testing node processes, on `08fd9ab`.

**How it showed.** With 128 kbit/s in both directions, 18 to 62 of 150 bids were late that needed 28 s and had 40 s. The client downloaded 1.2 MB for 0.27 MB of receipts.

**Cause.** A request stalled while its answer was still arriving. Each node that was then asked sent all receipts again, and that queue stalled further requests.

**Fix.** While answers arrive at 4 kB/s or more, no request stalls and no further node is asked. A censor can send bytes too, so without a verdict this lasts for half of the time left, at most 60 s, and never into the last 3 s.
That alone still lost 40 bids, since nothing shows a TLS record until all of it has arrived. After receipts that took time, the client therefore also waits for the time of two uploads.
A test of the page then lost a bid at a paused node: the body of each `missing` answer excused the stalled upload, so no copy was made. A body now ends before its answer is handled. The client's model reported no bytes of bodies, and now does.

**Cost.** A censor that streams a body keeps a client for that long.

**Test.** `answer_that_fills_the_downlink_postpones_questions_for_half_of_the_time_left`.
