//! Passes a node's directories from one committee to the next (`docs/spec/storage.md`, "Ownership").

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use bytes::Bytes;
use tally_protocol::encoding::decode_versioned;
use tally_protocol::{Committee, Digest, RoundId, SigningKey};

use super::chain::read_stored_chain;
use super::commits::LOG_FILE_NAME;
use super::files::{
    PathContext, Series, allow_missing, check_existence, erase_file, sync_directory,
};
use super::keys::{erase_round, has_key_share};
use super::old_rounds::check_round_format;
use super::owner::Owner;
use super::record::RecordCodec;
use super::slots::get_slot_path;
use super::{
    BatchIndex, CHECKPOINTS_FILE_NAME, Ending, LAST_ENDING_FILE_NAME, PLAN_FILE_NAME, ROUND_PREFIX,
    Storage,
};

impl Storage {
    /// Checks, without locking or changing them, that a node may open the directories. An uncertified
    /// committee may replace one with an open round only if that is `abandoned_round`.
    pub fn check_owner(
        [key_directory, data_directory]: [&Path; 2],
        committee: &Committee,
        identity: &SigningKey,
        abandoned_round: Option<RoundId>,
    ) -> Result<()> {
        let (owner, codec) = (
            Owner::new(committee, identity.public_key()),
            RecordCodec::new(identity),
        );
        let unused_successor =
            find_unused_successor(&owner, [key_directory, data_directory], codec)?;
        let in_keys = owner.check_directory(key_directory, unused_successor)?;
        let in_data = owner.check_directory(data_directory, unused_successor)?;
        let next_round = read_next_round([key_directory, data_directory], codec)?;
        Self::check_chain(key_directory, committee, next_round)?;
        if in_data.is_none() && owner.has_other_round_format(data_directory)? {
            let round = next_round.max(owner.first_round);
            check_round_format([key_directory, data_directory], committee, round, codec)?;
        }
        let Some(previous) = in_data.or(in_keys) else {
            return Ok(());
        };
        let data_rounds = Series::new(data_directory, ROUND_PREFIX);
        if in_data.is_some() {
            let round = owner.first_round.max(previous.first_round);
            check_first_round(round, &data_rounds, codec)?;
            for shard in Self::list_shard_slots(key_directory, data_directory)? {
                let slot = get_slot_path(data_directory, shard);
                let codec = RecordCodec::from_key(Owner::load_checksum_key([&slot; 2])?.0);
                check_first_round(round, &Series::new(&slot, ROUND_PREFIX), codec)?;
            }
        }
        let is_certified_successor = |link: &Committee| {
            link.succession().is_some()
                && link.predecessor().map(Committee::id) == Some(&previous.committee)
        };
        if committee.list_chain().any(is_certified_successor) {
            return Ok(());
        }
        let round = next_round.max(previous.first_round);
        let directory = data_rounds.get_path(round.0);
        let is_open = in_data.is_some()
            && (check_existence(&directory.join(PLAN_FILE_NAME))? || has_items(&directory, codec)?)
            || in_keys.is_some()
                && has_key_share(
                    &Series::new(key_directory, ROUND_PREFIX).get_path(round.0),
                    codec,
                )?;
        ensure!(
            !is_open || abandoned_round == Some(round),
            "round {round} of committee {} has not ended on this node, and the committee file has no \
             certificate of succession; a start would erase the round's key shares. Run the node with \
             the previous file until the round has ended. If it cannot end, or has ended without this \
             node, set abandoned_round = {round} in the configuration",
            previous.committee
        );
        Ok(())
    }
}

/// Reads a log without changing it.
fn read_records(path: &Path, codec: RecordCodec) -> Result<Vec<Bytes>> {
    let bytes = allow_missing(fs::read(path)).with_path("read", path)?;
    Ok(codec
        .parse_records(&bytes.unwrap_or_default().into(), 0, path)
        .0)
}

/// Returns the uncertified committee that has replaced that of `owner` on this node, if the node has
/// seen it decide nothing.
fn find_unused_successor(
    owner: &Owner,
    directories: [&Path; 2],
    codec: RecordCodec,
) -> Result<Option<Digest>> {
    let [key_directory, data_directory] = directories;
    let is_successor = |stored: &Committee| {
        stored.succession().is_none()
            && stored.predecessor().map(Committee::id) == Some(&owner.committee)
    };
    let Some(successor) = read_stored_chain(key_directory)?.filter(is_successor) else {
        return Ok(None);
    };
    let round = successor.file().first_round;
    let path = Series::new(data_directory, ROUND_PREFIX)
        .get_path(round.0)
        .join(LOG_FILE_NAME);
    let is_unused =
        read_next_round(directories, codec)? <= round && read_records(&path, codec)?.is_empty();
    Ok(is_unused.then_some(*successor.id()))
}

/// Returns the round after the last checkpoint of either directory.
fn read_next_round(
    [key_directory, data_directory]: [&Path; 2],
    codec: RecordCodec,
) -> Result<RoundId> {
    let mut round = RoundId::default();
    for path in [
        key_directory.join(LAST_ENDING_FILE_NAME),
        data_directory.join(CHECKPOINTS_FILE_NAME),
    ] {
        for record in read_records(&path, codec)? {
            round = round.max(decode_versioned::<Ending>(&record)?.round().next());
        }
    }
    Ok(round)
}

/// Returns whether a round's `directory` has bids or claims.
fn has_items(directory: &Path, codec: RecordCodec) -> Result<bool> {
    let (_, ids) = BatchIndex::load(directory, codec)?;
    Ok(ids.iter().any(|id| id.kind.is_some()))
}

fn check_first_round(round: RoundId, data_rounds: &Series, codec: RecordCodec) -> Result<()> {
    ensure!(
        !has_items(&data_rounds.get_path(round.0), codec)?,
        "the previous committee has taken bids in round {round}; the new committee's first_round \
         must be later"
    );
    Ok(())
}

/// Overwrites and deletes the files in `directory`. New files get the same paths, and so the same tags.
fn erase_files(directory: &Path) -> Result<()> {
    for entry in fs::read_dir(directory).with_path("list", directory)? {
        let path = entry.with_path("list", directory)?.path();
        if path.is_file() {
            erase_file(&path)?;
        }
    }
    Ok(())
}

/// Makes `owner` the owner of both directories. The committee that it succeeds has usually begun to
/// wait for a manifest in the new committee's first round, and those files are deleted.
pub(super) fn claim_directories(
    owner: &Owner,
    key_rounds: &Series,
    data_rounds: &Series,
    codec: RecordCodec,
) -> Result<()> {
    let directories = [&*key_rounds.directory, &data_rounds.directory];
    let unused_successor = find_unused_successor(owner, directories, codec)?;
    let in_keys = owner.check_directory(&key_rounds.directory, unused_successor)?;
    let in_data = owner.check_directory(&data_rounds.directory, unused_successor)?;
    let round = (owner.first_round).max(in_data.or(in_keys).unwrap_or(*owner).first_round);
    let (key_path, data_path) = (key_rounds.get_path(round.0), data_rounds.get_path(round.0));
    if in_data.is_some() && check_existence(&data_path)? {
        check_first_round(round, data_rounds, codec)?;
        erase_files(&data_path)?;
        fs::remove_dir_all(&data_path).with_path("delete", &data_path)?;
        sync_directory(&data_rounds.directory)?;
    }
    if in_keys.is_some() && check_existence(&key_path)? {
        erase_files(&key_path)?;
        erase_round(&key_path)?;
    }
    (directories.into_iter()).try_for_each(|directory| owner.write(directory))
}
