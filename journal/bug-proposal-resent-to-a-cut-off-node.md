# A proposal was resent only to the cut-off node that had taken it

**Found** by a model, testing the clients. One node had no peer links but a working API. An `extend` or `cancel` that chose it printed
"not in the log yet" until its timeout, although the other nodes were a quorum.

**Cause.** A node stores a proposal without a quorum, on purpose. The client resent every 10 s, in the same order of nodes.

**Fix.** A resend goes to the node that has had the fewest, and among those to one that reports a quorum. It follows after 0.5 s, since an
extension can be urgent. A manifest, which can have 48 MiB, still waits 10 s. `Client::propose` starts each call at another node.

**Cost.** Without a quorum, every running node ends up with a record of the proposal.

**Tests.** `proposal_that_a_cut_off_node_took_is_resent_to_another`. That now also passes without the fix, so
`proposal_that_its_first_node_confirms_and_drops_is_resent_to_another` does not depend on the client's choice of a node.
