# The page showed a partial claim as done

**Found.** A model found it while testing the page in Chromium on node processes. It confirmed the claim of 2 lanes while it
was still downloading 500 bids of another device. Leaving lost those.

**Cause.** The card did not show the recovery.

**Fix.** Until the book is compared with the closed set, the card says so, and the browser asks before closing the page.

**Test.** `web/tests/interruptions.test.ts`.
