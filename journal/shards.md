# Shards: the seam and the close across logs

**Problem.** A firm's node was one process with one replica thread. At ten times Thursday's rate it verified 27,000 of 47,000 bids a second, and no firm could add machines. `Replica` had
25 fields, and its ledger mixed the seals with the proposals and the key generation.

## What is built

| Part | Module | Has |
|---|---|---|
| Log | `log/` | Peers, mempool, consensus, outbox, the queue of ordered entries, and whether there is a quorum |
| Coordinator | `coordinator/` | The control ledger, secrets, approval, key generation, the hold, decryption, the checkpoint |
| Shard | `shard/` | Its own ledger, ingress, execution, and the close: `deadline`, `outage`, `drain` |

The fields of the coordinator and the shard are private, and `seam.rs` lists what crosses. `Replica` runs both on one log, or with several shards only the coordinator. `ShardReplica` runs one shard.
A third driver for the coordinator alone was deleted: a node learns the number of shards only from the round, so one state machine has to serve both cases.

[replication.md](../docs/spec/replication.md#56-shards-on-separate-logs) 5.6 has the rules between separate logs.

## Options

### How the close crosses logs

| Option | Blocks from the expiry to the closed set | New votes | Verdict |
|---|---|---|---|
| Make the deadline final first: each shard certifies "no outage", the control log certifies the deadline, and shards seal only with that in their log | 2, if the three blocks before them fit in the grace period | "No outage" in each shard, "final" in the control log | Not built |
| Let shards seal at once, and suspend later blocks until the control log closes or extends | 2, or 3 if coordinators lack their replicas | None: the control log counts `Hold` and `DatedSeal` as a shard does | **Built** |

The first was the plan, so that no shard ever reopens. Reopening is dangerous for two reasons: a shard may have said `late`, and a batch that is ordered between the seal and the extension
can never count, since it counts at its first position only. Both go away if a sealed shard says nothing final, and keeps those blocks. That takes 10 lines in `shard/ledger.rs`.
In return, one `Ballot` serves both ledgers, the archive keeps its 14 seals and 8 holds from the control log alone, and one shard on a shared log behaves exactly as before.
A short `grace` also costs nothing extra. The price is that `late` waits for one more block in the shard's log, for the directive.

### How a shard learns the control log's state

| Option | Verdict |
|---|---|
| A certificate for each event, with sequence numbers, from any peer | Not built. It needs a new signed statement, links between the logs' machines of different firms, and a rule for gaps. |
| Each replica repeats its coordinator's state as a record, and 7 equal records decide | **Built.** 14 coordinators and 14 replicas have 7 firms in common, so it needs only links inside a firm. |

The first version of the seam had events (`Adopt`, `Extend`, `Release`, `Closed` with its evidence). They had to arrive once and in order. The states are totally ordered, so the
greatest one is enough, and a lost or repeated report or a restart needs no code.

### How a statement names its shard

| Option | Verdict |
|---|---|
| A shard field in `Vote`, `BlockProposal`, `Acknowledgement`, `Record`, `OutcomeRoot`, `Refusal` and `ReceiptDelay` | Not built: seven formats and both verifiers. |
| A `Committee` of the delegated keys for each shard and round | **Built.** Every signature already covers its committee's id. The simulator checks that a receipt verifies in its own shard and in no other. |

Only carriers' signatures name the coordinators' committee (`Context::round_committee`). `VerifiedRound::with_shard` removes the other shards' carriers, so admission and execution both skip them.

### The hold's clock

A shard's quorum uptime would let a hold expire while the control log is down, when the exchange cannot extend. The control log's uptime since the deadline would end it at once
for a shard that returns late. So a coordinator counts its own log's time with a quorum, from that log's decision on.

The first version let one shard's hold expire while another shard was still down. That one then returned to a released round, and its carriers had lost their bids without a hold. The clock now runs only once every shard has decided.

### How a shard's log starts

| Option | Verdict |
|---|---|
| Run every shard's log from the start of the round, and open bids by a directive | The first version. It needs the keys and the number of shards before the round is certified. |
| Start the log at the certification, and open bids by a directive | Not built. No bid could be admitted before recovery and a first block, and a new log's first two views have no proposal, since each node may have voted there in an earlier run. |
| Start the log with bids open | **Built.** The certified round proves that directive, so every replica starts from the same state, and admits as soon as 6 peers confirm its clock. |

A new log has no record of its uptime, and a node without one counts all earlier time as downtime. Every round that opened within two minutes of its close would have been held. So the coordinator passes on the time from which its own
shard would have measured. A replica with an empty disk gets the same time, and rightly counts its absence.

The plan was also to let a replica fetch the round from a peer. It has no key without its coordinator, so that would help nobody.

### An extension that a shard's log has not ordered

A split shard cannot order the directive, so it declined bids and measured against the old close. A replica now takes the later close from its coordinator at once. That is safe because of the suspension: a batch that is ordered before the
directive counts when the directive comes. Claims have no such rule, since a batch that is ordered before its set opens never counts.

### The claim deadline

| Option | Verdict |
|---|---|
| Publish the latest shard's deadline, and let each shard close at its own | The first version. It promised the carriers of every other shard time that they did not have. |
| Publish the earliest | Not built. Carriers of a shard that had an outage would give up during the time that makes up for it. |
| Stop every shard's clock while any shard lacks a quorum | Not built. A firm cannot tell a lost machine from a lost shard, and with 7 replicas of each of 3 shards lost, no firm may have all. |
| Publish the latest, and let each shard that has not sealed honour the certified one | **Built.** A replica takes the earliest deadline in the certificate and never reports it back, so a malicious signer cannot push it forward by the tolerance again and again. |

### How summaries reach a coordinator

Every coordinator needs every shard's totals, and up to 7 lack their own replica of each shard.

| Option | Verdict |
|---|---|
| Publish each summary in the control log | Not built. Every firm would receive and store what its own replica already has. |
| Fetch from another firm's replica | Not built. It needs links between different logs of different firms. |
| Fetch from other coordinators, only when the own replica fails | **Built.** Without faults, no byte of a summary leaves a firm. |

### Counts

A status has the sum of its firm's shards. The first version added whatever had been reported, so a firm with a lost machine showed the count of the other shards, and the difference to another firm was that shard's. The second froze the sum while
a replica was down or restarting. The simulator then showed 75 of 75 + 44 bids at a firm whose replica ran but was cut off, so the sum now also needs a quorum and the peers' height.
A model that polled one further machine's public status then attributed all of 20 sparse bids to their shards, by whose height had moved. That status now has the control log's heights.

## Measurements

**The refactoring changed no run.** `tally-sim --first-seed 60 --count 400 --print-digests` hashes every message with its time. All 400 digests equal those of release 0.4.0 after each of the three steps: the three parts,
the three parts of the close, and the ballot with the directives. The last was compared before other changes to admission and decryption were merged.

**Separate logs cost 0.55 s at the close,** and further shards nothing. These are simulated times for 21 firms, a `grace` of 2 s, and seeds 1 to 3, with reports sent on each change.

| Shards | From the close to the first share | To the result |
|---|---|---|
| 1 | 2.30, 2.30, 2.35 s | 2.39, 2.39, 2.43 s |
| 2 | 2.87, 2.87, 2.88 s | 2.95, 2.95, 2.96 s |
| 4 | 2.86, 2.88, 2.86 s | 2.95, 2.96, 2.95 s |

That is two more blocks in a row: the control log's seals, and the directive in each shard's log, after which replicas sign. They could sign at their own seal, with the deadline in the statement, which would save the second block, about 0.28 s.
That is not built. A certificate would then exist for a set that an extension reopens, so privacy would depend on one more comparison, and in a large round the drafts of the shares run during that block anyway.

**Opening a round with 400,000 carriers** (`measure_opening`, on a loaded machine, four runs before and three after):

| Step on the replica's thread | Before | After |
|---|---|---|
| Relay the exchange's proposal | 24 to 77 ms | 24 to 147 ms, unchanged code |
| Check the relay's signature | 8 to 10 ms | 8 to 9 ms |
| Check the exchange's signature | 8 to 10 ms | 8 ms |
| Adopt it, at a node that has not finished its own check | 63 to 171 ms | 3 ms |

The guess was that hashing 19 MB twice was the stall. It is not: the cost was the roster's Merkle tree, which the ledger now awaits from a job. The relay's step takes 24 to 31 ms in most runs. It allocates the encoding, so the slow runs
are probably page faults.

Counting the participation of 8,000,000 bids took 33 ms of the replica's thread, and 139 ms with a result (`measure_replica_steps`). With a running count for each lane, it takes 8 and 24 ms.

A relay also sent the manifest 39 times to 20 peers, since its acknowledgement overtook the pushes and each peer asked for a copy. It now acknowledges after a peer has. With 7 processes on links of 300 Mbit/s, where one copy for each peer is 116 MB, all nodes together sent
327 and 327 MB before, and 136 and 155 MB after. `exchange create` took 18 to 25 s either way, on three cores of a loaded machine, since checking 400,000 keys takes about 2 s of processor time at each node, and twice that in the command. A tree of relays would divide the remaining 20 copies, but
the first peer to acknowledge would draw all other peers' requests, so that needs a manifest in pieces.

**A first simulator of shards,** which stopped at the closed set and which the main one has replaced, passed seeds 0 to 1,599. A first run of 1,500 of them ended without any output, on a machine with a load of 200, and the cause is not known. To see whether its checks can fail, a model broke one rule at a time and ran seeds 0 to 59:

| Broken rule | Seeds that fail |
|---|---|
| Any shard's seal closes the round | 16 |
| Coordinators publish no `Hold` | 5 |
| A shard refuses bids as late once it has sealed | 57 |
| A shard takes every carrier | 50 |
| The hold's clock runs twice as fast | 4 |
| A coordinator ignores relayed decisions | 2 |
| Suspended blocks are dropped | 0. Only a straggler or a restarted node's bid is suspended. `block_after_the_last_seal_counts_only_after_an_extension` tests that rule. |

## Open questions

- A compromised shard machine can make its own coordinator seal early, so malicious machines count per firm, and not per log. A certificate of the shard's seals would remove that.
- A shard that has sealed its claims does not reopen when another shard's outage later moves the certified deadline. Its carriers have had the whole period.
- A result of nearly 50,000 lanes with 256 steps exceeds a message, so a replica gets it only from its own coordinator.
- Every log sends its own heartbeats: 5 times as many with 4 shards.
