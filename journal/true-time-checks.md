# Checks by true time

**Problem.** 10,000 simulator seeds and 36 real-process scenarios passed on 0.1.0, and then six schedules without a
malicious node broke it. In one, `replay` printed "Every checked promise held" beside a result 23 s before the close.
The checkers had taken the nodes' view three times:

| Old rule | What it excused |
|---|---|
| The set may close once 7 clocks have each, at some time, shown the end of the grace period | Seven clocks that step in turn |
| A bid is late only on its entry node's clock | A clock that is an hour slow. A clock that stepped forward made timely bids "late", which was a false violation. |
| P7 covers a bid that a node admitted, and a restarted node only after 5 s with a quorum | Nodes that decline every bid |

The simulator could not step a clock and stopped at the last checkpoint. It also had its own copies of P7's
precondition and of the rules on late bids, which differed from those of `tally-history`.

## Options

| Option | Outcome |
|---|---|
| Share only a function for P7's precondition | Leaves the other copies. |
| Give the simulator inventories, and run every history check on it | Its own checks of disks and votes are stricter: they see each sync as it happens. |
| The simulator records a `History` and runs every check that needs no disk | Chosen. It gained the checks of the clients' evidence, which it never had. |

The shared precondition takes the weaker form of each clause, so it covers whatever either copy did:

| Clause | Simulator | Real processes | Now |
|---|---|---|---|
| Starts | One `grace` before the first close | At the send, or one `grace` before the close if that is earlier | The later of the arrival and one `grace` before the final close |
| Ends | 3 `grace` after the close | At the closed set; after 3 `grace` only if no member ever lost a directory | The earlier of the two |
| Group | A greedy search | Nodes with a timely link to the entry node | An exact search for a clique, which is what the threat model states |
| Lost data | None from the admission on | See above | None from the arrival to the closed set |
| Added delay | The sum over the whole interval | The sum of both ends' round trips | The larger end, at each moment |

## What it catches

Commit `64ff89d` has the new checks and the replica logic of 0.1.0; the commits between only move and rename its code.
`cargo test -p tally-sim regressions -- --ignored` there fails all six scenarios, none of which asserts anything of its own.
The real-process scenarios were run with that commit's program.

| Schedule | Simulator | Real processes |
|---|---|---|
| Seven clocks step in turn | `set_closes_after_the_grace_period`: "a node had the closed set at -32388 ms; expected 2000 ms or later" | The same at −14,400 ms, and P7 for 1,622 of 3,430 bids. `replay` exits with 1. |
| Clocks an hour slow | `late_bid_is_not_counted`: "sent at 412 ms … is late but is accepted or counted" | 60 of 693 late bids |
| All killed; 13 restart before the close | `admitted_bid_is_counted`, 9 of 11 | 2,322 of 2,951 |
| Restored nodes meet stale ones after the round | Agreement: two blocks at height 14 | Not run |
| A restarted node gets a batch before it knows the deadline | `admitted_bid_is_counted`, 1,876 of 4,199 | Not run |
| An entry node restarts before the set closes | `timely_bid_is_not_refused_as_late`, 7 of 102 | 423 of 3,434 |

## Is it as strict?

Five bugs were planted in that replica, and seeds 0 to 399 of the old generator were run under both checkers.

| Planted bug | Seeds that fail the old checker | The new one | Only the old one |
|---|---|---|---|
| Believes "time is up" from one node too few | 15 | 15 | 0 |
| Seals without waiting for its frozen batches | 3 | 7 | 0 |
| Stores a late batch with one acknowledgement too few | 4 | 4 | 0 |
| Admits bids during the grace period | **0** | 204 | 0 |
| Doubles the grace period | 10 | 3 | 7, see below |

The seven misses all have a wrong clock. They came from a temporary switch that skipped the late-bid checks in such
runs until the replica was fixed, which was meant to skip only the new rule. With the switch off, the new checker
names the same bid as the old one in all seven. The counts leave out seed 286, which failed without any planted bug: the
check of unanswered requests blamed a node whose wait a pause had delayed. That was a false violation, and is fixed.

## What the new schedules found

The generator then drew clock steps, partial restarts, outages across each deadline, long splits, share losses and
restores. The replica was being changed at the same time, so each batch ran on the newest code.

| Batch | Commit | Seeds | Failed |
|---|---|---|---|
| 1 | Before `49e7b2d` | 300 | 11 |
| 2 | The same, with the client's question to its entry nodes | 3,000 | 7 |
| 3 | `49e7b2d`, which has entry screening | 1,500 | 12 |
| 4 | `06e2f05` | Up to 24,000; it was stopped before its end | 92 |
| 5 | Just before `e4b30c7` | 24,000, of which at least one had not ended after 10 minutes | About 21 |
| 6 | `b886b19` | 50,000, from 1,000,000 | 9 |

### Faults of the system

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 100394 | **Two blocks at one height,** with 3 nodes and no faulty one | A node decided with its own precommit, which was not synced yet. It crashed, came back with old data, and voted for another block. The commit had only been queued, so nobody saw the fork, but the two directories sync independently. | A commit waits for the sync of the node's precommit. Every simulated commit is now checked for that. |
| 116785, 119443 | A node without its votes proposed twice in one view | Its peer had lost blocks, and reported only the latest view of the latest height. | A report has the views of earlier undecided heights too. |
| 110864 | No seal, for ever | Weak certificates went only to nodes that had not signed them. The signers had lost their disks. | After 4 s without progress, a relay goes to every peer. |
| 104004 | No seal, for ever | A node waited for a frozen batch whose only live copy was corrupt. | It stops waiting for a batch that it no longer stores. |
| 304, 306 | A claim period of 13.7 s instead of 15 s | The release of a hold set the period of any open set to zero. | It applies to bids only. |
| 2631 | A hold was 0.4 s short | After a pause, queued heartbeats looked like a quorum. | Only fresh heartbeats count. |
| 215, 301203 | Up to 1,560 timely bids lost on full links | The drain ended after a quiet second, while announced batches were still queued. | It lasts while a timely batch is in transit, in either direction, within the same 10 periods. |
| 311185 | Timely bids declined | A request came before a restarted node's first poll, which opened the set. | The constructor opens it. |
| 50, 378, 120359 | Timely bids called `late` | The client did not ask its entry nodes; a screened duplicate was not stored; one refusal ended the question for all items. | See [the close](close.md) and [entry screening](entry-screening.md). |
| 18 | One seed gave two traces | A batch verification of signatures stops drawing random numbers at a bad key, in hash table order. The first three guesses were hash tables of the replica. Logging the generator's position at each job found it. | Each simulated job has its own generator. |

Waiting for announced batches has a price. A malicious node that announces a batch and withholds it now delays the
close by the 9 grace periods that the threat model allows. Before, it had to send batches slowly to do that.

### Checks that were wrong

Each of these reported something that no promise forbids. A model that had not written the change reviewed the first five.
The last three have had no review.

| Check | What it demanded | Now |
|---|---|---|
| `outage_holds_the_result` | With 5 nodes and a threshold of 4, a hold although a weak quorum had no outage | The specification's rule. It is unchanged for 21 nodes. |
| `set_closes_after_the_grace_period` | A close later than the true expiry, if many clocks stepped back | Never more than `grace` in true time |
| `admitted_bid_is_counted` | That a bid survives a crash of all nodes while its only transfer is queued on a link that is 4 `grace` periods behind | The interval lasts until such transfers end. P7 itself excludes these links. |
| `late_bid_is_refused_as_late` | A right clock on a node that restarted after the set had closed | The node's clock is judged when the bid arrives. |
| A verdict within 12 s | Also for a late claim, while a malicious node delays that close | 9 `grace` periods more in that case only |
| P7's "knows the round" | A stored commit, although the node needs the stored round | The stored round, and a direct check that a node stores what it serves |
| The stall timeout with slow workers | 180 s, derived for 32 bids a batch, also with one bid a batch | 180 s again. The 50,000 seeds ran with 32 times that for those rounds, which is weaker, so their count of failures may be too low. With 180 s, three of eight seeds of that kind still failed on `82e5fe5`. |
| Acknowledgements follow the sync | Also for a node's own old signature that it relays after losing data | The first sending is checked. |

The generator also exceeded its own bound: a node that stayed down until the checkpoint did not count among those that
may lose a batch, so with 3 nodes every copy could vanish.

## The last 50,000 seeds

The target was no violation, and it was missed. CI's seeds 60 to 2,059 passed on the same commit. A seed costs about one
CPU second. Two of the nine failures were the simulator's, and the other seven are open.

| Seeds | Symptom | What the reduced schedule shows | State |
|---|---|---|---|
| 1004956, 1038403 | A late bid counts | A paused malicious node injected it within `grace`, which is allowed. The history lacked that upload, since the node crashed before its replica got it. | The history records it. |
| 1016535 | A bid sent 1.4 s after the close counts | 3 of 7 nodes run. One has a slow clock and admits the bid. After that clock is right again, the other two step back, reopen the set and acknowledge the batch. At most two clocks are wrong at once. | Open. A node reopens so that a forward step cannot end its round. So wrong clocks in turn add up for a late bid, although not for an early result. |
| 1041126 | The same, at 1.1 s | Two of 6 clocks step back during a partition. Not traced further. | Open |
| 1023525 | P7, 161 bids | 2 of 4 nodes run, on limited links. One of them had lost its data, and learns that bidding is open only 7 s after the close. | Open |
| 1037990 | P7, 31 bids | One of the three connected nodes was rolled back, and drains 2 s before the extended close. | Open |
| 1010736, 1015846 | Lost timely bids are called `late` | In the second, only one node runs at the close, and the claim period is 0. That fits the gap in [the close](close.md), but was not traced. | Open |
| 1032576 | No verdict for 23 s | Two malicious nodes of 7, tight quotas and a split of 32 s. Not traced. | Open |

A precondition that every member of P7's group knows the deadline would excuse both P7 seeds. It was not added, because the
threat model does not have it.
