# A node that is cut off since its start drops the bids that it declines

**Open.** Seed 81000124 of the simulator found it on `bb9c9e3`. Node processes were not run.

**How it shows.** A node restarts, and hears no peer until 1.5 s before the close. It answers "retry", since no clocks confirm its own. One client that could upload only to that node tried at 1.6 s before the close
and again 0.4 s after it, and lost its bid. That violates P7, whose proviso covers only the last `grace` before the close.

**Cause.** The node keeps declined submissions only if they arrive in the first 2 s of its run. Of later ones it keeps the ids.

**Fix to try.** Keep them all. That needs the carriers' quotas and a limit on memory, since the node can be cut off for days. It was found too late for an attempt.

**Expected failure:** `known_issue_bid_at_a_node_that_is_cut_off_since_its_start_needs_another_upload` in `tally-replica`.
