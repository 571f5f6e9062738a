//! Refills a book from what a node has recorded, with only the carrier's key.
//!
//! A node can omit items, or list signed ones that were refused, but cannot invent any. So an item
//! enters the book as sent and undecided, and [`BidBook::resume_submissions`] gets its receipt.

use std::collections::BTreeSet;

use tally_crypto::bid::recover_bid_secret;
use tally_protocol::archive::ArchivedSubmission;
use tally_protocol::encoding::decode_versioned;
use tally_protocol::{Digest, Item, ItemId, ItemKind, PublicKey, SigningKey, VerifiedRound};

use super::{BidBook, SavedItem, SavedLane};
use crate::{DocumentError, PreparedBid};

/// A carrier's own signed items, which one node reports as accepted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordedItems {
    bids: Vec<Item>,
    claims: Vec<Item>,
}

impl RecordedItems {
    /// Decodes the body of `GET /v1/rounds/{round}/carriers/{key}/submissions`, and checks that
    /// `key` signed every item.
    pub fn decode(
        round: &VerifiedRound,
        key: &PublicKey,
        bytes: &[u8],
    ) -> Result<Self, DocumentError> {
        let mut recorded = Self::default();
        for ArchivedSubmission {
            header,
            signature,
            items,
        } in decode_versioned::<Vec<_>>(bytes)?
        {
            if header.carrier != *key || !header.verify(round.committee(), &signature) {
                return Err(DocumentError::Submission);
            }
            for (id, item) in header.item_ids.iter().zip(items) {
                let Some((lane, bytes)) = item else { continue };
                if *id != ItemId::new(header.kind, round.id(), key, lane, &bytes)
                    || round.manifest().get_lane(lane).is_none()
                {
                    return Err(DocumentError::Submission);
                }
                let list = match header.kind {
                    ItemKind::Bid => &mut recorded.bids,
                    ItemKind::Claim => &mut recorded.claims,
                };
                list.push(Item {
                    lane,
                    bytes: bytes.into(),
                });
            }
        }
        Ok(recorded)
    }
}

/// A recorded bid whose randomness was not derived from the carrier's key, as in version 1.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bid on lane {0:?} was made by an older client, so only its saved bids have the price")]
pub struct RecoveryError(String);

/// Finds the price of one of [`BidBook::list_recoverable_bids`].
pub fn recover_bid(
    round: &VerifiedRound,
    key: &SigningKey,
    item: &Item,
) -> Result<PreparedBid, RecoveryError> {
    let (root, context) = (
        key.derive_root_secret(),
        round.get_bid_context(&key.public_key(), item.lane),
    );
    let secret = recover_bid_secret(round.encryption_key(), &root, &context, &item.bytes)
        .ok_or_else(|| RecoveryError(round.manifest().lanes[item.lane.0 as usize].id.clone()))?;
    Ok(PreparedBid {
        item: item.clone(),
        secret,
    })
}

impl SavedItem {
    /// Returns an item that was sent in an unknown submission. Resuming it signs a new one.
    fn from_recorded(item: &Item) -> Self {
        Self {
            submission: Some(Digest([0; 32])),
            ..Self::new(item)
        }
    }

    /// Returns whether `recorded` may be counted in place of this item.
    fn is_replaceable_by(&self, recorded: &Item) -> bool {
        !self.is_sent() || (self.verdict.reason().is_some() && self.bytes != recorded.bytes)
    }
}

impl BidBook {
    /// Returns whether `recorded` has exactly the bids of the book that may be counted, and there
    /// are some. Otherwise a weak quorum has to be asked, since one node can omit any bid.
    pub fn is_confirmed_by(&self, recorded: &RecordedItems) -> bool {
        let saved = self.lanes.values().filter(|saved| saved.may_be_counted());
        let saved: BTreeSet<_> = saved.map(|saved| &saved.bid.bytes[..]).collect();
        !saved.is_empty() && saved == recorded.bids.iter().map(|bid| &bid.bytes[..]).collect()
    }

    /// Returns the bids of `recorded` on whose lanes the book has no bid that may be counted.
    pub fn list_recoverable_bids(&self, recorded: &RecordedItems) -> Vec<Item> {
        let is_missing = |bid: &&Item| {
            self.lanes
                .get(&bid.lane)
                .is_none_or(|saved| saved.bid.is_replaceable_by(bid))
        };
        recorded.bids.iter().filter(is_missing).cloned().collect()
    }

    /// Adds what [`recover_bid`] returned for one of [`Self::list_recoverable_bids`].
    pub fn insert_recovered_bid(&mut self, PreparedBid { item, secret }: PreparedBid) {
        if self
            .lanes
            .get(&item.lane)
            .is_none_or(|saved| saved.bid.is_replaceable_by(&item))
        {
            let bid = SavedItem::from_recorded(&item);
            self.lanes.insert(
                item.lane,
                SavedLane {
                    secret,
                    bid,
                    claim: None,
                },
            );
        }
    }

    /// Adds the claims of `recorded` that the book lacks, and returns their number.
    pub fn insert_recorded_claims(&mut self, recorded: &RecordedItems) -> usize {
        let mut added_count = 0;
        for item in &recorded.claims {
            if let Some(saved) = self.lanes.get_mut(&item.lane)
                && saved
                    .claim
                    .as_ref()
                    .is_none_or(|claim| claim.is_replaceable_by(item))
            {
                saved.claim = Some(SavedItem::from_recorded(item));
                added_count += 1;
            }
        }
        added_count
    }
}
