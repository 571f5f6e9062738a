# One node's endless archive filled the disk

**Found.** A model found it while testing the commands on node processes. `round archive` wrote 200 MB for an archive of 93
kB, or followed 20 kB/s without an end.

**Cause.** Nothing limited the size before the audit.

**Fix.** Above 32 MiB, the size is limited by the certified terms and result. The rate below which the next node is tried
starts at 1 Mbit/s instead of 64 kbit/s, and still halves each time. So a download over a slower link now starts over, three
times at 128 kbit/s.

**Test.** `archive_is_limited_to_the_size_that_its_round_can_have`.
