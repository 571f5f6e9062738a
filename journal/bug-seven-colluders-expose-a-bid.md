# 7 to 13 colluding nodes can expose one bid

**Open, and no fix is possible** while any 14 of 21 nodes must finish a round. A model found it in a review.

Let seven nodes collude, and let the network split the 14 honest ones into two groups of seven. The colluders behave
honestly towards each group. Each group then sees exactly what it would see if the other seven had crashed, so it must close its set and
decrypt it. The colluders give one group a bid that they keep from the other, and the difference of the two totals is that bid. The argument
uses nothing of this protocol.

Agreeing on the set with `q` nodes before any share is released tolerates `2q − 22` colluders. Tolerating 13 needs `q` = 18, and then
five paused nodes stop the round.

**Expected failure:** `known_issue_minority_beyond_the_fault_bound_forks_the_log` in `tally-sim`. It shows the fork, at which the
simulator's checker ends the run.
