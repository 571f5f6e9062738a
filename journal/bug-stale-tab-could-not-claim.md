# A tab called bids unsent that another tab had sent

**Found.** A model found it while testing the page in Chromium on node processes. It also had no Claim button.

**Cause.** Its recovery could not save over the other tab's revision, and went back to its own old copy.

**Fix.** A tab takes over the saved book at the close and before each recovery. A save that was encoded before that is
refused, so it cannot overwrite the other tab's bids.

**Test.** `web/tests/interruptions.test.ts`.
