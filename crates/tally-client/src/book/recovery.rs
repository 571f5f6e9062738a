//! Refills a book from what the nodes have recorded, with only the carrier's key.
//!
//! A node can omit items, or list signed ones that were refused, but cannot invent any. So
//! [`Recovery`] takes the lists of a weak quorum, an item enters the book as sent and undecided, and
//! [`BidBook::resume_submissions`] gets its receipt.

use std::collections::{BTreeSet, VecDeque};

use tally_crypto::bid::recover_bid_secret;
use tally_protocol::archive::ArchivedSubmission;
use tally_protocol::encoding::decode_versioned;
use tally_protocol::{
    Committee, Digest, Item, ItemId, ItemKind, LaneIndex, PublicKey, Reason, RecordQuery,
    SigningKey, Submission, Timestamp, VerifiedRound,
};

use super::{BidBook, SavedItem, SavedLane};
use crate::{Document, DocumentError, PreparedBid, UnitSecrets, Verdict};

/// A carrier's own signed items, which one node reports as accepted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordedItems {
    bids: Vec<Item>,
    claims: Vec<Item>,
}

impl RecordedItems {
    /// Returns a bound on the size in bytes of one carrier's list in `round`. A lane has at most one
    /// accepted bid and claim, each of which may be the only accepted item of a full submission.
    pub fn get_max_size(round: &VerifiedRound) -> u64 {
        const SUBMISSION_OVERHEAD: usize = 256 + Submission::MAX_ITEMS * (size_of::<ItemId>() + 1);

        let layout = round.layout();
        let claim_size = (layout.claim_proof_size()).max(round.award_key().declaration_size());
        let overhead = 2 * SUBMISSION_OVERHEAD as u64 * round.manifest().lanes.len() as u64;
        (layout.bid_size() + claim_size) as u64 * u64::from(round.max_bid_count()) + overhead
    }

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

/// Finds the price of one bid of [`RecoveryStep::OpenBids`]. It fails if the bid's randomness was
/// not derived from `key`.
pub fn recover_bid(round: &VerifiedRound, key: &SigningKey, item: &Item) -> Option<PreparedBid> {
    let (root, mut bids) = (
        key.derive_root_secret(),
        item.bytes.chunks(round.layout().bid_size()),
    );
    let secrets = (round.list_bid_contexts(&key.public_key(), item.lane))
        .map(|context| recover_bid_secret(round.encryption_key(), &root, &context, bids.next()?));
    Some(PreparedBid {
        item: item.clone(),
        secret: UnitSecrets(secrets.collect::<Option<_>>()?),
    })
}

/// What the caller of [`Recovery::take_step`] has to do before the next call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RecoveryStep {
    /// Pass the list of one more node to [`Recovery::add_copy`].
    FetchCopy,
    /// Pass what [`recover_bid`] returns for each bid to [`BidBook::insert_recovered_bid`].
    OpenBids(Vec<Item>),
    /// Send [`BidBook::resume_submissions`] of this kind, record the verdicts, and save the book.
    FetchVerdicts(ItemKind),
    /// Nothing: the recovery has finished.
    Done,
}

/// Which nodes a [`Recovery`] asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryScope {
    /// One, and more only while the bid behind a duplicate is missing. The result is provisional.
    OneNode,
    /// A weak quorum, which includes an honest node. As with one, the book's undecided items are
    /// resent only if a list has other items.
    Display,
    /// The same, but no declaration is sent that the nodes may not have.
    DryRun,
    /// A weak quorum, and the verdicts on the book's undecided items.
    WeakQuorum,
    /// A weak quorum of those that have the closed set of bids. This must precede declarations.
    ClosedSet,
}

/// One step of applying a node's list to the book.
#[derive(Debug)]
enum Task {
    FetchVerdicts(ItemKind),
    OpenBids(Vec<Item>),
    InsertClaims(Vec<Item>),
}

/// Makes a book show the bids and claims that count, from whichever device they were sent.
#[derive(Debug)]
pub struct Recovery {
    weak_quorum: usize,
    scope: RecoveryScope,
    copies: Vec<RecordedItems>,
    tasks: VecDeque<Task>,
    opened_bids: Vec<Item>,
    /// Whether the verdicts on the book's own bids have been asked for.
    has_own_verdicts: bool,
}

impl Recovery {
    /// Starts a recovery.
    pub fn new(round: &VerifiedRound, scope: RecoveryScope) -> Self {
        Self {
            weak_quorum: round.committee().weak_quorum(),
            scope,
            copies: Vec::new(),
            tasks: VecDeque::new(),
            opened_bids: Vec::new(),
            has_own_verdicts: false,
        }
    }

    /// Names the next node's list, in a request that `key` signs. If `book` has a receipt for every
    /// item, the list is empty and costs the node no disk read. So call this for each copy.
    pub fn get_document(
        &self,
        committee: &Committee,
        round: &VerifiedRound,
        key: &SigningKey,
        book: &BidBook,
        wall_time: Timestamp,
    ) -> Document {
        Document::new(committee, round.id(), &self.get_resource(book))
            .sign(committee, key, wall_time)
            .with_source_size(RecordedItems::get_max_size(round))
            .with_shard(crate::find_shard(round, &book.carrier))
    }

    /// Returns the path and query of [`Self::get_document`] below the round.
    pub fn get_resource(&self, book: &BidBook) -> String {
        let count_accepted = |kind| {
            let items = book.lanes.values().filter_map(|saved| saved.get_item(kind));
            items
                .filter(|item| matches!(item.verdict, Verdict::Accepted(_)))
                .count()
        };
        let query = RecordQuery {
            known_bids: count_accepted(ItemKind::Bid),
            known_claims: count_accepted(ItemKind::Claim),
            require_closed: self.scope == RecoveryScope::ClosedSet,
        };
        format!("carriers/{}/submissions?{query}", book.carrier)
    }

    /// Adds the list of a node that has not answered before.
    pub fn add_copy(&mut self, copy: RecordedItems) {
        // Only a refused item is replaced, so the book's own verdicts precede the first comparison.
        let needs_verdicts = matches!(
            self.scope,
            RecoveryScope::WeakQuorum | RecoveryScope::ClosedSet
        );
        if self.copies.is_empty() && needs_verdicts {
            self.has_own_verdicts = true;
            let kinds = [ItemKind::Bid, ItemKind::Claim];
            self.tasks.extend(kinds.map(Task::FetchVerdicts));
        }
        if !self.copies.contains(&copy) {
            self.tasks.extend([
                Task::OpenBids(copy.bids.clone()),
                Task::InsertClaims(copy.claims.clone()),
            ]);
        }
        self.copies.push(copy);
    }

    /// Returns the next step. If a step fails, `book` keeps what the earlier ones have recovered.
    pub fn take_step(&mut self, book: &mut BidBook) -> RecoveryStep {
        while let Some(task) = self.tasks.pop_front() {
            match task {
                Task::FetchVerdicts(kind) if book.has_undecided_items(kind) => {
                    return RecoveryStep::FetchVerdicts(kind);
                }
                Task::FetchVerdicts(_) => {}
                Task::OpenBids(bids)
                    if !self.has_own_verdicts && bids.iter().any(|bid| book.is_contested(bid)) =>
                {
                    self.has_own_verdicts = true;
                    self.tasks.push_front(Task::OpenBids(bids));
                    return RecoveryStep::FetchVerdicts(ItemKind::Bid);
                }
                Task::InsertClaims(_)
                    if self.scope == RecoveryScope::DryRun
                        && book.has_undecided_items(ItemKind::Claim) => {}
                Task::OpenBids(mut bids) => {
                    bids.retain(|bid| book.is_missing(bid));
                    if !bids.is_empty() {
                        self.tasks.push_front(Task::FetchVerdicts(ItemKind::Bid));
                        self.opened_bids.extend_from_slice(&bids);
                        return RecoveryStep::OpenBids(bids);
                    }
                }
                Task::InsertClaims(claims) => {
                    if book.insert_recorded_claims(&claims) {
                        return RecoveryStep::FetchVerdicts(ItemKind::Claim);
                    }
                }
            }
        }
        let is_thorough = self.scope != RecoveryScope::OneNode || book.has_duplicates();
        match self.copies.len() < if is_thorough { self.weak_quorum } else { 1 } {
            true => RecoveryStep::FetchCopy,
            false => RecoveryStep::Done,
        }
    }

    /// Returns the lanes whose item of this `kind` a node lists as accepted, but `book` as undecided.
    pub fn list_undecided_lanes(&self, book: &BidBook, kind: ItemKind) -> BTreeSet<LaneIndex> {
        let is_undecided = |recorded: &&Item| {
            let saved = book.lanes.get(&recorded.lane);
            saved
                .and_then(|saved| saved.get_item(kind))
                .is_some_and(|item| {
                    item.is_sent()
                        && item.verdict == Verdict::Unknown
                        && item.bytes == recorded.bytes
                })
        };
        let items = self.copies.iter().flat_map(|copy| match kind {
            ItemKind::Bid => &copy.bids,
            ItemKind::Claim => &copy.claims,
        });
        items.filter(is_undecided).map(|item| item.lane).collect()
    }

    /// Returns a warning for the carrier if a node listed bids that [`recover_bid`] could not open.
    pub fn describe_unreadable_bids(
        &self,
        round: &VerifiedRound,
        book: &BidBook,
    ) -> Option<String> {
        let bids = self.opened_bids.iter().filter(|bid| book.is_missing(bid));
        let lanes: BTreeSet<LaneIndex> = bids.map(|bid| bid.lane).collect();
        let ids = lanes
            .iter()
            .filter_map(|lane| round.manifest().get_lane(*lane));
        let ids: Vec<_> = ids.map(|lane| format!("{:?}", lane.id)).collect();
        (!ids.is_empty()).then(|| {
            format!(
                "This key signed bids whose prices it cannot recover, on {}. Import the saved bids of \
                 the program that sent them. If they are not yours, ask the exchange to replace the key.",
                ids.join(", ")
            )
        })
    }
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
    /// Returns whether a bid was refused as a duplicate, so that the book lacks the bid that counts.
    pub fn has_duplicates(&self) -> bool {
        let mut reasons = self.lanes.values().map(|saved| saved.bid.verdict.reason());
        reasons.any(|reason| reason == Some(Reason::Duplicate))
    }

    /// Returns whether the book has another bid without a verdict on the lane of `recorded`.
    fn is_contested(&self, recorded: &Item) -> bool {
        self.lanes
            .get(&recorded.lane)
            .is_some_and(|SavedLane { bid, .. }| {
                bid.is_sent() && bid.verdict == Verdict::Unknown && bid.bytes != recorded.bytes
            })
    }

    fn is_missing(&self, recorded: &Item) -> bool {
        let saved = self.lanes.get(&recorded.lane);
        saved.is_none_or(|saved| saved.bid.is_replaceable_by(recorded))
    }

    /// Adds what [`recover_bid`] returned. The bid [`SavedLane::is_unconfirmed`], unless it replaces
    /// a confirmed one at the same price.
    pub fn insert_recovered_bid(&mut self, PreparedBid { item, secret }: PreparedBid) {
        if self.is_missing(&item) {
            let replaced = self.lanes.get(&item.lane);
            let saved = SavedLane {
                is_unconfirmed: replaced
                    .is_none_or(|saved| saved.is_unconfirmed || saved.steps() != secret.steps()),
                secret,
                bid: SavedItem::from_recorded(&item),
                claim: None,
            };
            self.lanes.insert(item.lane, saved);
        }
    }

    /// Adds those of `claims` that the book lacks, and returns whether there were any.
    fn insert_recorded_claims(&mut self, claims: &[Item]) -> bool {
        let mut has_changed = false;
        for item in claims {
            if let Some(saved) = self.lanes.get_mut(&item.lane)
                && (saved.claim.as_ref()).is_none_or(|claim| claim.is_replaceable_by(item))
            {
                saved.claim = Some(SavedItem::from_recorded(item));
                has_changed = true;
            }
        }
        has_changed
    }
}
