//! Audits archive files, and downloads them from one node after another until a copy passes.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read};
use std::path::Path;

use anyhow::{Context, anyhow};
use tally_audit::{AuditError, Report, audit_archive};
use tally_client::{Client, ClientError};
use tally_protocol::archive::{Entry, FrameReader};
use tally_protocol::encoding::{decode, hash};
use tally_protocol::{Committee, Digest, NodeId, NodeSet, RoundId, SigningKey};

use crate::exit::ExitStatus;
use crate::network::attach_status;
use crate::output::{Output, Progress, format_nodes};

/// Audits the archive at `path`, showing progress.
pub fn audit_file(
    committee: &Committee,
    path: &Path,
    thread_count: usize,
    output: &Output,
) -> Result<Report, AuditError> {
    let file = File::open(path).map_err(AuditError::Io)?;
    let size = file.metadata().map_err(AuditError::Io)?.len();
    let reader = ProgressReader {
        file,
        offset: 0,
        size,
        progress: output.start_progress("Auditing"),
    };
    audit_archive(committee, reader, thread_count)
}

/// Fails if `report` is of a public archive. `purpose` says what needs the carriers' names.
pub fn require_full_archive(report: &Report, purpose: &str) -> anyhow::Result<()> {
    anyhow::ensure!(
        !report.is_public(),
        "{purpose} needs the full archive, and this is the public one, which names no carrier; \
         the exchange has `tally round archive --full`, and an operator `tally node export`"
    );
    Ok(())
}

struct ProgressReader {
    file: File,
    offset: u64,
    size: u64,
    progress: Progress,
}

impl Read for ProgressReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read(buffer)?;
        self.offset += length as u64;
        self.progress
            .set_fraction(self.offset, self.size.max(self.offset));
        Ok(length)
    }
}

/// Why a readable file is not the expected archive. It displays after the file's name.
#[derive(Debug, thiserror::Error)]
pub enum Defect {
    #[error("fails the audit: {0}")]
    Invalid(tally_audit::Finding),
    #[error("belongs to round {0}")]
    WrongRound(RoundId),
    #[error("has no checkpoint, so it was downloaded before the round ended")]
    NoCheckpoint,
    #[error("is the public archive; expected the full one")]
    Public,
}

/// What an archive must be, besides valid.
pub struct ExpectedArchive<'a> {
    pub committee: &'a Committee,
    pub round: RoundId,
    pub requires_checkpoint: bool,
    pub is_full: bool,
}

impl ExpectedArchive<'_> {
    /// Audits the file at `path`. The outer error means that it cannot be read.
    pub fn check_file(
        &self,
        path: &Path,
        output: &Output,
    ) -> anyhow::Result<Result<Report, Defect>> {
        Ok(match audit_file(self.committee, path, 0, output) {
            Err(AuditError::Io(error)) => {
                return Err(error).with_context(|| format!("cannot read {}", path.display()));
            }
            Err(AuditError::Invalid(finding)) => Err(Defect::Invalid(finding)),
            Ok(report) if report.round_id != self.round => Err(Defect::WrongRound(report.round_id)),
            Ok(report) if self.requires_checkpoint && report.checkpoint.is_none() => {
                Err(Defect::NoCheckpoint)
            }
            Ok(report) if self.is_full && report.is_public() => Err(Defect::Public),
            Ok(report) => Ok(report),
        })
    }
}

/// Returns the hashes of the submissions in the archive at `path`, and the round of its checkpoint. It
/// reads up to the first entry that is malformed.
fn hash_submissions(path: &Path) -> anyhow::Result<(Vec<Digest>, Option<RoundId>)> {
    let (mut digests, mut ended_round) = (Vec::new(), None);
    let mut read_entries = || {
        let mut reader = FrameReader::new(BufReader::new(File::open(path)?))?;
        while let Some(frame) = reader.read_frame()? {
            match decode(&frame) {
                Ok(Entry::Submission(_)) => digests.push(hash("tally archived submission", &frame)),
                Ok(Entry::Checkpoint(checkpoint)) => ended_round = Some(checkpoint.statement.round),
                Ok(_) => {}
                Err(_) => break,
            }
        }
        io::Result::Ok(())
    };
    match read_entries() {
        Err(error) if !matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData) => {
            Err(error).with_context(|| format!("cannot read {}", path.display()))
        }
        _ => Ok((digests, ended_round)),
    }
}

/// Fails if `path` is a full archive with bids, claims or a checkpoint that `candidate` lacks. After
/// retention it may be their only copy. The inner error is for a public archive of `round` that has
/// a checkpoint, which another node may serve.
fn check_replacement(
    path: &Path,
    candidate: &Path,
    round: RoundId,
) -> anyhow::Result<Result<(), Defect>> {
    let (digests, ended_round) = hash_submissions(path)?;
    if digests.is_empty() && ended_round != Some(round) {
        return Ok(Ok(()));
    }
    let (new_digests, new_ended_round) = hash_submissions(candidate)?;
    let loses_checkpoint = ended_round.is_some() && new_ended_round.is_none();
    anyhow::ensure!(
        digests.is_empty() || (new_digests.starts_with(&digests) && !loses_checkpoint),
        "{} is a full archive with content that the download lacks; give another --output",
        path.display()
    );
    Ok((!loses_checkpoint)
        .then_some(())
        .ok_or(Defect::NoCheckpoint))
}

/// Fails if `path` is a full archive, which only an audited copy may replace.
pub fn check_unaudited_output(path: &Path) -> anyhow::Result<()> {
    anyhow::ensure!(
        hash_submissions(path)?.0.is_empty(),
        "{} is a full archive, which --no-audit cannot replace; give another --output",
        path.display()
    );
    Ok(())
}

/// Downloads the archive of `round` until a copy passes `check_copy`, and only then replaces `path`.
/// It is the full archive with `reader_key`. `first_node` is asked before all others.
/// Returns the node that served it, and the check's value.
pub async fn download_archive<T>(
    client: &Client,
    round: RoundId,
    reader_key: Option<&SigningKey>,
    mut first_node: Option<NodeId>,
    path: &Path,
    output: &Output,
    check_copy: impl Fn(&Path) -> anyhow::Result<Result<T, Defect>>,
) -> anyhow::Result<(NodeId, T)> {
    // Concurrent commands must not audit or install each other's copies.
    let extension = format!("{:08x}.part", getrandom::u32()?);
    let candidate = tempfile::TempPath::try_from_path(path.with_added_extension(extension))?;
    let mut download = client.create_archive_download(round, reader_key, &candidate);
    let (mut rejected_nodes, mut exit_status) = (NodeSet::default(), ExitStatus::Failed);
    let check_candidate = || match check_copy(&candidate)? {
        Ok(value) => anyhow::Ok(check_replacement(path, &candidate, round)?.map(|()| value)),
        defect => Ok(defect),
    };
    loop {
        let only_node = first_node.take();
        let excluded_nodes = only_node.map_or(rejected_nodes, |node| {
            client.committee().nodes().difference(node.into())
        });
        let progress = output.start_progress("Downloading");
        let report_size = |size| progress.set_text(&format!("{} MB", size / 1_000_000));
        let result = download.read_copy(excluded_nodes, report_size).await;
        drop(progress);
        match result {
            Ok(node) => match check_candidate()? {
                Ok(value) => {
                    File::open(&candidate)
                        .and_then(|file| file.sync_all())
                        .and_then(|()| Ok(candidate.persist(path)?))
                        .with_context(|| format!("cannot write {}", path.display()))?;
                    return Ok((node, value));
                }
                Err(defect) => {
                    output.print_message(&format!("warning: the archive of node {node} {defect}"));
                    rejected_nodes.insert(node);
                    if matches!(defect, Defect::NoCheckpoint) {
                        exit_status = ExitStatus::Unavailable;
                    }
                }
            },
            Err(error @ ClientError::File { .. }) => return Err(error.into()),
            Err(error) if only_node.is_some() => {
                output.print_message(&format!("{error}; trying the other nodes"));
            }
            Err(error) if rejected_nodes.is_empty() => return Err(attach_status(error)),
            Err(_) => {
                return Err(exit_status.attach(anyhow!(
                    "the archives of {} are unusable, and no other node serves one",
                    format_nodes(rejected_nodes.iter()).unwrap_or_default()
                )));
            }
        }
    }
}
