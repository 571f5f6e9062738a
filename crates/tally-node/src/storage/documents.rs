//! The certified documents of an ended round, which outlast its retention period.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{PublishedEnding, RoundId};

use super::Storage;
use super::cache::BLOCK_COUNT_FILE_NAME;
use super::files::create_directory;

impl Storage {
    fn get_ending_path(&self, round: RoundId) -> PathBuf {
        self.data_rounds.get_path(round.0).join("ending")
    }

    fn get_block_count_path(&self, round: RoundId) -> PathBuf {
        self.data_rounds
            .get_path(round.0)
            .join(BLOCK_COUNT_FILE_NAME)
    }

    /// Returns the final number of blocks with outcomes in `round`, if this node knows it.
    pub fn read_block_count(&self, round: RoundId) -> Result<Option<u32>> {
        let bytes = self
            .codec
            .read_single_record(&self.get_block_count_path(round))?;
        let block_count = bytes.map(|bytes| decode_versioned(&bytes)).transpose();
        block_count.context("cannot read a round's block count")
    }

    /// Durably stores the `block_count` of the ended `round`.
    pub fn store_block_count(&self, round: RoundId, block_count: u32) -> Result<()> {
        create_directory(&self.data_rounds.get_path(round.0))?;
        (self.codec).replace_single_record(
            &self.get_block_count_path(round),
            &encode_versioned(&block_count),
        )
    }

    /// Returns the ending that [`Self::store_ending`] has stored.
    pub fn read_ending(&self, round: RoundId) -> Result<Option<PublishedEnding>> {
        let bytes = self.codec.read_single_record(&self.get_ending_path(round));
        let ending = (self.report_if_missing(round, bytes)?).map(|bytes| decode_versioned(&bytes));
        ending.transpose().context("cannot read a round's ending")
    }

    /// Durably stores the verified `ending`.
    pub fn store_ending(&self, ending: &PublishedEnding) -> Result<()> {
        let round = ending.checkpoint.statement.round;
        // Retention and backfill would share the temporary file.
        let _guard = self.ending_lock.lock();
        create_directory(&self.data_rounds.get_path(round.0))?;
        (self.codec).replace_single_record(&self.get_ending_path(round), &encode_versioned(ending))
    }
}
