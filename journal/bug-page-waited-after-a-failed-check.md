# A page at a paused node got the result 30 s late

**Found.** A model saw it in replays with five paused nodes: the last page had the result 27 to 32 s after the first.

**Cause, by reading.** A page asks a second node 12 to 16 s after the close. If that one was paused too, the next check came
as much later again.

**Fix.** Up to three more nodes take the place of one that fails. The first check is no earlier, since it would add a
connection for every page while the nodes decrypt.

**Test.** `page_at_a_paused_node_gets_the_result_although_its_second_node_is_down`.

**Second fix.** A check at a paused node fails after 3 s, so two in a row still took a page beyond 20 s: 2 of 620 pages, in each of two replays. After a timeout the three nodes are now asked at once.
That costs up to two more connections for such a page. The test is `page_behind_four_paused_nodes_gets_the_result_within_20_seconds`.

**Still open.** A page can still be late if its first five nodes are paused. With five paused nodes, that is one page in 20,000. Checking earlier or more widely would add connections in just the rounds whose nodes are busy,
which is how [opening pages](bug-opening-pages-amplify-a-slow-api.md) overloaded the nodes. The expected failure is `known_issue_page_behind_seven_paused_nodes_gets_the_result_after_20_seconds`.
