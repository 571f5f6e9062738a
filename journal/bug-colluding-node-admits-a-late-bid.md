# A carrier with one malicious node can bid or choose after the close

**Open.** A model found it in a check of the promises. There are two ways.

**A bid made within `grace` of the close counts. No fix is possible.** A timely bid that reached one honest node must count, if that
node's announcement arrives within `grace`. The other nodes see the same messages when a malicious node on a fast link takes the bid
later. Asking for seven nodes' signatures before the close only moves the problem: it is a `grace` of 0, and refuses honest bids of the last
round trip. No price is public by then, so the carrier gains only two seconds of outside news.

**The node can announce many bids in time, and deliver one during the drain. A part could be fixed.** The drain exists because a backlog
must not make timely bids late. A node that withholds a batch looks like one that crashed, so the option to withdraw stays for as long as the drain
does. The choice of price would end if an announcement named each bid's carrier and lane with the carrier's signature, and the log fixed
the first such announcement before delivery. That puts about 100 bytes a bid on the urgent path, where a batch has 32 today, and a bid whose only
holder crashes would then block the carrier's replacement. It changes the signed formats of batches and blocks, and **is too large for a release of corrections.** It was not attempted.

**Expected failure:** `known_issue_malicious_node_admits_a_bid_within_the_grace_period` in `tally-sim`. It shows the first way.
