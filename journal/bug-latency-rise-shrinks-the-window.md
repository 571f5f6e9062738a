# A sudden rise in latency shrank the fetch window for over ten seconds

**How it showed.** Marketplace with five paused nodes, and two slowed by 300 ms from 5 s before the close, had its result after 21 s. An earlier run had 7.9 s, with the two slow throughout.
With five paused, the quorum needs both. Each peer's flow into them fell from 57 to 4 Mbit/s, and took 16 s to return, while TCP's window was open and they were idle.

**Wrong guess.** It looked like a regression, since the workers also took 130 µs a bid against 83. But those were other hosts, on which the unchanged threads for peers and for the disk took 1.3 and 1.5 times as long.
On the same machines the older build closed its set after 48 s against 12, and a node without steal took 113 µs against 106.

**Cause.** The [window](replication-by-credit.md) is what arrives in a base round trip plus 150 ms. That base rose only once the window held one batch a peer, since a longer round trip may be the node's own queue.
A window's bytes now needed 400 ms, and were counted over 210, so the window shrank to that minimum. It then grew by only 530 / 450 in each period.

## Options

`mempool/link_tests.rs` runs the real fetcher against an endless backlog, on a link of 1,100 batches a second and 60 ms. The cells are its use of the link in the 10 s after a change. The model is deterministic.

| Controller | Rise to 200 ms | 260 | 360 | 660 | Longest queue if the rate falls to 100 a second instead |
|---|---|---|---|---|---|
| Before | 33% | 20% | 21% | 13% | 2.5 s |
| Probe once the mean arrivals are under 7/8 of the window | 43% | 31% | 69% | 62% | 5.1 s |
| **Probe once the window has lost a quarter,** and only with fresh heartbeats | **91%** | **88%** | **82%** | **72%** | 2.5 s |

A probe halves the bytes in flight. If the round trip stays within a quarter of its rise, it is latency, and the windows grow by the same factor as the period.

- The first trigger came late or never, because the mean lags behind a shrinking window.
- Its longer queue was probably a false result: heartbeats that wait in a growing queue leave the measured round trip constant. A probe now needs a recent echo.
- A fixed tolerance of 50 ms let the base creep up by 40 ms while the window first grew.
- If the rate falls to 250 and the round trip rises to 360 ms together, restoring the earlier rate made a queue of 2.2 s. Restoring at most 1.5 times the probed window makes it 0.8 s, against 0.7 before.
- Not built: a period of two round trips, which would speed up the growth. It doubles a distant node's queue, and does not stop the shrinking.

**What remains.** Recovery takes 2.5 s, mostly because the round trip is the lowest of four samples, and the probe needs two round trips. The restored window is requested at once, which queues 370 ms.
A rise to 160 ms leaves 75% of the rate, and one beyond 750 ms still shrinks the window. During pacing, a rise to 200 ms alternates between stops and queues of 360 ms, at 70%.

**On separate machines,** with other hosts, each peer's flow into the slowed nodes stayed at 36 to 57 Mbit/s, and every bid was decided 4 s after the close instead of 12. With [the drain's fix](bug-superseded-readmission-holds-the-drain.md) too, [the result](time-table.md#the-ninth-table-the-released-code) took 4.9 and 6.0 s.
