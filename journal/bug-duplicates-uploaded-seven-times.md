# Each duplicate was uploaded to seven nodes

A model found it while testing the carrier's command against node processes, on `08fd9ab`.

**How it showed.** A second device sent 200 duplicates and 100 new bids on 2 Mbit/s with 10 s left, and all new ones were late.

**Cause.** One node's refusal of a duplicate is checked with the receipt of the first bid, which needs the carrier's index. The command loads the round without the roster, and the page gave no round, so both collected seven refusals.

**Fix.** Both pass the index from the carrier's verified roster entry.

**Cost.** None known.

**Test.** `one_refusal_of_a_duplicate_suffices_with_the_receipt_of_the_first_bid_on_its_lane`.
