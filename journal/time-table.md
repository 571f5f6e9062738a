# Where the time of a round goes

The tables are in the order of the runs. [The last one](#the-ninth-table-the-released-code) is of the released code, and is followed by [every target](#the-targets-and-what-stands-in-the-way).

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

## The second table: `25a9470c` against 0.4.0

All runs of this table used the same 21 machines, and the two builds alternated. Each build ran its own clients. There were six generators'
machines, and twelve from the new build's run of seed 5102 on. *Paused* is five random nodes from 5 s before the close, with two more 300 ms away
throughout. *Killed* is five at 2 s before it. Phases are for 50% and 90% of the nodes without a fault, and the last one. All 3,000 curves equalled
the plaintext sums in each run.

| Round | Seed | Build | Lost | Receipt p99 | Set closed | Every bid decided | Result certified | Limit | Sent / payload; connections |
|---|---|---|---|---|---|---|---|---|---|
| Last-second | 5101 | 0.4.0 | **816** | 25 | 11.4 | 21.5, 22.0, 22.0 | 28.1, 30.9, 34.3 | 8.2 | 1.43; 3.2 |
| | | New | Invalid, see below | | | | | | |
| | 5102 | 0.4.0 | 0 | 23 | 9.8 | 20.0, 20.8, 21.1 | 26.7, 29.1, 34.0 | 8.5 | 1.24; 3.0 |
| | | New | 0 | 17 | 8.5 | 14.4, 16.9, 17.6 | **17.6,** 23.6, 26.5 | 8.5 | 1.11; 2.7 |
| | 5103 | 0.4.0 | **2,151** | 32 | 11.6 | 21.4, 22.4, 22.7 | 29.0, 33.6, 34.1 | 8.6 | 1.49; 3.6 |
| | | New | 0 | 18 | 8.8 | 16.4, 18.2, 18.4 | **19.4,** 24.4, 25.4 | 8.6 | 1.11; 2.7 |
| Paused | 5101 | 0.4.0 | **11,868,** held | 40 | 12.9 | 23.7, 31.6, 31.6 | 36.5, 36.5, 39.2 | 8.2 | 1.54; 4.8 |
| | | New | **84** | 25 | 12.0 | 20.6, 23.3, 23.6 | 25.6, 26.4, 32.6 | 8.2 | 1.25; 2.9 |
| Killed | 5101 | New | **2,340** | 32 | 22.3 | 24.4, 28.0, 28.0 | 29.7, 29.9, 30.7 | 8.2 | 1.40; 4.3 |
| With `--uneven` | 4104 | New | **459** | 17 | 8.1 | 14.0, 14.7, 14.9 | 16.6, 18.6, 21.4 | 9.0 | 1.07; 2.5 |
| Thursday, whose audit passed | 5104 | New | 0 | 1.17 | 2.3 | 0.4, 0.7, 0.7 | **3.5,** 3.6, 3.6 | 2.6 | 1.05; 1.1 |

So the new build has two valid runs of Last-second against three of 0.4.0. Thursday's p99 was 1.17 s here and 1.19 s with `898bf0fe`, against 0.99 s in the first
table. Those runs were on different machines, so whether that is a regression is open.

Marketplace ran once, with `8e4f88e1` on 8 vCPUs a node: 3,000,000 bids of 150,000 carriers on 20,000 lanes, 500,000 of them in the last 11 s
and 164,000 in one second. It lost none, with a p99 of 4.8 s, and its 20,000 curves were exact. The set closed at 3.2, every bid was decided at 3.5,
4.1 and 4.1, and the result was certified at **6.1,** 6.5 and 7.6. The limit is 3.0, for links that carry 41,000 bids/s. The last page had the result 18 s later.

| Window, median vCPUs | Workers | API | Peers | Replica | Outside | Steal | Idle | Disk busy | Mbit/s in | Requests/s | Bids/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Thursday, the last 120 s, of 2 | 0.45 | 0.11 | 0.10 | 0.13 | 0.49 | 0.03 | 0.65 | 4% | 138 | 182 | 4,710 |
| Until the closed set, at 2.4 | 0.55 | 0.10 | 0.03 | 0.06 | 0.29 | 0.05 | **0.94** | 1% | 8 | 1,041 | 503 |
| Until the result, at 3.6 | 0.54 | 0.17 | 0.05 | 0.10 | 0.50 | 0.13 | 0.51 | 6% | 42 | 1,446 | |
| Last-second 5102, the last 4 s, of 2 | 0.43 | 0.26 | 0.06 | 0.14 | **0.75** | 0.31 | 0.01 | 4% | 123 | 627 | 1,667 |
| Until the closed set, at 8.5 | 0.47 | 0.09 | 0.27 | 0.12 | **0.70** | 0.29 | 0.00 | 9% | 459 | 434 | 5,384 |
| Until the result, at 23.6 | **0.80** | 0.16 | 0.04 | 0.06 | 0.48 | 0.17 | 0.20 | 3% | 57 | 492 | 7,277 |
| Killed, the last 4 s | 0.31 | 0.26 | 0.06 | 0.13 | **0.83** | 0.34 | 0.01 | 5% | 119 | 697 | 801 |
| Until the closed set, at 22.4 | 0.48 | 0.24 | 0.11 | 0.10 | **0.71** | 0.29 | 0.03 | 4% | 167 | 742 | 5,294 |
| Marketplace, the last 10 s, of 8 | **3.74** | 0.52 | 0.41 | 0.26 | 1.47 | 0.15 | 1.39 | 11% | 1,264 | 1,487 | 31,343 |
| Until the closed set, at 3.2 | **4.55** | 0.31 | 0.59 | 0.27 | 1.12 | 0.49 | 0.46 | 22% | 1,105 | 3,182 | 49,079 |
| Until the result, at 6.5 | **3.77** | 0.25 | 0.09 | 0.27 | 0.55 | 0.07 | 2.98 | 8% | 208 | 2,576 | 1,761 |

### What stands in the way

- **Thursday is at 1.4 times its limit,** with no tail.
- **Last-second is at 2.1 to 2.3 times its limit, and the machines are still busy.** The tunnel, the kernel and the host take half of each until
  the set closes. The spike has a third fewer requests, and the step from the last decided bid to the result takes 3 s instead of 7.
- **The last nodes are again slower machines:** 19 CPU seconds for the workers against 15, with no idle time and fewer requests.
- **Killed nodes lose bids on saturated machines.** All 24 generators lost some. Of the 2,340, at least 1,666 were `late`, and the uploads with the
  rest had bids that were `not_recorded_before_close`. The other two runs with this fault lost 0, and 33 outside the invalid machine, so the loss varies widely.
- **With paused nodes** the 84 were the ends of two uploads that started 1.5 s before the close.
- **Uneven traffic** lost 1,130 bids with `898bf0fe`, all of brokers whose overlapping calls shared an uplink. With one queue a carrier, the 459 are of two
  brokers with 72 and 79 small calls. My guess is that the queue costs each call a round trip; that was not traced.
- From 7 to 3 s before the close the generators' CPU time triples while they send little. That is probably the pages opening spare connections, and it
  overlaps the spike.

### Runs of earlier builds, on other machines

These show each step, but one run each cannot separate a gain from the hosts' noise.

| Round, seed 4101 unless stated | Build | Lost | Set closed | Result | What followed |
|---|---|---|---|---|---|
| Last-second | `8e403d59` | 0 | 7.7 | 19.2 | |
| Killed | `8e403d59` | 0 | **40.7** | 42.8 | Every bid was decided at 21 s. The wait for a stopped node's batches no longer starts after the backlog. |
| Paused | `898bf0fe` | 373 | 11.4 | 26.0 | A long upload is pipelined again after its node pauses. |
| With `--uneven`, 4104 | `8e403d59`; `898bf0fe` | 1,084; 1,130 | 6.9; 6.6 | 17.5; 16.8 | A carrier's transfers keep their order. |
| Thursday, 4102, whose audit passed | `898bf0fe` | 0 | 2.3 | 3.9 | |

### Invalid runs, and a wrong first reading

In five runs one generators' machine fell seconds behind, or half a second in the first, and its clients lost thousands of bids. That looked like a regression
until the losses were split by machine. The table of the generators' machines now shows their worst second and their steal.

| Round | Build | That machine | Lost there | Lost elsewhere | Result |
|---|---|---|---|---|---|
| Last-second, with three generators' machines | `8e403d59` | 0.25 vCPUs idle | 8,420 | 0 | 17.5 |
| Paused | `8e403d59` | 3.6 vCPUs of steal | 22,157 | 242 | 23.4 |
| Last-second 5101 | New | 3.3 of steal | 20,569 | 0 | 14.5 |
| The same, after replacing that machine | New | 3.0 of steal | 6,464 | 0 | 16.5 |
| Killed | New | 4.9 of steal | 20,841 | 33 | 23.9 |

All five had new builds, so the clients may also be more fragile on a starved machine. One run of 0.4.0 had 2.7 vCPUs of steal and lost nothing, and so did one of the
new build with 3.5, at half the clients a machine. In the third row 9,321 bids still had no verdict 100 s after the close, so only 645 curves could be checked exactly.

Those 9,321 were all of one of the three generators on the starved machine. It never finished downloading the result, and ended by its timeout 89 s after the close, so no node withheld a verdict.
The other two had as many bids outstanding, and got 17,655 `late` verdicts in the 18 s after it had ended. Until then that machine received about 1 MB/s for 2 vCPUs of system time, and its pages opened 11 to 14
connections each, against 2.7 in a valid run. So the clients' reconnections probably kept its tunnel saturated until a third of them stopped. That was not traced.

## The third question

Do arrival certificates end the losses of Last-second with paused and with killed nodes, and is Thursday as fast as before them and before shards?
It needs the same 21 nodes with 2 vCPUs, and at least six generators' machines.

## The third table: arrival certificates

Last-second has seed 5101, and six generators' machines. The same five nodes are killed or paused in every run. Each row is one run, on four sets of machines: one for the first build, one for the second,
one for the next two, and one for the last. No result was held, and all 3,000 curves equalled the plaintext sums in each run. The limit is 8.2 s.

| Build | What it added | Fault | Lost | Set closed | Every bid decided, 50% | Result for 50%, 90%, all | Sent / payload; connections |
|---|---|---|---|---|---|---|---|
| `d4a4b5e5` | Arrival certificates | None | 0 | 8.8 | 15.3 | 17.8, 22.7, 24.8 | 1.15; 2.7 |
| | | Killed | **33** | 22.4 | 34.8 | **45.3,** 45.9, 52.7 | 1.53; **8.9** |
| | | Paused | **48** | 15.2 | 26.9 | **35.8,** 41.8, 42.1 | 1.51; **6.0** |
| `a911f7c6` | Quiet clients after the deadline, one spare connection | None | 0 | 7.5 | 13.4 | 15.4, 20.3, 27.7 | 1.13; 2.0 |
| | | Killed | **228** | 13.4 | 18.9 | 22.3, 23.5, 37.0 | 1.24; 2.3 |
| `dc713d1e` | The kernel's arrival time | None | 0 | 7.7 | 14.5 | 16.6, 22.0, 22.8 | 1.13; 2.2 |
| | | Killed | 0 | 17.2 | 19.2 | 23.5, 24.4, 29.6 | 1.22; 2.6 |
| | | Paused | **1,052** | **39.9** | 20.9 | 42.3, 42.3, 42.3 | 1.32; 3.6 |
| `237ad8e1` | Unannounced bids first, after a node stops | None | 0 | 7.2 | 13.7 | 16.5, 21.5, 22.7 | 1.12; 1.8 |
| | | Killed | **77** | 13.3 | 16.9 | 20.4, 20.4, 23.5 | 1.21; 1.8 |
| | | Paused | **92** | 10.1 | 17.6 | 23.4, 25.4, 29.2 | 1.27; 2.4 |
| `08143ad5` | Two spare connections, time to announce a late read | None | 0 | 6.7 | 12.4 | **14.3,** 19.2, 21.8 | 1.11; 2.3 |
| | | Killed | 0 | 13.1 | 16.3 | **19.2,** 19.2, 24.3 | 1.19; 2.0 |
| | | Paused | **131** | 11.5 | 18.0 | **21.9,** 21.9, 21.9 | 1.24; 1.9 |

Killed nodes lost 0 to 228 bids, and paused ones 48 to 1,052, with no trend. So one run cannot show what a change gained, and a 0 does not show that the loss has ended.
Of the 92, 57 were on a generators' machine with 4 vCPUs of steal. In the last row two such machines had over 2.

| Window with `08143ad5`, median vCPUs of 2 | Workers | API | Peers | Replica | Outside | Steal | Idle | Disk busy | Mbit/s in | Requests/s | Bids/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| No fault, the last 4 s | 0.41 | 0.24 | 0.08 | 0.16 | **0.75** | 0.29 | 0.02 | 4% | 130 | 552 | 2,109 |
| Until the closed set, at 6.7 | 0.44 | 0.10 | 0.23 | 0.14 | **0.70** | 0.33 | 0.00 | 8% | 589 | 713 | 4,130 |
| Until the result, at 19.2 | **0.81** | 0.17 | 0.05 | 0.07 | 0.50 | 0.19 | 0.10 | 4% | 71 | 567 | 9,836 |
| Paused, the last 4 s | 0.39 | 0.29 | 0.06 | 0.15 | **0.73** | 0.33 | 0.01 | 4% | 117 | 916 | 1,468 |
| Until the closed set, at 11.6 | 0.46 | 0.17 | 0.20 | 0.13 | **0.65** | 0.30 | 0.00 | 10% | 346 | 925 | 4,891 |
| Until the result, at 21.9 | **0.79** | 0.18 | 0.04 | 0.07 | 0.42 | 0.17 | 0.30 | 2% | 12 | 691 | 9,124 |

Thursday has seed 5104, and lost nothing. The first two rows ran on the same machines.

| Build | Receipt p50; p99 | Set closed | Result for 50%, 90%, all | Workers in the burst, vCPUs |
|---|---|---|---|---|
| `72666e65`, before certificates and shards | 0.38; 1.00 | 2.3 | 3.7, 3.7, 3.7 | 0.40 |
| `d4a4b5e5` | 0.41; 1.24 | 2.3 | 3.7, 3.8, 4.0 | 0.44 |
| `237ad8e1` | 0.38; 1.19 | 2.3 | 3.6, 3.6, 7.7 | 0.41 |

The result is as fast as before. The p99 may be worse: it was also higher at [a steady 6,500 bids/s](scaling-by-machines.md), but the second table has 1.17 s for an old build. That needs three alternating runs.

### What stands in the way

- **Faults at the peak still lose timely bids, without a hold.** Every one was refused as `late`. Most are the ends of long uploads, of which the start counted. With killed nodes those were in progress at the kill, on links of 1 to 3 Mbit/s.
  With paused nodes, uploads on links of over 30 Mbit/s lost their ends too. No upload was traced, so its nodes and retries are unknown.
- **The first build's clients overloaded the nodes.** With killed nodes, a node answered 355 outcome queries a second in the drain, against 140 without a fault, and accepted connections late for 29 s. Its workers got 0.29 vCPUs.
- **Last-second is at 1.7 times its limit, and the machines are busy** from the spike to the result. The kernel, the tunnel and the host take half of each until the set closes.
- **The last nodes are slower machines.** With `237ad8e1` they spent 17 CPU seconds in their workers against 13 to 16, and were never idle. Thursday's last node spent 68 against 50.
- Marketplace and uneven traffic were not run again.

## The fourth question

With arrival certificates and shards in the code, does Marketplace lose a timely bid without a fault, with paused and slow nodes, or with killed nodes and uneven traffic?
How long do its pages wait for their lanes' results when the generators are not saturated? What limits one machine of 8 vCPUs with Tenfold's roster and lanes?
One machine has a fifth of the cores. The smallest cluster has 21 nodes of 8 vCPUs, and 15 generators' machines for 150,000 pages.

## The fourth table: Marketplace with `528768cd`

One run each, on the same machines. *Paused* is five nodes from 5 s before the close, with two more 300 ms away throughout. *Killed* is five at 2 s before it, in a workload with `--uneven` and seed 8103.
The limit is 3.0 s, for links that carry 41,000 bids/s, and 2.6 s for the uneven workload, whose spike is smaller. No result was held. The generators left their checks to `merge`, and were never saturated.

| Fault | Lost | Receipt p50; p99 | Every bid decided | Every proof checked | Set closed | Result certified | Pages after it: 50%, 99%, all | Sent / payload; connections |
|---|---|---|---|---|---|---|---|---|
| None | 0 | 0.39; 4.4 | 2.6, 2.8, 3.3 | 2.6, 3.3, 5.6 | 2.7 | **4.8,** 5.1, 6.4 | 0.6, 1.2, 2.2 | 1.05; 1.3 |
| Paused | **272** | 0.53; 9.7 | 3.8, 5.3, 5.3 | 3.8, 9.6, 10.1 | 4.0 | 7.9, 10.4, 10.7 | 0.6, **9.9,** 23 | 1.08; 1.8 |
| Killed, uneven | **3,686** | 0.41; 92 | 0.6, 0.6, 0.8 | 0.6, 0.6, 0.8 | 2.3 | 3.3, 3.3, 3.3 | 0.5, **12.4,** 30 | 1.00; 1.4 |

The first two runs had 20,000 exact curves. In the third, 26,104 bids had no verdict when their generators gave up, so 5,513 curves were exact and the others within their bounds.

| Window, median vCPUs of 8 | Workers | API | Peers | Replica | Outside | Steal | Idle | Disk busy | Mbit/s in | Requests/s | Bids/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| No fault, the last 10 s | 3.18 | 0.41 | 0.38 | 0.26 | 1.28 | 0.27 | 2.04 | 10% | **1,313** | 1,580 | 32,216 |
| Until the closed set, at 2.7 | 3.85 | 0.35 | 0.51 | 0.28 | 0.93 | 0.42 | 1.62 | 18% | 1,066 | 3,181 | 58,151 |
| Until the result, at 5.1 | 3.73 | 0.30 | 0.08 | 0.15 | 0.58 | 0.11 | 2.83 | 11% | 315 | 4,923 | |
| Paused, the last 10 s | 3.14 | 0.52 | 0.38 | 0.30 | 1.34 | 0.19 | 1.88 | 10% | **1,314** | 2,072 | 30,415 |
| Until the closed set, at 4.0 | 2.77 | 0.47 | 0.40 | 0.24 | 0.98 | 0.35 | 2.76 | 16% | 784 | 5,070 | 45,994 |
| Until the result, at 10.4 | 1.72 | 0.50 | 0.06 | 0.11 | 0.75 | 0.08 | **4.65** | 10% | 87 | 4,030 | |

- **Without a fault the result is at 1.6 times its limit,** 2.2 s after the median node's last proof. The spike waits for the links, with a quarter of each machine idle. The last node lost 2.4 vCPUs to its host.
- **The pages' 18 s of the second table were the generators'.** Each of their processes downloaded the whole result and checked 3,000,000 rows while the others' pages still waited.
- **With faults, the pages of the failed nodes wait 10 to 30 s,** equally on every generators' machine, while the nodes are idle.
- **With paused nodes the result waited for the 14th node's proofs,** at 6.4 s. I first took the idle time for a wait on a paused combiner. The two distant nodes were last, with a third of their machines idle.
- **The 272 were the ends of seven uploads** of 82 to 259 bids, which began 1.4 to 2.2 s before the close on links of 7 to 36 Mbit/s.
- **The 3,686 were all of brokers,** most of whom filled uplinks of 1 to 4 Mbit/s for a minute or more. Their bids got about 90% of the link, and *timely* assumes all of it. No other carrier lost a bid to the kill.
  After the close those brokers went on uploading, only to be refused. Their queues are also the p99 of 92 s.

| Steady for 30 s, with 400,000 carriers in the roster and 30,000 lanes | Lost | p50; p99 | Result | Workers | Outside | Idle | Mbit/s in; out |
|---|---|---|---|---|---|---|---|
| 35,000 bids/s | 0 | 0.42; **0.81** | 3.5 | 2.72 | 1.25 | 2.90 | 1,243; 1,425 |
| 40,000 | **316** | 0.47; 1.31 | 3.3 | 3.29 | 1.31 | 1.77 | **1,421;** 1,557 |

The tunnel carries about 1,450 Mbit/s, so the bytes of a bid limit this machine. The 316 were the end of one upload of 539 bids, which began 1,427 ms before the close on 37 Mbit/s and needed 427 ms.

## The fifth question

Which requests does an upload make when it loses its end under paused or killed nodes? Is Thursday's p99 worse than 0.4.0's on the same machines? How long do its declarations take, and its result after a split?
These are figures of 21 nodes with 2 vCPUs, and six generators' machines.

## The fifth table: `38ee1a20` on 2 vCPUs

One run each, on the same machines, with the seeds of the third table. The two slow nodes were now slowed only from 5 s before the close. The split divides the nodes 11 to 10, from 120 s before the close to 10 s after it. Every curve was exact, and no result was held.

| Round | Lost | Receipt p50; p99 | Every bid decided | Set closed | Result certified | Limit | Sent / payload; connections |
|---|---|---|---|---|---|---|---|
| Last-second, paused | **150** | 0.52; 24 | 17.1, 23.4, 24.1 | 8.7 | 25.8, 25.8, 29.2 | 8.2 | 1.25; 2.1 |
| Last-second, killed | **77** | 0.57; 26 | 18.3, 22.6, 22.8 | 17.1 | 24.5, 24.6, 28.5 | 8.2 | 1.20; 1.9 |
| Thursday | 0 | 0.40; **1.02** | 0.5, 0.5, 0.5 | 2.3 | 4.0, 4.0, 4.1 | 2.6 | 1.05; 1.1 |
| Thursday with 0.4.0 | 0 | 0.38; **1.16** | 0.6, 0.6, 0.8 | 2.3 | 6.3, 6.3, 6.7 | 2.6 | 1.05; 1.1 |
| Thursday, split | **2,937,** see below | 82; 135 | 45.8, 50.8, 57.5 | 33.2 | 51.8, 60.3, 69.1 | | 1.80; 5.0 |

- **Thursday's p99 is not a regression.** On these machines 0.4.0 had the worse one. It follows the slowest hosts: node 17 had no idle time in the burst, and the median node a third.
- **The traces explained the losses.** The 150 were two uploads to a slowed node, where TCP's slow start needs five round trips. The 77 were three uploads on about 2 Mbit/s that were in progress at the kill.
  They also showed that `testnet init` had marked every node as behind a proxy, so that the clients of all earlier runs on separate machines staged their requests.
- **The result came 42 s after the heal.** Until the set closed, the workers had 0.3 vCPUs while a node answered 420 outcome queries a second. Then the nodes verified 12,700 bids a second.
  All 2,937 were lost on two generators' machines whose hosts withheld 3.4 and 4.6 vCPUs near the close, and 19 verdicts came 14 s after the result. The clients' queries and five connections a page had made that load.
- Thursday's 753,536 declarations took 38 s, and concluding 6.8 s. The workers were reading the bids back from disk while the declarations arrived.
- Three runs never started, which cost 8 core-hours. My script restarted each node without waiting for the others to stop, so empty nodes learned the previous run's blocks and waited for batches that nobody had.

## The sixth question

Does the rewritten delivery end the losses of Last-second and Marketplace under faults, and do pages now leave a failed node in time? What are Thursday's result, its declarations and the sustained rates with all changes?
That needs the clusters of the fourth and fifth questions again, one after the other.

## The sixth table: `5717b4df`

One run each, with the seeds and faults of the fifth table. The hosts were noisier than before: in every run on 2 vCPUs, some generators' machine lost over 4 vCPUs for a second. No result was held, and no node logged a late read.
Every curve was exact, except in the two invalid runs, where a generators' machine wrote no output and only bounds could be checked.

| Round | Lost | Receipt p50; p99 | Every bid decided | Set closed | Result certified | Limit | Pages: 50%, 99% | Sent / payload; connections |
|---|---|---|---|---|---|---|---|---|
| Last-second | 0 | 0.60; 14 | 11.7, 13.2, 13.5 | 5.2 | **15.1,** 18.8, 21.5 | 8.2 | 0.7, 2.9 | 1.10; 1.6 |
| Paused | **21** | 0.64; 19 | 15.5, 18.2, 18.5 | 9.2 | 20.2, 21.2, 21.3 | 8.2 | 0.7, 1.7 | 1.22; 1.9 |
| Killed | 0 | 0.54; 20 | 14.4, 16.3, 16.4 | 7.3 | 18.5, 19.4, 19.5 | 8.2 | 0.6, 1.3 | 1.15; 1.7 |
| With a spike of 328,000, **invalid** | 0 on five of six machines | 13; 29 | | 13.0 | 31.0, 32.1, 39.3 | 21.1 | 0.3, 2.3 | |
| Thursday | 0 | 0.43; 1.13 | 0.5, 0.6, 0.8 | 2.4 | **3.4,** 3.5, 3.7 | 2.6 | 0.5, 0.9 | 1.05; 1.1 |
| 4,700 bids/s for 30 s with 40,000 pages, paused | 0 | 0.44; 4.1 | 1.0, 1.3, 1.5 | 2.5 | 4.3, 4.4, 10.6 | 2.6 | 0.9, 4.3 | 1.09; 1.6 |
| 7,000 bids/s for 30 s | 0 | 0.50; 1.49 | 0.4, 0.4, 0.7 | 2.3 | 3.1, 3.1, 13.9 | 2.6 | 0.2, 2.2 | 1.05; 1.7 |
| Marketplace, paused, **partly invalid** | **62** on 11 of 12 machines | 0.59; 20 | About 14 | 14.3 | **21.5,** 24.6, 25.4 | 3.0 | 1.0, 3.6 | 2.0 connections |
| Marketplace, killed | 0 | 0.56; 8.7 | 6.3, 7.5, 7.5 | 6.5 | 10.0, 11.6, 13.7 | 3.0 | 1.1, 2.9 | 1.08; 1.7 |

| Window, median vCPUs | Workers | API | Peers | Replica | Outside | Steal | Idle | Disk busy | Mbit/s in | Requests/s | Bids/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Last-second, the last 4 s, of 2 | 0.61 | 0.22 | 0.08 | 0.14 | 0.55 | 0.29 | 0.03 | 5% | 170 | 592 | 2,957 |
| Until the closed set, at 5.2 | 0.51 | 0.09 | 0.23 | 0.12 | **0.62** | 0.33 | 0.01 | 7% | 697 | 419 | 4,791 |
| Until the result, at 18.8 | **0.93** | 0.12 | 0.05 | 0.07 | 0.31 | 0.15 | 0.29 | 4% | 75 | 604 | 8,925 |
| Thursday, the last 120 s | 0.45 | 0.09 | 0.09 | 0.10 | 0.35 | 0.22 | 0.65 | 5% | 138 | 182 | 4,712 |
| Until the closed set, at 2.4 | 0.51 | 0.09 | 0.02 | 0.04 | 0.18 | 0.05 | **0.99** | 1% | 11 | 480 | 463 |
| Until the result, at 3.5 | 0.56 | 0.04 | 0.05 | 0.10 | 0.26 | 0.08 | 0.84 | 5% | 65 | 1,168 | |
| 7,000 bids/s, the last 25 s | 0.70 | 0.10 | 0.11 | 0.12 | 0.46 | 0.16 | 0.25 | 4% | 200 | 156 | 6,966 |
| Marketplace, paused, the last 10 s, of 8 | **4.20** | 0.51 | 0.43 | 0.26 | 1.10 | 0.65 | 0.79 | 15% | 1,176 | 1,817 | 22,944 |
| Until the closed set, at 14.3 | 1.35 | 0.55 | 0.25 | 0.18 | 0.93 | 1.19 | **3.37** | 13% | 335 | 2,794 | 17,519 |
| Until the result, at 24.6 | 2.29 | 0.47 | 0.07 | 0.15 | 0.64 | 0.60 | **3.44** | 20% | 55 | 3,103 | |
| Marketplace, killed, the last 10 s | **4.26** | 0.49 | 0.43 | 0.27 | 1.09 | 0.72 | 0.46 | 16% | 1,215 | 1,371 | 29,979 |
| Until the closed set, at 6.5 | 3.16 | 0.71 | 0.40 | 0.23 | 1.02 | 0.92 | 1.31 | 18% | 718 | 5,031 | 30,677 |
| Until the result, at 11.6 | 3.49 | 0.59 | 0.10 | 0.17 | 0.72 | 0.75 | 1.96 | 23% | 106 | 4,621 | |

### What stands in the way

- **Thursday is at 1.3 times its limit, and Last-second at 1.8.** Last-second's machines are busy from the spike until their result, and the tunnel, the kernel and the host take almost half until the set closes.
- **The last nodes are slower machines.** In Last-second their hosts withheld 0.7 of the 2 vCPUs, against 0.2, and on Thursday 0.9. They were never idle, and had no more requests.
- **The 21 were the ends of two uploads** on about 2 Mbit/s, on a generators' machine that had lost 4.9 vCPUs; the generators' p99 lag was 0.6 s in that run. So the run neither shows a loss of the client's nor excludes one.
- **10,000 bids/s on 2 vCPUs is out of reach.** At 7,000 the median machine has 0.25 vCPUs left. Twelve entry nodes had a p99 of about 1 s or less, and the slowest 2.1 s; the slowest 2% of the bids waited 0.8 s for their entry node's execution.
- **Thursday's 753,491 declarations took 25 s,** against a target of 15, although they started 30 s after the close. Concluding took 8.8 s.
- **The doubled spike did not find the point at which bids are lost.** One generators' machine had lost 4 to 5 vCPUs since before the spike and wrote no output, so the nodes got 498,000 of the 564,000 bids. The other five machines lost none.
- **The paused Marketplace took 21.5 s, against 7.9 s in the fourth table.** At least three of the 14 undisturbed nodes lost 1.2 to 2.3 vCPUs to their hosts, and one was 230,000 proofs behind at the close.
  In the next 8 s the nodes decided only 7,000 bids a second, most with empty queues. By the closed set the two slowed nodes were 150,000 bids behind, with nothing to verify. So the quorum probably waited for batches to reach the slowed nodes; that was not traced.
  The 62 were the ends of three uploads, two of them on 1.1 Mbit/s.
- **Marketplace's workers took about 140 µs an accepted bid, against 99 in the fourth table.** These were other and busier hosts, on which the generators also encrypted 15% more slowly, and Thursday's workers cost what they did before.
  A regression on 8 vCPUs is not excluded, and needs the two builds on the same machines.
- Pages now leave a failed node: their 99% is 2.9 to 3.6 s, against 10 to 12. The last ones, at 20 and 29 s, were not traced.
- Not run with this build: the split, uneven traffic, the whole of Thursday with faults, Marketplace without a fault, and the sustained rate on 8 vCPUs.

## The seventh question

Is the paused Marketplace slower with `c445cae2` than with `528768cd`, or were the hosts? The sixth table's run also slowed its two nodes only from 5 s before the close, and the fourth's throughout.
The two builds must alternate on the same 21 nodes of 8 vCPUs with the same faults, beside generators' machines that do not starve. The round's last 60 s have its whole burst, so the rest is omitted, and all 150,000 pages stay.

## The seventh table: no regression

One run each, of 1,623,758 bids, with the brief's faults. Both had the clients of `c445cae2`. The old nodes had their own test configuration, which claims a proxy, as in the fourth table.
I rented 21 generators' machines, ran a load of 4 s on all machines at once, and gave back the six whose hosts withheld over 3 vCPUs. No generator then fell behind: their p99 lag was 30 ms. The nodes' machines were not selected.

| Nodes | Lost | Set closed | Result | Workers, µs a verified bid: least, median, most | Median steal, vCPUs |
|---|---|---|---|---|---|
| `528768cd` | Unknown | **47.7** | I stopped it at 48 | 102, 117, 217 | 0.8 |
| `c445cae2`, logging each receipt's path | **24** | 12.3 | **20.4,** 20.5, 21.2 | 106, 127, 213 | 1.3 |

- **The cost of a bid follows the host.** It is taken from 40 to 8 s before the close. The two nodes without steal in both runs took 113 and 115 µs with the old build, and 106 and 118 with the new. The profiles have the same functions on top.
- **The fault had changed, not the code.** A node that is slow throughout has learned its round trip. One that is slowed in the burst almost stops receiving batches, in both builds:

| Seconds after the close | −6 | −4 | −2 | 0 | 2 | 4 | 6 | 8 | 10 | 12 | 14 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Mbit/s from the median peer to a slowed node, `c445cae2` | 57 | 55 | 28 | 7 | 4 | 4 | 6 | 10 | 19 | 35 | 66 |
| `528768cd` | 61 | 49 | 25 | 8 | 4 | 4 | 5 | 6 | 10 | 15 | 23 |

I suspected TCP. But `ss` showed congestion windows of over 5 MB and no unsent bytes, and the node had nothing to verify. So the limit was [the replication's own window](replication-by-credit.md).
With five nodes paused, the quorum needs a slowed one as soon as another lags, and at least three did, by 140,000 to 520,000 proofs at the close. From 2 s before the close until 10 s after it, the nodes decided 10,600 bids a second.

The 24 bids were the ends of two uploads. One went to a slowed node and stayed there. The other, on 1.1 Mbit/s, left a paused node after 0.47 s, and still ended after the close.

## The eighth question

Does a node that probes a longer round trip keep receiving batches when it is slowed in Marketplace's burst? On 2 vCPUs, does Last-second still lose bids under faults beside generators that do not starve,
and what do smaller receipts gain in Thursday's declarations? That needs the seventh question's cluster for one run, and then the fifth's.

## The eighth table: `0c5d6a0d`

One run each, with the seeds of the third table. **These hosts were faster:** Thursday's workers took 0.29 vCPUs against 0.45, with unchanged verification. Their processors were of family 26, and the earlier ones' family was not recorded. So a gain over the sixth table is not all the code's.
The generators' machines were selected as before, and their p99 lag was at most 20 ms. No result was held, and every curve was exact. The limit still assumes 13,000 bids/s, which these nodes exceed.

| Round | Lost | Receipt p50; p99 | Every bid decided | Set closed | Result certified | Limit | Pages: 50%, 99% | Sent / payload; connections |
|---|---|---|---|---|---|---|---|---|
| Thursday | 0 | 0.37; **2.2** | 0.4, 0.6, 0.6 | 2.3 | **3.2,** 3.2, 3.6 | 2.6 | 0.5, 0.8 | 1.05; 1.1 |
| Paused | 0 | 0.36; 2.7 | 0.8, 0.8, 1.0 | 2.4 | 3.9, 3.9, 4.0 | 2.6 | 0.6, 2.6 | 1.06; 1.5 |
| Split until 10 s after the close | 0 | 68; 133 | 34.4, 35.4, 35.6 | 28.0 | 37.0, 38.3, 42.4 | | 0.5, 2.3 | 1.63; 3.0 |
| Last-second | 0 | 0.46; 8.3 | 7.4, 7.6, 7.7 | 4.2 | **8.7,** 9.4, over 17 | 8.2 | 0.3, 2.2 | 1.08; 1.5 |
| Paused | 0 | 0.43; 12 | 8.8, 10.8, 11.0 | 6.6 | 12.4, 12.4, 15.5 | 8.2 | 0.6, 2.6 | 1.18; 1.9 |
| Killed | 0 | 0.44; 14 | 8.4, 10.7, 10.9 | 8.0 | 11.9, 11.9, 12.7 | 8.2 | 0.3, 0.8 | 1.12; 1.6 |
| 8,000 bids/s for 30 s | 0 | 0.40; **0.73** | 0.5, 0.5, 0.5 | 2.3 | 2.7, 2.8, 2.8 | 2.6 | 0.2, 0.3 | 1.04; 1.3 |
| 10,000 | 0 | 0.45; 1.89 | 0.5, 0.5, 0.5 | 2.3 | 2.8, 2.8, 5.7 | 2.6 | 0.2, 2.1 | 1.05; 1.5 |
| Marketplace's last 60 s, paused, on 8 vCPUs | **106** | 0.50; 7.5 | 4.2, 6.0, 6.7 | **25.8** | 28.0, 28.0, 28.6 | 3.0 | 0.8, 1.7 | 1.09; 1.8 |

| Window, median vCPUs of 2 | Workers | API | Peers | Replica | Outside | Steal | Idle | Disk busy | Mbit/s in | Requests/s | Bids/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Thursday, the last 120 s | 0.29 | 0.09 | 0.07 | 0.10 | 0.36 | 0.07 | **0.91** | 3% | 138 | 181 | 4,708 |
| Until the closed set, at 2.3 | 0.30 | 0.07 | 0.02 | 0.04 | 0.19 | 0.02 | **1.36** | 1% | 19 | 755 | 568 |
| Until the result, at 3.2 | 0.47 | 0.04 | 0.04 | 0.08 | 0.22 | 0.02 | **1.07** | 4% | 61 | 1,508 | |
| The declarations' first 10 s | 0.52 | 0.23 | 0.15 | 0.22 | **0.55** | 0.23 | 0.06 | 7% | 253 | 1,460 | |
| Their next 7 s | **0.82** | 0.08 | 0.14 | 0.20 | 0.40 | 0.17 | 0.05 | 5% | 151 | 414 | |
| Last-second, the last 4 s | 0.58 | 0.19 | 0.09 | 0.15 | **0.62** | 0.27 | 0.05 | 7% | 253 | 600 | 5,425 |
| Until the closed set, at 4.2 | 0.52 | 0.08 | 0.20 | 0.14 | **0.65** | 0.32 | 0.02 | 7% | 816 | 533 | 7,800 |
| Until the result, at 9.4 | **1.10** | 0.10 | 0.03 | 0.07 | 0.26 | 0.13 | 0.19 | 3% | 23 | 809 | 19,888 |
| 10,000 bids/s, the last 25 s | **0.62** | 0.11 | 0.11 | 0.12 | 0.52 | 0.11 | 0.37 | 4% | 289 | 228 | 10,040 |

- **Thursday is at 1.2 times its limit,** and waits for the grace and for messages. **Last-second is busy** from its spike until its result.
- **The last nodes are slower machines.** In Last-second the last one lost 0.86 of its 2 vCPUs to its host, against 0.28, and had fewer requests. I stopped it before it had the result.
- **Thursday's p99 is 0.88 s over the whole round, and 2.2 s in the worst 10 s.** One node lost 0.9 to 1.3 vCPUs for 140 s, and the raw latencies were highest in the 10 s in which it lost most. That run did not log the receipts' paths.
- Thursday's 753,509 declarations took 18.0 s, and concluding 8.2 s. The opening took 4.2 s.
- **The slowed nodes of Marketplace now keep 36 to 57 Mbit/s from each peer,** and every bid was decided after 4 s instead of 12. That exposed [a timeout of the drain](bug-superseded-readmission-holds-the-drain.md): the machines were idle for 20 s.
- **The 106 were the ends of three uploads** of 150 to 182 bids. Two were at a slowed node, one of them from a generators' machine with 5 vCPUs of steal. The third went to a paused node, and then asked two more paused ones.

## The ninth table: the released code

One run each of `05bf824d`, on 21 of the machines of [Tenfold's last run](scaling-by-machines.md#tenfold-with-e082d41c), whose table is there. The last row has `e082d41c`. The 16 generators' machines had a p99 lag of 10 ms.
No result was held, and every curve was exact. The limit is 3.0 s: the links carry 41,000 bids/s, so the spike's queue ends 2.4 s after the close, and messages take 0.6 s. For the last row it is 2.6 s.

| Round | Lost | Receipt p50; p99 | Every bid decided | Every proof checked | Set closed | Result certified | Pages: 50%, 99%, all | Sent / payload; connections |
|---|---|---|---|---|---|---|---|---|
| Marketplace, paused | **8** | 0.39; 6.4 | 3.4, 4.4, 5.2 | 3.4, 8.4, 10.1 | 3.9 | **6.0,** 9.0, 10.6 | 0.7, 3.2, 33 | 1.08; 1.8 |
| Its last 60 s | 0 | 0.43; 3.9 | 2.0, 2.5, 2.5 | 2.0, 3.0, 4.7 | 2.4 | **3.9,** 4.1, 5.3 | 0.8, 1.9, 2.1 | 1.05; 1.2 |
| Paused | 0 | 0.42; 5.5 | 2.9, 3.9, 3.9 | 2.9, 9.4, 13.1 | 3.2 | 4.9, 9.9, 13.7 | 0.7, 3.2, **never** | 1.09; 1.8 |
| Killed | 0 | 0.43; 4.8 | 6.0, 6.0, 6.1 | 6.0, 6.0, 6.1 | 6.2 | 7.7, 7.7, 7.8 | 0.7, 1.2, 23 | 1.06; 1.4 |
| 40,000 bids/s for 30 s | 0 | 0.49; 1.18 | 0.5, 0.5, 0.5 | 0.5, 0.5, 0.5 | 2.3 | 3.3, 3.3, 3.4 | 0.5, 0.8, 0.9 | 1.04; 1.4 |

| Window, median vCPUs of 8 | Workers | API | Peers | Replica | Outside | Steal | Idle | Disk busy | Mbit/s in | Requests/s | Bids/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| No fault, the last 10 s | 3.20 | 0.41 | 0.34 | 0.25 | 1.30 | 0.19 | 2.06 | 10% | **1,370** | 1,379 | 33,525 |
| Until the closed set, at 2.4 | **4.06** | 0.37 | 0.40 | 0.26 | 1.00 | 0.42 | 1.13 | 12% | 1,188 | 2,999 | 61,175 |
| Until the result, at 4.0 | 3.50 | 0.13 | 0.10 | 0.19 | 0.50 | 0.12 | 3.21 | 14% | 294 | 2,241 | |
| The whole paused round, the last 10 s | 3.08 | 0.47 | 0.34 | 0.26 | 1.32 | 0.18 | 2.18 | 9% | **1,313** | 1,843 | 29,496 |
| Until the closed set, at 3.9 | 2.68 | 0.58 | 0.32 | 0.24 | 1.20 | 0.35 | 2.43 | 11% | 843 | 4,398 | 47,263 |
| Until the result, at 9.0 | **3.86** | 0.67 | 0.06 | 0.18 | 0.97 | 0.24 | 1.75 | 31% | 108 | 6,365 | |
| 40,000 bids/s, the last 25 s | 3.35 | 0.39 | 0.36 | 0.23 | 1.29 | 0.41 | 1.86 | 10% | **1,416** | 822 | 40,042 |

- **Marketplace is at 1.3 times its limit, and at 1.6 to 2.0 with paused nodes.** The spike waits for the links. The drain did not time out again, but whether these two runs had such a readmission was not checked.
- **The last nodes** were the two slowed ones, which fetch the spike over 300 ms with three vCPUs idle. Without a fault, the last one lost 2.7 vCPUs to its host.
- **One run broke the timing of P2.** 24 bids, none of them timely, got their refusals 19 s after the close. I did not trace them. A slowed node had its result only after 13.7 s.
- **A few pages are slow after a fault:** 7 to 198 of 150,000 needed over 5 s, and one had no result when its generator ended. That is not traced either.

## The targets, and what stands in the way

Each figure is one run on separate machines, unless stated. `0c5d6a0d`, `e082d41c` and `05bf824d` ran on fast hosts. The sixth table's took half as long again for Thursday's proofs, so the rows for 2 vCPUs are met with less margin there, or not at all.

| Target | Measured | Build | What stands in the way, if it is missed |
|---|---|---|---|
| Thursday's result within 3.5 s; 4.5 s with paused nodes | 3.2; 3.9 s | `0c5d6a0d` | |
| Thursday no slower than 0.4.0, whose p99 was 0.99 and 1.16 s | **2.2 s** in the worst 10 s | `0c5d6a0d` | One host withheld half of a node, and [a bid waits for its entry node](receipt-tail.md). The same machines had 0.73 s at 8,000 bids/s. Side by side, `38ee1a20` had 1.02 s and 0.4.0 1.16. |
| Marketplace's result within 2.5 s of the last proof | 2.0 s | `05bf824d` | |
| 99% of its pages within 3 s more | 1.9 s; **3.2 s** with paused nodes | `05bf824d` | Both paused runs had 3.0 to 3.4 s on every generators' machine, and the killed one 1.2 s. So it is probably the timeout at a silent node. |
| 10,000 bids/s on 2 vCPUs, with a p99 under 1 s | **8,000.** At 10,000 the p99 is 1.89 s. | `0c5d6a0d` | The median machine has 0.37 vCPUs idle at 10,000, and the three busiest under 0.07. The kernel, the tunnel and the host take 0.63, as much as the workers. |
| 40,000 bids/s on 8 vCPUs | None lost, but a p99 of **1.18 s.** 35,000 had 0.81 s. | `e082d41c`; `528768cd` | The link: 1,416 Mbit/s in and 1,504 out, of about 1,450, with 1.9 vCPUs idle. |
| The result within 35 s of a split's end | 27 s, and none lost | `0c5d6a0d` | |
| Thursday's declarations within 15 s | **18.0 s** | `0c5d6a0d` | Both vCPUs are busy throughout. The workers get 0.5 to 0.8, and a node answers six queries a submission. [Their costs](compact-receipts.md) |
| Tenfold: none lost, p99 under 1 s, result within 8 s, audit | 0; 0.74 s; 4.0 s; passed | `e082d41c` | |
| Its opening within 6 s, declarations 90 s, conclusion 20 s | 4.2; 18.4; 18.6 s | `e082d41c` | The opening excludes about 1 s for reading the sheets. |
| No replica step over 50 ms | **Up to 233 ms** | `e082d41c` | 1,273 of the 1,279 longer steps were the shards', during the declarations. Which function takes that time was not profiled. |
| A faulty combiner costs at most 3 s | With two slow ones, 2.0, 2.0 and **4.3 s** from the closed set; under 1.3 s with dead or lying ones | Seven local nodes | [Two timeouts in a row](shares-from-bases.md#faulty-combiners) |
| Four machines sustain 150,000 bids/s with a p99 under 1 s | 152,000, at **1.99 s** | `0a828969` | The median machine is a third idle, and some hosts withheld 2.7 to 3.5 vCPUs. It was not repeated. |
| They sustain 3.2 times the rate of one | **2.8** on 2 vCPUs, at a p99 of 1.6 s | `d4a4b5e5` | The coordinator's machine had 0.08 vCPUs idle. Pages have since moved off it, and the ratio was not measured again. The 35,000 and 152,000 differ in their p99 and bid size. |
| Toward 240,000 bids/s | **195,000** | `0a828969` | [Four links end at 204,000.](scaling-by-machines.md#what-stops-four-machines) |
| 14 firms each lose a machine | None lost | `0a828969` | |
| Last-second loses none, with results within 15 s, or 23 s with faults | 0, 0, 0; 8.7, 12.4, 11.9 s | `0c5d6a0d` | |
| Marketplace likewise, within 9 s, or 17 s | 0 and 3.9 s; killed, 0 and 7.7 s; paused, **8** and 0 in two runs, 6.0 and 4.9 s | `05bf824d` | The upload needed 1,194 ms, and had 54 ms to spare. It began 90 ms late, and left a paused node after 358 ms. Two earlier builds lost 24 and 106, also at slowed nodes. [A check of the entry node](entry-check.md) was left out. |
| At most 1.2 times the payload and 2 connections; 1.5 and 3 with faults | 1.08 and 1.5; 1.18 and 1.9 | Both of those | |
| A local burst of 120,000 and of 240,000 loses none, three times | 0, 0, 0; and **3,610, 2,619, 4,752** | `05bf824d` | 240,000 is [at the limit](last-second-burst.md) of four nodes with two cores. Alternating with these runs on one EPYC machine, `c445cae2` lost 15,102, 16,587 and 4,622. On a Xeon it had lost 0, 0 and 59. |
| Beyond that the round is held | Held at 11,674 and 26,553 lost; **not** at 2,870 | Four local nodes | [A hold needs evidence at most nodes.](overrun-hold.md) The threshold was halved afterwards. The local bursts above had the hold disabled, and the 8 were not held. |
| A flood loses no valid bid of pooled clients | [None lost](pooled-flood.md) | `8e403d59` | Not repeated with the rewritten delivery. |
| The delivery code has at most 1,907 lines | **2,691** | `05bf824d` | [Each remaining rule saves bids in some case.](delivery-machine.md#what-stands-in-the-way) |
