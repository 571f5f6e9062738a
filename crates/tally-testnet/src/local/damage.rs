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

/// Calls `damage` on each segment, log, index and cache under `directory`, with its content.
/// The zeros that a log grows by are not content.
fn damage_files(directory: &Path, damage: fn(&File, &[u8]) -> io::Result<()>) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let (path, name) = (entry.path(), entry.file_name());
        let has_prefix = |prefix: &&str| name.as_encoded_bytes().starts_with(prefix.as_bytes());
        if entry.file_type()?.is_dir() {
            damage_files(&path, damage)?;
        } else if DAMAGED_PREFIXES.iter().any(has_prefix)
            && let content = fs::read(&path)?
            && let Some(last_index) = content.iter().rposition(|byte| *byte != 0)
        {
            damage(
                &File::options().write(true).open(&path)?,
                &content[..=last_index],
            )?;
        }
    }
    Ok(())
}

/// Overwrites evenly spaced sectors of each file that are not padding, the first one included.
pub(super) fn corrupt_files(directory: &Path) -> io::Result<()> {
    damage_files(directory, |file, content| {
        let sectors = content.chunks(SECTOR_SIZE).zip((0..).step_by(SECTOR_SIZE));
        let sectors =
            Vec::from_iter(sectors.filter(|(bytes, _)| bytes.iter().any(|byte| *byte != 0)));
        (0..CORRUPT_SECTOR_COUNT).try_for_each(|index| {
            let (_, offset) = sectors[sectors.len() * index / CORRUPT_SECTOR_COUNT];
            file.write_all_at(&[0xa5; SECTOR_SIZE], offset)
        })
    })
}

/// Truncates each file inside its last record.
pub(super) fn tear_files(directory: &Path) -> io::Result<()> {
    damage_files(directory, |file, content| {
        file.set_len(content.len().saturating_sub(TORN_SIZE) as u64)
    })
}
