# Failing uploads stopped every download

**Found** by one failure of a browser test on a busy machine: while its uploads were blocked, "Check for new bids" found nothing.

**Cause.** All requests shared one budget of attempts. Uploads that fail take each attempt as soon as it is due, and a download ends when
the budget refuses one. So it ended without asking any node. The test usually clicked before the eight free attempts were gone.
With a wait for 25 uploads before the click, it failed at once.

**Wrong guesses.** Nodes that had not executed the bid: 2 of 4 nodes include one of the 3 signers of its receipt. A click during another search: those are queued.

| Option | Verdict |
|---|---|
| A download waits for the budget | It starves, since an upload's longest interval is 2 s and its own can be 32 s. A command without a network would also wait for each document. |
| A second budget that only applies after a failed upload | More state, for nearly the same requests |
| Downloads have their own budget | Chosen. In an outage, a client that downloads makes at most twice the attempts. A download no longer delays an upload. |

**Tests.** `download_gets_every_copy_while_uploads_keep_failing`, and `web/tests/pipeline.test.ts`.

## Other races of the browser tests

They were found by reading. The first is a fault of the page, whose test failed before the fix.

| Race | Now |
|---|---|
| A button that the page replaced between press and release lost its click. One was disabled during each background task. | The replacement waits for the click, and the button stays enabled. |
| Two rounds had to get their bids in 25 and 40 s, and claim periods had 20 to 45 s, one with a layout check in it | Every such round is extended until its test is ready. Claim periods have 60 s, the commands wait from before the close, and the check pauses the quorum. |
| The steps without a quorum had 120 s | They have a round of their own, which stays open. |
| A click or a reload followed a file's reading, a save or a database write without waiting for it | The helpers wait for those. |
| With one lying node, the other of two could lag | The test waits until all nodes have the bid. |
| Exact counts of uploads and downloads, which a slow node raises by design | A repeated upload must follow a decline or an answer `missing`. The corrupt answer and the empty placements cannot be overtaken. |
| A fake clock advanced while a request was pending | It waits for the answers. |
| A node's threads ran on after `SIGSTOP`, so a "paused" node answered an upload. That showed in 1 of 14 runs, and probably explains one failure of the suite. | The tests wait until every thread has stopped. |
