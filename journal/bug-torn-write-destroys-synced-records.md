# A torn write could destroy synced records

Found by a model that [compared the storage with its sources](file-system-assumptions.md). It was never seen on a disk.

**Symptom.** If a drive garbles the block that it is writing when the power fails, the votes, blocks and batches that were already synced in that block are gone.

**Cause.** Logs and segments continued in their last block after a sync.

**Fix.** Each synced group ends at a multiple of 4 KiB. Readers already skipped bytes without a header, so the format is the same; release 0.3.0 reads such files with warnings.
A vote log now rotates after 2,048 frames at most, which keeps two of them under 20 MB.

The file of certificates still shares blocks, since peers sign a lost one again. No program can make up for a drive that ignores flushes or tears larger units.
Those remain requirements of the file system. `data=writeback` is [a separate bug](bug-stale-blocks-pass-as-records.md). No power was cut to test this.

**Cost.** Up to 4 KiB for each sync of each file: by calculation up to 0.7 GB for a round of 40,000 blocks. The speed was not measured.

**Test.** `torn_block_of_a_later_write_destroys_no_synced_record`.
