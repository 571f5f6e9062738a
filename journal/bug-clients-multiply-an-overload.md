# Clients multiply an overload

Models found both cases with the [simulated clients](simulated-clients.md). Another model showed the first on 10 node processes, where 28 to 30 of 80 bids came late.

**Opening pages** have [their own entry](bug-opening-pages-amplify-a-slow-api.md).

**Declined polls.** A node that has no room for another waiting request answers at once, and the client asked again after 250 ms. With room for 4 requests, 100 carriers
sent 80 times their payload during a split of 60 s, against 3.7 times with the default limit.

*Fix:* the interval doubles while polls return early, up to 1 s, or 8 s at a node without a quorum. A verdict can come that much later.
A limit of 16 s for all nodes failed: three scenarios had no verdict in time.
The test is `clients_back_off_polls_that_cannot_wait` in `tally-sim`. It was not run on node processes.
