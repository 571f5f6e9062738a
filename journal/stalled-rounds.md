# Rounds that could block or reopen

**Problem.** Four schedules on real processes, with no malicious node, broke version 0.1.0 for good:

| Schedule | Effect |
|---|---|
| Key generation starts with 14 nodes, one dies, and 7 others return | It stalled with 20 live nodes |
| 7 nodes miss key generation, and one holder loses its key directory | 13 shares exist. After the close no `cancel` or `create` was ever accepted. |
| After a round, 7 nodes restore old data directories and meet 7 stale nodes | The round closed again with another set, and 7 nodes released shares of it |
| 7 nodes miss the checkpoint, and the other 14 later replace their disks one at a time | No node had the archive, and every check passed |

These are decisions about safety, so the options are compared by argument. Nothing here was timed.

## Restarting key generation

The recipients are fixed before the dealings, because each dealing encrypts to them. A node that arrives later cannot confirm.

| Option | Why not |
|---|---|
| Let late nodes join the running attempt | Every dealer would have to deal again, which is a new attempt with more states. |
| The exchange cancels and opens the round again | It needs a person, and spends a round number on a transient fault. |
| Restart on one timeout | One slow node, or one liar, would restart it for ever. |
| **Restart when 7 nodes ask, until the keys are final in the log** | Chosen. Nodes endorse only final keys, so no bid can be encrypted to an abandoned one. |

A fixed timeout would never let a slow committee finish. Each attempt gets one phase timeout more, and five times as long
while 14 recipients are still live.

## Too few shares

| Option | Why not |
|---|---|
| Void the round after a timeout | The 14th holder could withhold its share, decrypt in private, and let the round lapse if it disliked the prices. |
| Let the operators cancel any closed round | The same veto, with their help |
| **Void once 8 nodes state in the log that they hold no share, and 14 operators approve** | Chosen. With 8 true statements no quorum can decrypt. |

A statement can be false, or become false through a repair. So a voiding races with the result, and the log decides: while one is
proposed, a node endorses a result only after the log has its withdrawal from the voiding.

## Old data directories

Only the data directory recorded that a round had ended, and the key directory's erased secrets looked like a lost share. The last
checkpoint is now in both, and a start takes the later one. Within a round the same restore could make a node vote again at a decided
height, since its WAL keeps only recent heights. So it waits for its log to reach the WAL's first height, and no timeout ends that wait.

Restoring *both* directories of 7 or more nodes is still beyond the fault bound.

## Archives

A checkpoint certifies that 14 nodes had the archive once, not that anyone has it now.

| Option | Why not |
|---|---|
| Keep the old replica running for latecomers | One log per round is what keeps a checkpoint small ([recovery](recovery.md)). |
| Download the archive from a peer's public API | It would fetch 3 GB that the node mostly has, and store a second format. |
| **Fetch a peer's plan and the missing batches over the peer links, then audit** | Chosen. The audit needs no trust in the peer. |

`/ready` had meant "has the log". It now also waits for the bids, the key shares and the archives, since the runbook uses it to let the
next firm replace a disk.

The first version restored only *missing* batches. A batch that was damaged after its round had ended aborted every download of that
archive for good. A failed read now starts the same procedure. The round stays "complete" meanwhile: otherwise nodes with damage in
different places would all refuse to serve each other.

A test of retention then failed in two of three runs. An archive that was being opened while its files were deleted entered the API's
cache after the cache was cleared, so it was still served and its space was never freed.
