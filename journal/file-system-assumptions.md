# What storage assumes of the file system

**Problem.** P1 rests on `fdatasync`, and the erasure of key shares on overwriting in place. The first review
compared the code with remembered POSIX behaviour. This one, by a model that wrote none of the storage code,
compared each assumption with a source. No power was cut for it; [fault testing](../docs/fault-testing.md) has those runs.

## Sources

| Source | What was read |
|---|---|
| Linux man pages 6.03 | `fsync(2)`, `flock(2)`, and parts of `rename(2)`, `open(2)`, `posix_fadvise(2)` and `fallocate(2)` |
| `ext4(5)`, `shred(1)`, and Linux's `Documentation/admin-guide/ext4.rst` | Mount options and data modes; the caution on overwriting |
| Linux's `fs/ext4/fsync.c` at `0588000`, `fs/xfs/xfs_file.c` at `009b982`, `lib/errseq.c` at `04768f9` | The sync functions, and how a write-back error is reported. These versions are years old. |
| Rust 1.95, `library/std/src/sys/fs/unix.rs` | `fsync`, `datasync` and `try_lock` |
| XNU's `fsync(2)` | The whole page |
| Rebello et al., "Can Applications Recover from fsync Failures?", 2020 | The abstract only |
| Android's commit "Enable the powersafe overwrite assumption" to SQLite | Its message, which defines the term |

## Assumptions

| The node assumes | The sources say | Verdict |
|---|---|---|
| `sync_data` makes content and length durable | It is `fdatasync`, which includes a changed size and the drive's cache. ext4 and XFS flush that cache even when an overwrite needs no journal commit, which is the usual case for a log. ext4 skips the flush with `nobarrier`. | Holds, except with `nobarrier` |
| A new name needs a sync of its directory | `fsync(2)` says so. Every file creation and rename has one. | Holds; see the first finding |
| A rename leaves the old content or the new | `rename(2)` promises that to other processes, and says nothing of a crash. There it rests on the metadata journal. The content is synced first, so ext4's `auto_da_alloc` is not needed. | Holds on a journalling file system |
| A failed sync must not be retried | ext4, XFS and Btrfs mark the pages clean, and a descriptor reports the error once. The node exits. Rust retries only `EINTR`. | Holds |
| After a failed sync, a start reads the disk and not the cache | `POSIX_FADV_DONTNEED` only attempts to evict, and ignores partial pages. On ext4 it evicted both pages of a 5,000-byte file when given the length 0. | Holds unless something else pins the pages |
| An unsynced tail can be cut, zero-filled or written in any order | Nothing promises less. Every record of a log is hashed, and so is a segment's unsynced tail. | Holds |
| An unsynced tail never shows another file's blocks | ext4 with `data=writeback` can expose old data after a crash. | **Does not hold there** |
| Rewriting a block keeps its synced bytes, even if the power fails | Logs and segments both rewrite their last block. No interface promises this; SQLite calls it powersafe overwrite. | Assumed of the drive |
| `flock` on a directory excludes a second node | `try_lock` is `flock`, which is advisory and ends with the process. Over NFS an exclusive lock needs a file that is open for writing, which a directory cannot be. | Holds locally; NFS is unsupported |
| Zeros overwrite a secret | Only where the file system and the hardware overwrite in place. ext4 with `data=journal` also writes the secret to its journal. | Best effort |
| Direct I/O needs a sync too | `O_DIRECT` gives none of the guarantees of `O_SYNC`. A misaligned write can fail with `EINVAL`, and `data=journal` has no direct I/O. | Holds: it syncs, and falls back to the page cache |
| A buffered reader sees what a direct writer has synced | `open(2)` advises against mixing them. 4,049 rewrites of a last block beside 5.2 million reads of it gave no stale read on ext4. A stale read would fail the batch's digest. | Holds as far as tested |
| macOS syncs as Linux does | Its `fsync` leaves data in the drive's cache, but Rust uses `F_FULLFSYNC` for both calls. The node evicts nothing there. | Not run; nodes need Linux |

## Findings

None loses synced data on ext4 or XFS with default options.

1. **New parent directories were not synced.** Creating a key file made any missing directories, and synced only the
   innermost. An identity or carrier key cannot be replaced, so each new directory's parent is now synced.
2. **A header's checksum covers its offset, but not its file.** With `data=writeback`, a block of a deleted vote log or
   segment could reappear at the same offset of a new one and pass as intact. Binding the file would change the stored
   format, so the mount option is ruled out instead. For the same reason, a file must never be recycled without zeroing.
3. **A crash can leave a gap in a log.** If sectors of one unsynced group reach the disk out of order, a later record
   survives an earlier one. Neither was reported as durable. The simulator keeps only a prefix of unsynced writes, so gaps
   reach a replica only in the `damaged-files` scenario.
