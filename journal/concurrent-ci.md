# Concurrent CI

CI took 39 minutes in series on 32 cores. Every figure below is from a machine that other work kept at a load of 40 to 400, so
processor time is the reliable one.

## Where the time went

| Work | Processor time | Real time |
|---|---|---|
| Building the tests | 40 min | |
| The simulator's build and 2,200 seeds | 45 min | |
| The simulator's tests | 33 min | 581 s. Two tests that looped over seeds on one thread took 458 and 392 s, and the next 292 s. |
| The command's tests | 11 min | 275 s. They wait for closes and claim periods; the longest takes 155 s. |
| The node's tests | 1 min | 82 s |
| Lints, features and other targets | 38 min | |
| The page's build | 22 min | |
| The browser tests | 5 min | 473 s |
| The release build, which is new | 15 min | |

A whole run used 214 minutes of processor time, so the limit on 32 cores is 6.7 minutes. The longest chain is the build of the tests, and then
`cargo test`, which runs its binaries in series.

## Options

| Option | Outcome |
|---|---|
| Run the steps at once, and those that only compute at low priority | Chosen. A run at a load of 120 to 330 got 6 cores on average and took 35 minutes, and no test missed a deadline. |
| nextest, which would overlap the binaries | Rejected: CI must run the README's command, and the simulator's tests would compete with those that have deadlines. |
| Spread the seven longest loops over up to 8 threads | Chosen. The two longest tests went from 458 and 392 s to 119 and 89 s, but the load fell from about 200 to 60 in between, so this overstates the gain. |
| Run the binary that `cargo test` builds in the other steps | Chosen. `cargo build` has other features and compiled the workspace again. It would also replace the file under running tests. Not timed by itself. |
| No incremental caches in a whole run | Chosen. The directory has 7.9 GB, where it had 13. |
| Overlap the steps on 2 cores too | Rejected: a simulator seed has 900 s of real time, and a long build would starve it. |
| Temporary directories in memory | Rejected: the tests would no longer use direct I/O and syncs on a real file system. |

## Wrong guesses

- The page's build only computes, so it first had low priority. On the busy machine it then took 1,620 s, and the browser tests waited for it. With normal priority it took 444 s, but its dependencies were then already compiled.
- At nice 15, the slowest seed took 385 of its 900 s. The steps now run at nice 10.
- Linux groups each session's processes for scheduling, so `nice` has no effect between two terminals. The steps therefore get process groups, and no sessions.

A second run, at a load of 90 to 410 and with the tools and two build directories kept, took 25 minutes. Two browser tests failed in it, both after entering a price.

The lints, the page and the release still compile many dependencies once for each build directory, and optimize procedural macros. That is the next cost to remove.
