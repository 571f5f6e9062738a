# A page that was sending did not say that no node answers

**Found.** A model found it in Chromium on node processes, behind a link that dropped all packets. For 200 s, the page said only that it was sending. An idle page warned after about a minute.

**Cause.** The transfer and the watch share one budget. The transfer made an attempt every 2 s, so the watch, which waits 32 s after any attempt, made none.

**Fix.** The page warns if no node has sent a byte within 10 s of a transfer's start, or for 30 s later on. That needs no request. A budget of its own for the watch was rejected, since it would add attempts in an overload.

**Test.** `web/tests/pipeline.test.ts`.
