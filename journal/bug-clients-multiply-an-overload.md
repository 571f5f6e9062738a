# Clients multiply an overload

**Open.** Models found both cases with the [simulated clients](simulated-clients.md). Another model showed the first on 10 node processes, where 28 to 30 of 80 bids came late.

**Opening pages** have [their own entry](bug-opening-pages-amplify-a-slow-api.md).

**Declined polls.** A node that has no room for another waiting request answers at once, and the client asks again after 250 ms. With room for 4 requests, 100 carriers
sent 80 times their payload during a split of 60 s, against 3.7 times with the default limit.

*Fix to try:* double the interval between polls while they return early without a verdict. It was not attempted.

**Expected failure:** `known_issue_clients_repeat_queries_that_cannot_wait` in `tally-sim`.
