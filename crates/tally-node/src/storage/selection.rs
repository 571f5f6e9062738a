//! The exchange's requests that fix the lanes which it re-lists in an ended round.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{ExchangeSigned, RoundId, SelectionRequest, SelectionState};

use super::Storage;
use super::files::{PathContext, allow_missing, replace_file, sync_parent};

const FILE_NAME: &str = "award-selection";

/// Makes the read and the write of an update one step. A round has only a few updates.
static UPDATE_LOCK: Mutex<()> = Mutex::new(());

impl Storage {
    fn get_selection_path(&self, round: RoundId) -> PathBuf {
        self.data_rounds.get_path(round.0).join(FILE_NAME)
    }

    pub(crate) fn read_selection(&self, round: RoundId) -> Result<SelectionState> {
        let path = self.get_selection_path(round);
        match allow_missing(fs::read(&path)).with_path("read", &path)? {
            None => Ok(SelectionState::default()),
            Some(bytes) => decode_versioned(&bytes).with_context(|| {
                format!(
                    "{} is corrupt: delete it, and the node restores it from its peers",
                    path.display()
                )
            }),
        }
    }

    /// Applies the authentic `request` to the state of `round`, and returns that once it is durable.
    pub(crate) fn update_selection(
        &self,
        round: RoundId,
        request: ExchangeSigned<SelectionRequest>,
    ) -> Result<SelectionState> {
        let _guard = UPDATE_LOCK.lock();
        let (path, mut state) = (self.get_selection_path(round), self.read_selection(round)?);
        match state.apply_request(request) {
            true => replace_file(&path, &[&encode_versioned(&state)])?,
            // An earlier update may have failed between its rename and its sync.
            false => sync_parent(&path)?,
        }
        Ok(state)
    }
}
