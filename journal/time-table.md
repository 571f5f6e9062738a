# Where the time of a round goes

## The question

Which phase and which resource keep Thursday and Last-second from their limits, with 21 firms on separate machines?
One machine cannot answer it: 21 nodes with 2 vCPUs and their generators need 66 cores, and local nodes share one disk and
pay nothing for a network. The smallest cluster that answers it has 21 nodes with 2 vCPUs, and three generators' machines with 8.

## Method

`benchmarks/run_host.py` ran and sampled each machine, and `benchmarks/time_table.py` printed the tables. The nodes are in three
sites, with round trips of 30 ms inside one, and 55, 55 and 80 ms between them. Each site has one machine with six generators.
The vCPUs are hyperthreads with AVX-512 IFMA on shared hosts, and the network is a tunnel that runs on them. *Outside* is the
machine's busy time beyond the node's process, which is mostly that tunnel. *Steal* is what the host withheld.

| Round | Bids | Carriers; open pages | Arrivals |
|---|---|---|---|
| Thursday | 800,000 | 40,000; 40,000 | 4,700 a second for 170 s |
| Last-second | 400,000 | 20,000; 40,000 | 4,700 a second for 50 s, then 164,000 in 4 s |

Both have 3,000 lanes, and separate TLS clients with uplinks of 1 to 50 Mbit/s. A bid is *lost* if it does not count although its
upload could end 1 s before the close. Receipts are timed beyond the upload's own time, and their p99 is that of the worst 10 s.

**The limit** is the later of the grace (2 s) and the end of a queue that gets the workload's arrivals, plus 0.6 s of messages. The
queue serves 13,000 bids/s, which is what these machines answer once the uploads have ended. That is a limit of this code on this
hardware. The hardware's own is higher: verification alone takes 39 µs a bid, or 45,000 bids/s on the 1.75 vCPUs that a saturated
machine keeps, which would put Last-second's result at 2.6 s as well. Neither counts decryption, which needs no more than a share of
each node.

## The first table: 0.4.0 (`dcaec83`)

One run each. All 3,000 curves equalled the plaintext sums, and the archives were not audited. The generators' p99 lag was at most
10 ms, and each of their machines had over 2 idle vCPUs in every window. Times are in seconds after the close.

| Round | Seed | Lost | Receipt p50; p99 | Result | Limit | All pages have it after | Sent / payload; connections a page |
|---|---|---|---|---|---|---|---|
| Thursday | 4102 | 0 | 0.40; 0.99 | **6.6** | 2.6 | 2.8 more | 1.05; 1.3 |
| Last-second | 4101 | 0 | 0.56; 21.8 | **25.2** | 8.4 | 3.9 more | 1.21; 3.1 |

Last-second also refused 565 bids whose uploads could have ended between 1 s and 250 ms before the close.

| Phase, for 50% and 90% of the nodes and the last one | Thursday | Last-second |
|---|---|---|
| The set is closed | 2.3, 2.3, 2.3 | 9.9, 9.9, 9.9 |
| Every bid is decided | 0.4, 0.6, 0.9 | 19.5, 20.2, 20.5 |
| The node has checked every proof itself | 0.4, 0.6, over 12.4 | 19.7, 30.2, 35.0 |
| The result is certified | 6.5, 6.6, over 12.4 | 25.1, 31.5, 36.5 |

Each cell below is the median of the nodes, in vCPUs of 2. A window ends when 90% of the nodes have finished it. No window had over
0.01 vCPUs of I/O wait.

| Window | Workers | API | Peers | Replica | Outside | Steal | Idle | Disk busy | Mbit/s in | Requests/s | Bids/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Thursday, the last 120 s | 0.42 | 0.10 | 0.09 | 0.14 | 0.48 | 0.02 | 0.68 | 4% | 136 | 181 | 4,667 |
| Until the closed set, at 2.3 | 0.32 | 0.10 | 0.03 | 0.05 | 0.27 | 0.02 | **1.20** | 1% | 21 | 386 | 475 |
| Until the result, at 6.6 | **0.81** | 0.10 | 0.11 | 0.11 | 0.51 | 0.19 | 0.12 | 6% | 279 | 822 | |
| Last-second, the last 4 s | 0.35 | 0.27 | 0.11 | 0.16 | **0.74** | 0.29 | 0.00 | 6% | 188 | 910 | 1,984 |
| Until the closed set, at 9.9 | 0.41 | 0.10 | 0.32 | 0.14 | **0.66** | 0.29 | 0.01 | 13% | 387 | 416 | 3,482 |
| Until the result, at 31.5 | **0.88** | 0.15 | 0.04 | 0.07 | 0.47 | 0.16 | 0.13 | 8% | 40 | 440 | 5,451 |

### What it shows

- **The machines are busy, except in Thursday's grace,** where they wait for the clock.
- **Thursday's 4 s over the limit are decryption,** mostly the job `decrypt_totals`, while each node receives 150 MB.
- **Last-second is three saturated steps in a row.** Replication takes until 10 s, with 490 MB for each node, and leaves the workers a
  fifth of the machine. The median node then has 128,000 bids to verify, and does so at 12,000 a second until 20 s. Decryption takes
  5 s more.
- **The spike slows the receipts to 2,000 a second,** from 4,700 before it. A node then answers 290 outcome queries and 170 heartbeat
  streams a second beside 185 uploads.
- **The last nodes were slower machines.** They had no more requests, and no fault. The same work cost their workers up to 1.7 times
  the CPU time, their hosts withheld more, and they were never idle:

| From the burst's start to the node's result | Result | Workers, CPU s | Steal | Idle | Requests/s |
|---|---|---|---|---|---|
| Thursday, the median node | 6.5 | 46 | 0.01 | 0.95 | 201 |
| The last, which still had 67,000 proofs to check | over 12.4 | 78 | 0.26 | 0.03 | 227 |
| Last-second, the median node | 25.1 | 18 | 0.18 | 0.33 | 455 |
| The last | 36.5 | 28 | 0.29 | 0.02 | 365 |

The result needs only 14 nodes, so this tail delays it only when others have failed.

## The second question

What do the changes of admission, the client, execution and decryption gain, and is a timely bid still lost with faults, with uneven
traffic or in a larger round? Last-second and Thursday need the same 21 nodes. Marketplace needs 8 vCPUs a node, and 14 generators' machines.
