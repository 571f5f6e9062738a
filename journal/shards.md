# Shards: the seam, the close across logs, and what remains

**Problem.** A firm's node is one process with one replica thread. At ten times Thursday's rate it verifies 27,000 of 47,000 bids a second, and no firm can add machines. `Replica` had
25 fields, and its ledger mixed the seals with the proposals and the key generation.

## What is built

| Part | Module | Has |
|---|---|---|
| Log | `log/` | Peers, mempool, consensus, outbox, the queue of ordered entries, and whether there is a quorum |
| Coordinator | `coordinator/` | The control ledger, secrets, approval, key generation, the hold, decryption, the checkpoint |
| Shard | `shard/` | Its own ledger, ingress, execution, and the close: `deadline`, `outage`, `drain` |

The fields of the coordinator and the shard are private, and `seam.rs` lists what crosses. Three drivers combine the parts:

| Driver | Logs | Runs | Host |
|---|---|---|---|
| `Replica` | One, shared | The whole round | `tally node`, the simulator |
| `CoordinatorReplica` | The control log | Up to the closed set of bids | `tally-sim --shards` |
| `ShardReplica` | One shard's | Admission, receipts, refusals, its seal | `tally-sim --shards` |

[replication.md](../docs/spec/replication.md#56-shards-on-separate-logs) 5.6 has the rules between separate logs. The code for claims is the same, but no run on separate logs reaches it.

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

## Measurements

**The refactoring changed no run.** `tally-sim --first-seed 60 --count 400 --print-digests` hashes every message with its time. All 400 digests equal those of release 0.4.0 after each of the three steps: the three parts,
the three parts of the close, and the ballot with the directives. The last was compared before other changes to admission and decryption were merged.

**Separate logs cost about 0.25 s at the close,** and further shards nothing. These are simulated times for 21 firms, links of 15 to 40 ms, a `grace` of 2 s, and seeds 1 to 3. A firm's machines exchange reports every 50 ms.

| Logs | From the close to | Time |
|---|---|---|
| One, shared | The first decryption share | 2.30, 2.38, 2.31 s |
| The control log and 1 shard | The closed set | 2.61, 2.57, 2.56 s |
| The control log and 4 shards | The closed set | 2.57, 2.57, 2.57 s |

**The simulator of shards** passes seeds 0 to 1,599. A first run of 1,500 of them ended without any output, on a machine with a load of 200, and the cause is not known. To see whether its checks can fail, a model broke one rule at a time and ran seeds 0 to 59:

| Broken rule | Seeds that fail |
|---|---|
| Any shard's seal closes the round | 16 |
| Coordinators publish no `Hold` | 5 |
| A shard refuses bids as late once it has sealed | 57 |
| A shard takes every carrier | 50 |
| The hold's clock runs twice as fast | 4 |
| A coordinator ignores relayed decisions | 2 |
| Suspended blocks are dropped | 0. Only a straggler or a restarted node's bid is suspended. `block_after_the_last_seal_counts_only_after_an_extension` tests that rule. |

## Remaining steps

Each can land by itself, in this order.

1. **The shard count and the keys.** Add `shard_count` to the manifest. Each coordinator publishes its shards' public keys with its `TransportKey`, and `RoundKeys` certifies them. A firm that was absent
   then needs a later delegation, so certify long-lived machine keys in the committee file if that proves simpler. Derive each shard's `Committee` from those, in `VerifiedRound`. Clients and both verifiers check
   `OutcomeRoot`, `Refusal` and `ReceiptDelay` against the carrier's shard's committee. A wrong shard answers `unknown_carrier` now, and needs an error of its own.
2. **The closed set and the totals.** `LaneSet` hashes a lane's ids in log order, so shards' sets cannot be merged. Define it as a hash of the shards' blinded lane digests, with the sum of their counts. Move `build_closed_set` and `sum_lanes`
   from `decryption/partial.rs` to the shard, since `Totals::reconcile` reads its batches. Each replica signs the digest of its full totals and the deadline. A coordinator takes the totals from any firm, needs 14 signatures for each shard, and adds them. That replaces
   `ShardSource::get_accepted_set`. Then call `decrypt_totals` in `CoordinatorReplica`.
3. **Documents without the own coordinator.** A replica gets the round and the result only from its firm's coordinator. If that is down from before the opening, or the replica loses its disk meanwhile, it orders
   blocks but neither admits, executes nor seals. Both documents are self-certifying, so let it fetch them from a peer.
4. **Claims and the end.** `plan_archive` reads the declarations from the shard's disk, and the draw ranks a lane across shards. Each shard needs its own `ArchivePlan` and a signed summary, which the checkpoint awaits. `ShardSource`'s
   `get_closed_bids`, `list_accepted_batches` and `list_claims` then become that summary. A shard needs `EndRound` from a checkpoint in `ControlReport`.
5. **The main simulator.** Replace `Host::replica` with one process for each log, and key `RoundRecord::model`, `signed_blocks` and the malicious behaviours by log. Then delete `tally-sim/src/shards` but for its checker.
6. **The node.** Instantiate `tally-node`'s host once for each log, with its own directories and peer port, so that no message or write needs a tag. Encode `ControlReport` and `ShardReport`, and send the manifest once.
   Send a report when it changes, since each hop adds to the close. Keep `Replica` only for replaying the logs of older rounds (`backfill/replay.rs`), and delete `FinalDeadline` from its shard's side.

| Record | Log |
|---|---|
| `Directive`, batches of submissions | The shard's |
| `Hold`, `DatedSeal` | Both, each with its own keys. Only the control log's are archived. |
| `Decision`, `HoldExpired`, and every other one | The control log |

| Message | Between |
|---|---|
| `Heartbeat`, `Batch`, `Acknowledge`, `Fetch`, `Missing`, consensus and recovery | The machines of each log |
| `Offer`, `Downtime`, outcomes and their signatures | Shard replicas |
| Repair, search, decryption, `Checkpoint` | Coordinators |

## Open questions

- A hold that one shard caused can expire or be released before another shard, which is still down, reports its own outage. That one then causes no second hold.
- A shard that gets an extension late declines bids until then. That is an outage only if the new deadline has passed, or if it had one before and less than 5 s are left.
- A compromised shard machine can make its own coordinator seal early, so for the close it makes its firm faulty. Step 2 keeps that from affecting a total.
- `RoundStatus` is signed by coordinators, and a client talks to a shard replica. The replica has to relay the certificate.
- A node's published [timings](round-report.md) have its rates to peers. Per machine they would give a count per shard, so they must be summed per firm.
- Every log sends its own heartbeats: 5 times as many with 4 shards.
