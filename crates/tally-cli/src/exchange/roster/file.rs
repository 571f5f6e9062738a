//! Edits the roster file without losing a concurrent edit, or content that a person added.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use tally_sheets::{Format, RosterEntry, RosterSheet, read_roster, write_roster};

use crate::files::{write_file, write_private_file};
use crate::input_errors::InputErrors;

/// The limit of Linux.
const MAX_LINK_COUNT: usize = 40;

/// Returns the file that the symbolic link `path` names, even if that does not exist yet.
fn resolve_links(path: &Path) -> anyhow::Result<PathBuf> {
    let mut resolved = path.to_owned();
    for _ in 0..MAX_LINK_COUNT {
        if !resolved.is_symlink() {
            return Ok(resolved);
        }
        let target = fs::read_link(&resolved)
            .with_context(|| format!("cannot read the link {}", resolved.display()))?;
        resolved.pop();
        resolved.push(target);
    }
    bail!("{} is a cycle of symbolic links", path.display())
}

/// Returns the content of a roster file, after checking that reading it gives exactly `entries`.
pub fn encode_entries(
    format: Format,
    detail_titles: &[String],
    entries: &[RosterEntry],
) -> anyhow::Result<Vec<u8>> {
    let bytes = write_roster(format, detail_titles, entries)?;
    let decoded = read_roster(&bytes).context("the roster would be unreadable")?;
    ensure!(decoded.entries == entries, "the roster would be misread");
    Ok(bytes)
}

/// A roster that other `tally` processes cannot edit until this is dropped.
pub struct RosterFile {
    path: PathBuf,
    format: Format,
    /// Empty if the file does not exist yet.
    original_bytes: Vec<u8>,
    sheet: RosterSheet,
    _lock: File,
}

impl RosterFile {
    /// Waits for the lock, and reads the roster. A missing file is an empty roster.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let format = Format::from_path(path)?;
        let path = &resolve_links(path)?;
        // Saving replaces the roster's inode, so the lock is on a file beside it.
        let lock_path = path.with_added_extension("lock");
        let lock = File::create(&lock_path).and_then(|file| file.lock().map(|()| file));
        let lock = lock.with_context(|| format!("cannot lock {}", lock_path.display()))?;
        let mut errors = InputErrors::default();
        let (sheet, original_bytes) = match path.try_exists() {
            Ok(false) => Default::default(),
            _ => errors.read_sheet(path, |bytes| Ok((read_roster(bytes)?, bytes.to_vec()))),
        };
        errors.into_result()?;
        Ok(Self {
            path: path.to_owned(),
            format,
            original_bytes,
            sheet,
            _lock: lock,
        })
    }

    pub fn entries(&self) -> &[RosterEntry] {
        &self.sheet.entries
    }

    /// Replaces the file. If it held anything besides its entries and their details, returns the path of a copy.
    pub fn save(self, entries: &[RosterEntry]) -> anyhow::Result<Option<PathBuf>> {
        let titles = &self.sheet.detail_titles;
        let bytes = encode_entries(self.format, titles, entries)?;
        let needs_backup = !self.original_bytes.is_empty()
            && self.original_bytes != write_roster(self.format, titles, self.entries())?;
        let mut candidates =
            (1..).map(|index: u64| self.path.with_added_extension(format!("{index}.bak")));
        let backup = needs_backup
            .then(|| candidates.find(|path| !path.exists()))
            .flatten();
        if let Some(backup) = &backup {
            write_private_file(backup, |file| file.write_all(&self.original_bytes))?;
        }
        write_file(&self.path, |file| file.write_all(&bytes))?;
        Ok(backup)
    }
}
