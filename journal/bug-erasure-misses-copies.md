# Erasure missed copies of secrets in memory

**Found by** a model in the [review](cryptography-review.md), which left three places unchecked.

**The search.** The writable memory of 7 node processes, with 8 workers each, was searched for each node's transport key and its 66 key shares: as bytes, as limbs and as
signed digits. Three nodes had restarted, and one of those had its shares repaired. That is one run for each row.

| Build | When | Copies |
|---|---|---|
| 0.3.0 | Before the erasure, as a control | 1 of each on the heap |
| 0.3.0 | After a result | None |
| 0.3.0 | After the cancellation of a round without bids | **1 share on a thread's stack, on each of the 4 nodes that had not restarted** |
| Fixed | The same | None |

**Cause.** No worker wiped its stack, and only later jobs happened to overwrite it. By reading, a job's generator stayed there too, and would regenerate a dealing. A repair's transport key
was stored inline, and that of an unfinished attempt was not dropped at the erasure.

**Fix.** The six kinds of job that handle key material wipe 256 KiB of stack, and draw from the system's generator. A repair's key is on the heap, and the erasure drops it.
The points behind draft shares needed no change: the kernel that now computes them wipes its buffers. The search could not know those points or a repair's key, so both were only read.

**Test:** `job_with_secrets_leaves_no_copy_on_the_stack_of_its_worker` in `tally-replica`. It also requires that the same job leaves a copy without the wiping.

**What remains.** A node that is down, or whose [data disk is stalled](bug-stalled-disk-delays-erasure.md), keeps its shares.
