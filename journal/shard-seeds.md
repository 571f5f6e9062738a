# 20,000 seeds with shards

**Problem.** Only 1,100 seeds had run with `--shards 1-4`. Several checks had been relaxed for shards without a review, and many tests of shards had never been seen to fail.

## The cost of a seed

| Cause | Share of the profile | Change |
|---|---|---|
| Each copy of a round had its own signature cache for each shard, so every host verified every vote again | 20% | The copies share one. The rest is 11%. |
| The corrected time was computed at each of its uses in a poll | 5%, and more with 21 firms | It is kept until the time or a sample changes. |

Together they took seeds 41 to 79 from 79 to 62 s of processor time, in one simultaneous run of each, with equal digests. I did not measure them apart. In the sweep a seed took 2.6 s before and 1.9 s after,
at a load of 100 to 700 on 32 cores. What remains is flat: proofs, their verification, signatures and consensus. Skipping any of those would change what a seed checks.
That does not pay for 500 seeds with shards in CI, so it keeps 100.

## The sweep

The binary followed the main branch, so no commit has all of the seeds.

| Seeds | Commit | Failures |
|---|---|---|
| 3,000,000 to 3,002,024 | `528768cd` | 1 |
| to 3,004,274 | The same with the caches | 4 |
| to 3,009,274 | `9dd01c0f` before a rebase | 4 |
| to 3,011,274 | `7c9d9796` | 0 |
| to 3,014,074 | `35e92ab9` | 0 |
| to 3,019,049 | `3ac9244d` | 1 |
| to 3,019,899 | `a3c4b75f` | 0 |
| to 3,021,749 | `eb2e5227`, the first with the rewritten delivery | 0 |

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 3000155 | **A replica halts** | Every log of a round had the same first parent, and a misrouted upload gave two shards the same first block. After a crash a replica found the other shard's stored outcomes, which name only their block. | A shard's first parent names its committee. |
| 3002106 | **A shard cannot be restored** | A malicious replica completed the certificate of the last summary, and gave it only to its coordinator. The round ended, and no honest replica's plan had one. | A plan without a certificate counts if a weak quorum reports its content. Passing the certificate down from the coordinators would still lose it in a crash. |
| 3002130, 3006201 | A timely bid is lost | It was declined, and later refused as `not_recorded_before_close`. The checker took that reason to prove an admission. | It makes that inference only if the recorded uploads allow it. |
| 3014415 | A timely bid is `late` | Two of seven replicas knew of an extension, which is too few for their log. The checker expected their peers to know it. The round was held, as specified. | In a shard, only the log's extension counts. |
| 3002615, 3004126, 3005288 | A batch does not decode | A malicious node of the simulator built one with over 1,024 items. | It splits them. |
| 3004788, 3005523 | A host does not start the round | My new check overlooked that the host had the round's checkpoint. | |

**Wrong guesses.** For 3002130 I blamed the missed extension, and wrote an exemption for it. Its scenario passed without the exemption, so I read the bid's uploads, none of which was admitted.
My second fix then excused a bid's entry nodes whenever one of its sends had no admitted upload, so a late resend excused the first send too. That removed up to a fifth of the cases of P7 from `3ac9244d` and `a3c4b75f`.
No seed can show that. Four scenarios that count those cases did, and I had not run them.

Seeds 501883 and 501911 had failed once on an unrecorded commit. Both pass on `528768cd`, `677e1523` and `3afc2f07`, and the first on `69748937`. The cause is unknown.

Seeds 3,009,275 to 3,019,899 had these races with the close:

| Race | Cases |
|---|---|
| A shard seals while another is split | 3,994 |
| A shard without an outage is held for another | 1,482 |
| A sealed shard is cancelled | 250 |
| A sealed shard is reopened by an extension | 240 |
| A block with bids is suspended | 808 |
| Such a block counts after an extension | 43 |

## The relaxed checks

| Leniency | Verdict |
|---|---|
| A rate probe's id may be refused | Needed, since a node answers about any id. The refusal must now be signed. |
| A compromised firm's control seals are ignored | Needed only for the two behaviours that forge reports. Every other coordinator's seal now needs every shard's. |
| A cancelled round may sign a summary | It hid a fault: a cancellation made a draft final, so replicas certified totals of a set that never closed. No coordinator used them. They now sign none, and the exception is gone. |
| A host without the round counts as cut off | Needed, since it declines uploads. It must now start the round once it has its coordinator's report. |
| A shard that never gets an extension is exempt from the failover check | Unreachable, since such a set never closes. Deleted. The later start of the 4 s stays. |
| A shard's replica that lost its disk or its quorum need not hold every bid | Needed: its coordinator serves the result from another firm's totals. |

## Can the tests fail?

A model disabled one rule at a time, and ran the unit tests and the small scenarios with shards.

| Disabled rule | Unit tests that fail | Scenarios that fail |
|---|---|---|
| A signed statement names its shard | 4 | 0, since the delegated keys differ too |
| Execution checks the carrier's shard | 0 | The one with 21 firms and malicious machines |
| Shares need every shard's summary | 2 | 3 |
| Shares need certified summaries | 2 | 3 |
| A summary must match its certificate | 1 | 2 |
| Suspended blocks do not count at once | 1 | 0, then 1 with clients that cannot fail over |
| Suspended blocks count after an extension | 1 | 2 |
| A coordinator waits for every shard's seal | 1 | 7 |
| A replica verifies a peer's checkpoint, or its result | 1 each | 0 |
| A replica verifies a certificate of a summary, or of a status | **0**, then 1 each | 0 |
| A coordinator checks the round and the set of a certificate | **0**, then 1 | 0 |
| A replica, or a coordinator, ignores a report of another round | **0**, then 1 each | 0 |
