# Backfill without I/O

**Problem.** Backfill was a thread that blocked on channels and read the node's directories, so only node processes could test it. The simulator stood in for it by reading a peer's disk.

| Option | Outcome |
|---|---|
| A state machine by hand, as in the replica | Rejected. Five parts each page through replies inside a loop over peers, and every such loop would become an enum. |
| The same threads on a simulated clock | Rejected. The schedule would not follow from the seed. |
| `async` functions that the host polls, with no runtime | **Built,** as `tally-backfill`. It suspends only for a reply or a deadline. |
| A module of `tally-replica` | Rejected. Backfill needs the auditor, which shares no code with the replica. |

Every part that is fetched whole goes through `try_sources`, which asks one peer after another until a copy verifies. Disks are behind the trait `Store`, whose calls block.

**In the simulator** every host runs it from the first checkpoint on, with a generator of its own, so a seed's schedule until then is unchanged. A malicious host flips a bit in half of its replies.
Without a fault at the end, every honest host must have each archive and its receipts. 200 seeds with one shard and 200 with 1 to 4 passed on the first run, so it found no bug.
Four seeds took the same CPU time as before, within the noise.

**Cost.** The code grew by about 850 lines without the simulator's part, mostly the trait and its implementation in the node.

**Not simulated.** Awards, retention, successions and the pause near a close. Their tests still need node processes.
