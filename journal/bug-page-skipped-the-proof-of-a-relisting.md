# The page skipped the proof of a re-listing

**Found** by running the browser tests with random delays of the page's requests: 2 of 2 runs showed "Its proof is not loaded yet" until the timeout.

**Cause.** A page that opens a completed round downloads the result and the carrier's notice at once. After the notice, it loaded the exchange's openings
if an outcome needed them. Without the result there is no outcome, so it loaded nothing and never looked again. An unproven re-listing, or an award on a
re-listed lane, then went unreported until a reload. In a large round the result is the larger download.

**Fix.** That decision waits for the result.

**Test.** `web/tests/lanes.test.ts` delays the result until the notice is stored.
