# Retention stopped at one error, or was undone at a start

Found by a model that tested the [restoration of old rounds](bug-replaced-disks-lose-old-rounds.md) on node processes. That change had caused both.

**Symptom.** With one unreadable plan or a full disk, no round was deleted. And a node whose retention was due at its start sometimes downloaded the archive that it had just deleted.

**Cause.** An error while storing the ending ended the pass at the oldest round. The inspection ran during the deletion, and took the resulting error for a missing archive.

**Fix.** Retention deletes the bids anyway, tries again to store the ending, and goes on to the next round. Inspection and deletion exclude each other, and expiry is decided before any file of the archive is read.

**Tests.** `error_in_one_round_does_not_stop_retention` and `read_error_does_not_make_an_exported_and_expired_archive_missing`.
