# Retention keeps a part of a round that the peers have deleted

**Open.** A model found it by restoring old copies of the data directory on four node processes, after retention.

**How it shows.** The copy was made while a round was current. That round has since ended, and every firm has exported and deleted it. The restored node keeps the copy's files of the round for good.

**Cause.** Backfill marks the round as expired, but retention deletes only what this node has exported. `tally node export` fails, since no node has the archive.

**Why it is not fixed.** It was found too late to test a change that deletes data. Deleting every round with that mark would do, but fewer than 7 peers can cause the mark after a succession. No attempt was made.

**Expected failure:** `known_issue_part_of_a_round_that_peers_have_deleted_is_deleted` in `tally-node`.
