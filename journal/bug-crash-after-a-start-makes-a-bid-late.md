# A timely bid was called `late` after two crashes of its node

**Found by** the simulator's seed 1004, which CI runs and which is its test. It was not run on node processes.

**How it showed.** A node restarted alone 0.3 s before the close, answered a bid with "retry", and crashed 1.3 s later. It then refused the bid as `late`.

**Cause.** A submission that waited for peers to confirm the node's clock was noted on disk only when those 2 s ended.

**Fix.** Its ids are written as soon as the node answers "retry".
