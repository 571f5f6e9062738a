# Two tabs reported a conflict that the carrier had not caused

**Found** by running the browser tests with random delays of the page's requests and encryption. While one tab claimed, the other said "Another tab has changed
the saved data. Reload this page".

**Cause.** A save names the revision that it replaces. That protects prices, but three saves are not the carrier's: a resend, a recovery, and the verdicts at a
transfer's end. Two tabs make those at the same moments, since both react to the result.

| Option | Verdict |
|---|---|
| One lock for all tasks of all tabs | Rejected. A suspended tab keeps its locks, so the conflict would remain after a timeout. |
| After any such conflict, load the other tab's book and resend | Rejected by reading. Loading drops the new verdicts, and a resend saves. Two tabs could undo each other without end. |
| A resend and a recovery start again from the other tab's book. A transfer's end does not save. | Chosen. The other tab has loaded those items as undecided, so it gets and saves their verdicts. |

A save of prices or of a claim still fails with that message.

**Tests.** `web/tests/pipeline.test.ts` has the transfer's end, and failed before the fix. The other two have no deterministic test. In a scratch test, six pairs
of tabs claimed at once with those delays: it failed in 2 of 2 runs before the fix, and in 0 of 2 after it.
