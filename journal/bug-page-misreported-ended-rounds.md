# The page misreported cancelled and unknown rounds

**Found.** A model found it while testing the page in Chromium on node processes. The notice of a cancellation lasted 40 ms
if the next round followed at once. A link led to the result of a cancelled round. A round whose ending could not be loaded
was called complete, and so was round 0.

**Cause.** Whatever was not known to be cancelled was taken to be completed.

**Fix.** One node's report of a cancellation removes the link, and makes the page load the certified ending. The next round
then shows a notice until its close. A round is complete only by a certified ending or result.

**Test.** `web/tests/cut-off.test.ts`.
