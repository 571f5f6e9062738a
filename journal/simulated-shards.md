# Shards in the simulator and the history checks

**Problem.** Shards had a simulator of their own, which stopped at the closed set and had exact clocks, no malicious node and no production client. The history checks knew one log, one committee and one timeline.

## Options

| Question | Options | Choice |
|---|---|---|
| Where shards run | Grow the separate simulator, or give the main one a host per firm and log | The main one. The other would have needed copies of its faults, 31 behaviours, clients and checks. Keying everything by log changed none of the digests of seeds 60 to 179. |
| How a seed gets shards | Draw them with its other choices, or change the finished scenario from separate random streams | The latter. A seed with one shard is the scenario that it was, and `--shards 3` repeats a seed that drew 3 from `2-4`. |
| How the history checks see shards | A shard parameter in each of the 27 checks, or one view per log with its committee, timeline, sends and disks | Views. Each check names its scope, and five needed a change. |
| How an inventory names its log | A new field, or its committee's id | The id, which was there. A file is a sequence of logs, so an earlier one is a sequence of one. |
| A compromised shard machine | Its whole firm is malicious, or only that host | It counts against the fault bound, but its coordinator is checked as honest. Otherwise nothing would show that a coordinator rejects a false summary. |

A history file first had the manifest in its own format, and `shard_count` broke a separate reader of that layout. It now has the layout of version 4, followed by what later formats add.

## Cost

A seed with 2 to 4 shards takes about 3 s of processor time, and one with a single shard 0.5 to 0.7 s, on a machine with a load of 60 to 170 on 32 cores. Seeds with 21 firms are the outliers: seeds 40 to 59 take 170 s together.
The profile is flat, and mostly the replicas' signatures and heartbeats. So CI runs 100 such seeds, in place of the 500 of the separate simulator, which took 0.4 s each.

## Can the checks fail?

A model broke one rule at a time, and ran 16 of the named scenarios with shards.

| Broken rule | Scenarios that fail | First check |
|---|---|---|
| Any shard's seal closes the round | 6 | The set is closed before a shard has sealed |
| Coordinators publish no `Hold` | 4 | No progress |
| A coordinator ignores relayed decisions | 2 | No progress |
| One relayed decision suffices | 1 | A hold without an outage |
| The hold's clock runs twice as fast | 2 | The hold's length |
| One relayed directive suffices | 1 | A false `round_cancelled` |
| Suspended blocks are dropped | 1 | A refusal of a counted bid |
| Suspended blocks count at once | **0**, and none of seeds 0 to 39 | Only the ledger's unit test covers it. The drain leaves almost no batch for after the seal. |
| A shard treats its seal as the close | 16 | An early summary or `late` |
| A shard takes every carrier | 16 | A receipt from the wrong shard |
| All shards have one committee | 16 | A receipt that verifies in two shards |
| A replica signs a draft summary | 16 | An early summary |
| A coordinator decrypts uncertified summaries | 2 | Shares for another set |
| A coordinator takes shard 0's summary for every shard | 15 | Shares for another set |
| A summary's certificate is not verified | 1 | Shares for another set |
| A fetched part is not compared with its digest | 0, then 1 | The other firms hid it by finishing the round. The scenario now also requires every archive and an accusation. |
| The summary of claims is signed before the plan's sync | 0, then the one that was run again | The check accepted any plan with a result. It now compares the digest. |
| The status sums whatever the shards last reported | The scenario for that | One shard's count |

## What the runs found

**Faults of the product.** A firm's status showed exactly one shard's count (75 of 75 and 44) if its replica of the other shard ran, but was cut off from its log. The sum stood still only for a replica that was down.

A client sent nothing for 17 s with one of three refusals (seed 200272). It waited for the only node that it had not tried, whose retry time the carrier's
other deliveries kept renewing. It now starts its next turn instead, if it has no request in flight. Without that condition, an urgent upload recursed until the stack overflowed.

Reading the key generation found another before any run: a firm that missed it had no delegated key, and so no shard on a further machine. Such a firm now runs its shards with its coordinator.

The other failures of the first sweeps were faults of the model:

| Symptom | Cause |
|---|---|
| Half of the seeds had no verdict for an unknown carrier | Its upload went to the shard of the carrier that made it, not to that of the signing key. |
| `late` took 30 s (seeds 229, 268, 327) | A host without the round counted as down. It answers, so clients wait for it as for a node that is cut off. |
| No verdict after the round (100600, 100748, 100837, 100964) | A host that had missed the round had no key to refuse with. The node's coordinator repeats the keys of ended rounds. |
| A summary before the close (646) | The round was cancelled, and no coordinator uses such a summary. |
| A short claim period (101058) | A compromised shard made its coordinator seal early, and the checker took that seal for the period's end. |
| A client did not fail over | It was held to an extension that its shard had not heard of. The round was held for that. |
| The checker panicked (200956) | A cancelled round refused the made-up id of a rate probe. |

After those fixes, 1,100 new seeds from 400,000 on passed with `--shards 1-4`. Before the last two, 958 of 960 from 200,000 on had, and all 200 with a lasting fault and 2 to 4 shards.
[A sweep of 20,000](shard-seeds.md) followed.

Two malicious nodes of seven that announce submissions which do not exist delay the decryption from under 3 s to 22 s after the close. That is within the threat model's bound.
