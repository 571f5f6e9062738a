# A successor's nodes accepted conflicting awards

A model found it on node processes, in 3 of 3 runs, by replacing three of four firms.

**How it showed.** A second `award` from another machine published other notices than the first, with valid proofs. And awards that only leaving nodes had confirmed were lost.

**Cause.** The [agreement on the selection](bug-conflicting-awards.md) assumes that any two quorums intersect, but new members answer "none" until they have restored it.
Waiting for their `/ready` does not help, since they pass it while the only holder restarts.

**Fix.** A quorum that says "none", or stores a selection, must include 8 members of each earlier committee since the round's, or all that have stayed if they are fewer.
While a certified successor that keeps fewer than 14 nodes has not started, `award` exits with 3.

**Cost.** If at most 8 firms stay, a first `award` with a short lane in an earlier round needs all of them. The check for a successor waits up to 3 s for paused nodes.

**The gap in that fix.** If fewer than 8 firms stay, the others are a quorum. When all that stayed had missed the awards, a second run still published another selection.
No present node has any trace of the first run, so no protocol among them can tell this from a round that was never awarded. A selection that a staying node has only accepted proves nothing either,
since the leaving nodes may have committed a later one. Asking the leaving nodes helps only while they run, and refusing the succession would make a lost committee irreplaceable.
So `award` exits with 1 if it finds no published awards for such a round and a lane is short. `--confirm-selection` goes on, and then takes the given lanes literally, also none:
it fails if the nodes or the file beside the key have others. The cost is that option, also for such a round's first `award`.

**Limit.** A false confirmation from a machine without that file can still publish conflicting awards.

**Tests.** `selection_of_a_predecessors_round_needs_the_node_that_stays`, `awards_that_only_leaving_nodes_had_are_repeated_only_with_a_confirmed_selection`.
