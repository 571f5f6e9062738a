# A page at a paused node got the result 30 s late

**Found.** A model saw it in replays with five paused nodes: the last page had the result 27 to 32 s after the first.

**Cause, by reading.** A page asks a second node 12 to 16 s after the close. If that one was paused too, the next check came
as much later again.

**Fix.** Up to three more nodes take the place of one that fails. The first check is no earlier, since it would add a
connection for every page while the nodes decrypt. The replay was not measured again.

**Test.** `page_at_a_paused_node_gets_the_result_although_its_second_node_is_down`.
