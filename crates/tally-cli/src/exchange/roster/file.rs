//! Edits the roster file without losing a concurrent edit, or content that a person added.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tally_sheets::{Format, RosterEntry, read_roster, write_roster};

use crate::files::{write_file, write_private_file};
use crate::sheets::InputErrors;

/// A roster that other `tally` processes cannot edit until this is dropped.
pub struct RosterFile {
    path: PathBuf,
    format: Format,
    /// Empty if the file does not exist yet.
    original_bytes: Vec<u8>,
    entries: Vec<RosterEntry>,
    _lock: File,
}

impl RosterFile {
    /// Waits for the lock, and reads the roster. A missing file is an empty roster.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let format = Format::from_path(path)?;
        // Saving replaces the roster's inode, so the lock is on a file beside it.
        let lock_path = path.with_added_extension("lock");
        let lock = File::create(&lock_path).and_then(|file| file.lock().map(|()| file));
        let lock = lock.with_context(|| format!("cannot lock {}", lock_path.display()))?;
        let mut errors = InputErrors::default();
        let (entries, original_bytes) = match path.try_exists() {
            Ok(false) => Default::default(),
            _ => errors.read_sheet(path, |bytes| Ok((read_roster(bytes)?, bytes.to_vec()))),
        };
        errors.into_result()?;
        Ok(Self {
            path: path.to_owned(),
            format,
            original_bytes,
            entries,
            _lock: lock,
        })
    }

    pub fn entries(&self) -> &[RosterEntry] {
        &self.entries
    }

    /// Replaces the file. If it held anything besides its entries, returns the path of a copy.
    pub fn save(self, entries: &[RosterEntry]) -> anyhow::Result<Option<PathBuf>> {
        let needs_backup = !self.original_bytes.is_empty()
            && self.original_bytes != write_roster(self.format, &self.entries)?;
        let mut candidates =
            (1..).map(|index: u64| self.path.with_added_extension(format!("{index}.bak")));
        let backup = needs_backup
            .then(|| candidates.find(|path| !path.exists()))
            .flatten();
        if let Some(backup) = &backup {
            write_private_file(backup, |file| file.write_all(&self.original_bytes))?;
        }
        let bytes = write_roster(self.format, entries)?;
        write_file(&self.path, |file| file.write_all(&bytes))?;
        Ok(backup)
    }
}
