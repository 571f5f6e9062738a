# Restarting without verifying the round again

**Problem.** In version 0.1.0 a restarted node verified every bid of the round before it signed another receipt. With 21 nodes on
2 vCPUs at 4,700 bids/s, a rolling restart stopped receipts for over 30 s, and a restart of all nodes for about 70 s.

Cluster figures below are single runs of that load: 800,000 bids, round trips of 30 to 80 ms, and a new seed and new victims
each time. The vCPUs are hyperthreads on shared hosts, and the network is a tunnel on the same vCPUs, which took 9 to 17% of them.

## What a node needs, and when

| To | It needs | Source after a start |
|---|---|---|
| Sign a new block | Earlier outcomes, to recognize repeats and duplicates | Its own outcome log, or peers' certified lists |
| Release a share | Each lane's sum, and its own verdict on every bid | A snapshot, and verification of the rest |

| Option | Why not |
|---|---|
| Sync outcomes and totals with each block | The totals are 13 MB. Both can be computed again, so no receipt should wait for them. |
| Take the totals from peers too | A node would decrypt bids that it never checked, against P6. |
| Snapshot only accepted bids, at a block boundary | Sums are updated [speculatively](lane-totals.md), while points are decompressed. Stopping the workers or keeping two sums costs more than listing the guesses. |
| **Unsynced caches that name their block, imported outcomes, and verification at low priority** | Chosen |

## The first measurement

The design had passed the simulator, and I expected it to meet every target. It met one.

| Case | Target | First version | Cause |
|---|---|---|---|
| Rolling restart | Worst 10 s p99 under 2 s | Under 1 s in every second | |
| All restart 10 s before the close | Receipts in 3 s | 6 s | The median node took 1.4 s to open its storage, and 3.3 s more to restore |
| Old and empty disks, then a split | Under 1 s within 10 s | 10 s | An empty node imported for 12 s, so the slowest of the others set the pace |
| Seven nodes miss the burst | Receipts in 5 s, result in 50 s | 18 s, 65 s | The import took 13 s |

## Changes

Several went in together, so each is shown by the time of the step that it changes, from the nodes' logs.

| Change | Step | Before | After |
|---|---|---|---|
| An index for each segment, and for the commit log | Opening storage with over 10,000 batches, in 45 starts each | 0.6 to 4.5 s, median 1.3 s | 0.14 to 0.62 s, median 0.24 s |
| Hash tables of positions instead of B-trees of ids; 24 bytes per restored bid instead of about 100; decoding one record at a time; starting before the log is replayed | From the start until 750,000 outcomes are restored, under load, with the row above | 3.1 to 9.1 s, median 4.7 s | 0.9 to 3.0 s, median 1.6 s |
| Asking several peers at once, and fetching no old batch meanwhile | Importing 560,000 outcomes | 13 s | 2.1 to 2.5 s |
| Passing fetched batches to the workers in memory, together with decompression hints | Verifying the missed bids | 12,500/s | 12,000/s |
| Asking peers that lack a batch last, 4 batches a request, and fewer snapshots | The same | 12,000/s | 13,000/s |

The last two rows are within the difference between machines: the seven nodes of one run finished 6 to 7 s apart. The profile
is the better evidence. The workers' share of the machine was 69%, 60% and 65% in the three runs, with the tunnel at 9%, 17% and 12%,
and the kernel's share of the workers fell from a sixth to a tenth once they no longer read batches back through the page cache.

## Wrong guesses

1. **Reading only headers is cheap.** Segments are written past the page cache, so each header is a read from the disk, and the next
   offset depends on it.
2. **The import was slow because it was serial.** Mostly, each reply waited on the bulk channel behind batches that the same node had
   asked for. Checking all replies took only 2.5 of the 13 s.
3. **Restoring is bound by sorting.** In a fresh process it is bound by page faults: zeroing pages was the workers' largest cost after the curve
   arithmetic, and 42% of all CPU time of a start in a long round. What helped was to touch less memory.
4. **Fetching the last blocks during an import saves a round trip.** While commits were still arriving, each group's last blocks passed for
   the newest, and their batches held up the outcomes for a second. It now waits until the log has caught up.
5. **Larger jobs would speed up the backlog.** Not tried: [the kernel](vector-kernel.md) already splits 256 bids into chunks that fit the cache.
6. **An unread batch has about 32 items.** After a restart with a backlog of one-bid batches, each job then checked 8 bids. The simulator found it as a
   round with slow workers that made no progress for three minutes. Jobs now go by the size of the last job's batches.

## A wrong total must not be decrypted

Shares of two totals that differ by one bid reveal that bid, and a restart of all nodes makes every node run the same restore code on the
same round. So a bug there would not be outvoted. The first version relied on its bookkeeping alone.

Each sum now carries the sum of its bids' ids, changed by the same three functions that change the points. A snapshot is loaded only if its
checksums equal those of the bids that it lists. Before a share is computed, the checksum must equal one that is kept separately, from the
accepted outcomes. This guards against mistakes, not against carriers, who could search for ids that cancel. The exact lists remain for that.

To test the tests, I removed the check at loading. **No scenario failed.** The simulator's damage dropped a fifth of the outcome records, which
nearly always cut the log before the snapshot's block. The case that matters loses only the second record of an imported block. With that damage
and a scenario for it, the mutant fails: its node halts at the second check, and releases nothing.

**Power loss.** All 21 nodes lost their unsynced writes six times in one round at 1,000 bids/s, twice within 6 s and once while decrypting. Every
on-time bid counted, all 600 curves were exact, and the archive passed the audit. A start verified a median of 2,000 bids again, and at most 6,618.

## A round that has been open for three days

An idle log makes no blocks, so 40,000 submissions make at most 40,000 blocks. The benchmark takes one block a second for three days. Two node
processes open a round, signed blocks are appended to their storage, and they verify and certify all of them. One is then killed and started three
times, on a virtual machine with 6 vCPUs and 2 workers a node.

| 800,000 bids in | Admits bids after | Signs a receipt after | Resident memory | Verifying the round instead |
|---|---|---|---|---|
| 2,000 blocks | 0.06 s | 0.63, 0.63, 0.66 s | 212 to 214 MiB | 50 s |
| 259,200 blocks | 0.72 to 1.00 s | 1.85, 1.63, 1.99 s | 458 to 507 MiB | 70 s |

So a start is not independent of the round. It costs 0.8 µs a bid and 5 µs a block, against 63 µs to verify a bid. Each block with its batch also keeps
1.1 kB of memory, in the chain, three tables of batch ids and the list of roots. That is bounded by the bids only because a block has at least one.

Not queueing every stored batch for acknowledgement, shrinking the ledger's queue and a smaller entry in the batch index together saved 8 to 19% of that
process's memory, in two pairs of starts. Removing the rest needs tables on disk, behind a replica that does no I/O. I did not build that.

## Where it ended

| Case | Target | Last measured |
|---|---|---|
| Rolling restart | Worst 10 s p99 under 2 s | At most 986 ms in any second |
| All restart, at −90, −50 or −10 s | Receipts in 3 s | In the third second, in four of four restarts. The result came at +7.3 and +7.5 s. |
| Old and empty disks, then a split | Under 1 s within 10 s | After 6 s |
| Seven nodes miss the burst | Receipts in 5 s, result in 50 s | All within 5 s, in three of three runs. **Missed:** 59, 54 and 55 s. |

In the last run the returning nodes had every outcome after 2.9 to 4.0 s, and had verified the 560,000 bids after 42 to 49 s. With exactly 14 nodes the
slowest decides, and shares and decryption then took 6 s. They have no idle time: two thirds of the machine verify, and the rest receives and stores 2 GB.
Releasing a share on the strength of the certificates would by these figures take about 10 s, and would give up P6.

## Against version 0.1.0

`benchmarks/run restart:1200:KIND:7`, alternately with the same three seeds, each kind on its own virtual machine with 6 vCPUs. At 72,000 bids and one
restart at a time the old version keeps up, so only two kinds differ by more than the 2 s of the earlier seal.

| Kind | Figure | 0.1.0 | Now |
|---|---|---|---|
| `rolling` | Worst 10 s p99 | 397, 431, 421 ms | 414, 439, 426 ms |
| `all` | The same | 11.3, 14.1, 11.8 s | 1.8, 1.8 s |
| | Close to result | 7.5, 10.6, 8.1 s | 4.7, 4.4 s; 3.8 to 4.1 s in `rolling` |
| `disks` | Worst 10 s p99, with a 5 s split | 6.1, 6.2 s | 5.7, 5.8, 5.9 s |
| `absent` | Return to result | 8.2, 8.2 s | 5.9, 5.4, 5.7 s |

Two runs of 0.1.0 ended early, because a restarted node found its port in use. The last run of `all` was stopped before it had finished.
