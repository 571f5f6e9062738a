//! One round's files in the key directory: vote logs and secrets.

use std::fs::{self, Permissions};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::Result;
use tally_protocol::key_file::check_key_mode;
use tally_replica::StoredState;
use zeroize::Zeroizing;

use super::files::{
    PathContext, Series, create_directory, erase_file, open_or_create, sync_directory, sync_parent,
};
use super::log::Log;
use super::record::{FileTag, Header, RecordCodec};
use super::{ROUND_PREFIX, Storage, SuccessionKeys};

const VOTES_PREFIX: &str = "votes";
const SECRETS_PREFIX: &str = "secrets";

pub(crate) struct KeyStore {
    codec: RecordCodec,
    vote_logs: Series,
    vote_log_number: u64,
    pub(super) votes: Log,
    secrets: Series,
}

impl KeyStore {
    /// Opens or creates `directory`, and puts its votes and secrets into `state`.
    pub(super) fn open(
        directory: &Path,
        codec: RecordCodec,
        state: &mut StoredState,
    ) -> Result<Self> {
        create_directory(directory)?;
        let vote_logs = Series::new(directory, VOTES_PREFIX);
        let numbers = vote_logs.list_numbers()?;
        if let [.., previous, _] = numbers[..] {
            state.votes = Log::open(&vote_logs.get_path(previous), codec)?.1;
        }
        let vote_log_number = numbers.last().copied().unwrap_or(0);
        let (votes, records) = Log::open(&vote_logs.get_path(vote_log_number), codec)?;
        state.votes.extend(records);

        let secrets = Series::new(directory, SECRETS_PREFIX);
        let store = Self {
            codec,
            vote_logs,
            vote_log_number,
            votes,
            secrets,
        };
        for number in store.secrets.list_numbers()?.into_iter().rev() {
            if let Some(payload) = codec.read_single_record(&store.secrets.get_path(number))? {
                state.secrets = Some(Zeroizing::new(payload));
                erase_secrets(&store.secrets, Some(number))?;
                break;
            }
        }
        Ok(store)
    }

    pub(super) fn rotate_votes(&mut self) -> Result<()> {
        self.votes.sync()?;
        let previous = self.vote_log_number;
        self.vote_log_number = previous.saturating_add(1);
        self.votes = Log::open(&self.vote_logs.get_path(self.vote_log_number), self.codec)?.0;
        for number in self
            .vote_logs
            .list_numbers()?
            .into_iter()
            .filter(|n| *n < previous)
        {
            let path = self.vote_logs.get_path(number);
            fs::remove_file(&path).with_path("delete", &path)?;
        }
        Ok(())
    }

    /// Writes a new file, then erases the older ones. A rename would free the old content's blocks
    /// without overwriting them.
    pub(super) fn replace_secrets(&mut self, payload: &[u8]) -> Result<()> {
        self.votes.sync()?;
        let number = self
            .secrets
            .list_numbers()?
            .last()
            .map_or(0, |last| last.saturating_add(1));
        let path = self.secrets.get_path(number);
        let mut file = open_or_create(&path)?;
        let header = Header::for_payload(payload, FileTag::from_path(&path));
        file.write_all(&self.codec.encode_header(&header, 0))
            .and_then(|()| file.write_all(payload))
            .and_then(|()| file.sync_data())
            .with_path("write", &path)?;
        sync_parent(&path)?;
        erase_secrets(&self.secrets, Some(number))
    }
}

fn erase_secrets(secrets: &Series, kept_number: Option<u64>) -> Result<()> {
    for number in secrets
        .list_numbers()?
        .into_iter()
        .filter(|n| Some(*n) != kept_number)
    {
        erase_file(&secrets.get_path(number))?;
    }
    sync_directory(&secrets.directory)
}

/// Returns whether a round's `directory` has a key share.
pub(super) fn has_key_share(directory: &Path, codec: RecordCodec) -> Result<bool> {
    let mut paths = Series::new(directory, SECRETS_PREFIX)
        .list_paths()?
        .into_iter();
    paths.try_fold(false, |has_share, path| {
        let state = StoredState {
            secrets: codec.read_single_record(&path)?.map(Zeroizing::new),
            ..StoredState::default()
        };
        Ok(has_share || state.has_key_share())
    })
}

/// Overwrites the secrets in a round's `directory`, and deletes it.
pub(super) fn erase_round(directory: &Path) -> Result<()> {
    erase_secrets(&Series::new(directory, SECRETS_PREFIX), None)?;
    fs::remove_dir_all(directory).with_path("delete", directory)?;
    sync_parent(directory)
}

pub(super) fn make_private(path: &Path) -> io::Result<()> {
    fs::set_permissions(path, Permissions::from_mode(0o600))
}

impl Storage {
    /// Returns the succession keys and key shares in `key_directory` that other users can access or
    /// this one cannot, each with the cause.
    pub fn list_misconfigured_secrets(key_directory: &Path) -> Result<Vec<(PathBuf, io::Error)>> {
        let mut paths = SuccessionKeys::new(key_directory).list_paths()?;
        for round in Series::new(key_directory, ROUND_PREFIX).list_paths()? {
            paths.extend(Series::new(&round, SECRETS_PREFIX).list_paths()?);
        }
        let find_error = |path: PathBuf| {
            let open_for_erasure = |()| fs::File::options().read(true).write(true).open(&path);
            let error = check_key_mode(&path).and_then(open_for_erasure).err()?;
            // A running node replaces its files.
            (error.kind() != ErrorKind::NotFound).then_some((path, error))
        };
        Ok(paths.into_iter().filter_map(find_error).collect())
    }

    /// Sets the mode of each file of [`Self::list_misconfigured_secrets`] to 600.
    pub fn make_secrets_private(&self) -> Result<()> {
        for (path, cause) in Self::list_misconfigured_secrets(&self.key_rounds.directory)? {
            let (result, path) = (make_private(&path), path.display());
            match result {
                Ok(()) => tracing::warn!(%path, %cause, "set the mode of a key file to 600"),
                Err(error) => {
                    tracing::error!(%path, %cause, %error, "cannot make a key file private")
                }
            }
        }
        Ok(())
    }
}
