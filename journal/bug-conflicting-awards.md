# A repeated `award` published a second, conflicting set of awards

**Found** by a model, testing the exchange's commands. The awards re-listed a lane while one node was down. Later only that node was
reachable, and `award` ran with another path to the key. It published awards without the re-listing there. A carrier then saw `awarded`
or `relisted` depending on the node, and its proof of the award verified. `round awards` said that nothing was posted.

**Cause.** An error in reading the openings counted as "not published", and the only other record of the selection was a file beside the key.

**Options.**

| Option | Why not |
|---|---|
| Resolve the key's path | A copy of the key, or another machine, still has no file |
| Require "no awards" from 14 nodes | An interrupted run can publish on up to 7 nodes, which can be down for the next run. The test has this sequence. |
| Require it from every node | One stopped node would block the awards |
| Store the selection once on 14 nodes, before any notice | Two interrupted runs can split the nodes so that neither selection ever gets 14 |
| Number those writes, without a first phase | A third run that sees two selections with one number cannot tell which had a quorum |

**Fix.** The runs agree on the selection by single-decree Paxos, with the nodes as acceptors (`docs/spec/awards.md` 7.5), before any notice
is signed or file written. Requests are signed by the exchange, so a malicious node can only omit one. "Not published" needs 14 nodes
in `award` and `round awards`. The protocol runs whenever the numbers of declarers allow a short lane, since running it only for real
shortfalls would disclose those to the nodes.

**Cost.** Four more round trips and two syncs. If a lane is short, `award`, also with `--dry-run`, and `round awards` exit with 3 without a quorum unless a
node has the awards. There is one new path, signed statement and file; no existing format changed.

**A failed first version.** It counted a node that is not upgraded as an acceptor without memory, so that a rolling upgrade would not delay the
awards, and backfill did not restore the selection. Another model made it publish conflicting awards in both ways. Now backfill merges the
peers' requests, and a round with a short lane needs 14 upgraded nodes. That version also downloaded the openings from every node at once,
which failed on a slow link. The nodes now get a `HEAD` request first, and one supplies the copy.

**Limits.** A run of an earlier `tally` stores no selection on the nodes. Nodes that already hold conflicting awards are not repaired; `award`
follows the selection that most of a quorum has.

**Tests.** `run_with_a_copy_of_the_key_keeps_a_selection_that_only_a_stopped_node_has_published`, `concurrent_runs_commit_one_selection`.
