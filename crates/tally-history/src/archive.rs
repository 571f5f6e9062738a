//! What an archive says, whether or not it passes the audit.

use std::collections::{BTreeMap, HashSet};
use std::fs::File;
use std::io::BufReader;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use tally_protocol::archive::{Entry, FrameReader};
use tally_protocol::encoding::decode;
use tally_protocol::{Committee, ItemId, ItemKind, NodeId, PublishedResult, RecordBody};

use crate::shares::ShareSummary;

/// The public record of a round.
#[derive(Clone, Debug, Default)]
pub struct Archive {
    pub(crate) counted_bids: HashSet<ItemId>,
    /// The shares that were combined, by chunk.
    pub(crate) shares: BTreeMap<u32, Vec<(NodeId, ShareSummary)>>,
    /// Whether a plaintext check proves the result in place of those.
    pub(crate) has_plaintext_check: bool,
    pub(crate) result: Option<Arc<PublishedResult>>,
    /// Why the audit fails.
    pub(crate) audit_error: Option<String>,
}

impl Archive {
    /// Reads and audits the archive at `path`.
    pub fn read(path: &Path, committee: &Committee) -> Result<Self> {
        let open = || File::open(path).map(BufReader::new);
        let read = || -> Result<_> {
            let audit = tally_audit::audit_archive(committee, open()?, 0);
            let audit_error = audit.err().map(|error| error.to_string());
            let mut archive = Self {
                audit_error,
                ..Self::default()
            };
            archive.read_entries(FrameReader::new(open()?)?)?;
            Ok(archive)
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    fn read_entries(&mut self, mut reader: FrameReader<BufReader<File>>) -> Result<()> {
        let mut manifest = None;
        while let Some(frame) = reader.read_frame()? {
            match decode(&frame)? {
                Entry::Round(round) => manifest = Some(round.manifest),
                Entry::Submission(submission) if submission.header.kind == ItemKind::Bid => {
                    let items = submission.header.item_ids.iter().zip(&submission.items);
                    self.counted_bids
                        .extend(items.filter_map(|(id, item)| item.as_ref().and(Some(id))));
                }
                Entry::Record(record) => {
                    self.has_plaintext_check |=
                        matches!(record.statement.body, RecordBody::CheckShares { .. });
                    if let RecordBody::Shares { chunk, shares } = &record.statement.body {
                        let manifest =
                            manifest.as_ref().context("it has shares but no manifest")?;
                        let summary = ShareSummary::new(manifest, *chunk, shares);
                        self.shares
                            .entry(*chunk)
                            .or_default()
                            .push((record.signer, summary));
                    }
                }
                Entry::Result(result) => self.result = Some(result),
                Entry::IdDigests(_) | Entry::Ciphertexts(..) | Entry::DeclaredTotals(_) => {
                    anyhow::bail!("it is a public archive; the checks need the full one")
                }
                Entry::Submission(_) | Entry::Checkpoint(_) | Entry::ClearingSteps(_) => {}
            }
        }
        Ok(())
    }
}
