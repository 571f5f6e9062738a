# An undecided amendment blocked the seal without a bound

**Found** by a model that tested the [fix for timely extensions](bug-timely-extension-declined.md), which caused it. Exactly 14 nodes ran. An early
extension had 13 approvals and one objection, and one node was paused for 2 s of every 9. No node had sealed 67 s after the close.

**Cause.** A node delays its seal for a timely, undecided amendment during the 10 s after a quorum returns. Every interruption of 1 s renewed those 10 s.

**Fix.** The review of delayed extensions and withdrawals also ends once the node has been synchronized for 10 s in total since the deadline.
Time without a quorum does not count, so a long interruption still leaves the log time to adopt an amendment.

**Cost.** An undecided amendment still delays the seal by up to 10 s of synchronized time after an interruption. An amendment that the log
does not adopt in that time loses to the seals, even if the time came in short intervals.

**Test.** `undecided_extension_delays_the_result_for_a_bounded_time_under_repeated_pauses`. Without the fix, its result came 61.5 s after the close.
