# A successor's nodes accepted conflicting awards

A model found it on node processes, in 3 of 3 runs, by replacing three of four firms.

**How it showed.** A second `award` from another machine published other notices than the first, with valid proofs. And awards that only leaving nodes had confirmed were lost.

**Cause.** The [agreement on the selection](bug-conflicting-awards.md) assumes that any two quorums intersect, but new members answer "none" until they have restored it.
Waiting for their `/ready` does not help, since they pass it while the only holder restarts.

**Fix.** A quorum that says "none", or stores a selection, must include 8 members of each earlier committee since the round's, or all that have stayed if they are fewer.
While a certified successor that keeps fewer than 14 nodes has not started, `award` exits with 3.

**Cost.** If at most 8 firms stay, a first `award` with a short lane in an earlier round needs all of them. The check for a successor waits up to 3 s for paused nodes.

**Limit.** If fewer than 8 firms stay and all of them missed the awards, only step 1 of the runbook notices it.

**Test.** `selection_of_a_predecessors_round_needs_the_node_that_stays`.
