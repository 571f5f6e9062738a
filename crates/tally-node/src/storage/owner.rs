//! Locks a directory, and records which node and committee it belongs to.

use std::fs::{self, File, TryLockError};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rand_core::Rng;
use serde::{Deserialize, Serialize};
use tally_protocol::{Committee, Digest, Format, PublicKey, RoundId, ShardIndex};

use super::ROUND_PREFIX;
use super::files::{PathContext, Series, allow_missing, create_directory, replace_file};
use crate::workers::SYSTEM_RNG;

pub(super) const FILE_NAME: &str = "owner.toml";
const FORMAT_VERSION: u32 = 1;

/// The content of `owner.toml`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Owner {
    version: u32,
    pub public_key: PublicKey,
    pub committee: Digest,
    pub first_round: RoundId,
    /// Present in a shard's slot.
    pub shard: Option<u8>,
    /// The random key of the records' checksums. A coordinator derives its key from the identity.
    checksum_key: Option<Digest>,
    /// The only format of rounds that the last release to start runs. Those up to 0.4.0 write none.
    round_format: Option<u8>,
}

impl Owner {
    pub fn new(committee: &Committee, public_key: PublicKey) -> Self {
        let first_round = committee.file().first_round;
        Self {
            version: FORMAT_VERSION,
            public_key,
            committee: *committee.id(),
            first_round,
            shard: None,
            checksum_key: None,
            round_format: Some(Format::CURRENT as u8),
        }
    }

    /// Returns the owner of the slot of `shard`, or of a further machine's directories.
    pub fn without_identity(self, shard: Option<ShardIndex>, checksum_key: Digest) -> Self {
        Self {
            shard: shard.map(|shard| shard.0),
            checksum_key: Some(checksum_key),
            ..self
        }
    }

    fn read(directory: &Path) -> Result<Option<Self>> {
        let path = directory.join(FILE_NAME);
        let text = allow_missing(fs::read_to_string(&path)).with_path("read", &path)?;
        (text.map(|text| toml::from_str(&text)).transpose())
            .with_context(|| format!("{} is invalid", path.display()))
    }

    /// Returns whether the last release to start on `directory` ran rounds of another format.
    pub fn has_other_round_format(&self, directory: &Path) -> Result<bool> {
        Ok(Self::read(directory)?.is_some_and(|stored| stored.round_format != self.round_format))
    }

    /// Returns the checksum key that either of `directories` has, or else a new one.
    pub fn load_checksum_key(directories: [&Path; 2]) -> Result<Digest> {
        for directory in directories {
            if let Some(key) = Self::read(directory)?.and_then(|stored| stored.checksum_key) {
                return Ok(key);
            }
        }
        let mut key = Digest([0; 32]);
        { SYSTEM_RNG }.fill_bytes(&mut key.0);
        Ok(key)
    }

    fn describe_role(&self) -> String {
        match (self.shard, self.checksum_key) {
            (Some(shard), _) => format!("shard {shard}"),
            (None, Some(_)) => "a further machine".to_owned(),
            (None, None) => "a coordinator".to_owned(),
        }
    }

    /// Checks that this owner may use `directory`, and returns the earlier owner that it succeeds there.
    /// It may take the directory back from `unused_successor`.
    pub fn check_directory(
        &self,
        directory: &Path,
        unused_successor: Option<Digest>,
    ) -> Result<Option<Self>> {
        let name = directory.display();
        let last_round = Series::new(directory, ROUND_PREFIX).list_numbers()?.pop();
        let Some(stored) = Self::read(directory)? else {
            ensure!(last_round.is_none(), "{name} has rounds but no {FILE_NAME}");
            return Ok(None);
        };
        ensure!(
            stored.version == FORMAT_VERSION,
            "{name} has format version {}, but this build reads version {FORMAT_VERSION}",
            stored.version
        );
        ensure!(
            stored.public_key == self.public_key,
            "{name} belongs to the node with public key {}, but this node's is {}",
            stored.public_key,
            self.public_key
        );
        let (stored_role, role) = (stored.describe_role(), self.describe_role());
        ensure!(
            stored_role == role,
            "{name} belongs to {stored_role}, but this process would use it for {role}"
        );
        ensure!(
            stored.checksum_key == self.checksum_key,
            "the checksum_key in {name}/{FILE_NAME} differs from the key directory's: the two \
             directories of {role} were created separately, so move both together or empty one"
        );
        if stored.committee == self.committee {
            return Ok(None);
        }
        let lowest_round = stored.first_round.max(RoundId(last_round.unwrap_or(0)));
        ensure!(
            self.first_round >= lowest_round || unused_successor == Some(stored.committee),
            "{name} belongs to committee {}, but the committee file has fingerprint {}; a \
             committee that succeeds it needs a first_round of at least {lowest_round}, not {}",
            stored.committee,
            self.committee,
            self.first_round
        );
        Ok(Some(stored))
    }

    pub fn write(&self, directory: &Path) -> Result<()> {
        let text = toml::to_string(self)?;
        replace_file(&directory.join(FILE_NAME), &[text.as_bytes()])
    }
}

pub(super) struct DirectoryLock(File);

impl Drop for DirectoryLock {
    /// Closing the file is not enough while a child process between `fork` and `exec` has a copy.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

/// Creates `directory` if needed, and locks it until the result is dropped.
pub(super) fn lock_directory(directory: &Path) -> Result<DirectoryLock> {
    create_directory(directory)?;
    let file = File::open(directory).with_path("open", directory)?;
    match file.try_lock() {
        Ok(()) => Ok(DirectoryLock(file)),
        Err(TryLockError::WouldBlock) => bail!("{} is in use by another node", directory.display()),
        Err(TryLockError::Error(error)) => Err(error).with_path("lock", directory),
    }
}
