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
