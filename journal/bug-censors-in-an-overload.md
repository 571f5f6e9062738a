# Censors make a bid late in an overload

**Open.** A model found it while designing the [delay certificate](delay-certificate.md).

**Cause.** With a certified delay, a client leaves its submission with two nodes, and asks a third only after twice that delay. Malicious nodes that withhold
the batch can use up the time until the close. In the simulator, with 10 nodes and workers at 3 s a job, 3 censors lost a bid that was sent 7.0 s before the close, and
1 censor a bid of 5.5 s. Without a censor none was lost. That is one run each.

**Fix to try.** Asking more nodes as the close nears lost 2,730 to 3,368 bids by its own load, and was dropped.
A second attempt asked a weak quorum of nodes, one every 1.4 s until 3 s before the close. The censors' scenario still failed, and so did the test of a burst above the links' capacity.
Instead a holder could forward the signed
acknowledgements of the batch, and the client could move on only if too few arrive. That changes the API's answers. It was not attempted.

**Expected failure:** `known_issue_client_stays_with_censors_in_an_overload` in `tally-sim`.
