# A status read met paused nodes one step after the other

**Found** by models on 21 node processes, of which five were paused. Of 40 `claim` commands that started 2.5 s before the deadline, about 2 were late. An `extend` that started under 3 s before the close could be declined.

**Cause.** Both first read the status of 7 nodes. The read replaced each overdue node by one other, which was often paused too, and doubled its wait. So it took 0.2, 0.6, 1.4 or 3 s.
Nodes that still reported the previous close made it need more answers, and so more steps.

**Fix.** An urgent read asks 14 nodes as soon as one is overdue, and does not double that wait. While the committee has a quorum, 7 of them run. A read is urgent for an amendment of the exchange,
and for any command in the last 15 s of the claim period. Asking the outdated nodes again was not needed: the 7th highest of 7 answers is a valid status.

**Measured** with a round trip of 60 ms, on a busy machine. The longest of 40 `extend` commands took 1.3 s instead of 2.1 s. Of two groups of 20 `claim` commands that started 1.4 to 1.3 s before the deadline, 17 were late before the fix and none after it.
With the machine four times oversubscribed, and 40 commands with 1.5 s left, about 30 were late with or without it. In 400 simulated orders of the nodes, the longest read near the claim deadline fell from 1.3 s to at most 0.6 s.

**Cost.** Such a read opens up to 14 connections if one node takes over 0.4 s. Reads near the close are unchanged, since a whole crowd makes them.

**Limit.** A paused node looks like a slow one, so the read still waits 0.4 s for it. A command needs about a second.

**Tests.** `paused_nodes_cost_one_hedge_delay_near_the_claim_deadline` and `paused_and_outdated_nodes_delay_an_urgent_confirmation_by_under_a_second`.
