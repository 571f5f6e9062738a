# A page paused its search for bids beyond the claim deadline

**Found.** A model found it while testing the page in Chromium on node processes. After 270 s offline, three of four pages did not
show another device's bid in the 85 s that were left.

**Cause.** The interval between attempts doubled up to 15 minutes, also in the claim period, and nothing ended a wait.

**Fix.** While the round may take claims, the interval is at most 45 s. Every failed step is repeated when the nodes answer again.

**Test.** `web/tests/cut-off.test.ts`.
