//! Audits archives from files, or as they arrive from one node after another until a copy passes.

use std::fs::File;
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Write};
use std::path::Path;
use std::sync::mpsc;

use anyhow::{Context, anyhow};
use tally_audit::{AuditError, Report, audit_archive};
use tally_client::{ArchiveReader, ArchiveRequest, Client, ClientError, create_archive_file};
use tally_protocol::archive::{Entry, FrameReader};
use tally_protocol::encoding::{decode, hash};
use tally_protocol::{Committee, Digest, NodeId, NodeSet, RoundId, SigningKey};
use tempfile::NamedTempFile;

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
#[derive(Clone)]
pub struct ExpectedArchive {
    pub committee: Committee,
    pub round: RoundId,
    pub requires_checkpoint: bool,
    pub is_full: bool,
    /// The threads of the audit, or 0 for one per core.
    pub thread_count: usize,
}

impl ExpectedArchive {
    fn check_audit(&self, audit: Result<Report, AuditError>) -> io::Result<Result<Report, Defect>> {
        Ok(match audit {
            Err(AuditError::Io(error)) => return Err(error),
            Err(AuditError::Invalid(finding)) => Err(Defect::Invalid(finding)),
            Ok(report) if report.round_id != self.round => Err(Defect::WrongRound(report.round_id)),
            Ok(report) if self.requires_checkpoint && report.checkpoint.is_none() => {
                Err(Defect::NoCheckpoint)
            }
            Ok(report) if self.is_full && report.is_public() => Err(Defect::Public),
            Ok(report) => Ok(report),
        })
    }

    /// Audits the file at `path`. The outer error means that it cannot be read.
    #[cfg(feature = "node")]
    pub fn check_file(
        &self,
        path: &Path,
        output: &Output,
    ) -> anyhow::Result<Result<Report, Defect>> {
        (self.check_audit(audit_file(&self.committee, path, self.thread_count, output)))
            .with_context(|| format!("cannot read {}", path.display()))
    }

    /// Audits a node's copy, and writes it to `writer` meanwhile.
    fn check_copy(
        &self,
        reader: ArchiveReader,
        writer: impl Write,
    ) -> io::Result<(Result<Report, Defect>, u64)> {
        let mut tee = Tee {
            reader,
            writer,
            size: 0,
        };
        let audit = audit_archive(&self.committee, &mut tee, self.thread_count);
        tee.writer.flush()?;
        Ok((self.check_audit(audit)?, tee.size))
    }
}

/// Writes what it reads.
struct Tee<W> {
    reader: ArchiveReader,
    writer: W,
    size: u64,
}

impl<W: Write> Read for Tee<W> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.reader.read(buffer)?;
        self.size += length as u64;
        self.writer.write_all(&buffer[..length]).map(|()| length)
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

/// A node's copy that has passed the audit.
pub struct AuditedCopy {
    pub report: Report,
    pub size: u64,
    /// Its temporary file, if it is saved.
    file: Option<NamedTempFile>,
}

/// Audits the copy of `reader`, and saves it beside `path`, if that is given.
fn read_copy(
    expected: &ExpectedArchive,
    reader: ArchiveReader,
    path: Option<&Path>,
) -> anyhow::Result<Result<AuditedCopy, Defect>> {
    let (file, (mut verdict, size)) = match path {
        None => (None, expected.check_copy(reader, io::sink())?),
        Some(path) => {
            let save_copy = || {
                let mut file = create_archive_file(path, expected.is_full)?;
                let writer = BufWriter::with_capacity(1 << 20, &mut file);
                let result = expected.check_copy(reader, writer)?;
                io::Result::Ok((Some(file), result))
            };
            save_copy().with_context(|| format!("cannot write {}", path.display()))?
        }
    };
    if let (Some(path), Some(file), Ok(_)) = (path, &file, &verdict) {
        verdict = check_replacement(path, file.path(), expected.round)?.and(verdict);
    }
    Ok(verdict.map(|report| AuditedCopy { report, size, file }))
}

/// Where [`audit_download`] gets an archive, and where it puts it.
#[derive(Clone, Copy, Default)]
pub struct DownloadOptions<'a> {
    /// The key that signs the request for the full archive.
    pub reader_key: Option<&'a SigningKey>,
    /// The node that is asked before all others.
    pub first_node: Option<NodeId>,
    /// The file that a copy replaces once it has passed. Without it, nothing is stored.
    pub path: Option<&'a Path>,
}

/// Audits the nodes' copies as they arrive, until one passes. Returns that node and its copy.
pub async fn audit_download(
    client: &Client,
    expected: &ExpectedArchive,
    options: DownloadOptions<'_>,
    output: &Output,
) -> anyhow::Result<(NodeId, AuditedCopy)> {
    let (sender, defects) = mpsc::channel();
    let stream_copies = async |excluded| {
        let (expected, output, sender) = (expected.clone(), *output, sender.clone());
        let request = ArchiveRequest {
            round: expected.round,
            reader_key: options.reader_key,
            excluded,
        };
        let path = options.path.map(Path::to_owned);
        let check_copy = move |reader: ArchiveReader| {
            let node = reader.node();
            match read_copy(&expected, reader, path.as_deref()) {
                Ok(Err(defect)) => {
                    output.print_message(&format!("warning: the archive of node {node} {defect}"));
                    // The receiver outlives the download.
                    _ = sender.send((node, defect));
                    None
                }
                Ok(Ok(copy)) => Some(Ok(copy)),
                Err(error) => Some(Err(error)),
            }
        };
        let progress = output.start_progress("Downloading and auditing");
        let report_size = |size| progress.set_text(&format!("{} MB", size / 1_000_000));
        client
            .stream_archive(request, check_copy, report_size)
            .await
    };
    let (mut first_copy, mut rejections) = (None, Vec::new());
    if let Some(node) = options.first_node {
        let result = stream_copies(client.committee().nodes().difference(node.into())).await;
        rejections.extend(defects.try_iter());
        match result {
            Err(error) if rejections.is_empty() => {
                output.print_message(&format!("{error}; trying the other nodes"));
            }
            result => first_copy = result.ok(),
        }
    }
    let result = match first_copy {
        Some(copy) => Ok(copy),
        None => stream_copies(rejections.iter().map(|(node, _)| *node).collect()).await,
    };
    rejections.extend(defects.try_iter());
    let (node, copy) = result.map_err(|error| report_failure(error, &rejections))?;
    let mut copy = copy?;
    if let Some((file, path)) = copy.file.take().zip(options.path) {
        (file.as_file().sync_all())
            .and_then(|()| Ok(file.persist(path)?))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok((node, copy))
}

fn report_failure(error: ClientError, rejections: &[(NodeId, Defect)]) -> anyhow::Error {
    let nodes: NodeSet = rejections.iter().map(|(node, _)| *node).collect();
    let Some(nodes) = format_nodes(nodes.iter()) else {
        return attach_status(error);
    };
    let is_early = |(_, defect): &(_, Defect)| matches!(defect, Defect::NoCheckpoint);
    let status = match rejections.iter().any(is_early) {
        true => ExitStatus::Unavailable,
        false => ExitStatus::Failed,
    };
    status.attach(anyhow!(
        "the archives of {nodes} are unusable, and no other node serves one"
    ))
}
