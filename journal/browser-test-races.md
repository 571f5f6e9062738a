# Races in the browser tests

**Problem.** Two CI runs each failed in one browser test. Earlier readings of the tests had not found those races, so a model ran the suite under four conditions.
The machine had 32 shared cores, at a load average of 50 to 3,000. The delays and stalls came from scratch modules that Node.js loaded before each test file.

| Condition | Runs | Failed |
|---|---|---|
| As in CI | 12 | 1, when the machine had no thread ids left |
| Two cores, one file at a time | 3 | 0 |
| One node, all nodes, the commands, the browser or the test stop for 1 to 3 s, about every 6 s: before the first fix below | 2 | 2 |
| The same after it, in one run for up to 5 s and in three for up to 9 s | 14 | 1, by a stall of 8.6 s |
| The page's requests, encryption and jobs wait for a random time of up to 1.5 or 3 s, without the files for HTTPS and other engines | 20 | 7 |

The fixes landed between those runs, so the counts span several versions. The random delays found the most, since they reorder completions. Load alone found no race.

## Kinds

| Race | Seen | Now |
|---|---|---|
| A stall of 2 s at the close held the result for 10 minutes | Yes | `createRound` disables the hold unless a test names one. |
| The notice overtook the result | Yes | [A fault of the page](bug-page-skipped-the-proof-of-a-relisting.md) |
| Two tabs saved at once | Yes | [A fault of the page](bug-two-tabs-reported-a-conflict.md) |
| A slow page asks a second node by design, and a test counted the nodes | Yes | It counts for the first 6 s, in which nothing causes that. The model test `extension_hold_and_cancellation_reach_a_page_from_one_node_at_once` has no such limit. |
| A slow first status raised the page's round trip and moved its clock, so it did not pipeline | Yes | The clocks are paused from the page's start. Correcting only the status's time did not suffice. With that status 3 s late, the old test failed twice and the new one passed twice. |
| A test of false alarms recorded the notice of the previous test's real outage | Yes | It has to wait for the end of the page's search for bids. |
| A request that a test delayed could time out | No | `delayRequests` keeps the page's timeout from aborting it. |
| A reset connection in a route handler failed the test | No | `interceptRequests` fails only that request. |
| A step needed a second document, such as the totals, but waited for the first | No | Four steps wait for it. |
| One status was compared with a node that could lag | No | The tests wait for the condition. |
| A killed node could create a file while its directory was deleted | No | The deletion at the exit takes the rest. |

The test of the paused entry node, which had failed before, failed in none of these runs.

## What remains

- A command ends with 3 if no node answers for about 6 s, by design. A stall of all nodes for that long can fail a test.
- A round closes 45 s after its last extension, and a claim period has 60 s.
- **One failure has no cause.** After a second succession and a restart of all four nodes, `exchange create` reported "not in the log yet; 4 nodes answer" for 2 minutes.
  The nodes' logs were not kept. The load average was about 2,900, but the steps before it took 1.3 s. It did not recur in 61 runs of that file, nor in over 1,000 successions without a browser.
- One page crashed, within minutes of other processes failing to start threads. That is the probable cause.
