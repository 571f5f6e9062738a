# The page's regression tests, run on release 0.3.0

A model found 14 bugs in the page of `08fd9ab`. Another ran their tests on that commit's program and template, in Chromium. The tests of a file share a round, so one failure can cause the next.
A temporary copy therefore printed the page's text at each failed wait and went on, and skipped or replaced the steps that an earlier bug blocked. Each test failed for its own bug.

| File in `web/tests` | Test | What the old page showed |
|---|---|---|
| `cut-off` | a page learns of a cancellation that its node has missed | "Bidding is open" and "Accepted", also after a reload |
| | the next round tells the carrier to bid again, and has no link to a result | No notice, and a link to the cancelled round's result: two bugs |
| | a round whose ending cannot be loaded is not called complete | "The round is complete", also for round 0 |
| | the claim period is not called paused while a quorum runs it out | "the claim period is paused" |
| | the saved bids open while the only nodes that answer are catching up | "Connecting…", and no bids |
| `interruptions` | an open page keeps sending after an outage of more than an hour | "Not yet known", and no further upload |
| | a review is sent although another device turns out to have bid on one of its lanes | "the first bid is final", and nothing sent |
| | a tab shows the bids that another tab has sent for it | "Not sent before the close" |
| | the page says that it is still looking for bids to claim | One of two bids, and no notice until the request timed out |
| | a lane stays withdrawn after the round | "Accepted" |
| | a short lane has no award before the exchange has posted any | One award |
| | an open page and its dialog show the awards of a large round once they are posted | No change |
| `succession` | a page follows the successor although its own node still runs the old committee | "The next round is delayed" |
