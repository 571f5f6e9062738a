# `round archive` replaced a final archive by an earlier one

**Found.** A model found three faults while testing the command on node processes.

| Fault | Cause | Fix |
|---|---|---|
| A cut-off node's copy without a checkpoint replaced the saved final public archive | Only full archives were protected | Such a copy of the same round is skipped |
| `--require-checkpoint` exited with 1 in the claim period if few nodes answered | A missing checkpoint counted as a failed audit | It exits with 3 |
| Of two runs with one output, one failed, or could install the other's unaudited copy | They shared a temporary name | The name is random |

**Test.** `ended_round_is_neither_replaced_by_an_earlier_archive_nor_shown_as_the_latest`.
