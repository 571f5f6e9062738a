# Nodes that started with slow clocks admitted late bids

A model found it while testing 21 node processes, on `08fd9ab`.

**How it showed.** Three nodes restarted 30 s slow in a split that healed 1.2 s after the close. 11 to 14 of 200 late bids counted.

**Cause.** The time floor starts at the wall clock and never rises past it, so it protects only a node whose clock was once right.

**Fix.** A node keeps a *ceiling*: the seventh lowest reading, advanced by its monotonic clock. It admits items only if that is before the deadline, or within `grace` of its own time.
Only declining broke P7 in the simulator, when all nodes restarted 0.55 s before the close and needed two heartbeats. So in the first 2 s a submission waits, and is judged by the monotonic time of its arrival. In 30 of 2,000 seeds, a declined bid was then called `late`. The node now stores its id, and refuses it as `not_recorded_before_close`. Deciding that in the client failed when its deadline was unknown or outdated.

**Cost.** A node that has not heard 6 peers since its start answers "retry", where it admitted bids. P7 needs 7 peers anyway.

**Test.** `nodes_that_start_with_slow_clocks_in_a_split_admit_no_late_bid` in the simulator, and three tests of the ingress, such as `slow_clock_that_has_lost_its_correction_admits_only_until_the_true_deadline`.
