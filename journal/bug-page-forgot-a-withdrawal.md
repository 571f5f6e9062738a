# A withdrawn lane returned to "Accepted"

**Found.** A model found it while testing the page in Chromium on node processes. That happened when the round ended.

**Cause.** The withdrawn lanes came only from the status of the current round.

**Fix.** They come from the certified result once there is one.

**Test.** `web/tests/interruptions.test.ts`.
