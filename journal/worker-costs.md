# Where the workers' time goes: bids, declarations and the audit

The profiles are of one of three local nodes, pinned to two vCPUs with IFMA. The round has 800,000 bids at 8,000 a second from pooled
clients, and then 767,558 declarations within a second. Each node screens a third of the bids, where one of 21 screens 5%.

## Bids

Workers took about 90 µs a bid on the reference nodes, against 39 in the benchmark. Here the same verification code took **61 µs** in one
run, and **94 µs** in another, beside builds and audits on other vCPUs. Every other thread slowed down too. So contention
for the physical core probably explains most of the gap. The guest cannot see which vCPUs are siblings, so that was not isolated.

| Of the 61 µs | µs |
|---|---|
| Vector kernel, with the square roots of screening | 39.3 |
| Sorting terms for the multiscalar multiplication | 3.6 |
| Scalar multiplication and reduction | 2.0 |
| Operating system, with page faults | 2.0 |
| BLAKE3 | 1.9 |
| Copies | 1.4 |
| Allocator | 0.8 |
| The rest, of which no function exceeds 1.1 | 9.6 |

Page faults and allocation were the guess, and are under 5% together. Nothing was changed.

## Declarations

A declaration needs its bid folded at the clearing step. Each job read and hashed the bid's whole batch again, and took a square root for
each element although the batch stores hints. Now a batch is folded once, with its hints, and an idle worker starts on that at the result. The
cache takes 64 bytes a bid. Declarations that arrive with the result gain only from the hints and the single read.

| One run each; the second under the contention above | Before | After |
|---|---|---|
| To the last receipt | 30.2 s | 26.2 s |
| Workers' CPU time while declarations are pending | 29 s | About 19 s |
| Workers' CPU time for folding before that | 0 | About 7 s |

The three changes were not measured separately. The target of 20 s is missed, and the workers are no longer the largest cost. After the
result, the API's threads took 21 s and the replica 12 s. In the first profile their largest entries were page faults, decoding hexadecimal
ids and looking them up, which suggests that clients repeat their queries for outcomes. The node's memory peaked at 5.4 and 4.2 GiB.

## The audit

With the declarations, an audit takes 60 s of CPU time, so 8 vCPUs cannot finish in under 7.5 s. About two thirds is the vector kernel.
The last seventh of its wall time ran on one thread, half of that to add up the declared answers. Those sums now use the pool.

Alternating on 8 pinned vCPUs at a load average of 32, audits took 17.5, 18.3 and 14.7 s before, and 15.9, 16.0 and 13.8 s after.
The earlier program took 11.2 s in its quietest run. The target of 7 s is missed.
