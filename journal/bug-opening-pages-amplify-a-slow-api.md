# Opening pages amplified a slow API

**Found.** A model found it with the [simulated clients](simulated-clients.md). Another showed it on 10 node processes, where 28 to 30 of 80 bids came late.

**Cause.** A first status request went to 2, 4 and then 8 nodes at intervals of 0.4 s, and a read of 7 nodes to 14. So a slow handshake caused more handshakes.

**Fix.** A read without any answer asks further nodes only every 1.5 s. After a slow first answer, the other nodes get as long again.
These are the connections per page in two seeds of the simulated crowd, by the API's cost factor:

| Further nodes | 300 | 400 | 500 | Earliest lost bid at 500 |
|---|---|---|---|---|
| Twice as many every 0.4 s | 6.7, 3.3 | 8.6, 8.4 | 9.2, 9.1 | 21.5 s before the close |
| One more after 0.4, 0.4, 0.8 and 1.6 s | 4.2, 3.3 | 7.5, 6.9 | 8.6, 8.6 | 16.2 s |
| One more after 0.8, 1.6 and 3.2 s | 3.2, 3.1 | 5.9, 4.4 | 7.8, 7.2 | 0.28 s |
| **Twice as many every 1.5 s** | 2.6, 2.5 | 2.8, 2.6 | 4.0, 3.3 | 0.14 s |

**Cost.** A page whose first node is paused has its status after 1.5 s instead of 0.4 s, and behind two or three after 3 s instead of 0.8 s.

**Open.** `submit` with a sheet keeps the 0.4 s, because its upload waits for that status. A busy node and a paused one look the same, so a longer wait
would make bids late whenever nodes are paused. `known_issue_first_status_of_a_submit_amplifies_a_slow_api` shows it.

**Tests.** `opening_pages_do_not_amplify_a_slow_api` and `read_of_a_weak_quorum_of_busy_nodes_asks_no_others`.
