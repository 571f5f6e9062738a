# Commands misreported two kinds of cancelled round

**Found.** A model found both while testing the commands on node processes.

| Fault | Cause | Fix |
|---|---|---|
| Carrier commands with `--round` exited with 3 for good, and `claim --wait` kept waiting, if the round was cancelled before it had keys | Missing terms counted as not yet available | They read the round's ending then, and exit with 1 |
| `round result` showed an abandoned round's prices without a word, and `round awards` said that it had no result | Both took a result as proof of no cancellation | For an earlier committee's round, `result` warns. `awards` says that the round has a result but no awards. |

**Tests.** `carrier_commands_fail_for_a_round_that_was_cancelled_before_it_had_keys` and `round_that_is_abandoned_after_its_result_keeps_both_on_replaced_disks`.
