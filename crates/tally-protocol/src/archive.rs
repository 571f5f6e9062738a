//! The record of a round: [`MAGIC`], then entries, each preceded by its length as a little-endian
//! `u32`. The full archive says who bid where, and the public one does not.
//!
//! | Entries, in this order | When | Archive |
//! |---|---|---|
//! | `Round` | if keys were certified | both |
//! | `Record`, for each record that took effect up to the close or cancellation, in log order | always | both |
//! | `ClearingSteps` | if there are declarations | full |
//! | `Submission` of bids, shard by shard in log order | unless cancelled | full |
//! | `IdDigests`, then `Ciphertexts` lane by lane | unless cancelled | public |
//! | `Record` with shares: `threshold` per chunk, chunk by chunk. Or one with each chunk's plaintext, and `threshold` with the shares of their check. | unless cancelled | both |
//! | `Result` | unless cancelled | both |
//! | `Submission` of claims, shard by shard in log order | once the claim period is over | full |
//! | `DeclaredTotals` | once the claim period is over | public |
//! | `Checkpoint` | once the round has ended | both |

use std::io::{self, Read};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::encoding::{deserialize_bounded, encode};
use crate::{
    Certificate, CertifiedRound, Checkpoint, DeclaredTotal, Digest, Format, LaneIndex,
    PublishedResult, Record, Signature, Signed, Submission, SubmissionHeader,
};

/// The first bytes of a new round's archive.
pub const MAGIC: [u8; 8] = get_magic(Format::CURRENT);

/// Returns the first bytes of the archive of a round in `format`.
pub const fn get_magic(format: Format) -> [u8; 8] {
    let mut magic = *b"TALLYAR\0";
    magic[7] = format as u8;
    magic
}

/// The longest entry.
pub const MAX_ENTRY_SIZE: u32 = 64 << 20;

/// A submission with the content of its accepted items only.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchivedSubmission {
    /// What the carrier signed.
    pub header: SubmissionHeader,
    /// The carrier's signature.
    pub signature: Signature,
    /// For each id in the header, the lane and bytes if the item was accepted at this position.
    #[borsh(deserialize_with = "deserialize_bounded::<{ Submission::MAX_ITEMS }, _>")]
    pub items: Vec<Option<(LaneIndex, Vec<u8>)>>,
}

impl ArchivedSubmission {
    /// Keeps the items for which `is_accepted` yields `true`, or returns `None` if there is none.
    /// It consumes one value of `is_accepted` per item that is not omitted.
    pub fn new(submission: &Submission, is_accepted: impl Iterator<Item = bool>) -> Option<Self> {
        let mut items = vec![None; submission.header().item_ids.len()];
        for ((index, item), is_accepted) in submission.indexed_items().iter().zip(is_accepted) {
            items[*index] = is_accepted.then(|| (item.lane, item.bytes.to_vec()));
        }
        items.iter().any(Option::is_some).then(|| Self {
            header: submission.header().clone(),
            signature: *submission.signature(),
            items,
        })
    }
}

/// One entry of an archive.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// The manifest and keys.
    Round(CertifiedRound),
    /// A node's record.
    Record(Arc<Signed<Record>>),
    /// Accepted bids or claims.
    Submission(ArchivedSubmission),
    /// The curves and clearing prices.
    Result(Arc<PublishedResult>),
    /// The end of the round.
    Checkpoint(Certificate<Checkpoint>),
    /// Each lane's clearing step, ahead of the result. With it, a verifier that reads the archive
    /// once keeps only the 64 bytes of each bid that its declaration refers to.
    ClearingSteps(Vec<Option<u16>>),
    /// The hash of each lane's bid ids, which replaces the submissions in a public archive.
    IdDigests(Vec<Digest>),
    /// The next concatenated ciphertexts of a lane, in ascending order of their digests.
    Ciphertexts(LaneIndex, Vec<u8>),
    /// The sum of each lane's declarations, which replaces them in a public archive.
    DeclaredTotals(Vec<DeclaredTotal>),
}

impl Entry {
    /// Returns the entry's length and encoding.
    pub fn to_frame(&self) -> Vec<u8> {
        let mut frame = encode(&(0u32, self));
        let length = frame.len() as u32 - 4;
        frame[..4].copy_from_slice(&length.to_le_bytes());
        frame
    }
}

/// Splits an archive into the encodings of its entries.
#[derive(Debug)]
pub struct FrameReader<R>(R);

impl<R: Read> FrameReader<R> {
    /// Reads and checks [`MAGIC`].
    pub fn new(mut input: R) -> io::Result<Self> {
        let mut magic = Vec::new();
        input
            .by_ref()
            .take(MAGIC.len() as u64)
            .read_to_end(&mut magic)?;
        let (name, newest_version) = (&MAGIC[..7], MAGIC[7]);
        match magic.strip_prefix(name) {
            Some([version]) if (1..=newest_version).contains(version) => Ok(Self(input)),
            Some([version]) => Err(create_format_error(format!(
                "the archive has version {version}; this build reads 1 to {newest_version}"
            ))),
            _ => Err(create_format_error(
                "the file is not a tally archive".to_owned(),
            )),
        }
    }

    /// Returns the encoding of the next [`Entry`], or `None` at the end of the archive.
    pub fn read_frame(&mut self) -> io::Result<Option<Vec<u8>>> {
        let truncated = || create_format_error("the archive ends inside an entry".to_owned());
        let prefix = self.read_up_to(4)?;
        if prefix.is_empty() {
            return Ok(None);
        }
        let length = u32::from_le_bytes(prefix.try_into().map_err(|_| truncated())?);
        if length > MAX_ENTRY_SIZE {
            let message = format!("an entry has {length} bytes; the limit is {MAX_ENTRY_SIZE}");
            return Err(create_format_error(message));
        }
        let frame = self.read_up_to(length)?;
        if frame.len() == length as usize {
            Ok(Some(frame))
        } else {
            Err(truncated())
        }
    }

    fn read_up_to(&mut self, length: u32) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::with_capacity(length as usize);
        self.0
            .by_ref()
            .take(length.into())
            .read_to_end(&mut bytes)?;
        Ok(bytes)
    }
}

fn create_format_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}
