//! Decodes entries with one entry of lookahead, so that each section takes only its own (section 2).

use std::io::{self, BufReader, Read};
use std::sync::Arc;

use tally_protocol::archive::{ArchivedSubmission, Entry, FrameReader, MAGIC};
use tally_protocol::encoding::decode;
use tally_protocol::{
    Certificate, CertifiedRound, Checkpoint, DeclaredTotal, Digest, ItemKind, LaneIndex,
    PublishedResult, Record, RecordBody, Signed,
};

use crate::{AuditError, Finding};

/// The entries of an archive. Each `take_` method returns `None` if the next entry is of another kind.
pub(crate) struct EntryReader<R> {
    frames: FrameReader<BufReader<R>>,
    /// The next entry and the size of its frame, once decoded.
    lookahead: Option<(Entry, u64)>,
    /// The index and offset of the next entry.
    index: u64,
    offset: u64,
}

/// Defines a method that takes the next entry if it matches a pattern.
macro_rules! define_take {
    ($name:ident($($argument:ident: $type:ty)?) -> $output:ty, $variant:ident($($value:ident),+) $(if $guard:expr)?) => {
        pub(crate) fn $name(&mut self, $($argument: $type)?) -> Result<Option<$output>, AuditError> {
            match self.read_lookahead()? {
                Some((Entry::$variant($($value),+), size)) $(if $guard)? => {
                    self.index += 1;
                    self.offset += size;
                    #[allow(unused_parens, reason = "a variant can have one field")]
                    Ok(Some(($($value),+)))
                }
                other => {
                    self.lookahead = other;
                    Ok(None)
                }
            }
        }
    };
}

impl<R: Read> EntryReader<R> {
    pub(crate) fn new(input: R) -> Result<Self, AuditError> {
        let frames = FrameReader::new(BufReader::new(input));
        let frames = frames.map_err(|error| classify_error(error, 0, 0))?;
        Ok(Self {
            frames,
            lookahead: None,
            index: 0,
            offset: MAGIC.len() as u64,
        })
    }

    define_take!(take_round() -> CertifiedRound, Round(round));
    define_take!(take_setup_record() -> Arc<Signed<Record>>, Record(record) if !record.statement.body.is_result_proof());
    define_take!(take_share_record() -> Arc<Signed<Record>>, Record(record) if matches!(record.statement.body, RecordBody::Shares { .. }));
    define_take!(take_plaintext_record() -> Arc<Signed<Record>>, Record(record) if matches!(record.statement.body, RecordBody::Plaintext { .. }));
    define_take!(take_check_record() -> Arc<Signed<Record>>, Record(record) if matches!(record.statement.body, RecordBody::CheckShares { .. }));
    define_take!(take_submission(kind: ItemKind) -> ArchivedSubmission, Submission(submission) if submission.header.kind == kind);
    define_take!(take_clearing_steps() -> Vec<Option<u16>>, ClearingSteps(steps));
    define_take!(take_id_digests() -> Vec<Digest>, IdDigests(digests));
    define_take!(take_ciphertexts() -> (LaneIndex, Vec<u8>), Ciphertexts(lane, bytes));
    define_take!(take_result() -> Arc<PublishedResult>, Result(result));
    define_take!(take_declared_totals() -> Vec<DeclaredTotal>, DeclaredTotals(totals));
    define_take!(take_checkpoint() -> Certificate<Checkpoint>, Checkpoint(checkpoint));

    /// Fails unless every entry has been taken.
    pub(crate) fn expect_end(&mut self) -> Result<(), AuditError> {
        self.lookahead = self.read_lookahead()?;
        match self.lookahead {
            None => Ok(()),
            Some(_) => Err(self.report_unexpected("the end of the archive")),
        }
    }

    /// Returns the error for a `take_` method that yielded `None` where `expected` must follow.
    pub(crate) fn report_unexpected(&self, expected: &str) -> AuditError {
        let actual = match self.lookahead.as_ref().map(|(entry, _)| entry) {
            None => "the end of the archive".to_owned(),
            Some(Entry::Round(_)) => "a round".to_owned(),
            Some(Entry::Record(record)) => format!("a record of node {}", record.signer),
            Some(Entry::Submission(submission)) => {
                format!("a submission signed by key {}", submission.header.carrier)
            }
            Some(Entry::ClearingSteps(_)) => "clearing steps".to_owned(),
            Some(Entry::IdDigests(_)) => "digests of ids".to_owned(),
            Some(Entry::Ciphertexts(..)) => "ciphertexts".to_owned(),
            Some(Entry::DeclaredTotals(_)) => "declared totals".to_owned(),
            Some(Entry::Result(_)) => "a result".to_owned(),
            Some(Entry::Checkpoint(_)) => "a checkpoint".to_owned(),
        };
        self.report_format(format!("expected {expected}, found {actual}"))
    }

    /// Returns a format error at the next entry.
    pub(crate) fn report_format(&self, cause: String) -> AuditError {
        Finding::Format {
            entry: self.index,
            offset: self.offset,
            cause,
        }
        .into()
    }

    fn read_lookahead(&mut self) -> Result<Option<(Entry, u64)>, AuditError> {
        if self.lookahead.is_some() {
            return Ok(self.lookahead.take());
        }
        let frame = self.frames.read_frame();
        let Some(frame) = frame.map_err(|error| classify_error(error, self.index, self.offset))?
        else {
            return Ok(None);
        };
        let entry = decode(&frame).map_err(|error| self.report_format(error.to_string()))?;
        Ok(Some((entry, (size_of::<u32>() + frame.len()) as u64)))
    }
}

fn classify_error(error: io::Error, entry: u64, offset: u64) -> AuditError {
    match error.kind() {
        io::ErrorKind::InvalidData => Finding::Format {
            entry,
            offset,
            cause: error.to_string(),
        }
        .into(),
        _ => AuditError::Io(error),
    }
}
