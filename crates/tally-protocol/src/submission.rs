//! A carrier's signed list of bids or award claims.
//!
//! The encoding is the Borsh encoding of `(version: u8, kind, round, carrier, items: Vec<(lane,
//! Vec<u8>)>, signature)`. It is parsed without copying the items, which are most of a node's
//! traffic. The signature covers the items' ids, so an archive or an entry node can omit a refused
//! item's bytes.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::encoding::{PROTOCOL_VERSION, encode, hash};
use crate::hash_many::hash_many;
use crate::{
    Committee, Digest, ItemId, LaneIndex, PublicKey, Reason, RoundId, Signature, SigningKey,
    Statement,
};

/// What the items of a submission are.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub enum ItemKind {
    /// An encrypted bid with its proof.
    Bid,
    /// A declaration: a bid's answer at the clearing price, encrypted to the exchange, with a proof.
    Claim,
}

/// One bid or claim.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    /// The lane.
    pub lane: LaneIndex,
    /// The unchecked content.
    pub bytes: Bytes,
}

impl ItemId {
    const DOMAIN: &str = "tally v1 item";

    /// Returns the id of the item with this content.
    pub fn new(
        kind: ItemKind,
        round: RoundId,
        carrier: &PublicKey,
        lane: LaneIndex,
        bytes: &[u8],
    ) -> Self {
        Self(hash(Self::DOMAIN, &(kind, round, carrier, lane, bytes)).0)
    }

    /// Returns [`Self::new`] for the arguments in each of `contents`, and is faster.
    pub fn derive_each(
        contents: &[(ItemKind, RoundId, &PublicKey, LaneIndex, &[u8])],
    ) -> Vec<Self> {
        let digests = hash_many(Self::DOMAIN, contents);
        digests.iter().map(|digest| Self(digest.0)).collect()
    }
}

/// What a carrier signs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SubmissionHeader {
    /// What the items are.
    pub kind: ItemKind,
    /// The round.
    pub round: RoundId,
    /// The carrier's key.
    pub carrier: PublicKey,
    /// The ids of the items, in order.
    pub item_ids: Vec<ItemId>,
}

impl Statement for SubmissionHeader {
    const DOMAIN: &'static str = "tally v1 submission";

    fn round(&self) -> Option<RoundId> {
        Some(self.round)
    }
}

impl SubmissionHeader {
    fn new(kind: ItemKind, round: RoundId, carrier: PublicKey, items: &[Item]) -> Self {
        let preimages: Vec<_> = items
            .iter()
            .map(|item| (kind, round, &carrier, item.lane, &item.bytes[..]))
            .collect();
        Self {
            kind,
            round,
            carrier,
            item_ids: ItemId::derive_each(&preimages),
        }
    }

    /// Returns whether `signature` is the carrier's signature on this header.
    pub fn verify(&self, committee: &Committee, signature: &Signature) -> bool {
        self.carrier.verify(&self.get_digest(committee), signature)
    }
}

/// Why bytes are not a submission.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmissionError {
    /// A limit is exceeded.
    #[error(
        "a submission has at most {} items and {} bytes",
        Submission::MAX_ITEMS,
        Submission::MAX_SIZE
    )]
    TooLarge,
    /// The structure is invalid.
    #[error("malformed submission: {0}")]
    Malformed(String),
}

impl SubmissionError {
    /// The stable code of this error.
    pub fn reason(&self) -> Reason {
        match self {
            Self::TooLarge => Reason::TooLarge,
            Self::Malformed(_) => Reason::Malformed,
        }
    }
}

/// The lane and length that stand for an omitted item, whose id follows them.
const OMITTED: (LaneIndex, u32) = (LaneIndex(u32::MAX), u32::MAX);

/// A submission whose structure is valid. Its signature and proofs are unchecked.
///
/// One that comes from another node can be partial: it has only the ids of some of its items.
#[derive(Clone, PartialEq, Eq)]
pub struct Submission {
    id: Digest,
    header: SubmissionHeader,
    /// The items that are not omitted, each with its index in the header.
    items: Vec<(usize, Item)>,
    signature: Signature,
    bytes: Bytes,
}

impl Submission {
    /// The largest number of items. A client sends a longer list as several submissions.
    pub const MAX_ITEMS: usize = 256;
    /// The longest encoding.
    pub const MAX_SIZE: usize = 4 << 20;

    /// Signs and encodes `items`.
    pub fn sign(
        committee: &Committee,
        key: &SigningKey,
        kind: ItemKind,
        round: RoundId,
        items: &[Item],
    ) -> Result<Self, SubmissionError> {
        let header = SubmissionHeader::new(kind, round, key.public_key(), items);
        let signature = key.sign(&header.get_digest(committee));
        let items: Vec<_> = items
            .iter()
            .map(|item| (item.lane, &item.bytes[..]))
            .collect();
        Self::parse(
            encode(&(
                PROTOCOL_VERSION,
                kind,
                round,
                header.carrier,
                items,
                signature,
            ))
            .into(),
        )
    }

    /// Parses a complete submission, and hashes its items.
    pub fn parse(bytes: Bytes) -> Result<Self, SubmissionError> {
        let submission = Self::parse_partial(bytes)?;
        if !submission.is_complete() {
            return Err(SubmissionError::Malformed("it omits items".to_owned()));
        }
        Ok(submission)
    }

    /// Like [`Self::parse`], but also accepts the output of [`Self::retain_items`].
    pub fn parse_partial(bytes: Bytes) -> Result<Self, SubmissionError> {
        fn read<T: BorshDeserialize>(input: &mut &[u8], field: &str) -> Result<T, SubmissionError> {
            T::deserialize(input)
                .map_err(|_| SubmissionError::Malformed(format!("{field} is truncated or invalid")))
        }
        let fail = |message: String| Err(SubmissionError::Malformed(message));

        if bytes.len() > Self::MAX_SIZE {
            return Err(SubmissionError::TooLarge);
        }
        let input = &mut &bytes[..];
        let version: u8 = read(input, "version")?;
        if version != PROTOCOL_VERSION {
            return fail(format!("version is {version}; expected {PROTOCOL_VERSION}"));
        }
        let (kind, round, carrier, item_count): (_, _, _, u32) = read(input, "the header")?;
        if item_count as usize > Self::MAX_ITEMS {
            return Err(SubmissionError::TooLarge);
        }
        let mut items = Vec::with_capacity(item_count as usize);
        let (mut indices, mut omitted) = (Vec::with_capacity(items.capacity()), Vec::new());
        for index in 0..item_count as usize {
            let (lane, length): (_, u32) = read(input, "an item")?;
            if (lane, length) == OMITTED {
                omitted.push((index, read(input, "an omitted item")?));
                continue;
            }
            indices.push(index);
            let Some(content) = input.split_off(..length as usize) else {
                return fail(format!("item {index} is truncated"));
            };
            items.push(Item {
                lane,
                bytes: bytes.slice_ref(content),
            });
        }
        if items.is_empty() {
            return fail("it has no items".to_owned());
        }
        let signature = read(input, "the signature")?;
        if !input.is_empty() {
            return fail(format!("{} bytes follow the signature", input.len()));
        }
        let mut header = SubmissionHeader::new(kind, round, carrier, &items);
        for (index, id) in omitted {
            header.item_ids.insert(index, id);
        }
        let items = indices.into_iter().zip(items).collect();
        Ok(Self::new(header, items, signature, bytes))
    }

    fn new(
        header: SubmissionHeader,
        items: Vec<(usize, Item)>,
        signature: Signature,
        bytes: Bytes,
    ) -> Self {
        let mut id = hash("tally v1 submission id", &(&header, signature));
        if items.len() < header.item_ids.len() {
            let indices: Vec<_> = items.iter().map(|(index, _)| *index as u32).collect();
            id = hash("tally v2 partial submission id", &(id, indices));
        }
        Self {
            id,
            header,
            items,
            signature,
            bytes,
        }
    }

    /// Omits the bytes of those [`Self::items`] for which `kept_flags` yields `false`, or returns `None`
    /// if that leaves no item. The signature stays valid.
    pub fn retain_items(&self, kept_flags: impl IntoIterator<Item = bool>) -> Option<Self> {
        let flagged = self.items.iter().zip(kept_flags);
        let items: Vec<_> = (flagged.filter(|(_, is_kept)| *is_kept))
            .map(|(entry, _)| entry.clone())
            .collect();
        if items.len() == self.items.len() {
            return Some(self.clone());
        }
        if items.is_empty() {
            return None;
        }
        let SubmissionHeader {
            kind,
            round,
            carrier,
            item_ids,
        } = &self.header;
        let mut bytes = encode(&(
            PROTOCOL_VERSION,
            kind,
            round,
            carrier,
            item_ids.len() as u32,
        ));
        let mut kept = items.iter().peekable();
        for (index, id) in item_ids.iter().enumerate() {
            bytes.extend(match kept.next_if(|(kept_index, _)| *kept_index == index) {
                Some((_, item)) => encode(&(item.lane, &item.bytes[..])),
                None => encode(&(OMITTED, id)),
            });
        }
        bytes.extend(encode(&self.signature));
        Some(Self::new(
            self.header.clone(),
            items,
            self.signature,
            bytes.into(),
        ))
    }

    /// Makes the submission refer to `copy`, and frees the buffer that it was parsed from.
    ///
    /// # Panics
    ///
    /// If `copy` is not equal to [`Self::bytes`].
    pub fn replace_buffer(&mut self, copy: Bytes) {
        assert!(copy == self.bytes, "copy differs from the submission");
        let offsets = Vec::from_iter(self.list_item_offsets());
        for ((_, item), offset) in self.items.iter_mut().zip(offsets) {
            item.bytes = copy.slice(offset..offset + item.bytes.len());
        }
        self.bytes = copy;
    }

    /// Returns whether no item is omitted.
    pub fn is_complete(&self) -> bool {
        self.items.len() == self.header.item_ids.len()
    }

    /// A hash that determines every byte of the submission, and so also which items it omits.
    pub fn id(&self) -> Digest {
        self.id
    }

    /// What the carrier signed.
    pub fn header(&self) -> &SubmissionHeader {
        &self.header
    }

    /// The carrier's signature.
    pub fn signature(&self) -> &Signature {
        &self.signature
    }

    /// The items that are not omitted, with their ids, in order.
    pub fn items(&self) -> impl ExactSizeIterator<Item = (ItemId, &Item)> {
        (self.items.iter()).map(|(index, item)| (self.header.item_ids[*index], item))
    }

    /// Returns the offset in [`Self::bytes`] of the content of each of [`Self::items`].
    pub fn list_item_offsets(&self) -> impl Iterator<Item = usize> {
        let header = &self.header;
        let prefix = (
            PROTOCOL_VERSION,
            header.kind,
            header.round,
            header.carrier,
            0_u32,
        );
        let (mut end, mut next_index) = (encode(&prefix).len(), 0);
        self.items.iter().map(move |(index, item)| {
            let omitted_size = (index - next_index) * size_of_val(&(OMITTED, ItemId([0; 32])));
            let start = end + omitted_size + size_of_val(&OMITTED);
            (end, next_index) = (start + item.bytes.len(), index + 1);
            start
        })
    }

    /// The items that are not omitted, with their indices in the header.
    pub(crate) fn indexed_items(&self) -> &[(usize, Item)] {
        &self.items
    }

    /// The encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

impl std::fmt::Debug for Submission {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "Submission({:?}, {} items)",
            self.id,
            self.items.len()
        )
    }
}
