//! The directories of a shard's slot and of a further machine, which are opened without the identity.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use anyhow::{Context, Result};
use tally_protocol::{Committee, PublicKey, RoundId, ShardIndex, SigningKey};
use zeroize::Zeroizing;

use super::Storage;
use super::files::{Series, check_existence, create_directory};
use super::owner::{Owner, lock_directory};
use super::record::RecordCodec;

pub(super) const SLOT_PREFIX: &str = "shard";
pub(super) const SHARD_KEY_PREFIX: &str = "signing-key";

pub(super) fn get_slot_path(directory: &Path, shard: ShardIndex) -> PathBuf {
    Series::new(directory, SLOT_PREFIX).get_path(shard.0.into())
}

impl Storage {
    /// Opens or initializes the slot of `shard` below the directories of a process of the node with
    /// `public_key`.
    pub fn open_shard(
        key_directory: &Path,
        data_directory: &Path,
        committee: &Committee,
        public_key: PublicKey,
        shard: ShardIndex,
    ) -> Result<Self> {
        let paths = [key_directory, data_directory].map(|path| get_slot_path(path, shard));
        Self::open_without_identity([&paths[0], &paths[1]], committee, public_key, Some(shard))
    }

    /// Opens or initializes the directories of a further machine. Besides the slots, they have only
    /// the committees, and how each round has ended.
    pub fn open_machine(
        key_directory: &Path,
        data_directory: &Path,
        committee: &Committee,
        public_key: PublicKey,
    ) -> Result<Self> {
        Self::open_without_identity([key_directory, data_directory], committee, public_key, None)
    }

    fn open_without_identity(
        directories: [&Path; 2],
        committee: &Committee,
        public_key: PublicKey,
        shard: Option<ShardIndex>,
    ) -> Result<Self> {
        let locks = [
            lock_directory(directories[0])?,
            lock_directory(directories[1])?,
        ];
        let checksum_key = Owner::load_checksum_key(directories)?;
        let owner = Owner::new(committee, public_key).without_identity(shard, checksum_key);
        let codec = RecordCodec::from_key(checksum_key.0);
        let storage = Self::open_directories(directories, locks, committee, &owner, codec)?;
        for rounds in [&storage.key_rounds, &storage.data_rounds] {
            storage.skip_to_round(RoundId(rounds.list_numbers()?.pop().unwrap_or(0)));
        }
        Ok(storage)
    }

    /// Returns the shards that have a slot in either directory, in ascending order.
    pub fn list_shard_slots(
        key_directory: &Path,
        data_directory: &Path,
    ) -> Result<Vec<ShardIndex>> {
        let mut numbers = Series::new(key_directory, SLOT_PREFIX).list_numbers()?;
        numbers.extend(Series::new(data_directory, SLOT_PREFIX).list_numbers()?);
        numbers.sort_unstable();
        numbers.dedup();
        let indices = numbers.into_iter().filter_map(|n| u8::try_from(n).ok());
        Ok(indices.map(ShardIndex).collect())
    }

    /// Returns the shard, if this is a slot.
    pub fn shard(&self) -> Option<ShardIndex> {
        self.shard
    }

    /// Makes `round` the current one, unless that is later. No replica may be running on this storage.
    /// The change is durable once [`Self::open_round`] has returned.
    pub fn skip_to_round(&self, round: RoundId) {
        self.min_current_round.fetch_max(round.0, Ordering::Relaxed);
    }

    /// Returns the rounds that have used this slot, in ascending order.
    pub fn list_slot_rounds(&self) -> Result<Vec<RoundId>> {
        Ok(Vec::from_iter(
            self.data_rounds.list_numbers()?.into_iter().map(RoundId),
        ))
    }

    /// Durably adds the ended `round` to [`Self::list_slot_rounds`].
    pub fn add_round(&self, round: RoundId) -> Result<()> {
        let directory = self.data_rounds.get_path(round.0);
        match check_existence(&directory)? {
            true => Ok(()),
            false => create_directory(&directory),
        }
    }

    fn get_shard_key_path(&self, round: RoundId) -> PathBuf {
        Series::new(&self.key_rounds.directory, SHARD_KEY_PREFIX).get_path(round.0)
    }

    /// Durably stores the shard's signing `key` of `round`. It outlasts the round, for refusals and the
    /// repair of receipts. The node's identity is never stored.
    pub fn store_shard_key(&self, round: RoundId, key: &SigningKey) -> Result<()> {
        let stored = self.read_shard_key(round)?.map(|key| key.public_key());
        if [Some(self.public_key), stored].contains(&Some(key.public_key())) {
            return Ok(());
        }
        let mut keys = self.shard_keys.lock();
        (self.codec).replace_single_record(&self.get_shard_key_path(round), key.as_seed())?;
        keys.insert(round, key.clone());
        Ok(())
    }

    /// Returns the key that [`Self::store_shard_key`] has stored, unless it is damaged.
    pub fn read_shard_key(&self, round: RoundId) -> Result<Option<SigningKey>> {
        let (mut keys, path) = (self.shard_keys.lock(), self.get_shard_key_path(round));
        if let Some(key) = keys.get(&round) {
            return Ok(Some(key.clone()));
        }
        let Some(bytes) = self.codec.read_single_record(&path)?.map(Zeroizing::new) else {
            return Ok(None);
        };
        let seed = (bytes[..].try_into())
            .with_context(|| format!("{} does not have 32 bytes", path.display()))?;
        Ok(Some(
            keys.entry(round)
                .or_insert(SigningKey::from_seed(seed))
                .clone(),
        ))
    }
}
