# The page stopped sending after an hour

**Found.** A model found it while testing the page in Chromium on node processes. After an outage of 61 minutes and an
extension, an open page uploaded nothing, and its bids ended late.

**Cause.** Nothing followed the timeout of a transfer.

**Fix.** While the round may be running, another transfer starts within 45 s, for bids and claims.

**Test.** `web/tests/interruptions.test.ts`.
