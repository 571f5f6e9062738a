# Draining a backlog

## Problem

After an 11/10 split for the whole burst, each side holds thousands of batches that the other lacks. In 0.1.0 every
node relayed every acknowledgement of every frozen batch each second, on the connection that votes use, and the
result came 157 s after the heal.

## Options

| Option | Verdict |
|---|---|
| Chain each origin's batches, so that one acknowledgement covers a prefix | Not built. A batch is addressed by content and names no origin, which is why a node that lost its disk cannot equivocate. Chains would need a new one at every start, and a quota for them. |
| Repeat and relay a bounded window, oldest first (`04fb849`) | Kept, but not enough |
| Relay only to a peer that has stalled (`155a025`) | Kept |
| Slow the repeats by four round trips | Dropped: 2 of 24 overload seeds lost bids with it, and 2 of 10 in an earlier build without it |

A bounded relay is still 132 KiB a second from every holder. In the simulator's split of 7 nodes with links of
1 MB/s, acknowledgements took 0.8 to 1.0 MB/s of each link, the first block came 4.7 s after the heal, and the
drain took 11 s. Honest signers repeat their own acknowledgements, so a relay is useful only if one has stopped.
With relays only to peers that acknowledged nothing new for a second, the same test has no gap of 2 s and drains
in under 5 s. A relay that is needed now comes a second later.

## Block size

Receipts come when a whole block is executed. With a limit of 16,384 items, the first block after a restart took
1.3 s to verify on 2 vCPUs. A fixed 4,096 would cap five blocks a second at 20,000 bids/s. So the limit is twice
the last block's items, from 4,096 to 16,384. I did not measure that by itself.

## On separate machines

One run: 21 virtual machines with 2 vCPUs and IFMA, round trips of 30 to 80 ms, pooled clients, 800,000 bids at
4,700 a second, and a split from 122 s before the close to 10 s after it. That build had the slowed repeats.
Every bid counted, and the highest resident memory was 1.2 GB. I did not run 0.1.0 again.

| After the heal | |
|---|---|
| Within 3 s | First receipts |
| To 20 s | Only 9,000 receipts in all, with gaps of up to 7 s |
| 21 s | The set is closed |
| 21 to 36 s | 31,000 to 50,000 receipts a second |
| 49 s | The result is certified |

The target was 35 s, and a steady drain. Each node has to fetch half of 570,000 bids, about 1 GB with their hints,
and serve as much. On these machines the network then takes more than one of the two vCPUs, and workers, which
have the lowest priority, get 0.4. So fetching and verifying run one after the other. The last 13 s were for
shares and decryption, which take 4 s in a short undisturbed run, and I did not find out why. Limiting
fetches to the rate of verification would probably make the drain steady but not shorter, since both compete for the same processors.

## The same split with format 5

One run of Thursday with separate clients and the build `38ee1a20`, split from 120 s before the close to 10 s after it. The result came **41.8 s** after the heal, and the target is 35. 2,937 timely bids were lost.

| After the heal | Workers | Replica | Idle | Steal | Mbit/s in | |
|---|---|---|---|---|---|---|
| 1 to 19 s | 0.35 to 0.44 | 0.19 to 0.40 | 0 to 0.13 | 0.2 to 0.3 | 210 to 550 | The node fetches 1 GB and serves as much |
| 19 to 34 s | 0.53 to 1.35 | 0.06 to 0.17 | 0 | 0.1 to 0.3 | 3 to 19 | It verifies the rest. The set closes at 23 s. |
| 34 to 42 s | | | 0.7 to 1.5 | | | It waits for the 14th node, and the result follows. |

That is one fast node, in vCPUs of 2. A slow one received about 200 Mbit/s and was never idle. So **nothing waits for a timer.** Each node lacks 282,000 bids, and at the 13,000 a second that these machines answer, the limit is 22 s, or 23 with the result.

The one cost that served nothing was the replica thread's. Its profile was mostly lookups for acknowledgements that it had already counted: a backlog of thousands of batches keeps the periodic sweeps of all 20 peers running, at 25,600 ids a second.
After the expiry they now run at down to an eighth of that rate. That could give the workers 0.2 vCPUs for 20 s, or 2 to 3 s. It has not been measured, and would not reach the target.

## Wrong guesses about slow links

**Lost bids on a full link.** A simulator scenario with one FIFO link lost on-time bids in about a tenth of its seeds,
because their ids arrived after the expiry. I blamed the repeats, then the wait for screening, and changing each only
moved the failures to other seeds. Counting each link's bytes by kind showed the cause at once: clients resent 180
submissions in the last half second. They do not if nodes report that receipts are late, but only the node's API
measured that, so simulated nodes reported nothing. With the measurement in the replica, none of 48 seeds loses a bid.

**A drain of 150 s.** In another seed, a node requested the same batches again and again. I restarted the fetch timeout
on progress, then on late replies too, then cut the window after a timeout. None changed anything. The same count showed
that simulated uploads, which have no backpressure, had queued 135 s of bytes ahead of every batch.
