//! The committees that this node knows of, which outlast a committee file without a chain.

use std::fs;
use std::path::Path;
use std::sync::atomic::Ordering;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tally_protocol::{Committee, NodeId, RoundId, SigningKey};

use super::Storage;
use super::files::{PathContext, allow_missing, replace_file};

const FILE_NAME: &str = "committees.toml";
const CHECKSUM_PREFIX: &str = "\n# BLAKE3: ";

pub(super) fn read_stored_chain(key_directory: &Path) -> Result<Option<Committee>> {
    let path = key_directory.join(FILE_NAME);
    let Some(bytes) = allow_missing(fs::read(&path)).with_path("read", &path)? else {
        return Ok(None);
    };
    let text = String::from_utf8_lossy(&bytes);
    // Release 0.3.0 wrote no checksum.
    let is_intact = (text.rfind(CHECKSUM_PREFIX))
        .is_none_or(|end| text[end..] == format_checksum(&text.as_bytes()[..end]));
    let chain = Committee::from_toml(&text).ok().filter(|_| is_intact);
    if chain.is_none() {
        tracing::warn!(path = %path.display(), "ignored a damaged file");
    }
    Ok(chain)
}

fn format_checksum(text: &[u8]) -> String {
    format!("{CHECKSUM_PREFIX}{}\n", blake3::hash(text))
}

impl Storage {
    /// Returns `committee` with the earlier committees, and any certified successor, that
    /// `key_directory` has.
    pub fn read_chain(key_directory: &Path, committee: &Committee) -> Result<Committee> {
        Ok(
            read_stored_chain(key_directory)?.map_or(committee.clone(), |stored| {
                let own = committee.continue_chain(&stored);
                own.adopt_successors(&stored).unwrap_or(own)
            }),
        )
    }

    /// Fails if storing `chain` would drop a committee that has ended a round before `next_round`, or
    /// change a succession key, which no fingerprint covers.
    pub(super) fn check_chain(
        key_directory: &Path,
        chain: &Committee,
        next_round: RoundId,
    ) -> Result<()> {
        let Some(stored) = read_stored_chain(key_directory)? else {
            return Ok(());
        };
        let path = key_directory.join(FILE_NAME);
        for known in stored.list_chain() {
            let (id, round) = (known.id(), known.file().first_round);
            ensure!(
                round >= next_round || chain.get_round_committee(round).id() == id,
                "the committee file omits committee {id}, which has run round {round}; assemble it with \
                 a later --first-round and --previous {}",
                path.display()
            );
            let has_same_key =
                |node| chain.get_succession_key(node) == known.get_succession_key(node);
            ensure!(
                id != chain.id() || known.nodes().iter().all(has_same_key),
                "the committee file has other succession keys than the one that this node has run, so \
                 clients could not follow a successor; assemble it with --previous {0}, or delete {0} \
                 if every client has the new file",
                path.display()
            );
        }
        Ok(())
    }

    /// Returns every known committee. The latest is the running one, or its certified successor.
    pub fn get_chain(&self) -> Committee {
        self.chain.read().0.clone()
    }

    /// Returns [`Self::get_chain`] as a committee file.
    pub fn get_chain_text(&self) -> Bytes {
        self.chain.read().1.clone()
    }

    /// Returns the key with which `node` of the running committee signs a successor, unless it is
    /// lost or erased.
    pub fn find_succession_key(
        &self,
        node: NodeId,
        identity: &SigningKey,
    ) -> Result<Option<SigningKey>> {
        match self.committee.get_succession_key(node) {
            Some(public_key) if public_key != identity.public_key() => {
                self.succession_keys.find_key(&public_key)
            }
            _ => Ok(Some(identity.clone())),
        }
    }

    /// Looks for the succession key of the node with `identity`, for [`Self::lacks_succession_key`].
    pub fn check_succession_key(&self, identity: &SigningKey) -> Result<()> {
        if let Some(node) = self.committee.find_node(&identity.public_key()) {
            let is_missing = self.find_succession_key(node, identity)?.is_none();
            self.is_succession_key_missing
                .store(is_missing, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns the result of the last [`Self::check_succession_key`].
    pub fn is_succession_key_missing(&self) -> bool {
        self.is_succession_key_missing.load(Ordering::Relaxed)
    }

    /// Returns whether this node could sign no successor at the last check, and has not stored a
    /// certified one.
    pub fn lacks_succession_key(&self) -> bool {
        self.is_succession_key_missing() && self.chain.read().0.id() == self.committee.id()
    }

    /// Notes that a quorum runs this committee, and erases the succession keys of earlier ones. Without a
    /// certificate, only that shows that the node was not started with a wrong file.
    pub fn confirm_committee(&self) -> Result<()> {
        if self.is_confirmed.swap(true, Ordering::Relaxed) {
            return Ok(());
        }
        let chain = self.chain.upgradable_read();
        self.succession_keys.erase_retired_keys(&chain.0)
    }

    /// Durably replaces the chain with what `update` makes of it, and then erases the succession
    /// keys of committees that a certified or confirmed one has replaced.
    pub fn update_chain(&self, update: impl FnOnce(&Committee) -> Committee) -> Result<()> {
        let mut chain = self.chain.upgradable_read();
        let updated = update(&chain.0);
        let text = Bytes::from(updated.to_toml());
        if text == chain.1 {
            return Ok(());
        }
        replace_file(
            &self.key_rounds.directory.join(FILE_NAME),
            &[&text, format_checksum(&text).as_bytes()],
        )?;
        if updated.succession().is_some() || self.is_confirmed.load(Ordering::Relaxed) {
            self.succession_keys.erase_retired_keys(&updated)?;
        }
        chain.with_upgraded(|chain| *chain = (updated, text));
        Ok(())
    }
}
