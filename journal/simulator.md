# The simulator

**Problem.** The replica was written in one piece and had never run. Its rare paths (a restart in the
middle of a view, a split across the close, a lying peer) need thousands of runs and an exact replay.
A run on real processes takes tens of seconds and cannot be replayed.

## Choices

| Question | Chosen | Why not the alternative |
|---|---|---|
| What a check may read | Writes, messages, answers and the public getters | A check of private fields would repeat the replica's own mistakes. |
| The expected closed set | A second, small execution of the committed log. It verifies no proof: the simulated carriers say which bids are valid. | Comparing nodes with each other misses a bug that all of them have. The archive does not exist in a run that stalls, where P3 still has to hold. |
| Malicious nodes | A real replica inside a wrapper that has its key | A separate implementation would drop out of the protocol early, and never reach a leader's turn or decryption. |
| When faults happen | Relative to milestones: the first dealing, seal or share | Key generation and decryption take about a second each of a 27 s run, so absolute times rarely hit them. |
| An old disk | Each directory keeps its history, and a random prefix is restored | A snapshot at a chosen time covers one state per scenario. |
| Cryptography | Real, with 4 to 8 price steps and 3 lanes | A mock would hide bad dealings, bad shares and the audit. |
| P7 | 40% of clients can upload to one node only until the set is closed | Failover would deliver a lost bid again, and hide the loss. |

## Bugs found

| Symptom | Run | Cause | Fix |
|---|---|---|---|
| Three live nodes of 4 stayed at height 1 for ever after one restart. | `node_crashes_before_each_of_its_syncs`: scenario seed 2, node 1, sync 18. The `after` sweep failed too. | The restarted node led view 3, held a valid block from view 1, and was in doubt, so it declined to sign the proposal. Malachite starts no proposal timeout for a leader that proposes a block again, so the node never prevoted, and the other two were no quorum. | A leader that declines starts the timeout itself. |
| A bid made 1.2 s after the grace period was counted. | Seed 1884, at the commit that added slow bulk links; now `batch_announced_late_to_paused_nodes_is_not_counted` | A batch had just become "in time" if an acknowledgement names it in time. The deadline was compared with the clock before each batch and at each poll, but not before an acknowledgement. A node that was paused across the deadline therefore took a malicious node's queued, late acknowledgement as timely. | The deadline is also updated before each acknowledgement. |
| Key generation waited for ever at 4 of 5 confirmations. | Seed 331 of the first generator; now `exchange_cancels_a_round_whose_keys_cannot_be_confirmed` | Too few recipients were left: key directories were lost after the transport keys were fixed. (This was read from the statuses and the fault list; the named test builds the same state.) A malicious recipient that never confirms has the same effect. Repair needs a quorum of holders. | **Not changed.** Key generation has one attempt. No bid exists yet, so the exchange cancels and opens the next round. The simulator checks that this works, and allows the stall only with fewer than a quorum of honest recipients. |

The first bug was missed by 1,260 generated seeds, probably because every generated fault ended, and the
returning nodes got the log going again. Since then 40% of the seeds keep all spare nodes down until the checkpoint.
With the fix removed, seed 22 of that generator failed.

## Checks that were wrong

| False alarm | Replacement |
|---|---|
| A node must end a round with that round's checkpoint. One that is two rounds behind skips with a later one. | The checkpoint is certified, is for this round or a later one, and equals every other one of its round. |
| Every client gets a verdict, also one that can never upload to a second node but can still query it. No network does that, and the client rightly kept uploading. | The restriction ends when the set is closed. The check is unchanged. |
| A precommit must follow the quorum of prevotes on the wire. Malachite emits a node's precommit just before the own prevote that completes the quorum. | The same rule, checked over all prevotes at the end of the run. |
| A vote must be in the synced vote log. With tiny logs it can be rotated out before it is sent. | It is in the synced log, or its height's commit is synced. |
| Any stall in key generation is a violation. | See the key generation bug. |

Three named tests were wrong too. One proposed extensions after the close, which nodes decline; it now delays
the approvals with a split. One ended the run before clients could hear of a cancellation. The backlog test
expected 11 bids, but one that is sent 10 ms before the close arrives after it; it now expects every admitted bid.

### Independent check of these replacements

A reader who had not written the simulator compared each replacement with the rule that it stands for.

| Replacement | Verdict |
|---|---|
| Later checkpoint | As strict. It still needs a certificate, and one statement per round. |
| Upload restriction ends at the close | As strict. Failover cannot hide a lost bid from a set that is already closed. |
| Precommit checked at the end | **Weaker.** A precommit that was sent too early passed if the prevotes came later, as they usually do. Only the node's own prevote can be late, so the checker now also requires the other `t − 1` on the wire. |
| Vote log or synced commit | As strict. A node never votes again at a height whose commit is on its disk. |
| Stall in key generation | Weaker on purpose, and only with fewer than `t` honest holders. It is a limit of the product. |
| Backlog test | **Weaker.** It passed if the backlog kept nodes from admitting any bid. It now expects as many as the same run counts without the fault. |
| Extension race test | Its two assertions were kept, but it did not require that an extension ever voids a seal, and no named test was left for a proposal after the close. Both are now asserted. |
| Waiting for clients at the end | As strict. The wait ends after 12 s, and a client without a verdict in a cancelled last round is still a violation. |
| Generated extensions, from 2 s before the close to 0.2 s after it | No check changed. Later proposals are declined, so they tested nothing more. The earlier range was never committed, so it could not be compared. |
| Cancellation test | As strict. Its assertions are unchanged, and the later cancellation makes a pending bid certain. |

`repair_succeeds_in_spite_of_bad_helpers` failed after an unrelated change moved the random stream: the first repair
succeeded, rightly, although 4 helpers had forged their contributions. A wrong mask commitment matters only
for blame, and two flips of the same bit can cancel. Bad helpers now take turns at the three attacks and flip distinct
bits. The assertion is unchanged.

## What it missed

A review of the code found bugs that 10,000 seeds had passed: a refusal that did not name the kind of item,
floods that filled quotas and kept the set from closing, and a late bad dealing timed against the confirmation
timeout. No simulated node floods or times its attack like that. A split on real processes found fetches
delayed by heartbeats that were queued during it, whereas simulated partitions drop messages.

## Can it fail?

After the first fix, 7,500 seeds passed, which said little. So 23 bugs were planted in a copy of the
replica, one at a time. With 150 seeds each, **10 went unnoticed**, among them the one that P7 is about.

| Planted bug | First version | After the changes below |
|---|---|---|
| Acknowledges a batch before its sync | P1 | |
| Sends a vote before its sync | Agreement | |
| Is never in doubt after a start | Two proposals in one view | |
| Recovers with one report too few | Two proposals in one view | |
| Believes "time is up" from one node too few | P3 | |
| Stores a late batch with one acknowledgement too few | P2 | |
| Closes with one seal too few | P4 | |
| Keeps seals across an extension | P4 | |
| Keeps the transport secret after the result | P3 | |
| Prevotes for unavailable batches | P1 | |
| Accepts duplicates | P2 | |
| Answers `late` before the closed set is executed | P2 | |
| The first real bug, restored | P5 | |
| Seals without waiting for its frozen batches | missed | P7 |
| Does not relay acknowledgements at the close | missed | P5 |
| Freezes a batch with one valid acknowledgement too few | missed | P5 |
| Forgets its lock at a restart | missed | Agreement |
| Publishes a transport key, a confirmation, shares or a checkpoint before the sync behind it (4 bugs) | missed | P5, P5, P3, P4 |
| Signs outcomes before the commit is synced | missed | P1 |
| Ignores the commits that the vote log repeats | missed | **missed** by 500 seeds, and by a test written for it |

The first 13 were each caught within 67 seeds, and the others within 179. These changes were made together,
so their gains were not measured apart:

- **Bids that fall behind votes.** After an ordinary split, bids and seals are fetched together and land in
  one block, so a node that does not wait loses nothing. `BulkPartition` drops only batches of submissions.
  Splits across the close also became more frequent.
- **Checking the rule instead of its consequence.** A forgotten lock forks the log only in a rare schedule,
  and an early record does harm only if a crash follows within milliseconds. The checker now tests every
  vote against the locking rule, and every record against the disk.
- **A denser attack.** The node that holds the close open offers a batch every 100 ms instead of 400 ms. Only
  an offer just before the end of the grace period leaves a single node holding it.

The vote log rotates at 1 MiB and commits are served 256 blocks at a time, sizes that short runs are not
expected to reach. A copy with 1,500 bytes and 3 blocks passed 500 seeds.

## Wrong guesses

- 3 of 4, 5 of 7 and 7 of 10 looked like small versions of 14 of 21. They are not: there, the overlap of two
  quorums equals the number of nodes that block one, whereas 21 and 14 give 7 and 8. Committees of 6 and 9
  now make up 40% of the seeds.
- A timeout of 90 s might have hidden slow recoveries. In 1,500 seeds the longest wait for a milestone was
  10.7 s, counted from the previous one or the end of the last timed fault, without the claim period.
- Running seeds on a Rayon pool overflowed a stack. The likely cause is that a worker waiting for the audit's
  own pool steals further seeds. Plain threads have not done it since.

## Overload through the close

**Problem.** [Holding broke P7](overload-at-close.md) on real processes, and no seed could show it: links had no capacity,
and a round had too few bids for a verification backlog.

**The link model.** Each node has one inbound link, which uploads, batches and votes share. A batch waits for the whole
backlog. Any other message waits for at most the link's buffer, as if the rest were still in the senders' queues. A buffer
of 300 ms is two TCP connections, and an unbounded one is a tunnel with one queue. The checker counts only the buffer
against `grace`, so with a short buffer it demands more than P7 does. Large rounds have about 4,800 real bids.

**Holding,** with an unbounded buffer and 400 to 600 kB/s. Bids lost, of about 4,400 admitted:

| Version | 4 nodes, 4 runs | 7 nodes, 4 runs |
|---|---|---|
| Ids sent behind the held batches (`4dc4dd3` reverted) | 95, 252, 820, 1,079 | 284, 350, 414, 1,271 |
| Ids sent 150 ms ahead | 63, 0, 0, 0 | 0, 0, 0, 0 |

The 63 were a second bug. The hold ended 300 ms before the close on all four nodes, probably as their backlogs fell below
the threshold, and the ids of the last bids then waited 3.1 s behind the released batches. A window replaced holding.

**The window.** One run each, as counted of admitted. Uploads that miss the deadline are not admitted.

| Nodes, link, buffer | With the window | Without |
|---|---|---|
| 4, 400 kB/s, unbounded | 4,419 of 4,419 | 3,312 of 3,660 |
| 7, 400 kB/s, unbounded | 4,072 of 4,072 | 3,594 of 3,627 |
| The same, with 400 ms of skew | 4,072 of 4,072 | 3,467 of 3,467 |
| The same, with a `grace` of 1 s | 3,976 of 4,072 | 3,309 of 3,627 |
| 4, 250 kB/s, unbounded | 3,245 of 3,628 | Not run |
| 4, 250 kB/s, 300 ms | 4,292 of 4,292 | 4,261 of 4,261 |

The remaining losses are outside P7, since the queue exceeds `grace`. The likely cause is that the window subtracts the
current round trip time, which includes the queue on such a link.

**The window broke P7.** A batch that leaves at the expiry can be acknowledged two grace periods later, but its entry
node froze after one, and sealed without it. That was found by reading. The first 648 runs written for it passed: their
split began 5 s before the close, which probably left the node older unordered batches that kept it from sealing. With the
split 100 ms before the expiry, 36 of 480 runs lost a bid. A node now also waits two grace periods after its last delayed
send, and none did. A congested close can take one grace period longer.

**Wrong guess: the first version of the link fault ended at the first seal.** New messages then overtook seconds of queued
batches, and one run lost a bid that it kept when the fault lasted until decryption. That loss was not traced.

**A false alarm.** Of seeds 0 to 1,999, only 87 failed, with no progress for 90 s. All nodes had restarted and were verifying
the round again at 3 s a job; with a longer timeout the result came after 102 s. The check was wrong to apply that timeout
to slowed workers. It now ends that fault when the timeout expires, and allows 90 s from then. The scenario is unchanged.
