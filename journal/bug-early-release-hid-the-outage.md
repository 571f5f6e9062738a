# An early release kept an outage out of the archive

A model found it on 21 node processes, in 3 of 3 runs. All nodes were down across the close, and the exchange ran `release` as soon as a quorum was back.

**How it showed.** The round's certified events had no hold, so both verifiers reported a round without an outage, although half of the carriers could not bid.

**Cause.** Nodes approved a release as soon as the close had passed. They vote for a hold up to 3 s after a quorum returns, and an adopted release ends that vote.

**Fix.** A node leaves a release unanswered while it does not know whether the round is held, as it does with an extension. That costs the release up to 3 s.

**The same with a short hold.** The tester suspected it by reading, and the simulator confirmed it. With `--outage-hold 1s` and 14 nodes, the period ran out before the vote, and the nodes sealed.
They now give the decision at least 5 s, which delays such a round's result by up to 4 s after an outage. A hold of 0 still records nothing, and `tally audit` says so.

**A lead without a loss.** If exactly 14 data disks stall across the close, the other 7 nodes report no outage, since they hear their peers. In four simulated runs with 6 of 9 disks stalled for 8 to 100 s, there was no hold and all 299 timely bids counted.

**Tests.** `release_that_precedes_the_decision_leaves_the_hold_in_the_archive`, and `hold_that_is_shorter_than_its_decision_is_recorded` in the simulator.
