# The history checker

## Problem

A replay checks what a client can see. Three promises are about things that it cannot see: a receipt
means 14 disks, no share leaves before the close, and secrets are erased. The planted bugs below
confirm the gap. The checker must also work when the 21 disks, 2.9 GB each for 800,000 bids, are on
other machines.

## Decisions

**How to summarize a disk.** Only the last option was built; the sizes are computed.

| Option | Size for 800,000 bids | Drawback |
|---|---|---|
| Every bid id | 25.6 MB | 538 MB for 21 nodes |
| Batch ids | 1.3 MB at 20 bids a batch, more with small batches | Needs a trusted map from bids to batches |
| A hash of the bids per block | Under 0.2 MB | Repeats the replica's rules for what a block contains |
| A Bloom filter, salted per node | 1.6 MB | Overlooks a lost bid with probability 0.0005 per disk |

The filter asks exactly the promise's question. Its errors point the safe way for P1: no false alarm.
They point the wrong way for P7, where "on a disk" is evidence of admission, so P7 demands 7 disks.
An inventory of a 3,924-row run measured 150 KB, of which 131 KB is the filter's minimum size.

**How to check shares that are not in the archive.** Their proofs need the lane totals and 352 KB
per record. Instead each inventory folds a share set into one point. The fold is linear, so node
`i`'s point must be the Lagrange interpolation at `i` of the 14 audited ones. That takes 32 bytes and
none of the project's cryptographic code.

**What "before the close" means without clocks.** An early share can be for the very set that closes
later, so its content proves nothing. Its position does: it must be in a later block than the 14th
seal, and after 14 seals in its signer's own segment.

**A second reader of the storage format.** The node's reader truncates and syncs what it opens, and a
bug in it would hide the same bug from the checker. The price is that a format change needs two edits.

## Planted bugs

All were in one copy of the source, chosen by an environment variable. The replay and its client ran
the patched build too. Runs had 400 bids; the control without a bug passed on 7 nodes.

| Bug | Patch | The replay's own checks, 7 / 21 nodes | This checker, 7 / 21 nodes |
|---|---|---|---|
| Receipt before the write | `BatchWriter::sync` returns early until 64 batches or a record are pending; all nodes are killed at −1 s | Missed / missed | 231 of 1,340 / 812 of 3,584 signatures |
| Quorum of `t − 1` | `threshold() - 1` in certificates, consensus, acknowledgements and receipts | Missed / missed | Every receipt and every node's log |
| Batches left out | The ledger returns each block of bids one block late, so never the last | Caught / caught | 16 / 3 bids |
| Shares before the close | `get_closed_set` also succeeds 3 s after `close_time` | Missed / caught by the audit | 14 of 14 / 42 of 42 |
| Thin lanes | `ClosedSet::new` uses `min_bids - 1` | Caught / not run | 7 of 7 share sets / not run |
| No erasure | `Secrets::erase` keeps the transport secret | Missed / not run | 7 of 7 nodes / not run |

The first bug delays the write itself, since SIGKILL keeps the page cache. A restart would also hide
it, because the node refetches the batch, so `kill-all-for-good` leaves the disks as they crashed.

## What the scenarios found

No run broke a promise: 36 scenarios on 21 nodes, 15 of them again with another seed, and 24 random
schedules on 7 nodes that mixed every kind of crash, split and disk damage.

**The link proxy ran out of file descriptors** (`thirteen-live`). The kernel accepts connections for
a paused node, its peers redial every second, and the proxy kept each half-closed connection. With 7
nodes paused it reached 20,000 descriptors in about a minute. It now waits 2 s for the target.

**A 31 s stall after a healed split** (`split-11-10`, once in three runs, load average about 250).
The run passed, but the links took 11 s to reconnect, some timed out again, and then no bid was
accepted for another 20 s. Another committee on the machine made progress meanwhile. The cause is not
confirmed.

- Four deadlines were fixed from the round trip estimate at their start: the delay before a fetch,
  the fetch timeout, the catch-up timeout and the rebroadcast. The estimate is capped at 10 s, which
  makes them 20 to 42 s, and 20 s matches the stall. All four now follow the current estimate.
- The first guess was that queued heartbeats push the estimate to 10 s, and the commit that counts a
  burst as one sample says so. That figure was inferred, not measured. Polling one later run of each
  build showed a peak of 710 ms before that change and 319 ms after it, with the result 5.7 s and
  4.2 s after the heal. The builds differ in other ways too, so this is no measured gain.
- Stopping the proxy of a 7-node committee just after the heal, for 4 s once or for 3.5 s four times,
  did not reproduce the stall. The builds before and after the first change (fetch delay and
  samples) were within 0.6 s of each other in five pairs.

**A wrong guess in the checker.** It took a stored archive plan as the sign that a node has the
result. Nodes store the plan only after the claim period, so two checks had no cases and passed
vacuously. The report's case counts and the scenarios' `result_holders` showed it. The history now
records who serves the result, and a test requires cases in the checks that read disks.

## Two checkers, at first

A later reader set out to merge the replay's own checks (`tally-testnet/src/check`) into this checker, and
compared them rule by rule. Neither contains the other:

| Rule | The replay's checks | This checker |
|---|---|---|
| Input | 1 outcome per row; the archive is optional | Every receipt, the disks and the archive |
| Curves | Bounds, so one generator's share is checked without an archive | Exact, only with the archive and all histories |
| Late bids | One limit, from the seventh-largest clock lag | A limit per bid, from its entry nodes' clocks |
| P7 | Any `not_recorded_before_close` under stable faults, however close to the deadline | Any uncounted bid, `late` ones too, sent 1 s early or found on 7 disks |
| Only here | No crash; no close without a quorum | Evidence, disks, votes, shares, erasure |

One checker as strict as both would keep both forms of the three middle rules, and make every benchmark
record its receipts. They were also written apart, so a mistake in one is unlikely to be in the other. Both stay.
What did change: the replay's record, fault timeline and statistics left its `check` module.

No check of this checker was replaced by a weaker one. The one correction, above, gave cases to two checks that had none.

## One set of rules

The argument above missed that a history need not hold evidence. A send can carry only its verdict, and 10 of the 23 checks
need no more. The replay now builds such a history and runs them. The cost is that the two no longer check each other.

| Rule | What was kept |
|---|---|
| Curves | The replay's bounds, also for the simulator. With every bid known they are exact. |
| Late bids | Both limits: the entry nodes' clocks, and `grace` plus the seventh-largest lag |
| Time of the close | This checker's: not before the end of `grace`. The replay had accepted any time after the close. |
| P7 | `not_recorded_before_close` is a third proof of admission. The proviso is this checker's, which excuses less. |
| No crash, no close without a quorum, a required result | Still the replay's alone, since they read its monitor. |

The replay's 17 planted faults are all reported under the same promises. Messages now name a bid's id instead of its row.

## How long "around the close" is

The P7 check required the same 7 peers until the result, and had no case in two runs with random faults. The promise says
"around the close", and what happens during decryption cannot change the set.

| End of the proviso | Outcome |
|---|---|
| The result | Excuses every loss if a fault follows the close. |
| The closed set | Closing needs a quorum, so a power loss on all nodes before it still excuses everything. |
| Three grace periods, as in the simulator | Chosen, or the closed set if that covers the bid. By then each node has frozen its batches, and a restart finds them on its disk. |

The shorter proviso needs two conditions that the longer one hid. A member must keep its directories. And it must have
had a quorum since its last restart, because a process that runs but cannot recover admits nothing. The two runs were not
repeated, so it is not known how many cases they would have now.
