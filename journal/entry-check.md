# Checking the entry node before a last upload

**This check is not in the product.** The commit "Check the entry node before an upload near the deadline" has it, and the next one removes it. Only the two changes to the probe for a slow node stayed.

## Problem

With five paused nodes, carriers that sent 20 bids on 1 Mbit/s in the last 1.2 s lost 150 to 210 of 4,001. On separate machines, the brief's faults cost 24 to 106 timely bids in Marketplace. The traces showed two causes.

- **A paused first node.** The client noticed it after 0.2 s, but the cancelled bytes were in its send buffers, and shared the uplink with the copy. The model dropped them, and so lost nothing. It now has `has_send_buffer`.
- **A node that is slowed by 300 ms.** TCP needed over 2.2 s for 400 kB. The client expected the window to double in each round trip, and so stayed.

## The rule that was tried

The client requests heartbeats of its node and of its spare connections. It uploads to its node if that answers in time, and otherwise to one that has. If none has, all are probably busy, and it goes on as before.
The wait is at most a round trip and 60 ms. A long upload sends its first submission meanwhile, which occupies a slow uplink for longer than that.

## Options

The cells are lost bids in `cargo bench -p tally-client --bench deadline`, with five paused and two slowed nodes. A *tight* upload could end 1 to 1.1 s before the close, and has 140,016 bids in all.

| Option | Tight | Tight, in an overload | Why not |
|---|---|---|---|
| Before | 340 | 946 | |
| Wait up to 0.6 s for the node's first heartbeat | 159 | 1,677 | It takes that time from the clients of busy nodes. |
| The same for 0.4 s, and a better probe | 0 | 474 | A bid with 1 s to spare would be late if all nodes read 0.8 s late. |
| Spare heartbeats, from one node | 60 | 636 | That one is paused too often. |
| From two, without the better probe | 0 | 765 | |
| From four, and nothing is sent meanwhile in the last 1.25 s | 0 | 960 | A long upload has no time for that. |
| **From four, and only a short upload waits** | **0** | **582** | |

- **Without a limit on the needed rate,** truncated uploads on fast links counted 9% fewer bids.
- **The better probe** for a slow node prefers one that was just heard. It had waited 0.5 s at a paused one. Alone, that took the two cells from 40 and 850 to 0 and 586.
- **TCP now counts with half as many round trips more.** Alone, that took the first cell from 98 to 40.

## Results with the check

| Case | Bids | Before | After |
|---|---|---|---|
| 5 killed at -2 s | 70,812 | 30 | 0 |
| 5 paused at -5 s, 0.2 to 0.8 s to spare | 44,040 | 1,301 | 602 |
| The same without a fault, in an overload | 45,875 | 1,344 | **1,775** |
| 5 paused at -2 s | 70,812 | 376 | 376 |
| The same in an overload | 76,713 | 2,423 | **2,506** |
| 6 isolated | 70,812 | 0 | **10** |
| 6 censors | 70,812 | 2,363 | 2,092 |
| 5 at 2 Mbit/s | 70,812 | 246 | **267** |

So the wait costs bids that have under 0.8 s to spare when every node is busy. A node that pauses or slows down during the upload is not helped.

On 21 node processes, the reproduction with 20 bids on 1 Mbit/s lost 0, 0 and 20 of 4,001 bids with the check, and passed each time. Without it, runs in between lost 416 and 392. The load average was 250 to 460.
A first version, which sent a short upload's first submission during the check, lost 276 and 183 at a load of about 1,000.

## Why it was left out

Those results are for a check down to 0.4 s before the deadline. The commit stops at 0.8 s, which removes the model's cost without faults:

| Case | Before | Without the check | With it, down to 0.8 s |
|---|---|---|---|
| No fault, 0.2 to 0.8 s to spare, in an overload | 1,344 | 1,444 | 1,394 |
| 5 paused at -5 s, 0.2 to 0.8 s to spare | 1,301 | 1,361 | 1,031 |
| 5 paused at -5 s, tight | 340 | 240 | 0 |
| The same in an overload | 946 | 736 | 582 |
| 5 killed at -2 s | 30 | 30 | 0 |

But it adds up to four requests a carrier at the peak of a burst, and the model's nodes do not slow down under requests. My comparison of real bursts was invalid: both builds shared a target directory, and all six runs had the binary without the check.
They lost 2,123 to 12,303 timely bids of a spike of 240,000, with a median of about 3,100. That machine was not measured with the previous client. The browser tests were not run with the check either.
The next step is that comparison.
