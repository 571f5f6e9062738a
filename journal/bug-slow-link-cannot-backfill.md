# A node with a round trip time of 8 s could not restore ended rounds

A model found it by reading, after [such a node could connect](bug-slow-link-never-connects.md). Four node processes with a delaying proxy confirmed it: the node with the empty disk had restored nothing after 420 s. With the fix it was ready after 120 s.

**Cause.** Backfill waited 2 s for its peers' reports, and 20 s for each reply of up to 4 MiB, whatever the link.

**Fix.** Both timeouts grow by their own length for each 500 ms of the round trip time to a quorum, which the replica measures with its heartbeats. The slowest peer's time was not taken, since one node could
then delay every query by 40 s. So a node with a near quorum still cannot restore from a peer that far away, which matters only if no other has the round.

**Cost.** At 80 ms, an absent peer costs 2.3 s for each query instead of 2 s.

**Test.** `archive_is_restored_with_a_round_trip_time_of_eight_seconds` in `tally-node`.
