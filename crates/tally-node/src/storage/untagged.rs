//! Remembers where the rounds that have not ended can have records without a tag, which releases up to
//! 0.3.0 wrote. Anywhere else, such a record is a deleted file's block that a crash has exposed.
//!
//! The list is a table of `owner.toml`. Those releases write that file without it at each start, so a
//! node measures the files again after a rollback.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use tally_protocol::encoding::hash;
use tally_protocol::{Digest, RoundId};
use tally_replica::Directory;

use super::files::{PathContext, Series, allow_missing};
use super::owner::FILE_NAME;
use super::record::FileTag;

/// It exceeds the zeros with which a log is extended.
const MAX_PADDING_SIZE: u64 = 256 << 10;

/// The length that each file had when a release without tags last ran, by its path in the directory.
#[derive(Serialize, Deserialize)]
pub(super) struct UntaggedFiles {
    /// It also covers the kind of directory, since an operator may copy `owner.toml` from the other.
    checksum: Digest,
    lengths: BTreeMap<String, u64>,
}

#[derive(Serialize, Deserialize)]
struct Table<T> {
    untagged_files: T,
}

fn compute_checksum(directory: Directory, lengths: &BTreeMap<String, u64>) -> Digest {
    let is_key_directory = matches!(directory, Directory::Key);
    hash("tally v4 untagged files", &(is_key_directory, lengths))
}

/// Returns the length of the file at `path` without its trailing zeros.
fn measure_content(path: &Path) -> io::Result<u64> {
    let file = File::open(path)?;
    let length = file.metadata()?.len();
    let start = length.saturating_sub(MAX_PADDING_SIZE);
    let mut tail = vec![0; (length - start) as usize];
    file.read_exact_at(&mut tail, start)?;
    let last_index = tail.iter().rposition(|byte| *byte != 0);
    Ok(start + last_index.map_or(0, |index| index as u64 + 1))
}

impl UntaggedFiles {
    /// Lists the files of `rounds` from `first_round` on. Without an intact table, any of their present
    /// records may lack a tag.
    pub fn load(rounds: &Series, directory: Directory, first_round: RoundId) -> Result<Self> {
        let path = rounds.directory.join(FILE_NAME);
        let text = allow_missing(fs::read_to_string(&path)).with_path("read", &path)?;
        let stored = (text.and_then(|text| toml::from_str::<Table<Self>>(&text).ok()))
            .map(|table| table.untagged_files)
            .filter(|stored| stored.checksum == compute_checksum(directory, &stored.lengths));
        let mut lengths = BTreeMap::new();
        for number in (rounds.list_numbers()?.into_iter()).filter(|number| *number >= first_round.0)
        {
            let round_path = rounds.get_path(number);
            for entry in fs::read_dir(&round_path).with_path("list", &round_path)? {
                let path = entry.with_path("list", &round_path)?.path();
                let name = path.strip_prefix(&rounds.directory)?.to_string_lossy();
                let length = match &stored {
                    Some(stored) => stored.lengths.get(&*name).copied(),
                    None if !path.is_file() => None,
                    None => Some(measure_content(&path).with_path("read", &path)?),
                };
                lengths.extend(Some(name.into_owned()).zip(length));
            }
        }
        Ok(Self {
            checksum: compute_checksum(directory, &lengths),
            lengths,
        })
    }

    pub fn to_toml(&self) -> Result<String> {
        Ok(toml::to_string(&Table {
            untagged_files: self,
        })?)
    }

    pub fn list_lengths(&self) -> impl Iterator<Item = (FileTag, u64)> {
        (self.lengths.iter()).map(|(name, length)| (FileTag::from_path(name.as_ref()), *length))
    }
}
