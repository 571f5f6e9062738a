//! File system operations whose errors name the path.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

/// Adds "cannot `verb` `path`" to an I/O error.
pub(super) trait PathContext<T> {
    fn with_path(self, verb: &str, path: &Path) -> Result<T>;
}

impl<T> PathContext<T> for io::Result<T> {
    fn with_path(self, verb: &str, path: &Path) -> Result<T> {
        self.with_context(|| format!("cannot {verb} {}", path.display()))
    }
}

/// Turns "not found" into `None`.
pub(super) fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Unlike [`Path::exists`], it does not take an error for an absence.
pub(super) fn check_existence(path: &Path) -> Result<bool> {
    path.try_exists().with_path("find", path)
}

/// Opens `path` for reading and writing. A new file is private.
pub(super) fn open_or_create(path: &Path) -> Result<File> {
    let mut options = OpenOptions::new();
    options
        .read(true)
        .write(true)
        .create(true)
        .mode(0o600)
        .open(path)
        .with_path("open", path)
}

/// Makes the entries of `directory` durable.
pub(super) fn sync_directory(directory: &Path) -> Result<()> {
    File::open(directory)
        .and_then(|file| file.sync_all())
        .with_path("sync", directory)
}

/// Makes the directory entry of `path` durable.
pub(super) fn sync_parent(path: &Path) -> Result<()> {
    let parent = path
        .parent()
        .filter(|parent| !parent.as_os_str().is_empty());
    sync_directory(parent.unwrap_or(Path::new(".")))
}

/// Creates a private directory unless it exists, and makes it and its entries durable.
pub(super) fn create_directory(path: &Path) -> Result<()> {
    let is_missing = |ancestor: &&Path| !ancestor.as_os_str().is_empty() && !ancestor.exists();
    let missing_ancestors: Vec<_> = path.ancestors().skip(1).take_while(is_missing).collect();
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(path)
        .with_path("create", path)?;
    sync_directory(path)?;
    sync_parent(path)?;
    missing_ancestors.into_iter().try_for_each(sync_parent)
}

/// Syncs a file of an earlier run and drops it from the page cache. A killed process leaves dirty
/// pages, and after a failed sync Linux keeps clean pages that never reached the disk.
pub(super) fn sync_and_evict(file: &File, path: &Path) -> Result<()> {
    file.sync_data().with_path("sync", path)?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed)
        .map_err(io::Error::from)
        .with_path("evict", path)?;
    Ok(())
}

/// Durably replaces the content of `path`. A crash leaves the old content or the new.
pub(crate) fn replace_file(path: &Path, parts: &[&[u8]]) -> Result<()> {
    let temporary_path = path.with_extension("tmp");
    let mut file = open_or_create(&temporary_path)?;
    file.set_len(0)
        .and_then(|()| parts.iter().try_for_each(|part| file.write_all(part)))
        .and_then(|()| file.sync_data())
        .with_path("write", &temporary_path)?;
    fs::rename(&temporary_path, path).with_path("replace", path)?;
    sync_parent(path)
}

/// Overwrites a file with zeros, syncs it and deletes it.
pub(super) fn erase_file(path: &Path) -> Result<()> {
    let file = open_or_create(path)?;
    file.metadata()
        .and_then(|metadata| file.write_all_at(&vec![0; metadata.len() as usize], 0))
        .and_then(|()| file.sync_data())
        .and_then(|()| fs::remove_file(path))
        .with_path("erase", path)
}

/// Files or directories named `{prefix}-{number}` in one directory.
#[derive(Clone, Debug)]
pub(super) struct Series {
    pub directory: PathBuf,
    pub prefix: &'static str,
}

impl Series {
    pub fn new(directory: &Path, prefix: &'static str) -> Self {
        Self {
            directory: directory.to_owned(),
            prefix,
        }
    }

    pub fn get_path(&self, number: u64) -> PathBuf {
        self.directory.join(format!("{}-{number}", self.prefix))
    }

    /// Returns the paths that exist, by ascending number.
    pub fn list_paths(&self) -> Result<Vec<PathBuf>> {
        let numbers = self.list_numbers()?.into_iter();
        Ok(numbers.map(|number| self.get_path(number)).collect())
    }

    /// Returns the numbers that exist, in ascending order.
    pub fn list_numbers(&self) -> Result<Vec<u64>> {
        let entries = allow_missing(fs::read_dir(&self.directory));
        let mut numbers = Vec::new();
        for entry in entries
            .with_path("list", &self.directory)?
            .into_iter()
            .flatten()
        {
            let path = entry.with_path("list", &self.directory)?.path();
            let number = path
                .to_string_lossy()
                .rsplit('-')
                .next()
                .and_then(|n| n.parse().ok());
            numbers.extend(number.filter(|number| self.get_path(*number) == path));
        }
        numbers.sort_unstable();
        Ok(numbers)
    }
}
