//! Damages a killed node's files, as a bad sector or an interrupted write would.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

const SECTOR_SIZE: usize = 512;
/// The number of sectors that [`corrupt_files`] overwrites in each file.
const CORRUPT_SECTOR_COUNT: usize = 8;
/// Less than any record, so that the last record keeps its header.
const TORN_SIZE: usize = 40;
const DAMAGED_PREFIXES: [&str; 6] = [
    "batch",
    "commit",
    "votes-",
    "outcomes",
    "certificates",
    "snapshot",
];

/// Calls `damage` on each segment, log, index and cache under `directory`, with the length of its
/// content. The zeros that a log grows by are not content.
fn damage_files(directory: &Path, damage: fn(&File, usize) -> io::Result<()>) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let (path, name) = (entry.path(), entry.file_name());
        let has_prefix = |prefix: &&str| name.as_encoded_bytes().starts_with(prefix.as_bytes());
        if entry.file_type()?.is_dir() {
            damage_files(&path, damage)?;
        } else if DAMAGED_PREFIXES.iter().any(has_prefix)
            && let Some(last_index) = fs::read(&path)?.iter().rposition(|byte| *byte != 0)
        {
            damage(&File::options().write(true).open(&path)?, last_index + 1)?;
        }
    }
    Ok(())
}

/// Overwrites evenly spaced sectors of each file, the first one included.
pub(super) fn corrupt_files(directory: &Path) -> io::Result<()> {
    damage_files(directory, |file, length| {
        (0..CORRUPT_SECTOR_COUNT).try_for_each(|index| {
            let offset = length * index / CORRUPT_SECTOR_COUNT;
            file.write_all_at(&[0xa5; SECTOR_SIZE], (offset - offset % SECTOR_SIZE) as u64)
        })
    })
}

/// Truncates each file inside its last record.
pub(super) fn tear_files(directory: &Path) -> io::Result<()> {
    damage_files(directory, |file, length| {
        file.set_len(length.saturating_sub(TORN_SIZE) as u64)
    })
}
