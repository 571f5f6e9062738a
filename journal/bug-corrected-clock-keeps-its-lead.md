# A clock that is corrected during a split keeps its lead

**Open.** Seed 37014861 of the simulator found it: a bid sent 174 ms before the close was refused as `late`. The checker [excused it](bug-allowances-in-the-checks.md) for a while.

**Cause.** A node's time never falls below its [floor](time-floor-and-hold.md), and only a quorum's clocks lower the floor. Without a quorum, the node cannot
tell the correction of a fast clock from a wrong step back. So it stops admitting early by its former lead. A client that reaches another node in time is not affected.

**Fix to try.** Lower the floor to a time that 7 fresh readings have not passed. That weakens the defence against clocks that step back in turn, which
made late bids count, and a counted late bid is the worse failure. A smaller step is to remember the ids that only the floor declined, and to refuse
them as `not_recorded_before_close`. Neither was attempted.

**Expected failure:** `known_issue_clock_that_is_corrected_in_a_split_declines_timely_bids` in `tally-sim`.
