# A restarted node dropped a timely bid just before its peers returned

**Found by** one of CI's seeds of the simulator, after the fix of [slow clocks](bug-slow-clock-admits-late-bids.md). No release had the bug.

**How it showed.** All nodes crashed. One restarted and got 31 bids, and its peers returned 2.01 s later. The exchange extended the round, but the client's next upload was stuck in a full link. That broke P7.

**Cause.** A submission waited only 2 s for peers to confirm the node's clock, and was then declined and forgotten.

**Fix.** The node keeps the submissions of those 2 s while the set is open, and takes them as new arrivals once it admits items. So none is admitted after the deadline.
Later ones are still only answered with "retry", since keeping them would need a budget of memory.

A [later fix](bug-declined-bid-needs-another-upload.md) keeps them all, and has the test. Neither was run on node processes.

**Seed 1575** shows these symptoms on a build from before the fix, `d2f28fb`: nodes 6 and 7 restart 2.011 s before their peers, and 31 bids are lost.
With the fix, its minimized scenario keeps every promise with each of the seeds 1575 to 1606.
