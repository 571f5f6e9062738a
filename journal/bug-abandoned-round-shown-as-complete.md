# The page and `verify --archive` took an abandoned round for a complete one

**Found.** A model found it while testing the page and the commands on node processes. A round of 101 lanes was abandoned in its claim period.

| Fault | Cause | Fix |
|---|---|---|
| A new page said "The round is complete", and the next round had no advice to bid again | A result without an ending counted as completed | `round_ended` for the ending, from a weak quorum, means abandoned. Without that, an earlier committee's round with neither an ending nor awards is of unknown outcome. |
| A cancelled round "has no result" above its result, and its claims were "Not decided yet" | Both texts assumed a cancellation before the result | The banner names the abandonment, and the awards card is hidden |
| The old page said for good that no node answers, with a running countdown | It was silent about another committee without a certificate | It says how many nodes run another committee, and asks for a new page |
| Beside the notice of a certified successor, seven old nodes caused "The next round is delayed" | The banner did not know of the successor | It names the successor instead |
| `verify --archive` exited with 0 and `is_cancelled: false` | The archive's result overruled the nodes | Only a checkpoint or a cancellation does. Without either, `--receipts` asks the nodes too, and warns if they cannot tell. |

**Tests.** `web/tests/abandoned.test.ts`, `web/tests/succession.test.ts` and `round_that_is_abandoned_after_its_result_keeps_both_on_replaced_disks`.
