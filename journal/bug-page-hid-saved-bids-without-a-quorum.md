# The page showed no saved bids while nodes were catching up

**Found.** A model found it while testing the page in Chromium on node processes. After a reload with two of four nodes
restarted, it showed no round.

**Cause.** It used the stored round only if no node answered.

**Fix.** It does so whenever no status can be had.

**Test.** `web/tests/cut-off.test.ts`.
