# A clock that was corrected during a split kept its lead

Seed 37014861 of the simulator found it: a bid sent 174 ms before the close was refused as `late`. The checker [excused it](bug-allowances-in-the-checks.md) for a while.
Of seven node processes, three that had been 1.8 s fast admitted nothing 0.9 s before the close.

**Cause.** A node's time never falls below its [floor](time-floor-and-hold.md), and only a quorum's clocks lower the floor. The floor followed the node's own clock as far as
7 readings had reached it, so it kept a lead that 7 clocks had shared.

**Fix.** The floor follows the seventh lowest reading, which is still not below every correct clock. It rises only as far as the readings of the last 5 s allow too, since the last quorum that a node
hears as a split begins is mostly its own side. Lowering the floor without a quorum was not taken: it would let clocks that step back in turn make late bids count.

**Cost.** If a cut-off node's clock steps back, its time returns to the seventh slowest clock's, instead of staying with its own.

**What remains.** A lead that all but 6 of the clocks in a node's quorum have shared is the committee's time. No node can tell its correction from a wrong step back without a quorum.
Take one run in which all clocks lead by 0.9 s and those of a cut-off side are then corrected, and one in which all are right and that side's then step back by 0.9 s. The side gets the same messages and reads the same
clocks in both, so it answers a bid alike. But a bid that arrives 0.5 s before the close on its wall clocks is timely in the first run and late in the second. Admitting it would let a step back reopen a deadline, so it is refused,
as it would have been without the correction. `known_issue_clock_keeps_a_lead_that_the_whole_committee_shared` shows the first run in the simulator.

**Tests.** `clock_that_is_corrected_in_a_split_declines_no_timely_bid` in the simulator, and `fast_clock_that_is_corrected_without_a_quorum_keeps_no_lead`.
