//! The committees that this node knows of, which outlast a committee file without a chain.

use std::fs;
use std::path::Path;

use anyhow::Result;
use bytes::Bytes;
use tally_protocol::Committee;

use super::files::{PathContext, allow_missing, replace_file};
use super::{Storage, SuccessionKeys};

const FILE_NAME: &str = "committees.toml";

impl Storage {
    /// Returns `committee` with the earlier committees, and any certified successor, that
    /// `key_directory` has.
    pub fn read_chain(key_directory: &Path, committee: &Committee) -> Result<Committee> {
        let path = key_directory.join(FILE_NAME);
        let bytes = allow_missing(fs::read(&path)).with_path("read", &path)?;
        let stored = bytes.map(|bytes| Committee::from_toml(&String::from_utf8_lossy(&bytes)));
        Ok(match stored {
            None => committee.clone(),
            Some(Err(error)) => {
                tracing::warn!(path = %path.display(), %error, "ignored a damaged file");
                committee.clone()
            }
            Some(Ok(stored)) => {
                let own = committee.continue_chain(&stored);
                own.adopt_successors(&stored).unwrap_or(own)
            }
        })
    }

    /// Returns every known committee. The latest is the running one, or its certified successor.
    pub fn get_chain(&self) -> Committee {
        self.chain.read().0.clone()
    }

    /// Returns [`Self::get_chain`] as a committee file.
    pub fn get_chain_text(&self) -> Bytes {
        self.chain.read().1.clone()
    }

    pub fn get_succession_keys(&self) -> SuccessionKeys {
        SuccessionKeys::new(&self.key_rounds.directory)
    }

    /// Durably replaces the chain with what `update` makes of it, and then erases the succession
    /// keys of replaced committees.
    pub fn update_chain(&self, update: impl FnOnce(&Committee) -> Committee) -> Result<()> {
        let mut chain = self.chain.upgradable_read();
        let updated = update(&chain.0);
        let text = Bytes::from(updated.to_toml());
        if text == chain.1 {
            return Ok(());
        }
        replace_file(&self.key_rounds.directory.join(FILE_NAME), &[&text])?;
        self.get_succession_keys().erase_retired_keys(&updated)?;
        chain.with_upgraded(|chain| *chain = (updated, text));
        Ok(())
    }
}
