# A round whose notices took over 20 s to derive could not be awarded

A model found it on two node processes, when it repeated the round with 1,980,000 declarations that had shown [the size limits](bug-fixed-size-limits-blocked-awards.md).

**How it showed.** `award` exited with 3 in 3 of 3 tries: "0 nodes have the notices", and "stream closed because of a broken pipe".

**Cause.** The command derived the notices on the only thread of its runtime. The nodes shut its idle connections down after 20 s, which it could not notice, so it posted on those.
A small round showed the same once a pipe delayed the roster beyond the nodes' timeout, and not with a shorter delay.

**Fix.** Another thread serves the command's connections, so it opens new ones.

**Test.** `notices_are_posted_although_their_derivation_outlasts_the_nodes_idle_timeout`.
