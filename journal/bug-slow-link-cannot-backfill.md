# A node with a round trip time of 8 s could not restore ended rounds

A model found it by reading, after [such a node could connect](bug-slow-link-never-connects.md). Four node processes with a delaying proxy confirmed it: the node with the empty disk had restored nothing after 420 s. With the fix it was ready after 120 s.

**Cause.** Backfill waited 2 s for its peers' reports, and 20 s for each reply of up to 4 MiB, whatever the link.

**Fix.** Both timeouts grow by their own length for each 500 ms of the round trip time to a quorum, which the replica measures with its heartbeats. The slowest peer's time was not taken, since one node could
then delay every query by 40 s.

That missed a succession in which one firm stays, 3 s away: a model's new nodes had restored nothing after 180 s, in 2 of 2 runs. So once a quorum has failed to supply a missing part, and `/ready` no longer waits for it, the node does take the slowest live peer's time.

**Cost.** At 80 ms, an absent peer costs 2.3 s for each query instead of 2 s.

**Tests.** `archive_is_restored_with_a_round_trip_time_of_eight_seconds` and `lost_archive_is_restored_from_peers_beyond_the_round_trip_time_of_a_quorum` in `tally-node`.
