# A deleted file's records could pass as intact

A model found it by [comparing the storage with its sources](file-system-assumptions.md). It was never seen on a disk.

**Symptom.** After a crash, ext4 with `data=writeback` can expose a deleted log's block at the same offset of a new one. To imitate that, four node processes got one round's log, segment and outcomes
as those of the next. They replayed the records, and no archive of that round passed the audit.

**Cause.** A record's checksum covered the node's key and its offset, but not its file.

**First verdict.** Keying the checksum with the path was rejected: release 0.3.0 would read such records as damage and truncate the logs, so a rollback would delete votes and bids.

**Fix.** The upper half of the header's synced length was always zero. It now has a tag of the file's path, under the unchanged checksum, and a reader skips records with another file's tag.
The one case in which a path is reused for other content, a successor's first round, overwrites the old files before it deletes them.

**Cost.** A file cannot be renamed within its directory. Release 0.3.0 still reads every record, but takes a tagged segment as synced to its end. So it finds a torn batch when it reads it, and not at its start.

**Untagged records.** Those of 0.3.0 and earlier still passed anywhere, since their files must open. On four node processes, an upgraded node took 12 blocks of the previous round's log for the current round's.
A flag for "this directory has tags" would drop what 0.3.0 writes after a rollback. But every release rewrites `owner.toml` at its start, and drops what it does not know. So that file now lists the lengths of the open round's
files as the old release left them, and untagged records count only below those. Without an intact list, the node measures again, and so hides no record. The same nodes then took none of the 12 blocks, and kept every bid
through an upgrade, a rollback and a second upgrade within one round. Ended rounds are exempt, so that an operator can still copy one from an old backup.

**Limits.** A block that a crash exposed while the old release was running cannot be told from that file's own: `known_issue_untagged_block_that_predates_the_upgrade_is_no_record`.
The list omits `checkpoints`, which is read before it, so an untagged block there stops the start until the data disk is replaced: `known_issue_untagged_block_among_the_checkpoints_is_no_record`. That was not attempted.
No program can make up for `nobarrier`, or for a drive that ignores flushes. No real power loss was tested.

**Tests.** `blocks_of_another_file_are_no_records`, `untagged_block_of_a_deleted_log_is_no_record`, `untagged_records_count_only_where_an_earlier_release_has_written`,
`blocks_of_a_replaced_committee_are_overwritten_before_they_are_freed` and `records_stay_intact_in_moved_directories` in `tally-node`.
