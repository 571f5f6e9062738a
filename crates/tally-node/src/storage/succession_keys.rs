//! The keys with which a node signs its committee's successor.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Result;
use parking_lot::Mutex;
use tally_protocol::key_file::{create_key_file, read_key_file};
use tally_protocol::{Committee, PublicKey, SigningKey};

use super::files::{Series, erase_file, sync_directory};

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

    /// Returns the keys, oldest first. An interrupted erasure leaves a file that is no key.
    fn read_keys(&self) -> Result<impl DoubleEndedIterator<Item = (PathBuf, SigningKey)>> {
        let mut keys = Vec::new();
        for path in self.files.list_paths()? {
            match read_key_file(&path) {
                Ok(key) => keys.push((path, key)),
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::InvalidData | ErrorKind::PermissionDenied
                    ) =>
                {
                    if self.ignored_paths.lock().insert(path) {
                        tracing::warn!(%error, "ignored a succession key")
                    }
                }
                Err(error) => return Err(error.into()),
            }
        }
        Ok(keys.into_iter())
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
        Ok(self.read_keys()?.next_back().map(|(_, key)| key))
    }

    /// Returns the secret of `public_key`, unless it is erased or lost.
    pub fn find_key(&self, public_key: &PublicKey) -> Result<Option<SigningKey>> {
        let mut keys = self.read_keys()?.map(|(_, key)| key);
        Ok(keys.find(|key| key.public_key() == *public_key))
    }

    /// Erases the latest key that a committee of `chain` has and all older ones, except the key of the
    /// latest committee. A committee that was replaced before its first round is not in `chain`.
    pub(crate) fn erase_retired_keys(&self, chain: &Committee) -> Result<()> {
        let has_key = |committee: &Committee, key: &SigningKey| {
            let mut nodes = committee.nodes().iter();
            nodes.any(|node| committee.get_succession_key(node) == Some(key.public_key()))
        };
        let is_used = |key: &SigningKey| chain.list_chain().any(|link| has_key(link, key));
        for (path, key) in self.read_keys()?.rev().skip_while(|(_, key)| !is_used(key)) {
            if !has_key(chain, &key) {
                erase_file(&path)?;
                sync_directory(&self.files.directory)?;
                tracing::info!(path = %path.display(), "erased a succession key");
            }
        }
        Ok(())
    }
}
