# Faulty entry nodes truncated a pipelined upload

A model found it in the client's committee model, on `08fd9ab`.

**How it showed.** Of 2,400 bids that needed 1.6 s and had 2.9 s, six isolated nodes lost 70, six that declined 40, and six censors 80.

**Cause.** After a failed pipeline, every submission chose the next node at once, and kept it while it waited for the window, even after the first had found it faulty too.

**Fix.** A waiting submission drops a node that has been demoted since. Isolated and declining nodes now lose none.
**Still open:** censors lose 80. Each one in a row costs 0.7 s, which only copies of everything would avoid, and the uplink has no room for those.

**Cost.** None known.

**Test.** `isolated_or_declining_nodes_do_not_truncate_a_pipelined_upload`, and the expected failure `known_issue_censors_truncate_an_upload_that_needs_half_of_the_time_left`.
