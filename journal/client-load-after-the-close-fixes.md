# The clients' load after the fixes of the close

The checks of holders, the rate probe and leaving isolated nodes all add requests, and retries once collapsed the network. So overloads were run before and after.

## Simulator

Ten nodes and 150 carriers that each stand for 130, as in `create_crowd`; the sums of seeds 11 to 13. Faults start 6 s before the close.
Each cell has the counted bids, the bytes sent over the payload, and the connections per client.

| Overload | `08fd9ab` | After |
|---|---|---|
| Slow workers | 4,463; 1.10; 3.69 | 4,463; 1.10; 3.63 |
| Links of 100 kB/s, and half the bids | 2,183; 1.15; 3.44 | **2,168**; 1.15; 3.32 |
| Slow workers, and three times the API cost | 4,062; 1.28; 8.59 | 4,063; 1.23; 8.64 |
| Slow workers, and 3 nodes paused | 4,463; 1.26; 3.71 | 4,463; 1.25; 3.69 |
| Slow workers, and a 7/3 split | 4,443; 1.27; 3.50 | 4,463; 1.25; 3.82 |
| Slow workers, and a 5/5 split | 4,463; 1.27; 4.20 | 4,463; 1.26; 4.26 |
| Slow workers, and a restart of all | 4,393; 2.26; 9.87 | **4,333**; 1.95; 10.70 |

Two rows are worse. On the full links, every lost bid was sent in the last 0.52 s. After the restart, handshakes saturate the API, and nodes read
uploads seconds late; why six more carriers lost is not known. Copying without asking in the last second, once six nodes are silent, changed nothing there and was dropped.

The 7/3 split first counted 4,423. A client confirmed `missing` for 0.3 s although the holder was isolated, and no longer does.

## Node processes

21 nodes with a verification backlog, 2,650 bids, and five paused and two slow nodes from 6 s before the close. The builds ran alternately,
on a machine whose load average varied between 100 and 300.

| Run | `08fd9ab` | After |
|---|---|---|
| 1 | 2,540; 1.54; 5.02 | 2,650; 1.58; 5.45 |
| 2 | 2,643; 1.40; 2.95 | 2,650; 1.32; 2.13 |

## A split without any quorum

With 5,400 bids on links of 10 Mbit/s and a 5/5/5/6 split from 3 s before the close, `08fd9ab` had 3.7 connections a page and sent 1.44 times the payload. The new client has 11.4 and 1.81. Neither lost a bid.
Every node is then isolated, and a client [leaves isolated nodes](bug-client-stays-at-isolated-nodes.md) until it has tried 14. With fewer it could miss the 8 that are connected, so this cost stays.
