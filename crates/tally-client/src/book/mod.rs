//! A carrier's private record of one round: its bids, their secrets, its claims and all verdicts.
//!
//! The book is what makes an interrupted submission safe. The caller saves it durably between
//! [`BidBook::release_submissions`] and the first request; from then on the lane is never encrypted
//! again, and a resumed submission sends the same bytes.

mod declarations;
mod merge;
mod receipts;
mod recovery;

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::encoding::{DecodeError, decode, decode_versioned, hash};
use tally_protocol::{
    Digest, Item, ItemId, ItemKind, LaneIndex, PublicKey, Reason, SigningKey, Submission,
    SubmissionError, UnitSteps, VerifiedRound,
};
use zeroize::Zeroizing;

pub use self::declarations::UndeclaredBid;
pub use self::merge::MergeReport;
pub use self::receipts::RowEvidence;
pub use self::recovery::{RecordedItems, Recovery, RecoveryScope, RecoveryStep, recover_bid};
use crate::{
    EvidenceError, ItemReport, PreparedBid, Subject, UnitSecrets, Verdict, sign_submissions,
};

const MAGIC: &[u8] = b"TALLYBK";
/// The lanes of the unconfirmed bids follow a book of this version. Version 1 ends after the book.
const VERSION: u8 = 3;
const CHECKSUM_DOMAIN: &str = "tally v1 bid book";

/// Why a [`BidBook`] cannot be read or changed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BookError {
    /// The bytes are not a book.
    #[error("the saved bids are unreadable: {0}")]
    Decode(#[from] DecodeError),
    /// The book is of another round, committee or carrier.
    #[error("the saved bids are for a different {0}")]
    Mismatch(&'static str),
    /// The lane's bid may be counted, so it cannot be replaced.
    #[error("the bid on the lane with index {0} has been sent, and the first bid is final")]
    AlreadySent(LaneIndex),
    /// The lane has no bid that could be counted.
    #[error("no bid was sent on the lane with index {0}")]
    NoBid(LaneIndex),
    /// An offer has no encrypted bid.
    #[error("the offer on the lane with index {0} has not been encrypted")]
    NotEncrypted(LaneIndex),
    /// The saved verdict on the lane with this id is not proved.
    #[error("lane {0:?}: {1}")]
    Evidence(String, EvidenceError),
    /// An item cannot be sent.
    #[error(transparent)]
    Submission(#[from] SubmissionError),
}

/// A saved bid or claim.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SavedItem {
    bytes: Vec<u8>,
    /// The submission that the item was last released in.
    submission: Option<Digest>,
    verdict: Verdict,
}

impl SavedItem {
    fn new(item: &Item) -> Self {
        Self {
            bytes: item.bytes.to_vec(),
            submission: None,
            verdict: Verdict::Unknown,
        }
    }

    /// The bid or claim, as it is sent.
    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// Whether a node may have the item.
    pub fn is_sent(&self) -> bool {
        self.submission.is_some()
    }

    /// What is known about the item.
    pub fn verdict(&self) -> &Verdict {
        &self.verdict
    }

    /// The state in JSON and CSV: `accepted`, `refused`, `unknown` or `not_sent`.
    pub fn status_code(&self) -> &'static str {
        match self.verdict {
            Verdict::Accepted(_) => "accepted",
            Verdict::Refused { .. } => "refused",
            Verdict::Unknown if self.is_sent() => "unknown",
            Verdict::Unknown => "not_sent",
        }
    }

    /// Whether the committee has refused these bytes, but would take others.
    fn is_defective(&self) -> bool {
        matches!(
            self.verdict.reason(),
            Some(Reason::InvalidProof | Reason::Malformed)
        )
    }
}

/// A carrier's bid on one lane.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SavedLane {
    secret: UnitSecrets,
    bid: SavedItem,
    claim: Option<SavedItem>,
    /// [`BidBook::to_bytes`] stores this after the book.
    #[borsh(skip)]
    is_unconfirmed: bool,
}

impl SavedLane {
    /// The lowest step at which each offered unit says yes.
    pub fn steps(&self) -> UnitSteps {
        self.secret.steps()
    }

    /// The bid.
    pub fn bid(&self) -> &SavedItem {
        &self.bid
    }

    /// Returns the bid, or the claim if there is one.
    pub fn get_item(&self, kind: ItemKind) -> Option<&SavedItem> {
        match kind {
            ItemKind::Bid => Some(&self.bid),
            ItemKind::Claim => self.claim.as_ref(),
        }
    }

    fn get_item_mut(&mut self, kind: ItemKind) -> Option<&mut SavedItem> {
        match kind {
            ItemKind::Bid => Some(&mut self.bid),
            ItemKind::Claim => self.claim.as_mut(),
        }
    }

    /// Whether the bid may be counted, was sent from another device, and has not been confirmed by
    /// the carrier. It may be from a stolen key, so it is not declared.
    pub fn is_unconfirmed(&self) -> bool {
        self.is_unconfirmed && self.may_be_counted()
    }

    /// Whether the lane takes no other bid.
    pub fn is_final(&self) -> bool {
        self.bid.is_sent() && !self.bid.is_defective()
    }

    /// Whether the bid is accepted, or sent and not yet known.
    pub fn may_be_counted(&self) -> bool {
        self.bid.is_sent() && self.bid.verdict.reason().is_none()
    }
}

/// What bidding some steps on a lane would do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BidPlan {
    /// The bid has to be encrypted and passed to [`BidBook::insert_bid`].
    Encrypt,
    /// The book has this bid already.
    Keep,
    /// A bid at these other steps has been sent.
    Conflict(UnitSteps),
}

/// One carrier's bids in one round. It reveals the prices, so store it privately.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BidBook {
    /// [`VerifiedRound::digest`].
    round: Digest,
    carrier: PublicKey,
    lanes: BTreeMap<LaneIndex, SavedLane>,
}

impl BidBook {
    /// Returns a book without bids.
    pub fn new(round: &VerifiedRound, carrier: PublicKey) -> Self {
        Self {
            round: round.digest(),
            carrier,
            lanes: BTreeMap::new(),
        }
    }

    /// Returns `TALLYBK`, a checksum, and the versioned encoding.
    pub fn to_bytes(&self) -> Zeroizing<Vec<u8>> {
        let unconfirmed = self.lanes.iter().filter(|(_, saved)| saved.is_unconfirmed);
        let unconfirmed: Vec<_> = unconfirmed.map(|(lane, _)| lane).collect();
        let content = (VERSION, self, unconfirmed);
        // A buffer that grew would leave copies of the secrets.
        let (start, size) = (
            MAGIC.len() + size_of::<Digest>(),
            borsh::object_length(&content),
        );
        let mut bytes = Zeroizing::new(Vec::with_capacity(start + size.unwrap_or_default()));
        bytes.extend(MAGIC);
        bytes.resize(start, 0);
        (content.serialize(&mut *bytes)).expect("writing to a vector does not fail");
        let checksum = hash(CHECKSUM_DOMAIN, &bytes[start..]);
        bytes[MAGIC.len()..start].copy_from_slice(&checksum.0);
        bytes
    }

    /// Reverses [`Self::to_bytes`], and checks that the book is that of `carrier` in `round`.
    pub fn from_bytes(
        round: &VerifiedRound,
        carrier: &PublicKey,
        bytes: &[u8],
    ) -> Result<Self, BookError> {
        let fail = |message: &str| BookError::Decode(DecodeError(message.to_owned()));
        let parts = bytes
            .strip_prefix(MAGIC)
            .and_then(<[u8]>::split_first_chunk);
        let (checksum, content) =
            parts.ok_or_else(|| fail("the file does not start with TALLYBK"))?;
        if hash(CHECKSUM_DOMAIN, content).0 != *checksum {
            return Err(fail("the checksum does not match"));
        }
        let (mut book, unconfirmed): (Self, BTreeSet<LaneIndex>) = match content {
            [VERSION, rest @ ..] => decode(rest)?,
            _ => (decode_versioned(content)?, BTreeSet::new()),
        };
        for (lane, saved) in &mut book.lanes {
            saved.is_unconfirmed = unconfirmed.contains(lane);
        }
        let is_in_manifest = |lane: &LaneIndex| round.manifest().get_lane(*lane).is_some();
        if book.round != round.digest() || !book.lanes.keys().all(is_in_manifest) {
            return Err(BookError::Mismatch("round or committee"));
        }
        if book.carrier != *carrier {
            return Err(BookError::Mismatch("carrier key"));
        }
        Ok(book)
    }

    /// The saved bids.
    pub fn lanes(&self) -> &BTreeMap<LaneIndex, SavedLane> {
        &self.lanes
    }

    /// Returns the id of the saved item of this `kind` on `lane`.
    pub fn get_item_id(
        &self,
        round: &VerifiedRound,
        kind: ItemKind,
        lane: LaneIndex,
    ) -> Option<ItemId> {
        let item = self.lanes.get(&lane)?.get_item(kind)?;
        Some(ItemId::new(
            kind,
            round.id(),
            &self.carrier,
            lane,
            &item.bytes,
        ))
    }

    /// Returns what bidding `steps` on `lane` would do.
    pub fn plan_bid(&self, lane: LaneIndex, steps: impl Into<UnitSteps>) -> BidPlan {
        let steps = steps.into();
        match self
            .lanes
            .get(&lane)
            .filter(|saved| !saved.bid.is_defective())
        {
            Some(saved) if saved.steps() == steps => BidPlan::Keep,
            Some(saved) if saved.bid.is_sent() => BidPlan::Conflict(saved.steps()),
            _ => BidPlan::Encrypt,
        }
    }

    /// Adds `bid`, replacing one on its lane that was never sent or was refused as defective.
    pub fn insert_bid(&mut self, bid: PreparedBid) -> Result<(), BookError> {
        let lane = bid.item.lane;
        if self.lanes.get(&lane).is_some_and(SavedLane::is_final) {
            return Err(BookError::AlreadySent(lane));
        }
        self.lanes.insert(
            lane,
            SavedLane {
                bid: SavedItem::new(&bid.item),
                secret: bid.secret,
                claim: None,
                is_unconfirmed: false,
            },
        );
        Ok(())
    }

    /// Returns those of `offers`, as lanes and steps, that have to be encrypted.
    pub fn list_missing_bids(
        &self,
        offers: &[(LaneIndex, UnitSteps)],
    ) -> Result<Vec<(LaneIndex, UnitSteps)>, BookError> {
        let plan_offer = |&(lane, steps)| match self.plan_bid(lane, steps) {
            BidPlan::Encrypt => Some(Ok((lane, steps))),
            BidPlan::Keep => None,
            BidPlan::Conflict(_) => Some(Err(BookError::AlreadySent(lane))),
        };
        offers.iter().filter_map(plan_offer).collect()
    }

    /// Makes the reviewed `offers` the only unsent bids, so that the next release sends no other
    /// new bid. `bids` are the encryptions of [`Self::list_missing_bids`].
    ///
    /// Returns the number of unsent bids that were discarded because their lane has no offer.
    /// After an error, the book is unchanged.
    pub fn replace_unsent_bids(
        &mut self,
        offers: &[(LaneIndex, UnitSteps)],
        bids: Vec<PreparedBid>,
    ) -> Result<usize, BookError> {
        let mut bids: BTreeMap<_, _> = bids
            .into_iter()
            .map(|bid| ((bid.item.lane, bid.secret.steps()), bid))
            .collect();
        let new_bids: Vec<_> = self
            .list_missing_bids(offers)?
            .iter()
            .map(|offer| bids.remove(offer).ok_or(BookError::NotEncrypted(offer.0)))
            .collect::<Result<_, _>>()?;
        new_bids
            .into_iter()
            .try_for_each(|bid| self.insert_bid(bid))?;
        // A recovered bid at the reviewed price is the carrier's own.
        offers.iter().for_each(|(lane, _)| self.confirm_bid(*lane));
        let offers: BTreeMap<_, _> = offers.iter().copied().collect();
        let discarded = self.lanes.extract_if(.., |lane, saved| {
            !saved.bid.is_sent() && !offers.contains_key(lane)
        });
        Ok(discarded.count())
    }

    /// Returns whether a bid is only prepared.
    pub fn has_unsent_bids(&self) -> bool {
        self.lanes.values().any(|saved| !saved.bid.is_sent())
    }

    /// Returns whether an item of this `kind` was sent and has no verdict.
    pub fn has_undecided_items(&self, kind: ItemKind) -> bool {
        let mut items = self.lanes.values().filter_map(|saved| saved.get_item(kind));
        items.any(|item| item.is_sent() && item.verdict == Verdict::Unknown)
    }

    /// Signs the items of this `kind` that have no verdict, and marks them as sent.
    /// **Save the book before sending the submissions.**
    pub fn release_submissions(
        &mut self,
        round: &VerifiedRound,
        key: &SigningKey,
        kind: ItemKind,
    ) -> Result<Vec<Submission>, BookError> {
        self.sign_undecided_items(round, key, kind, |_, _| true)
    }

    /// As [`Self::release_submissions`], but only for items that were sent before. It needs no
    /// consent of the carrier, and nodes answer with the verdicts even after the round.
    pub fn resume_submissions(
        &mut self,
        round: &VerifiedRound,
        key: &SigningKey,
        kind: ItemKind,
    ) -> Result<Vec<Submission>, BookError> {
        self.sign_undecided_items(round, key, kind, |_, item| item.is_sent())
    }

    /// As [`Self::release_submissions`], but only for the items for which `is_selected` holds.
    pub fn sign_undecided_items(
        &mut self,
        round: &VerifiedRound,
        key: &SigningKey,
        kind: ItemKind,
        is_selected: impl Fn(LaneIndex, &SavedItem) -> bool,
    ) -> Result<Vec<Submission>, BookError> {
        if (key.public_key(), round.digest()) != (self.carrier, self.round) {
            return Err(BookError::Mismatch("carrier key or round"));
        }
        // A resumed transfer uploads everything after the first submission that is missing. So the
        // accepted items of another device come last, where they cannot delay any other.
        let (mut own, mut recovered) = (Vec::new(), Vec::new());
        for (&lane, saved) in &self.lanes {
            if let Some(item) = saved.get_item(kind)
                && item.verdict == Verdict::Unknown
                && is_selected(lane, item)
            {
                let is_recovered = saved.is_unconfirmed || item.submission == Some(Digest([0; 32]));
                let group = if is_recovered && item.is_sent() {
                    &mut recovered
                } else {
                    &mut own
                };
                let bytes = item.bytes.clone().into();
                group.push(Item { lane, bytes });
            }
        }
        let sign = |items| sign_submissions(round.committee(), key, kind, round.id(), items);
        let submissions = [sign(&own)?, sign(&recovered)?].concat();
        for submission in &submissions {
            for (_, item) in submission.items() {
                if let Some(saved) = self
                    .lanes
                    .get_mut(&item.lane)
                    .and_then(|saved| saved.get_item_mut(kind))
                {
                    saved.submission = Some(submission.id());
                }
            }
        }
        Ok(submissions)
    }

    /// Records what a delivery has learnt about a released item. A verdict is never replaced.
    pub fn record_verdict(&mut self, round: &VerifiedRound, kind: ItemKind, report: &ItemReport) {
        if self.get_item_id(round, kind, report.lane) != Some(report.id) {
            return;
        }
        let item = self
            .lanes
            .get_mut(&report.lane)
            .and_then(|saved| saved.get_item_mut(kind));
        if let Some(item) = item.filter(|item| item.verdict == Verdict::Unknown) {
            item.verdict = report.verdict.clone();
        }
    }

    /// Checks offline that the saved verdict on the item of this `kind` on `lane` is proved and is
    /// about the saved bytes. An item that was not sent has nothing to check.
    pub fn verify_verdict(
        &self,
        round: &VerifiedRound,
        kind: ItemKind,
        lane: LaneIndex,
    ) -> Result<(), EvidenceError> {
        let item = self.lanes.get(&lane).and_then(|saved| saved.get_item(kind));
        let (Some(item), Some(id)) = (item, self.get_item_id(round, kind, lane)) else {
            return Ok(());
        };
        let submission = item.submission.unwrap_or(Digest([0; 32]));
        item.verdict.verify(
            round.get_carrier_committee(&self.carrier),
            &Subject {
                round: round.id(),
                kind,
                id,
                submission,
            },
        )
    }
}
