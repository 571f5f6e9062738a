# Clients did not notice that the holders of their bids had paused

A model found it while testing 21 node processes, on `08fd9ab`.

**How it showed.** With a verification backlog, five nodes that paused 6 s before the close lost 9 to 30 of 2,650 bids. One node that paused 12 s before it lost all but the first 88 bids of its carriers. There was no hold.

**Cause.** Busy nodes leave a batch at its entry node and the one node that the client asks. A long poll at a paused node fails only after 25 s. And a node that was asked after the last holder had fallen silent waited 5 s for a fetch that could not succeed.

**Fix.** About 5 and 2 s before the deadline, with jitter, the client requests one heartbeat from each node that it waits at, unless the submission is replicated. Silence causes a question to one other node. That node answers `missing` at once if no holder is live.
The first version checked only long polls, and still lost 13 bids: the second node had paused during a first query that it had acknowledged.

**Cost.** Up to four small requests on open connections for each waiting client. See [the measurements](client-load-after-the-close-fixes.md). A bid whose only holders stop after the last check is still lost, which P7 allows.

**Test.** `clients_replace_holders_that_stop_or_are_cut_off_during_a_backlog` in the simulator, and `query_gets_missing_at_once_if_the_holders_of_its_batch_are_already_silent`.
