# A service for many carriers

## The problem

In three synthetic weeks, carriers that did not return to claim left 150 loads short, and a broker needed one process for each carrier.
The target: one process gets the receipts for 1,000 carriers' 20 prepared bids each within 5 s, and a kill at any time loses and repeats nothing.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to share the commands' logic | Each job calls the commands' blocking steps, with one pooled client, one watcher and one cached result | A second, asynchronous claim and recovery: about 800 lines with many subtle fixes, written twice |
| What a crash in a `PUT` leaves | One file has the offers and the send time, and the book is only their encryption | Two files. In either order, a crash sends old prices at the new time or new prices at the old time. |
| A `prepare` in a scheduled directory | It removes the schedule, and says so | Sending its bids contradicts its "not sent". Sending the old ones ignores it. |
| Events | One log for each round. An event is a whole state, and the log takes each distinct one once, so a repeated step repairs a missing event. | One log for all rounds needs retention and a scan at each start. Events in memory lose their ids. |
| Waiting for notices | One poll of the exchange's public statement | A poll for each carrier, for days |

## Where the time goes

`examples/week.py --carriers 1000 --lanes 3000 --early-percent 0`, release build, carrier directories on ext4. Four nodes at 30 to 80 ms and the service shared 3 cores,
on a machine with a load average of 130 to 320, so the CPU times say more than the wall times. Times run from the scheduled send time to the `bids` event.

| Version | Half, 90%, all (s) | Service CPU, user + system (s) | Nodes' CPU (s) | Peak memory (MB) | Threads |
|---|---|---|---|---|---|
| A thread for each sending carrier | 6.7, 8.0, 8.1 | 1.5 + 6.8 | 9.5 | 4,557 | 1,010 |
| The same without huge pages | 5.2, 6.1, 6.2 | 2.1 + 2.5 | 8.5 | 1,165 | |
| The same, with the quiet client | 5.6, 6.7, 6.8 and 5.1, 5.8, 5.9 | 2.4 + 2.8 and 2.2 + 2.6 | 9.8 and 11.1 | 1,137 and 1,082 | 1,010 |
| Verdicts awaited without a thread; 64 steps at once | 4.0, 4.6, 4.7 and 4.3, 4.8, 4.9 | 1.7 + 1.5 and 2.1 + 1.5 | 9.0 and 9.8 | 572 and 525 | 260 and 239 |
| Transfers outside the job's lock, at a load of 7 to 9 | 3.7, 4.4, 4.5 and 4.6, 5.3, 5.5 | 1.7 + 1.2 and 1.9 + 1.6 | 9.6 and 11.5 | 358 and 345 | 129 and 115 |

The third and fourth rows ran alternately, twice each. The limit on these cores is the nodes' 9 to 11.5 s divided by 3, or 3 to 3.8 s.
One more run of the second row, under a profiler that failed to attach and 2 s after a restart, took 15.6 s.

- **Wrong guess:** three syncs for each saved book would dominate. A sync took 1 to 8 ms, and there was no I/O pressure. The cost was page faults: mimalloc gives each thread its own pages, and with huge pages that was 4 MB a carrier.
- A fixed pool would let 64 stalled carriers block all others. So a step gives up its permit after 100 ms, and keeps its thread. The first test of that passed without the timeout, because its pipe was refused instead of read. It now checks that 70 carriers are stalled.
- **With 21 nodes the target is not shown.** They ran with TLS on 16 cores, of which they got about 4 at a load of 160 to 450. They needed 57, 92 and 78 CPU seconds, and the last receipt came after 14.7, 25.7 and 22.3 s.
  The service used 6 to 7 CPU seconds, on other cores. The first run had the third row's version, and the others the fourth's. Whether load or the faster upload raised the nodes' cost is not known.
- **On a quiet machine of 32 cores it is missed too,** with 21 nodes and TLS: 6.35, 6.09 and 6.38 s. I suspected the disk, but with the nodes' directories in memory it took 6.41, 5.78 and 5.62 s.
  No core was idle for 5 s, which is about 160 CPU seconds, or 0.38 ms for a bid at each node. The processes were not profiled.
- Claims still take a thread each: 6 to 7 s for 1,000 carriers, of which 8 to 10 CPU seconds in user mode, and 1.1 GB. Checking the awards takes 3 to 4 s and 1.7 GB.
- A round of that size writes 76 MB of events with 21 nodes, mostly receipts.

## A carrier's own earlier bids

The first job held its carrier's lock until a transfer ended. A model's review found that without a quorum this released the carrier's next bids up to 34 s late.
Cancelling the transfer would let a stream of requests starve every upload. So a transfer now runs by itself, and shares the directory's lock with requests.
A later release covers all undecided bids, and replaces the earlier transfer as the source of verdicts, since a refusal is signed for one submission.

## Large sheets

Rayon finishes one call's work before it takes another's, so proofs go in chunks of 64 for each thread. In one run on 3 cores, a `PUT` of 10,000 bids took 10.4 s.
Another carrier's `PUT` of 20 took 0.1 s alone, and 0.2 to 0.4 s beside it. The version without chunks was not measured.
