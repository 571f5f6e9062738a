# Retention kept a part of a round that the peers had deleted

A model found it by restoring old copies of the data directory on four node processes, after retention.

**How it shows.** The copy was made while a round was current. That round has since ended, and every firm has exported and deleted it. The restored node keeps the copy's files of the round for good.

**Cause.** Backfill marks the round as expired, but retention deletes only what this node has exported. `tally node export` fails, since no node has the archive.

**Fix.** The mark now says whether a weak quorum has exported the round, and retention deletes only such a round. Deleting every marked round was rejected:
fewer than 7 peers can cause the mark after a succession, and this node's part could then be the last copy.

**Test.** In `backfill/tests.rs` of `tally-node`.
