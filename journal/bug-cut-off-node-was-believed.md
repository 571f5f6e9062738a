# Clients believed a node that was cut off from its peers

**Found.** A model found it while testing the commands and the page on node processes. With one of four nodes cut off,
`submit SHEET` exited with 0 and the receipts of a cancelled round, so 5 to 7 of 24 carriers missed the next one. A page at
that node showed the cancelled round as open for 8 to 10 minutes, and called a running claim period paused.

**Cause.** `Watch` took one node's status of open bidding whatever peers that node heard, and derived an outage from that
node alone. Seven nodes that are cut off together are a weak quorum, so they could also decide a quorum read, and certify a
postponed claim deadline.

**Fix.** A status is *doubtful* if the nodes that its node does not hear can be a quorum, or if it has no quorum in the claim
period. Such a status is no first status, and does not end a quorum read early. Summaries prefer nodes that hear a quorum,
and a later certificate overrules them. If only a cut-off minority answers, `get_current_round` fails and `round status`
prints unconfirmed reports. After 6 s of doubt a page asks other nodes one at a time, first those that its node does not
hear, and moves to the first credible one. It reports an outage once a blocking minority is doubtful or has failed. The same
search leaves a node that keeps catching up.

**Alternatives and cost.** A quorum read whenever a node lacks a quorum was rejected: in an 11/10 split it would open seven
connections for each of 40,000 pages, and could find nothing. In the tests a page at a cut-off minority opens one more
connection, and in a total outage one every 16 s. The first version counted a node as live if half of the last reports did,
so eight isolated nodes added up to none, and the page said that no node answers. An existing test caught that.

**Regression.** A model that tested the fix found that `submit` failed with one of four nodes running, although that node
admits bids. A doubtful first status is now taken if no better one comes within about a second, and is marked as a minority's
(`last_live_node_gives_a_first_status_before_the_others_time_out`).

**Test.** `watch::doubt` in tally-client, `one_node_does_not_pass_a_cancelled_round_off_as_the_current_one`, and
`web/tests/cut-off.test.ts`.
