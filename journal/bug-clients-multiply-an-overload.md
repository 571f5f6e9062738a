# Clients multiply an overload

**Open.** Models found both cases with the [simulated clients](simulated-clients.md). Another model showed the first on 10 node processes, where 28 to 30 of 80 bids came late.

**Opening pages.** A page's first status request goes to 2, 4 and then 8 nodes at intervals of 0.4 s, so a slow handshake causes more handshakes. When the simulated
API's cost factor rose from 130 to 400, a page's connections rose from 2.7 to 8.6.

*Fix to try:* add no node while an earlier connection is established but its handshake is pending. A browser does not show that state, and a paused node looks the
same. Doubling the interval helped in one simulation, but slows the first load behind five paused nodes.

**Declined polls.** A node that has no room for another waiting request answers at once, and the client asks again after 250 ms. With room for 4 requests, 100 carriers
sent 80 times their payload during a split of 60 s, against 3.7 times with the default limit.

*Fix to try:* double the interval between polls while they return early without a verdict. It was not attempted.

**Expected failures:** `known_issue_opening_pages_amplify_a_slow_api` and `known_issue_clients_repeat_queries_that_cannot_wait` in `tally-sim`.
