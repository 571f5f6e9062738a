# `status` and `awards` hid the bid that counts

**Found.** A model found it while testing the commands on node processes. A local bid without a verdict hid the accepted bid
of another device on its lane, and `awards` gave a false final outcome. It was also known that one node could omit such a
bid.

**Cause.** A recovery for display asked one node, and dropped a listed bid whose lane had an undecided one.

**Fix.** It fetches the verdicts if a list contests an undecided bid. The commands compare the lists of a weak quorum.

**The page** at first still asked one node when it opened, since seven requests from every page would come when the nodes are busiest.
But nothing certifies that a list is complete, so only a weak quorum's word shows it. The page now compares seven lists by itself.
It spreads them over 35 ms for each page of a node, which is 67 s with 40,000 carriers. With over 400 carriers a node, it also waits until two minutes after
a close that is less than two minutes away. A page that has to wait shows one node's list meanwhile, and says so.

**Cost.** Six more requests and connections for each unlocked key before the result, or seven if the comparison has to wait. A page with all of its receipts gets empty lists.

**Tests.** `web/tests/interruptions.test.ts`, `web/tests/crowd.test.ts` and `other_devices_bids_are_neither_hidden_nor_downloaded_first_or_twice`.

**Requests.** To offset the six lists, the carrier's view no longer asks for the public awards before a node reports them. That took 9 requests in a round of up to 100 lanes.
`web/tests/open-page.test.ts` checks that. These are the requests of an undisturbed page in Chromium, in one round of one lane on 21 nodes, with the awards posted 10 s after its end:

| Page | Until | Release 0.3.0 | Now |
|---|---|---|---|
| A carrier's | Its receipt | 7 | 13 |
| | Its award | 51 | 49 |
| A visitor's | The same times | 3 and 27 | 3 and 26 |

The six lists cannot be saved. An empty list of a faulty or wiped node equals the true one of a carrier without bids, and any six nodes may be faulty. With fewer, the page could only say that it does not know.
