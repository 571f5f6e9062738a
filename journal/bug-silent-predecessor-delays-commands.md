# Silent addresses of a predecessor made bids late

A model found it by testing node processes, in 2 of 2 runs. After a certified succession, 3 of the 7 old addresses were silent. The first `submit` with the old file took 128 s, and all its bids were late. Release 0.3.0 took 68 s.

**Cause.** The download of the chain of committees waited 60 s unless a quorum had answered or failed. It ran twice: to notice the successor, and to update the file.

**Fix.** A certificate of succession proves itself, so the other nodes get only 3 s after the first reply that has one.

**Test.** `silent_addresses_of_the_predecessor_make_no_bid_late`, on node processes.
