# The first promise check with shards

**Problem.** Shards, machines of one firm, arrival certificates, combiners and units were new, and only their authors had tested them.
A model that wrote none of them listed their promises, recorded what real clients sent and got back under faults, and checked the record with its own scripts.

**Result.** No receipt was lost, and no total was wrong. No result came before the end of the grace period. No refused bid counted, nor any that was first sent after the close.

## Method

All processes ran on one 32-core machine that was busy with other work, at a load average of 120 to 580. So no time here is a benchmark.
There were three builds: a working copy from shortly before 61710c68, then 61710c68, and 9befa655 with the fixes of finds 1 and 2.

The scripts are not in the repository. They use the Python verifier's decoder and its digest of the round's keys, and none of the project's checks.
They recompute item ids, shards, curves and clearing prices from the full archive and the plaintext prices.

| Part | What ran | Faults |
|---|---|---|
| 62 replays: 18, 30 and 14 on the three builds | `testnet replay --history` with 4, 5 or 7 firms, 1 to 3 processes each, 2 to 4 shards, and 30 to 400 lanes. Each had 2,500 bids, plus late, duplicate, invalid and resent ones. `testnet check` followed. With pooled clients, a poller read every process's status and result. | 2 to 4 drawn from kills and pauses of a few or all firms' processes, splits, slow links, and wiped, rolled-back or torn directories, also with lost keys. They began before the close, or at the end of the grace period. In 10 runs, processes instead failed for good during a spike on links of 8 to 24 Mbit/s. |
| 9 whole rounds, two on 9befa655 | The documented commands, from `exchange create` to `carrier awards`, `recover` and `node export`. 4 firms had 3, 2, 2 and 1 machines, with 2 to 5 shards. 80 carriers used the service and 14 the command. About a quarter of the 160 lanes had 3 units. | A shard machine reduced to its key during bidding, during claims and after the end; a wiped coordinator; a wiped firm; a coordinator that missed key generation; a combiner paused at the close; all processes killed; an outage of one shard, with and without an extension; 3 of 4 coordinators down across the close |
| 3 rounds of raw HTTP | Submissions that the script signed | Below |

## Counts

| Promise | Cases | Violations |
|---|---|---|
| An accepted bid is in the archive | 154,007 rows of replays, and 12,608 bids of whole rounds | 0 |
| A receipt has a Merkle path, and a quorum of its shard's delegated keys | Those 12,608, verified from the specification | 0 |
| A refused bid is not in the archive | 22,693 rows | 0 |
| A bid that was first sent after the close does not count | 10,841 in replays, and 768 from the command | 0 |
| Each lane's count, curve and price equal those of the plaintexts, and thin lanes have no curve | 14,930 lanes, and 1,440 in rounds with units | 0 |
| No process shows decryption or a result before the close plus `grace` | 40,517 polls in replays, and those of the whole rounds | 0 |
| A carrier's notice agrees with the exchange's awards | 4,032 bids | 0 |
| Both verifiers accept the public and the full archive | 18 archives. `tally audit` also passed each firm's own, including the wiped firms'. | 0 |
| An outage of only the coordinators makes no bid late | 1,408 bids, with 3 of 4 coordinators down from 22 s before the close until 8 s after it | 0 |
| Another submission's arrival certificate, as issued or with its id replaced, admits no late bid | 24 attempts, from 50 ms to 10 s after the close | 0 |
| An upload is judged by the arrival of its last byte, at a running or a paused node | 4 before the close, and 14 from 6 ms after it | 0 |

## Finds

| | Find | State |
|---|---|---|
| 1 | With shards, `testnet replay --declare-ms` verified no declaration, sent none to a further machine, and reported that every promise held. 1,689 of 2,332 were certified. It called the client without the round's terms. | Fixed in 3c8610af. The same run then had 2,332 of 2,332. ded1af5e makes the client load the terms itself, which this check did not run. |
| 2 | A further machine's public status had its shard's height beside the firm's bid count. With one bid a second, polling it gave each shard's exact count, 9 and 11. | Fixed in 33fff1f9 and 9befa655. The same observer then learned nothing. A receipt still has the size of its shard's block, which the docs now say. |
| 3 | With pooled clients, `testnet check` assumes that an upload arrives within 990 ms, even under `--node-mbit`. It reported P2 and P7 in two such runs whose replays passed. The record cannot show whether those bids arrived in time. | Open |
| 4 | Three of four shards once delayed the close by 20 s, although every process ran and every timely bid counted. One firm had been rolled back, its second machine wiped, and the first machines split 1.3 s after the close. | Open. One repetition did not show it, and the cause is unknown. |

## Timely bids that did not count

None of these had a receipt, and each got a refusal.

| Runs | Bids | Conditions |
|---|---|---|
| 9 of the 10 spikes on limited links | 18 to 790 a run | Uploads queued on full links, which is a [known issue](../docs/known-issues.md). The replay itself reported P7 in two. One of those had a generator that lagged by 2.3 s, and lost nothing when repeated. The other lost 77 timely bids on links of 8 Mbit/s. |
| 3 replays and one whole round | 54 to 1,270 | Fewer replicas of a shard were up at the close than P7 requires. With `--outage-hold-ms 0` and separate clients, the replay still calls that a violation of P7. |
| 1 replay, and one of 3 further replays for find 4 | 58 and 318 | Nodes logged stalls of 1 to 6 s for lack of CPU time, and the result was not held. Both replays reported P7. The first lost nothing when repeated at half the load. |
| 1 whole round | 16 | A killed machine took about 24 s to exit under that load. The script did not record this carrier's send time, so the cause is unknown. |

## Not checked

- Committees above 7 firms, more than 2,850 rows, separate machines, power losses and wrong clocks.
- Malicious nodes, so no lying combiner. No archive had a plaintext check in place of share sets.
- That no share of one shard's total exists on a disk or a link. Only `testnet check` and the audits cover that.
- That a readmission saves a bid. The spikes could cause one, but nothing that a client or a log shows says so.
- Digests per shard in public files, beyond reading the specification.
- Adding or moving a machine, cancellations, withdrawals, successions and the browser page.
