# Stalled downloads kept every ended round in memory

A model found it on node processes with 10 ended rounds of 50,000 lanes. One connection without a key requested each round's manifest, terms and archive, and granted no window.
The node grew by 932 and 946 MiB, against 336 MiB if the downloads finish. By calculation, 13 retained rounds of the full size would take 2.9 GB.

**Cause.** A download keeps its document or archive plan alive, and only the frames in flight are charged. The cache bounds the values that nobody uses, and keeps one copy of each other.

**Fix.** A response refers to its value through a lease that the node can revoke. The latest round that is being downloaded, and two more, are always kept.
Every 10 s the node revokes the slowest further rounds whose downloads took under 10 MB. The memory was not measured again on node processes.

**Rejected.** A timeout for each stream would not stop a slow reader. Charging the plan to its reader would evict honest auditors, since a full round's takes most of the budget.
A limit for each address would work against one address only.

**Cost.** While others hold three rounds, an honest download of an old round below 1 MB/s can be aborted. It resumes by range. A client that takes 1 MB/s of each round still holds them all.

**Test.** In `api/leases.rs` of `tally-node`.
