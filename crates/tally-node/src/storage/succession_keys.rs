//! The keys with which a node signs its committee's successor.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Result;
use parking_lot::Mutex;
use tally_protocol::key_file::{create_key_file, read_key_file_of_any_mode};
use tally_protocol::{Committee, PublicKey, SigningKey};

use super::files::{Series, erase_file, sync_directory};
use super::keys::make_private;

/// The files `succession-K` of a key directory. A firm has two while its committee is replaced.
pub struct SuccessionKeys {
    files: Series,
    /// The unusable files that have been logged.
    ignored_paths: Mutex<BTreeSet<PathBuf>>,
}

impl SuccessionKeys {
    /// Names the keys of `key_directory`.
    pub fn new(key_directory: &Path) -> Self {
        Self {
            files: Series::new(key_directory, "succession"),
            ignored_paths: Mutex::default(),
        }
    }

    /// Returns the files with their keys, oldest first. A file has none after an interrupted erasure,
    /// or if it belongs to another user.
    fn read_files(&self) -> Result<Vec<(PathBuf, Option<SigningKey>)>> {
        let read_file = |path: PathBuf| match read_key_file_of_any_mode(&path) {
            Ok(key) => Ok((path, Some(key))),
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::InvalidData | ErrorKind::PermissionDenied
                ) =>
            {
                if self.ignored_paths.lock().insert(path.clone()) {
                    tracing::warn!(%error, "ignored a succession key")
                }
                Ok((path, None))
            }
            Err(error) => Err(error.into()),
        };
        self.list_paths()?.into_iter().map(read_file).collect()
    }

    /// Returns the paths of the files, oldest first.
    pub(super) fn list_paths(&self) -> Result<Vec<PathBuf>> {
        self.files.list_paths()
    }

    /// Returns the keys, oldest first.
    fn read_keys(&self) -> Result<impl DoubleEndedIterator<Item = SigningKey>> {
        Ok(self.read_files()?.into_iter().filter_map(|(_, key)| key))
    }

    /// Durably stores `key` as the latest one.
    pub fn add_key(&self, key: &SigningKey) -> Result<()> {
        let last = self.files.list_numbers()?.pop();
        let path = self
            .files
            .get_path(last.map_or(0, |last| last.saturating_add(1)));
        Ok(create_key_file(&path, key)?)
    }

    /// Returns the key that was added last.
    pub fn read_latest_key(&self) -> Result<Option<SigningKey>> {
        Ok(self.read_keys()?.next_back())
    }

    /// Returns the secret of `public_key`, unless it is erased or lost.
    pub fn find_key(&self, public_key: &PublicKey) -> Result<Option<SigningKey>> {
        let mut keys = self.read_keys()?;
        Ok(keys.find(|key| key.public_key() == *public_key))
    }

    /// Erases the latest key that a committee of `chain` has and all older files, except the key of the
    /// latest committee. A committee that was replaced before its first round is not in `chain`.
    pub(crate) fn erase_retired_keys(&self, chain: &Committee) -> Result<()> {
        let has_key = |committee: &Committee, key: &SigningKey| {
            let mut nodes = committee.nodes().iter();
            nodes.any(|node| committee.get_succession_key(node) == Some(key.public_key()))
        };
        let is_used = |key: &SigningKey| chain.list_chain().any(|link| has_key(link, key));
        let files = self.read_files()?.into_iter().rev();
        let mut is_current_key_found = false;
        for (path, key) in files.skip_while(|(_, key)| !key.as_ref().is_some_and(is_used)) {
            match key {
                Some(key) if has_key(chain, &key) => is_current_key_found = true,
                Some(_) => self.erase_key(&path)?,
                None if is_current_key_found => self.erase_key(&path)?,
                // It may be the current key, which an operator can still make readable.
                None => {}
            }
        }
        Ok(())
    }

    fn erase_key(&self, path: &Path) -> Result<()> {
        // This makes a read-only file writable. Only its owner can, so the erasure reports any failure.
        let _ = make_private(path);
        let is_denied = |error: &anyhow::Error| {
            let kind = error.downcast_ref().map(std::io::Error::kind);
            matches!(
                kind,
                Some(ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem)
            )
        };
        match erase_file(path) {
            Err(error) if is_denied(&error) => {
                let error = format!("{error:#}");
                tracing::error!(error, "cannot erase a retired succession key; destroy it");
            }
            result => {
                result?;
                sync_directory(&self.files.directory)?;
                tracing::info!(path = %path.display(), "erased a succession key");
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::PermissionsExt;

    use tally_protocol::SuccessionKey;

    use super::*;
    use crate::test_support::{create_committee, create_key};

    #[test]
    fn retired_key_is_erased_whatever_its_mode_or_damage() {
        let directory = tempfile::tempdir().unwrap();
        let keys = SuccessionKeys::new(directory.path());
        (10..16).for_each(|number| keys.add_key(&create_key(number)).unwrap());
        for (number, mode) in [(0, 0o660), (1, 0o644), (2, 0o400), (4, 0o660)] {
            fs::set_permissions(keys.files.get_path(number), Permissions::from_mode(mode)).unwrap();
        }
        for number in [3, 5] {
            let path = keys.files.get_path(number);
            fs::write(&path, &fs::read(&path).unwrap()[1..]).unwrap();
        }
        let mut file = create_committee(&[1, 2, 3], 1).file().clone();
        let current = SuccessionKey::new(&create_key(1), create_key(14).public_key());
        file.members[0].succession_key = Some(current);
        keys.erase_retired_keys(&Committee::new(file).unwrap())
            .unwrap();
        assert_eq!(keys.files.list_numbers().unwrap(), [4, 5]);
    }
}
