# Tests that could fail by chance

## Problem

Two CI runs each failed in one test, and one of four later runs failed in `exchange_extends_a_held_round`, which got a second hold.
A model read the Rust tests and CI steps that use processes, sockets or clocks, and ran them under injected faults. The machine had 32 cores and other load throughout.

| Fault | Method |
|---|---|
| Stall | SIGSTOP of the test's process group for 1 to 3 s, after gaps of 10 s on average. The nodes of `tally testnet` have their own groups, so there it stops the generator and the proxies. |
| Frequent stall | The same for 0.5 to 3 s, after gaps of 2 to 4 s |
| Lagging node | Before a quarter of the commands, SIGSTOP of one node for up to 0.8 s |
| Starvation | 32 tests at once on one or two cores, or four scenarios beside eight busy loops on one core |

## Kinds

| Kind | Before | Change | After |
|---|---|---|---|
| A stall of 2 s in a round's last 10 s is an outage, which held the result for 10 minutes | 21 of 183 command tests failed with stalls | `Workspace` gives a round a hold of 5 s unless the test sets one. Three tests of holds release a further hold, if a node has measured a stall or pause. | No failure by a hold in 183 runs with stalls and 186 with frequent stalls |
| The node's tests starved themselves. About 150 nodes share a process, and each read the times of all 11,000 threads up to four times a second. | 1,700 runnable threads. In one run, 5 of 62 tests timed out. | One node of a process measures at a time. | The binary uses 117 s of processor time. |
| The history checker took a node to listen from the moment of its restart | `small-kill-all` failed in 3 of 15 runs at a load of 400 to 1,200, and 2 of 4 with starvation. The nodes had started after the close. | For 10 s after a restart, only a response shows an arrival. | 0 of 8 with starvation, of which 4 had starts slow enough to lose bids |
| CI ran the builds and the simulator beside the tests. Their niceness of 10 is that of a node's workers. | The probable cause of the second hold | Steps with real deadlines form a second phase. | Not measured by itself |
| A client timeout of 2 s or less in a test of the API | 5 of 12 runs of one test with frequent stalls | 10 s | 0 of 36 runs of the three tests |
| A replayed bid or fault within 0.1 to 5 s of the close | None seen | 4 to 15 s | None seen |
| A test assumed that nodes 1 and 2 are among any three that approve, and one sent a command to nodes that were starting | Each once with starvation | Node 4 is down for the approval, and the other test waits for a quorum. | Not repeated with starvation |
| The next test got a port as soon as it was free, and a child process could inherit the listening probe | None seen | A cursor moves through the range, and the probe does not listen. | None seen |
| A test asked for a round's report before any node had taken a sample of it | 1 of 2 full CI runs | It waits for the report. | Not measured by itself |
| Property tests drew new cases in each run | None seen | `PROPTEST_RNG_SEED` in `.cargo/config.toml` | Deterministic |

With a lagging node, all 183 command tests passed. A barrier that would let every node catch up before each command was therefore not built.

A hold of 0 s would have been simpler, but it skips the vote on an outage, which every real round takes.
Temporary directories in memory were rejected again: in 90 minutes, a probe's `fsync` took over 1 s only during the starvation runs.

## Two cores

The binaries of the commit before these changes ran pinned to two cores, which they shared with other load. The command tests ran on one pair and the others on another, and doctests were left out.
They took 3,558 and 4,232 s, of which the simulator had 3,510. Three command tests failed: `small-kill-all` as above, and two while `fsync` took 100 s on the whole machine.

## What remains

- The fault scenarios require that bids sent 1 s before the close count. A stall of the generator during such an upload fails them: 1 of 4 runs with frequent stalls.
- A test's set-up must precede a close that is 40 s ahead, and its claims a deadline of 20 to 30 s. With starvation, 31 of 182 command tests failed, mostly by these, by timeouts and by the limit of threads below.
- A document request has 5 s, so a longer stall fails a command that only one node can answer.
- At 32 test threads, the command tests have up to 8,800 threads and the node's tests 11,500. Linux's default `pid_max` is 32,768, so two CI runs on one machine can exhaust it.

## Mistakes

- The starvation runs had 64 tests at once, and used up the machine's thread ids. They were too harsh to show anything but the two wrong assumptions.
- One more failure with stalls came from the method: its SIGCONT also resumed a node that the test had paused.
