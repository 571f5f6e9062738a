# A page at a paused node got the result 30 s late

**Found.** A model saw it in replays with five paused nodes: the last page had the result 27 to 32 s after the first.

**Cause, by reading.** A page asks a second node 12 to 16 s after the close. If that one was paused too, the next check came
as much later again.

**Fix.** Up to three more nodes take the place of one that fails. The first check is no earlier, since it would add a
connection for every page while the nodes decrypt.

**Test.** `page_at_a_paused_node_gets_the_result_although_its_second_node_is_down`.

**Still open.** A check at a paused node fails after 3 s, so two in a row take a page beyond 20 s. In one replay with five paused nodes, that happened to 2 of 620 pages. It costs time only.
A busy node looks the same as a paused one, and the result is late in just the rounds whose nodes are busy. So checks that overlap would add up to three connections for every page of such a round,
which is how [opening pages](bug-opening-pages-amplify-a-slow-api.md) overloaded the nodes. The expected failure is `known_issue_page_with_several_paused_nodes_gets_the_result_after_20_seconds`.
