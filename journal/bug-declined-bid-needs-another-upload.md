# A node that is cut off since its start drops the bids that it declines

Seed 81000124 of the simulator found it on `bb9c9e3`. Node processes were not run.

**How it shows.** A node restarts, and hears no peer until 1.5 s before the close. It answers "retry", since no clocks confirm its own. One client that could upload only to that node tried at 1.6 s before the close
and again 0.4 s after it, and lost its bid. That violates P7, whose proviso covers only the last `grace` before the close.

**Cause.** The node kept declined submissions only if they arrived in the first 2 s of its run, and dropped even those if the confirmation came after the close. Two [rare seeds](bug-six-rare-seeds.md) met the same fault.

**Fix.** The node keeps every such submission once, up to 64 MiB, with the monotonic time of its arrival. When peers confirm its clock before the expiry, it admits those that arrived before the deadline.

**Not taken.** Admitting them as new arrivals, as before. Six peers confirm a clock that is slow by less than `grace` and cannot correct it, so that would admit more late bids. The arrival must now precede the deadline by the peers' clocks too.

**Limit.** No quota applies until the admission, so one carrier on the roster can fill the 64 MiB. The others' bids are then only declined, as before.

**Tests.** `declined_submission_is_judged_by_its_arrival_if_peers_confirm_the_time_before_the_expiry` failed before the fix. It replaces an expected failure, and a test that expected the loss of a timely bid whose confirmation came after the close.
`declined_submission_is_not_admitted_if_the_confirming_clocks_make_it_late` passed before too.
