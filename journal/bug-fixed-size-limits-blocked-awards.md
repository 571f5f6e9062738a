# Fixed size limits made large rounds impossible to award or recover

**Found** by two models, testing the exchange's and the carriers' commands within the documented limits.

| How it showed | Cause | Fix |
|---|---|---|
| With 1,980,000 declarations, `award` always exited with 3 | The client read at most 128 MiB of any document | The limit follows from the certified bid counts |
| There, the first `round awards --public` timed out | A node had 5 s to add up all declarations | The timeout follows from the same size, at 4 MiB/s |
| `award --relist-all` with 13,600 short lanes failed, and the stored selection then blocked every award | Nodes read at most 4 MiB of openings, which was sized without shortfall proofs | The limit follows from the manifest. The command checks it before the selection is final, also in a dry run. |
| A carrier with 47,000 bids could recover none | The 128 MiB again. A node also held the whole list in memory, against a budget of 256 MiB. | The limit follows from the terms. The node streams the list. |

Paging was the alternative for both downloads. It needs new nodes before new clients, and the pages of an uncertified list must all come
from one node. The derived limits also work with nodes that are not upgraded.

**Cost.** The list of submissions starts with its length, so a node reads what exceeds 256 KiB twice. `award` downloads the result's overview twice.

**Limit.** Openings are capped at 48 MiB, which peers' messages and the supplied proxy admit. By calculation, only re-listing about 50,000
lanes with a demand above 4,000 each reaches that, and the command then refuses the selection.

**Tests.** `limits_of_the_declarations_and_the_openings_follow_from_the_round`,
`carrier_recovers_a_list_of_bids_that_exceeds_the_nodes_buffer_budget`. The first also requires that a reader downloads one copy of the openings. It used to repeat that download until no slow
transfer had got a second source. Now the reader's clock is paused, so one download decides.
