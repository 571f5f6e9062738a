# The figures of 0.2.0 against their targets

The performance page as of `19395d1` has the figures, and [its predecessor](performance-0.1.0.md) those of 0.1.0.
They are not all of the final build. Several changes to the client and the replica landed while they were measured.

| Section | Build |
|---|---|
| A full round | `430bd54` without a few commits; see [the crowd](crowd.md#the-result) |
| Sustained rate, 40,000 to 46,000 bids/s | `318fef5`, which lacks only the client's second HTTP/2 connection |
| The other rates, the audit and the cryptography | `430bd54` without a few commits; see [the closing burst](closing-burst.md) |
| Restarts | `fea9a9d`; the seven absent nodes on three builds up to `1894753`, and the long round on that one |
| The split, floods, fleets, awards, and one greedy address | `f6de294`; the first three with slower repeats of acknowledgements, which were dropped |
| Slow uplinks | Before the changes for the crowd; see [slow uplinks](slow-uplinks.md) |
| Commands and pages | `f522fd9` |

Ten times the round, and committees of 4 and 51 nodes, were not measured again.

## Misses

| Target | Measured |
|---|---|
| 60,000 bids/s on 8 vCPUs | 40,000, and 42,000 in two of three runs. 0.1.0 had 38,000. |
| 47,000 bids/s from idle with a p99 under 1 s | 1.7 s |
| 12,000 bids/s on 2 vCPUs | 10,000. 0.1.0 had 6,300. |
| Verify a bid in 33 µs with IFMA | 39 µs, against 73 µs for 0.1.0 on the same vCPU |
| Audit in 7 s | 10 to 11 s |
| The rising load under 1 s on 2 vCPUs | 1.2 s in its worst 10 s. Not measured on one machine. |
| 7 nodes killed under the crowd, p99 under 3 s | 5.5 s |
| The result 50 s after seven absent nodes return | 54 to 59 s |
| The result 35 s after a long split, with a steady drain | 49 s, with gaps |
| Small submissions under 1 s beside fleets, and beside an invalid flood | 1.25 and 1.02 s in the worst of three runs |
| Memory that does not grow with blocks | 1.1 kB a block |

## Why 8 vCPUs gained so little

An earlier build held 56,000 bids/s for 12 s, twice, so I expected about 50,000 for 30 s. The final one holds 40,000.
At 46,000 a node has 2.5 idle vCPUs, and one generator's p99 is 640 to 860 ms in every second until exactly 5 s before the close.
Then it is 1.6 to 2.2 s, and the median doubles. That is when [the broadcast window](overload-at-close.md) may start, so nodes take
their links for congested, send through a window that starts empty, and pause verification.

I have two guesses, and tested neither. Overdue batches now count towards the inbound delay, which the earlier build lacked. And
one slow batch of a node's own is enough to open the window, which then needs seconds to grow from zero to the 800 kB that a node
has in flight at this rate. Starting it at the bytes in flight, and halving from there, is the first thing to try. I left it alone,
since this mechanism is what saves on-time bids on full links, and a change needs the seeds and the capped-link runs again.
