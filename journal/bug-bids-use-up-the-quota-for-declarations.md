# Bids could use up the quota for declarations

A model found it by reading the [quotas](bug-malicious-nodes-exhaust-disks.md), which no release has yet.

**Cause.** A node's bids and declarations count against one `max_origin_bytes`, and it admitted neither beyond three quarters.
A node that bids had brought to that mark thus declined every declaration. If all nodes were there, nobody could claim an award.

**Fix.** Declarations are admitted up to seven eighths. By default that reserves about 500,000 for each node, less the bids that were queued at the mark.
A quota of their own would have added 24 GiB to what six malicious nodes can store.

**Test.** `bids_cannot_use_up_the_quota_for_declarations` in `tally-replica`.

**Limit.** Another model lowered `max_origin_bytes` to 8 MiB on four node processes. All 20,000 bids were accepted, but at most 4,384 of their declarations, and none in one run:
an eighth holds too few, and the queue of admitted bids can take it. With the default all counted, so the sample configuration says not to lower it. No process run has reached the default's mark.
