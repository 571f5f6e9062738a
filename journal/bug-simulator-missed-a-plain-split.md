# The simulator missed a plain 14/7 split

**Found by** models testing node processes. A [14/7 split at low load](bug-minority-delay-certificate.md) lost timely bids, and so did a
[rise in latency](bug-latency-rise-stops-replication.md). No seed had shown either.

**Causes.**

- No check judged the client. P7 starts at an entry node with 7 connected peers, so it excuses every bid that a client leaves on a side of 7.
- Splits across the close began at most 3 s before it, too late for a long certified delay. The one long split was into halves, which both satisfy P7.
- Most rounds had 4 to 8 carriers, half of whom bid in the last 0.3 s. Few had a client whose first two nodes were both cut off.
- No fault added a constant delay to all messages.

**Fix.** Each seed from 1,000,000,000,000 on has 60 carriers and one fault that starts 12 to 30 s before the close: a third of the nodes cut off, with or without a quorum on the other side; a rise in
latency, and crashes after the close; or a backlog at which a third pause or are cut off. A fifth kind restarts a node with a slow clock, cut off, just before the close.
A new check requires that a bid counts if its client had 4 s to find 8 connected nodes.

**Result.** With the replica and client from before their fixes, 18 of 100 such seeds fail: 9 by the new check, and the others by the [time limit of a verdict](bug-allowances-in-the-checks.md).
After those fixes the seeds found [one more bug](bug-client-stays-at-isolated-nodes.md).

**A failed attempt.** With 8 s for the client and faults from 9 to 25 s before the close, the new check failed none of 188 seeds on the old code.

**Failed attempt.** At first every eleventh seed drew such a fault, and the figures above are from those seeds. A model that reviewed the change noted that this
removed 188 of CI's scenarios. With a range of their own, CI runs 200 of the new ones in addition.
