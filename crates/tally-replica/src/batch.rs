//! The unit of the mempool: one node's record, or a list of submissions (replication.md, section 1).
//!
//! A batch is addressed by its content and, if it names one, its origin. It has no sequence number, so
//! an origin cannot equivocate, and one that lost its disk cannot reuse a number.
//!
//! Decompression hints can follow the submissions. They are outside the id: any hints, or none, give
//! the same verdicts.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_protocol::encoding::{
    DecodeError, PROTOCOL_VERSION, decode, encode, encode_versioned, hash,
};
use tally_protocol::{
    Committee, Digest, Item, ItemId, ItemKind, NodeId, Record, RoundId, Signature, Signed,
    SignedProposal, Statement, Submission,
};

/// The first byte of a batch of submissions that names its origin. Earlier releases stored them without one.
const ORIGIN_VERSION: u8 = 2;

/// "I have published these submissions, and they count against my quota."
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchOrigin {
    round: RoundId,
    content_digest: Digest,
}

impl Statement for BatchOrigin {
    const DOMAIN: &'static str = "tally v4 batch origin";
}

fn list_ids(submissions: &[Submission]) -> Vec<Digest> {
    submissions.iter().map(Submission::id).collect()
}

fn hash_submissions(ids: &[Digest]) -> Digest {
    hash("tally v1 item batch", ids)
}

/// What a batch holds and its hash. The log can tell bids from records without their content.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BatchId {
    /// The kind of the items, or `None` for a record.
    pub kind: Option<ItemKind>,
    /// The hash of the content.
    pub digest: Digest,
}

impl BatchId {
    /// Returns the id of the batch that has the submissions with these `ids`, and names `origin`.
    pub(crate) fn from_submissions(kind: ItemKind, origin: Option<NodeId>, ids: &[Digest]) -> Self {
        let digest = hash_submissions(ids);
        Self {
            kind: Some(kind),
            digest: origin.map_or(digest, |node| hash("tally v4 item batch", &(node, digest))),
        }
    }
}

/// The parsed content of a batch.
#[derive(Debug)]
pub enum BatchContent {
    /// A node's record. Its signature is unchecked.
    Record(Arc<Signed<Record>>),
    /// Submissions of one kind. Their signatures are unchecked.
    Items(Vec<Submission>),
}

/// A structurally valid batch.
pub struct Batch {
    id: BatchId,
    content: BatchContent,
    /// The signer of the submissions' [`BatchOrigin`], which the id covers, and its unchecked signature.
    origin: Option<(NodeId, Signature)>,
    bytes: Bytes,
    /// The number of bytes of hints at the end of `bytes`.
    hints_size: usize,
}

impl Batch {
    /// The longest encoding of any batch.
    pub const MAX_SIZE: usize = SignedProposal::MAX_SIZE + 1024;
    /// The longest encoding of a batch of submissions.
    pub const MAX_ITEMS_SIZE: usize = Submission::MAX_SIZE + (2 << 20);
    /// The largest number of items.
    pub const MAX_ITEMS: usize = 1024;
    /// An entry node adds no further submission to a batch of this many bytes. A link that carries one
    /// batch of each peer must still have a short queue.
    pub(crate) const FULL_SIZE: usize = 160 << 10;
    /// The estimated number of items of a batch that has not been read.
    pub(crate) const ASSUMED_ITEM_COUNT: usize = 32;

    /// Wraps `record`.
    pub fn from_record(record: Signed<Record>) -> Self {
        let bytes = encode_versioned(&(None::<ItemKind>, &record)).into();
        Self::new(None, BatchContent::Record(Arc::new(record)), None, bytes)
    }

    /// Concatenates `submissions`, which must all be of `kind` and within a batch's limits.
    pub fn from_submissions(kind: ItemKind, submissions: Vec<Submission>) -> Self {
        Self::from_screened_submissions(kind, submissions, &[])
    }

    /// Like [`Self::from_submissions`], with the concatenated `hints` of all items.
    pub fn from_screened_submissions(
        kind: ItemKind,
        submissions: Vec<Submission>,
        hints: &[u8],
    ) -> Self {
        Self::encode_items(kind, submissions, None, hints)
    }

    /// Returns these submissions as a batch of the node that `sign` signs for. A record has its origin already.
    pub fn sign_origin(
        self,
        round: RoundId,
        sign: impl FnOnce(BatchOrigin) -> Signed<BatchOrigin>,
    ) -> Self {
        let Some(kind) = self.id.kind else {
            return self;
        };
        let signed = sign(self.get_origin_statement(round));
        let hints = &self.bytes[self.size_without_hints()..];
        let origin = Some((signed.signer, signed.signature));
        Self::encode_items(kind, self.submissions().to_vec(), origin, hints)
    }

    fn get_origin_statement(&self, round: RoundId) -> BatchOrigin {
        BatchOrigin {
            round,
            content_digest: hash_submissions(&list_ids(self.submissions())),
        }
    }

    /// The node that the batch names as its signer.
    pub fn origin(&self) -> Option<NodeId> {
        let signer = self.record().map(|record| record.signer);
        signer.or(self.origin.map(|(origin, _)| origin))
    }

    /// Returns whether [`Self::origin`], if there is one, has signed this batch for `round`.
    pub fn is_authentic(&self, committee: &Committee, round: RoundId) -> bool {
        if let Some(record) = self.record() {
            return record.statement.round == round && record.verify(committee).is_ok();
        }
        self.origin.is_none_or(|(signer, signature)| {
            let statement = self.get_origin_statement(round);
            let signed = Signed {
                statement,
                signer,
                signature,
            };
            signed.verify(committee).is_ok()
        })
    }

    /// The part of the encoding's length that no relay can change.
    pub(crate) fn size_without_hints(&self) -> usize {
        self.bytes.len() - self.hints_size
    }

    fn encode_items(
        kind: ItemKind,
        mut submissions: Vec<Submission>,
        origin: Option<(NodeId, Signature)>,
        hints: &[u8],
    ) -> Self {
        let version = origin.map_or(PROTOCOL_VERSION, |_| ORIGIN_VERSION);
        let mut bytes = encode(&(version, Some(kind), submissions.len() as u32));
        let origin_bytes = origin.as_ref().map(encode).unwrap_or_default();
        let sizes = (submissions.iter()).map(|entry| size_of::<u32>() + entry.bytes().len());
        bytes.reserve_exact(sizes.sum::<usize>() + origin_bytes.len() + hints.len());
        let append_submission = |submission: &Submission| {
            bytes.extend((submission.bytes().len() as u32).to_le_bytes());
            let start = bytes.len();
            bytes.extend_from_slice(submission.bytes());
            start..bytes.len()
        };
        let ranges = Vec::from_iter(submissions.iter().map(append_submission));
        bytes.extend(origin_bytes);
        bytes.extend_from_slice(hints);
        let bytes = Bytes::from(bytes);
        // The buffers of the clients' requests would otherwise double the memory of a cached batch.
        for (submission, range) in submissions.iter_mut().zip(ranges) {
            submission.replace_buffer(bytes.slice(range));
        }
        Self {
            hints_size: hints.len(),
            ..Self::new(Some(kind), BatchContent::Items(submissions), origin, bytes)
        }
    }

    fn new(
        kind: Option<ItemKind>,
        content: BatchContent,
        origin: Option<(NodeId, Signature)>,
        bytes: Bytes,
    ) -> Self {
        let id = match (kind, &content) {
            (Some(kind), BatchContent::Items(submissions)) => {
                let origin = origin.map(|(node, _)| node);
                BatchId::from_submissions(kind, origin, &list_ids(submissions))
            }
            _ => BatchId {
                kind,
                digest: hash("tally v1 record batch", &bytes[..]),
            },
        };
        Self {
            id,
            content,
            origin,
            bytes,
            hints_size: 0,
        }
    }

    /// Parses and hashes `bytes`, without copying submissions.
    pub fn parse(bytes: Bytes) -> Result<Self, DecodeError> {
        fn read<T: BorshDeserialize>(input: &mut &[u8]) -> Result<T, DecodeError> {
            T::deserialize(input).map_err(|error| DecodeError(format!("batch: {error}")))
        }
        let fail = |message: &str| DecodeError(format!("batch: {message}"));

        let input = &mut &bytes[..];
        let (version, kind): (u8, Option<ItemKind>) = read(input)?;
        let has_origin = version == ORIGIN_VERSION && kind.is_some();
        if version != PROTOCOL_VERSION && !has_origin {
            return Err(fail("unsupported version"));
        }
        if bytes.len() > kind.map_or(Self::MAX_SIZE, |_| Self::MAX_ITEMS_SIZE) {
            return Err(fail("too many bytes"));
        }
        if kind.is_none() {
            let record = BatchContent::Record(Arc::new(decode(input)?));
            return Ok(Self::new(kind, record, None, bytes));
        }
        let submission_count: u32 = read(input)?;
        let mut submissions = Vec::new();
        let mut item_count = 0;
        for _ in 0..submission_count {
            let length: u32 = read(input)?;
            let encoding = input
                .split_off(..length as usize)
                .ok_or_else(|| fail("truncated"))?;
            let submission = Submission::parse_partial(bytes.slice_ref(encoding))
                .map_err(|error| fail(&error.to_string()))?;
            item_count += submission.items().len();
            if item_count > Self::MAX_ITEMS || Some(submission.header().kind) != kind {
                return Err(fail("too many items, or items of another kind"));
            }
            submissions.push(submission);
        }
        if submissions.is_empty() {
            return Err(fail("no submissions"));
        }
        let origin = has_origin.then(|| read(input)).transpose()?;
        let hints_size = input.len();
        if !hints_size.is_multiple_of(item_count) || hints_size > bytes.len() / 4 {
            return Err(fail("the trailing bytes are not hints for each item"));
        }
        Ok(Self {
            hints_size,
            ..Self::new(kind, BatchContent::Items(submissions), origin, bytes)
        })
    }

    /// The address of the content.
    pub fn id(&self) -> BatchId {
        self.id
    }

    /// The content.
    pub fn content(&self) -> &BatchContent {
        &self.content
    }

    /// The encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// The record, if this batch is one.
    pub fn record(&self) -> Option<&Arc<Signed<Record>>> {
        match &self.content {
            BatchContent::Record(record) => Some(record),
            BatchContent::Items(_) => None,
        }
    }

    /// The submissions. A record has none.
    pub fn submissions(&self) -> &[Submission] {
        match &self.content {
            BatchContent::Record(_) => &[],
            BatchContent::Items(submissions) => submissions,
        }
    }

    /// The number of items.
    pub fn item_count(&self) -> usize {
        let submissions = self.submissions().iter();
        submissions.map(|submission| submission.items().len()).sum()
    }

    /// Returns the unchecked decompression hints of each item, or no entry if the batch has none.
    pub fn get_hints(&self) -> Vec<&[u8]> {
        let hints = &self.bytes[self.bytes.len() - self.hints_size..];
        let size = self.hints_size.checked_div(self.item_count()).unwrap_or(0);
        hints.chunks(size.max(1)).collect()
    }

    /// Returns this batch, or unless `with_hints`, the same one without its hints.
    pub fn select_encoding(self: &Arc<Self>, with_hints: bool) -> Arc<Self> {
        if with_hints || self.hints_size == 0 {
            return self.clone();
        }
        Arc::new(Self {
            id: self.id,
            origin: self.origin,
            content: BatchContent::Items(self.submissions().to_vec()),
            bytes: self.bytes.slice(..self.bytes.len() - self.hints_size),
            hints_size: 0,
        })
    }

    /// The items of all submissions, except omitted ones. An item's position is its index here.
    pub fn items(&self) -> impl Iterator<Item = (ItemId, &Item)> {
        self.submissions().iter().flat_map(Submission::items)
    }

    /// Like [`Self::items`], with the offset of each item's content in [`Self::bytes`].
    pub(crate) fn locate_items(&self) -> impl Iterator<Item = (ItemId, &Item, usize)> {
        let mut end = encode_versioned(&(self.id.kind, 0_u32)).len();
        self.submissions().iter().flat_map(move |submission| {
            let start = end + size_of::<u32>();
            end = start + submission.bytes().len();
            (submission.items().zip(submission.list_item_offsets()))
                .map(move |((id, item), offset)| (id, item, start + offset))
        })
    }
}

impl std::fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "Batch({:?}, {} bytes)",
            self.id,
            self.bytes.len()
        )
    }
}
