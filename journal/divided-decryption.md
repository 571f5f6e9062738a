# Dividing the decryption among the nodes

[One combiner for each chunk](one-exchange-decryption.md) has since replaced this design.

## Problem

The result came 7.9 s after the close, and 12.1 s with 7 nodes dead. The targets are 5 and 7 s. Every node verified and combined 14
share sets of all 24 chunks, so the committee did the same work 21 times.

| Step on the critical path | All nodes live | 7 dead | Source |
|---|---|---|---|
| The close to the closed set. Shares are drafted meanwhile. | 2.3 s | 4.3 s | [One or two grace periods](close.md#sealing-after-one-grace-period) |
| Sending, receiving and syncing 6 MB of shares for each peer | 1.5 s of CPU | 0.8 s | One profile each, without the tunnel |
| Verifying and combining | 2.5 s of CPU | 2.5 s | The benchmark |
| Searching for hard elements | 0.2 s | 0.1 s | Logs, with 5 hard elements |

## Options

| Option | Outcome |
|---|---|
| Trust the plaintext that a weak quorum reports | Rejected. Seven malicious nodes could then make honest ones endorse a wrong total, which no number of them could before. |
| Check reports against the lane shares by a linear combination | Rejected. It still decompresses every share, which is about half of the cost. |
| One reporter for each chunk, and a threshold check | Not built. It is sound and does a seventh of the work. But nodes erase their key shares at the result, and nothing would show that valid shares for the archive exist. |
| **A weak quorum for each chunk, and a threshold check** | Chosen. A node decrypts 8 of 24 chunks, or 12 with 7 nodes dead. |
| Send shares to a chunk's 7 nodes first, and to the others after the result | Not built. It is the largest remaining gain, two thirds of the transfer, and needs priorities in the mempool. |

The check subtracts the reported plaintext from the totals, folds them with hashed coefficients into one ciphertext, and decrypts
that with 2 kB from each node ([decryption.md](../docs/spec/decryption.md) 5). A false report costs one hash, and its sender is
listed as faulty. A withheld one makes other nodes decrypt the chunk, with no timeout. In the worst case every node decrypts
every chunk, as before.

The cost is that the archive is ready later than the result, since each node still verifies every share that its archive lists.

## Measurements

21 local processes at 30 to 80 ms, each pinned to **one** vCPU with two workers. 60,000 bids of 40,000 carriers on 3,000 lanes,
`--min-lane-bids 5 --lane-skew 1.3`, the same workload in every run. The programs alternated, and other work shared the machine.
Seconds from the close to the result:

| Fault | Before | After |
|---|---|---|
| None | 6.8, 7.8, 7.7 | 5.7, 5.7, 6.8 |
| 7 nodes killed at −10 s | 9.0, 9.4, 9.0 | 7.2, 7.9, **9.7** |

The load average rose from about 10 to over 30 on 32 vCPUs after the first pair, so single runs vary by more than a second.
With 7 nodes dead, the second grace period costs more than the larger share of the chunks. It was kept, because skipping it lost bids.

## What failed

Two simulator tests first exercised nothing. Most of their bids fell into the closing burst and were late, so thin lanes left a
single chunk. Their assertions on the count of checks and of malicious actions showed that.
