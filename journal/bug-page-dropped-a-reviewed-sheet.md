# One recovered bid kept a whole review from being sent

**Found.** A model found it while testing the page in Chromium on node processes. A bid of another device was found while the
review was open. Nothing was sent, and the message said that a bid had been.

**Cause.** One conflict failed the whole list.

**Fix.** The other lanes are sent, and that lane shows the price that counts and the one that does not.

**Test.** `web/tests/interruptions.test.ts`.
