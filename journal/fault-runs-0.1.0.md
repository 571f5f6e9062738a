# Fault runs of 0.1.0

These are the results that the manual listed for 0.1.0, under the 23 checks of that version. Every run passed, and
twelve schedules without a malicious node then broke it: [checks by true time](true-time-checks.md) says why they were missed.

## Simulator

| Run | Outcome |
|---|---|
| Exactly 14 nodes for a whole round; 5 paused and 2 slow; 14 that include 7 that missed every bid | The result is published. |
| 13 nodes across the close | No share until a 14th returns. |
| The 14th live node restarts with an intact, old or empty data directory | The result is published. |
| The same without its key directory | The result waits for a 14th holder. |
| 6 machines replaced, then 7 others stopped | The repaired shares decrypt. |
| 11/10 split until 30 s after the close | The admitted bids of both sides count. |
| Batches delayed by up to 1.4 s or 5 s across the close, on 9 nodes | Every admitted bid counts. |
| 4,800 bids, with workers that verify a tenth of the burst, and links that fall more than `grace` behind | Entry nodes delay over a third of the bids. Every admitted bid counts. |
| Delays just below `grace`, and a split just before the expiry, while batches still wait at their entry nodes | Every admitted bid counts. |
| 6 nodes announce batches in time and send them slowly | The set closes 11 `grace` periods after the close. |
| 14/7 split until the result | The 14 finish, and every bid gets a verdict. |
| All 21 crash in key generation, the last bids, the close, decryption and the claims | The result is published. |
| One node of a bare quorum of 3 crashes before, and after, each of its syncs in a round | The result is published. |
| Clocks off by 1 s, and by an hour each way | The admitted bids count. |
| Too few recipients keep their keys during key generation | The round never opens. The exchange cancels it, and the next one completes. |
| Seeds 0 to 9,999 at commit `e677fd0`: 500 with 21 nodes, 87,391 faults, 13 minutes on 6 busy cores | No violation. 10,848 rounds had a result and 1,061 were cancelled. A round stalled 156 times, each time without a quorum of share holders. |

## Node processes on one machine

All 36 scenarios with 21 nodes pass. The workload has 3,924 rows on 60 lanes and peaks at 300 bids/s,
with duplicates, resends, and invalid and late bids. The runs are of commit `7bd4e83`, seven at a time
on one 32-vCPU machine, so they show correctness and not speed. Times are relative to
the close. The workload sends until the close itself, so bids can still be on a link then: in every run
with a result, all valid first bids that were sent at least 75 ms before the close were counted.

| Scenario | Faults | Runs | Outcome beyond the checks |
|---|---|---|---|
| `no-fault` | None | 1 | All 21 serve the result. |
| `paused-and-slow` | 5 paused and 2 slowed by 3 s at −1 s | 1 | The rest finish. |
| `thirteen-live` | 8 paused at −3 s; one resumes at 20 s | 1 | No result until then; exactly those 14 release shares. |
| `crash-at` | The leader and 7 others killed at −0.1, 2, 4, 4.2, 4.5 or 5.5 s, for 4 s | 6 | One set and one result, on all 21. |
| `split-at` | A 7/7/7 split at the same times, for 6 s | 6 | The same. |
| `shifting-majority-at` | A 14/7 split at −0.3, 3.8 or 4.2 s; the 7 join the majority 0.5 s later | 3 | The same. |
| `split-11-10` | An 11/10 split from −30 s to 30 s | 1 | Both sides' bids count. The result comes 4.0 s after the heal. |
| `split-14-7` | A 14/7 split from −10 s on | 1 | The 14 finish, the 7 release no share, and every bid has a verdict. |
| `absent-finishers` | 7 miss the whole burst, and replace 7 others at the close | 1 | Those 14 finish. |
| `kill-all-in-key-generation`, `-in-burst`, `-at`, `-in-decryption` | All 21 killed in that phase; at 0 or 4.15 s | 5 | Every accepted bid counts, and all 21 serve the result. |
| `kill-all-for-good` | All 21 killed at −3 s, and not restarted | 1 | Every receipted bid is on its 14 signers' disks. |
| `fourteenth-restarts`, `fourteenth-wiped` | With 7 down, two nodes restart in turn, intact or with empty data directories | 2 | The 14 finish. |
| `fourteenth-lost-keys` | With 7 down, one restarts with only its identity; a holder returns at 20 s | 1 | The result waits for that holder. |
| `replaced-machines` | 3 restart with only their identities; 7 others die at 1 s | 1 | The result uses the repaired shares. |
| `rollback` | 6 restart with old data, 3 with old keys too; 7 others die at 1 s | 1 | The 6 catch up and finish. |
| `damaged-files` | 3 restart with corrupt files and 3 with torn tails; 7 others die at 1 s | 1 | The 6 refetch every lost bid and finish. |
| `racing-bids` | 1,800 rival bids and 1,188 resends, some after the close, with an 11/10 split for 6 s | 1 | One bid per carrier and lane is accepted; a resend gets the original receipt. |
| `clocks`, `clocks-in-bare-quorum` | 14 clocks off by 1 s, and one by an hour each way; then with 7 nodes down | 2 | Both nodes that are an hour off serve the result. |

## Planted bugs

Each bug was patched into a copy of the source, and the unpatched checker read the run's output.
[The journal](history-checker.md) has the patches. `cargo test -p tally-history` also
makes each of the 23 checks fail on a synthetic run.

| Bug | Nodes | Caught by | Violations |
|---|---|---|---|
| A receipt before the write, then all nodes killed | 21 | `receipted_bid_is_on_signer_disks` | 812 of 3,584 |
| A quorum of 13 | 21 | `receipt_has_quorum`, `nodes_have_one_log`, the audit | 397 of 397 receipts |
| The last batches left out at the close | 21 | `admitted_bid_is_counted` | 3 of 397 |
| Shares before the close | 21 | `shares_follow_the_close`, the audit | 42 of 42 |
| Shares for lanes with 4 bids | 7 | `shares_are_for_the_closed_set`, `result_equals_the_plaintext`, the audit | 7 of 7 share sets |
| The transport secret is not erased | 7 | `secrets_are_erased` | 7 of 7 |

## Separate machines

Each run had 21 virtual machines with 4 vCPUs at 30 to 80 ms, 4 load generators, and Thursday's 800,000 bids with 5,600
invalid, duplicate, resent and late rows. Each ran once, at commit `7bd4e83`. From −120 s on, overlapping faults are drawn
from a seed: crashes and pauses of 1 to 8 nodes, power losses and two-way splits. A power loss kills the node and drops its
unsynced writes. The first two schedules spare 8 nodes around the close, so that P7 applies to their bids.

| Times in seconds from the close | Split | Pause | Unconstrained |
|---|---|---|---|
| Faults | 19 | 21 | 19 |
| Through the close | An 8/13 split from −5 to 6, with up to 8 of the 13 paused | 13 nodes paused or killed from −8 to 7 | 4 nodes paused until −0.7; a 12/9 split from −4 to 5 |
| **Power loss on all 21** | −96 and 9 | −99 and 8 | −79 and 2 |
| **Violations of the 23 checks** | **0** | **0** | **0** |
| Receipt signatures checked against their signers' disks | 11,187,736 | 11,257,232 | 11,238,136 |
| Bids checked under P7 | 111,862 | 140,259 | None |
| Bids counted | 794,375 | 799,294 | 797,950 |
| On-time bids uncounted | 5,625 | 706 | 2,050 |
| Result | 57 | 63 | 50 |

Every uncounted bid was refused as `late`, had no receipt, and was outside P7:

- **Split:** they were sent in the last 3 s to the side of 13, on which only 5 nodes were running.
- **Pause:** they were sent in the last 0.4 s, and none of the 8 running nodes stored them, so none had admitted them.
- **Unconstrained:** they were sent in the last 0.7 s, and all nodes lost power before the grace period ended.

The result came 35 to 47 s after the last restart, because a restarted node verifies the round's bids again.
[The journal](final-promise-check.md#the-second-check) has the other figures and the limits of these runs.
