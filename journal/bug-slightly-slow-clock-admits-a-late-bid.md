# A node that started with a slightly slow clock admitted a late bid

**Found by** a model, in 5 of 5 runs of 4 to 10 node processes. A node whose clock was 1.8 s slow started 1 s after the close. A bid that it got at once counted.

**Cause.** Six peers confirm a clock that is off by less than `grace`, but it takes seven to correct it. The bid was judged between those two heartbeats.

**Fix.** While the peers' clocks may be past the deadline and its own is not, a starting node waits one more heartbeat interval. Every connected peer is heard in that time.

**Cost.** A timely bid can wait that interval longer, in the first 2 s of a run.

**Still open.** A node that hears only six peers then admits the bid, up to `grace` late. It cannot tell its own slow clock from their fast ones, and six may lie. Declining would lose timely bids that P7 covers in small committees.

**Test.** `submission_just_after_a_start_waits_for_the_correction_of_a_slightly_slow_clock` in `tally-replica`. The expected failure is `known_issue_slightly_slow_clock_admits_a_late_bid_with_too_few_peers`.
