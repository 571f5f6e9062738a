# A tab sent a price that another tab had replaced

**Found.** A model found it while testing the page in Chromium on node processes. One tab encrypted 1,500 for later, and another changed that to 1,800.
After a check for new bids, the first called 1,500 an unsaved change, and sent it.

**Cause.** [Taking over the saved book](bug-stale-tab-could-not-claim.md) removed the guard of the revision, but kept the tab's old entries.

**Fix.** An entry that the user has not edited follows the saved price. If the other tab has changed the unsent prices, this one sends no bid until a reload.
That also covers an open review, and prices that were typed before the change.

**Test.** `web/tests/saved-bids.test.ts`.
