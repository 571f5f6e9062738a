//! Encodes reports for an ordered link, which carries each large part once.
//!
//! A [`Part`] is a tag and, if it is new, its length and its bytes. A summary is a list of such byte
//! strings, which neither side copies.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use tally_crypto::Backend;
use tally_protocol::encoding::{DecodeError, decode, decode_versioned, encode, encode_versioned};
use tally_protocol::{
    CertifiedRound, Committee, ItemKind, Manifest, PublishedResult, ResultError, RoundError,
    VerifiedRound,
};

use super::{ControlReport, KINDS, Part, ShardReport};
use crate::Summary;
use crate::summary::{get_max_bid_summary_size, get_max_claim_summary_size};

/// Why bytes are not a valid report.
#[derive(Debug, thiserror::Error)]
pub enum ReportError {
    /// They are malformed.
    #[error(transparent)]
    Encoding(#[from] DecodeError),
    /// The round in them is invalid.
    #[error(transparent)]
    Round(#[from] RoundError),
    /// The result in them is invalid.
    #[error("the result is invalid: {0}")]
    Result(#[from] ResultError),
}

fn create_error(message: impl ToString) -> ReportError {
    DecodeError(message.to_string()).into()
}

#[derive(BorshSerialize, BorshDeserialize)]
enum PartTag {
    Absent,
    Unchanged,
    New,
}

#[derive(Default)]
struct Writer(Vec<Bytes>);

impl Writer {
    fn write_bytes(&mut self, bytes: impl Into<Bytes>) {
        let bytes = bytes.into();
        self.0.push(encode(&(bytes.len() as u64)).into());
        self.0.push(bytes);
    }

    fn write_value(&mut self, value: &impl BorshSerialize) {
        self.write_bytes(encode(value));
    }

    fn write_part<T>(&mut self, part: &Part<T>, previous: &Part<T>, write: fn(&mut Self, &T)) {
        match part.as_deref() {
            None => self.write_value(&PartTag::Absent),
            Some(_) if part == previous => self.write_value(&PartTag::Unchanged),
            Some(value) => {
                self.write_value(&PartTag::New);
                write(self, value);
            }
        }
    }
}

struct Reader(Bytes);

impl Reader {
    fn read_bytes(&mut self) -> Result<Bytes, ReportError> {
        match self.0.try_get_u64_le() {
            Ok(length) if length <= self.0.len() as u64 => Ok(self.0.split_to(length as usize)),
            _ => Err(create_error("the report is truncated")),
        }
    }

    fn read_value<T: BorshDeserialize>(&mut self) -> Result<T, ReportError> {
        Ok(decode(&self.read_bytes()?)?)
    }

    fn read_part<T>(
        &mut self,
        previous: &Part<T>,
        read: impl FnOnce(&mut Self) -> Result<T, ReportError>,
    ) -> Result<Part<T>, ReportError> {
        match self.read_value()? {
            PartTag::Absent => Ok(Part(None)),
            PartTag::Unchanged if previous.0.is_some() => Ok(previous.clone()),
            PartTag::Unchanged => Err(create_error(
                "the report omits a part that the previous report lacks",
            )),
            PartTag::New => Ok(Part(Some(Arc::new(read(self)?)))),
        }
    }

    fn check_end(self) -> Result<(), ReportError> {
        match self.0.len() {
            0 => Ok(()),
            count => Err(create_error(format!("{count} bytes follow the report"))),
        }
    }
}

impl ControlReport {
    /// An upper bound on the size of an encoding.
    pub const MAX_SIZE: usize = 256 << 20;

    /// Bounds the size of one shard's summary of `kind`, once the round or the result allows that.
    fn get_max_summary_size(&self, kind: ItemKind) -> Option<usize> {
        let round = self.round()?;
        Some(match kind {
            ItemKind::Bid => get_max_bid_summary_size(round),
            ItemKind::Claim => get_max_claim_summary_size(round, self.result()?),
        })
    }

    /// Returns the encoding, in pieces to be concatenated. It omits the large parts that `previous` has.
    pub fn encode(&self, previous: Option<&Self>) -> Vec<Bytes> {
        let (previous, mut writer) = (previous.cloned().unwrap_or_default(), Writer::default());
        let header = (self.round_id, self.directive, self.opened_at);
        writer.write_bytes(encode_versioned(&header));
        writer.write_part(&self.manifest, &previous.manifest, Writer::write_value);
        writer.write_part(&self.round, &previous.round, |writer, round| {
            writer.write_value(&round.certified().keys)
        });
        writer.write_part(&self.result, &previous.result, Writer::write_value);
        writer.write_part(&self.status, &previous.status, |writer, status| {
            writer.write_bytes(serde_json::to_vec(status).expect("a status has only string keys"))
        });
        writer.write_part(
            &self.certificate,
            &previous.certificate,
            Writer::write_value,
        );
        writer.write_part(&self.checkpoint, &previous.checkpoint, Writer::write_value);
        writer.0
    }

    /// Reverses [`Self::encode`]. It verifies a new round and a new result against `committee`, so a host
    /// calls it off the replica's thread.
    pub fn decode(
        bytes: Bytes,
        previous: Option<&Self>,
        committee: &Committee,
        backend: Backend,
    ) -> Result<Self, ReportError> {
        let (previous, mut reader) = (previous.cloned().unwrap_or_default(), Reader(bytes));
        let (round_id, directive, opened_at) = decode_versioned(&reader.read_bytes()?)?;
        let manifest = reader.read_part(&previous.manifest, |reader| {
            let manifest: Manifest = reader.read_value()?;
            manifest.carriers.fill_caches();
            Ok(manifest)
        })?;
        let round = reader.read_part(&previous.round, |reader| {
            let error = || create_error("the report has keys and no manifest");
            let (manifest, keys) = (manifest.0.clone().ok_or_else(error)?, reader.read_value()?);
            Ok(
                VerifiedRound::new(committee, CertifiedRound { manifest, keys })?
                    .with_backend(backend),
            )
        })?;
        let result = reader.read_part(&previous.result, |reader| {
            let result: PublishedResult = reader.read_value()?;
            let error = || create_error("the report has a result and no round");
            result.verify(round.as_deref().ok_or_else(error)?)?;
            Ok(result)
        })?;
        let report = Self {
            round_id,
            directive,
            opened_at,
            manifest,
            round,
            result,
            status: reader.read_part(&previous.status, |reader| {
                serde_json::from_slice(&reader.read_bytes()?).map_err(create_error)
            })?,
            certificate: reader.read_part(&previous.certificate, Reader::read_value)?,
            checkpoint: reader.read_part(&previous.checkpoint, Reader::read_value)?,
        };
        reader.check_end().map(|()| report)
    }
}

impl ShardReport {
    /// Returns the size of the longest encoding that a coordinator accepts whose report is `control`.
    pub fn get_max_size(control: &ControlReport) -> usize {
        /// It covers the certificates, and the length of each part of both summaries.
        const MAX_FIXED_SIZE: usize = 1 << 20;
        let sizes = KINDS.map(|kind| control.get_max_summary_size(kind).unwrap_or(0));
        sizes
            .into_iter()
            .fold(MAX_FIXED_SIZE, usize::saturating_add)
    }

    /// Removes each summary whose size the coordinator with the report `control` cannot bound yet.
    pub fn omit_early_summaries(&mut self, control: &ControlReport) {
        for (kind, report) in KINDS.into_iter().zip(&mut self.summaries) {
            if self.round_id != control.round_id || control.get_max_summary_size(kind).is_none() {
                report.summary = Part(None);
            }
        }
    }

    /// Returns the encoding, in pieces to be concatenated. It omits the large parts that `previous` has.
    pub fn encode(&self, previous: Option<&Self>) -> Vec<Bytes> {
        let (previous, mut writer) = (previous.cloned().unwrap_or_default(), Writer::default());
        let header = (
            self.round_id,
            self.refresh_count,
            self.is_current,
            self.close,
            self.status,
        );
        writer.write_bytes(encode_versioned(&header));
        for (report, previous) in self.summaries.iter().zip(&previous.summaries) {
            writer.write_part(&report.summary, &previous.summary, |writer, summary| {
                writer.write_value(&summary.parts().len());
                (summary.parts().iter()).for_each(|part| writer.write_bytes(part.clone()));
            });
            let certificate = &report.certificate;
            writer.write_part(certificate, &previous.certificate, Writer::write_value);
        }
        writer.0
    }

    /// Reverses [`Self::encode`]. It hashes a new summary, so a host calls it off the replica's thread.
    pub fn decode(bytes: Bytes, previous: Option<&Self>) -> Result<Self, ReportError> {
        let (mut report, mut reader) = (previous.cloned().unwrap_or_default(), Reader(bytes));
        (
            report.round_id,
            report.refresh_count,
            report.is_current,
            report.close,
            report.status,
        ) = decode_versioned(&reader.read_bytes()?)?;
        for (kind, report) in KINDS.into_iter().zip(&mut report.summaries) {
            report.summary = reader.read_part(&report.summary, |reader| {
                let (count, limit) = (reader.read_value::<usize>()?, Summary::MAX_PART_COUNT);
                if count > limit {
                    let message = format!("a summary has {count} parts; the limit is {limit}");
                    return Err(create_error(message));
                }
                let parts: Result<_, _> = (0..count).map(|_| reader.read_bytes()).collect();
                Ok(Summary::new(kind, parts?))
            })?;
            report.certificate = reader.read_part(&report.certificate, Reader::read_value)?;
        }
        reader.check_end().map(|()| report)
    }
}
