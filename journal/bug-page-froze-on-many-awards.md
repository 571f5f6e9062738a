# The page froze on a carrier with many claimed lanes

`Session.refresh` listed the outcomes, and that opened and checked the notice of every claimed lane, on the main thread. Each step of a recovery
refreshes. On a new device the book is still empty, so each refresh also recovered every bid's secret from the key.

| Option | Verdict |
|---|---|
| Cache the outcomes | Rejected. One pass alone blocked the page for up to 15 s. |
| Open a few lanes between frames | Not built. It keeps the page responsive, but uses one core. |
| Open each lane once per document, on workers | Chosen. A document takes effect only with its opened lanes, or a refresh in between would say "Not claimed". |

The proof of the awards opens the same notices, so it moved to a worker too.

A carrier with 1,500 awarded lanes imports its key on a new device. Chromium and 4 nodes shared 3 cores, at a load average of 127 to 154 on 32. The
two pages alternated on one round. `LANE_COUNT=1500` runs that round in `web/tests/claims.test.ts`.

| In s, three runs | Before | After |
|---|---|---|
| To the awards and all receipts | 36.8, 59.5, 70.6 | 10.6, 13.7, 14.7 |
| Main thread blocked, in all | 32.5, 52.5, 61.0 | 0.5, 1.1, 1.2 |
| Its longest task | 7.8, 15.0, 14.4 | 0.13, 0.22, 0.35 |

A lane that the book lacks is still recovered up to three times: for the standing, for the notice and for the book.
