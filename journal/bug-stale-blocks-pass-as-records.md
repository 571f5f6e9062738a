# A deleted file's records can pass as intact

**Open.** A model found it by [comparing the storage with its sources](file-system-assumptions.md). It was never seen on a disk.

**Cause.** A record's checksum covers the node's key and its offset, but not its file. After a crash, ext4 with `data=writeback` can expose a deleted log's block at the same offset of a new one.

**Why it was not fixed.** Binding the checksum to the path changes every record. Release 0.3.0 would read such records as damage and truncate the logs, so a rollback of one upgrade would delete votes and bids.
It needs a new directory version, which forbids that rollback for all operators, for a mount option that is not the default and that [the requirements](../docs/spec/storage.md#7-file-system-requirements) exclude.

No program can make up for `nobarrier`, or for a drive that ignores flushes. No real power loss was tested.

**Expected failure:** `known_issue_block_of_a_deleted_log_passes_as_intact` in `tally-node`.
