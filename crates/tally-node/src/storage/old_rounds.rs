//! Keeps a node from starting in an open round that an earlier release has to finish.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, bail};
use tally_protocol::{Committee, Digest, Format, Motion, NodeSet, RecordBody, RoundId, Statement};
use tally_replica::BatchSource;

use super::files::Series;
use super::record::RecordCodec;
use super::{BatchIndex, ROUND_PREFIX};

/// Returns the format of the manifest that a quorum has approved in the records of `directory`.
fn read_round_format(
    directory: &Path,
    committee: &Committee,
    codec: RecordCodec,
) -> Result<Option<Format>> {
    let (batches, ids) = BatchIndex::load(directory, codec)?;
    let (mut formats, mut approvals) = (BTreeMap::new(), BTreeMap::<Digest, NodeSet>::new());
    for batch in (ids.iter().filter(|id| id.kind.is_none())).filter_map(|id| batches.read_batch(id))
    {
        match batch
            .record()
            .map(|record| (record.signer, &record.statement.body))
        {
            Some((_, RecordBody::Propose(signed)))
                if let Motion::Open(manifest) = &signed.proposal.motion =>
            {
                formats.insert(signed.proposal.get_digest(committee), manifest.format);
            }
            Some((signer, RecordBody::Approve(digest))) => {
                _ = approvals.entry(*digest).or_default().insert(signer)
            }
            _ => {}
        }
    }
    approvals.retain(|_, signers| signers.len() >= committee.threshold());
    Ok(approvals
        .keys()
        .find_map(|digest| formats.get(digest))
        .copied())
}

/// Checks that the current `round` has no manifest of an earlier format. It changes no file.
pub(super) fn check_round_format(
    directories: [&Path; 2],
    committee: &Committee,
    round: RoundId,
    codec: RecordCodec,
) -> Result<()> {
    let [key_path, data_path] =
        directories.map(|directory| Series::new(directory, ROUND_PREFIX).get_path(round.0));
    match read_round_format(&data_path, committee, codec)? {
        Some(format) if format != Format::CURRENT => bail!(
            "round {round} has format version {} and has not ended on this node, but this release runs only \
             rounds of version {}. Run the previous release until the round has ended, or the exchange has \
             cancelled it. If it has ended on the other nodes, delete {} and {}, and this node restores it \
             from them",
            format as u8,
            Format::CURRENT as u8,
            key_path.display(),
            data_path.display()
        ),
        _ => Ok(()),
    }
}
