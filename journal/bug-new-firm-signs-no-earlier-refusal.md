# A new firm cannot refuse a bid of an earlier committee's round

**Open.** A model found it by replacing each of four firms in turn on node processes, and comparing every node's answers.

**How it shows.** For a bid without a receipt, the round's own firms answer `late` or `round_cancelled`, and a new firm answers `unknown`. Once fewer than 7 of those firms remain, a carrier that has no verdict yet can get no proof of one.
Receipts, also of refusals, are served as before. The commands' output for accepted bids and cancelled rounds did not change.

**Cause.** Such a refusal is one node's signature, and counts only from a member of the round's committee.

**Why it is not fixed.** Nodes cannot sign refusals in advance, since the ids are arbitrary. Counting a successor's signatures changes what proves a refusal, so released clients and verifiers would reject them.
No attempt was made. The answer is missing, not wrong, and the carrier's list of accepted bids still shows that the bid did not count.

**Expected failure:** `known_issue_new_firm_refuses_a_late_bid_of_an_earlier_round` in `tally-cli`.
