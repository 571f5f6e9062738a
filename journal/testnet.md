# The test network

**Problem.** Every promise and figure has to be shown on 21 real processes at 30 to 80 ms, with faults, on one machine and without privileges. The production node has no fault flags. A harness that is wrong is worse than none: it can report a broken promise that held, or the reverse.

The measurements here come from a shared 32-core machine with load averages from 70 to 880, so they show that something works, not how fast it is.

## Latency and partitions

| Option | Verdict |
|---|---|
| `tc netem` in network namespaces | Needs root, so `tally demo` would not run for a newcomer. Not built. |
| Delays inside the node's transport | A fault flag in production code. Not built. |
| A TCP proxy per directed link, through the node's dial overrides | Chosen: 441 listeners for 21 nodes |

The first version had a tokio task and a timer per connection, and copied a byte twice.

`cargo bench -p tally-testnet --bench proxy`, at a load average near 170:

| Measure | Value |
|---|---|
| Error of a 50 ms round trip | min −0.46 ms, p50 +0.61 ms, p99 +4.09 ms |
| 40 streams | 2,412 MB/s |
| Per CPU second of the proxy threads | 1,428 MB |

Thursday's peak is 10,000 bids/s × 3.6 KB × 21 copies, about 760 MB/s, so the proxies cost about half a core at best. Tokio's timer rounds up to milliseconds, so each direction's delay is shortened by 1 ms; the errors above include that correction.

### The cost is per message, not per byte

That estimate was wrong. With 21 nodes on 10 cores the proxies took a whole core at only 1,200 bids/s, because votes and
acknowledgements cross 420 links whatever the bid rate. At 2,000 bids/s the two copies were 6% of the replay's samples, and
waking the receiving node was 14%.

| Option | Verdict |
|---|---|
| `splice` through a pipe, with the read delayed | Not built. It saves only the copies. Unread bytes would also shrink the receive window and delay TCP's acknowledgements, so the link's delay would depend on the load. |
| Threads that run once per tick, with no timers and no blocking on sockets | Chosen, with a tick of 1 ms |
| The same with a tick of 2 ms | 5% cheaper again, for twice the error. Rejected. |

Alternating runs of 1,200 bids/s on 10 cores of a busy machine, sampled for 6 s from `/proc/PID/task/*/schedstat`:

| Proxy | Cores, each run | Receipt p99, ms |
|---|---|---|
| A task and a timer per connection | 0.97, 0.88, 0.98 | 894, 1,235, 1,210 |
| 1 ms tick | 0.85, 0.81, 0.85 | 675, 590, 1,605 |
| 2 ms tick, and 2 tokio threads instead of 10 | 0.85, 0.76, 0.78 | 769, 496, 1,311 |

The gain is 11%, far less than I had hoped. The cores were saturated, so the latencies only show that nothing broke. Nearly all that
remains is in the kernel: a loopback write runs the receiver's TCP input and wakes it, and a read sends an acknowledgement. Only
fewer messages would reduce that. The clients and the monitor took another 0.35 cores with either number of tokio threads, so it stays.

`slow` adds its value to the round trip, the unit of `--rtt-ms`. Adding it to each direction would double it.

### Failure: the proxy ran out of descriptors

With 5 nodes paused, a replay reported "no result was published", while the logs of all 16 running nodes said that the result was certified. The first guess was CPU starvation and a short timeout; the logs refuted that. A second run showed the replay holding 20,000 descriptors, its limit, 60 s after the close.

The kernel completes connections to a paused process. Its peers time out, close and dial again, and the proxy waited for the paused side to close as well, which it never does. Without a descriptor, the replay could no longer reach the nodes. The proxy now gives a target 2 s to close after its dialler has. The 4-node tests and the demo never paused a node for long enough to show this.

The wrong guess led to a change that stays: the result timeout restarts whenever the log advances, because an overloaded committee breaks no promise.

## Choosing the close

The manifest fixes the close before the keys exist, and bids can be encrypted only afterwards. A workload's times are relative to the close, so the close has to be far enough away for key generation, encryption and the whole schedule.

- A generous constant wastes minutes on small runs and is still too short for Thursday on two cores.
- Opening with an early close and always extending would put an extension into every archive, and leave the ordinary path untested.
- Chosen: encrypt under random keys for 250 ms on all cores, reserve 1.25 times the estimate, and propose an extension only if preparation is still running 4 s before the close.

The same rule coordinates several load generators without a channel between them. Each one extends the round if it is behind 4 s before the first bid is due, and all follow the close that the nodes report.

The estimate is only as steady as the machine. Calibrating during a load spike made one run wait more than a minute for its first bid, and another one seven. `--preparation-s` replaces the estimate.

## Leaving no process behind

Signal handlers cover Ctrl-C but not SIGKILL, and a paused node cannot notice a closed pipe. The parent-death signal covers both. Setting it between `fork` and `exec` needs `unsafe`, so each node starts through the hidden command `tally testnet exec`, which sets it and then executes the node. Linux sends the signal when the spawning *thread* exits, so each node has a thread for its whole life. That thread also applies the node's faults in order, so a long snapshot delays no other node.

## Ports

Binding port 0 and passing the number to a node races with every outgoing connection on the machine, again at each restart. A node's ports are therefore below the ephemeral range, and reserved by holding the UDP port of the same number: the kernel arbitrates between concurrent test networks, and releases the reservation however the process ends. The proxies bind port 0, since they never close their listeners.

## What the check may demand

Reporting every uncounted on-time bid as a broken promise would be wrong. P7 covers bids that a node *admitted*; a bid sent 5 ms before the close is legitimately `late`. The check therefore fails only on `not_recorded_before_close` under faults that satisfy P7's precondition for every possible entry node, and reports the rest in `on_time_uncounted`.

With unknown outcomes, or another generator's rows, a lane has a range of possible curves rather than one. The check computes the lowest and highest, which are equal once every outcome is known, so a single generator and the merged run share one code path.

One run with a node's clock an hour behind accepted late rows. The protocol allows that: such a node admits bids until 7 peers say that time is up, and they count if they reach the others within the grace. The check allows the largest lag, capped at the grace plus the seventh-largest lag.

`src/check/tests.rs` plants 17 faults in a correct run and expects each to be named.
