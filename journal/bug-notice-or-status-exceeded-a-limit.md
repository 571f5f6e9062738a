# A notice or a status could exceed a fixed limit

A model found both by calculation, when it compared every fixed limit with the largest round that the documents allow. Neither was seen on running nodes.

| What | Cause | Fix |
|---|---|---|
| A carrier that declares on 50,000 lanes with `cheapest-first` can get a notice of up to 127 MB. The supplied proxy would refuse it, so the round could not be awarded, and backfill could not restore it. | A notice is one signed statement, and its proofs grow with the lanes' demand and supply | `create` refuses a round whose largest possible notice exceeds 44 MiB. A round with `draw` stays below 36 MB. |
| With about 150 proposals, six malicious nodes could make every status longer than the 4 MiB that clients read | A status lists each objection, whose 800 bytes take up to 4,800 in JSON | A node's reasons are `omitted` once they take 32 KiB in a round |

Splitting a notice would need a new signed format. The check is in the command and not in the nodes, since only the exchange loses by evading it.

**The other limits,** by calculation for 50,000 lanes, 500,000 carriers, 256 steps and 21 nodes:

| Subject | Largest | Limit |
|---|---|---|
| The manifest, as a request, a batch, a backfill reply and an archive entry | Checked by `create` | 48 MiB, and 64 MiB for the entry |
| The result, as an archive entry and a document | 54 MB | 64 MiB and 128 MiB |
| A standing, and a proof of awards with its notice | 11 MB and 110 MB | 128 MiB |
| A carrier's saved bids, and its exported receipts | 0.8 GB and 110 MB | 1 GiB and 128 MiB |
| Declarations, recovered bids, openings, archives and backfill's plan | | [Derived from the round](bug-fixed-size-limits-blocked-awards.md) |
| One node's records | About 3,600 | 4,096 |
| The events of version 4 | A digest | None |

The limits of the client's window, of fetch requests and of caches pace a transfer, and refuse nothing.

The limits of receipts, disputes and proofs [were raised later](bug-large-receipts-and-disputes-were-unreadable.md).

**Tests.** `dry_run_refuses_a_round_whose_largest_notice_nodes_could_not_transfer`, `objections_of_one_node_take_a_bounded_part_of_the_status`.
