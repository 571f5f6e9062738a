//! Merges the books that one carrier has kept on two devices.

use std::collections::btree_map::Entry;

use tally_protocol::{ItemId, ItemKind, LaneIndex, VerifiedRound};

use super::{BidBook, BookError, SavedItem, SavedLane};
use crate::{Evidence, Verdict};

/// What [`BidBook::merge`] did. Each list is in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MergeReport {
    /// The lanes whose bid only the other book had.
    pub added: Vec<LaneIndex>,
    /// The lanes on which the other book's bid replaced one that cannot be counted.
    pub replaced: Vec<LaneIndex>,
    /// The lanes on which both books have an unsent bid, at different prices. This book's is kept.
    pub kept_unsent: Vec<LaneIndex>,
    /// The lanes on which both books have sent different bids, and neither has a verdict. This
    /// book's is kept, so the merge has to be repeated once it has a verdict.
    pub undecided: Vec<LaneIndex>,
}

impl MergeReport {
    /// Returns sentences for the carrier.
    pub fn describe(&self, round: &VerifiedRound) -> Vec<String> {
        let lists = [
            (
                &self.replaced,
                "The file's bid replaced one that cannot be counted on",
            ),
            (
                &self.kept_unsent,
                "The file has another unsent price, which was not taken, on",
            ),
            (
                &self.undecided,
                "Keep the file, and load it again once the answers are known: two different bids were sent on",
            ),
        ];
        let mut sentences = vec![format!("Bids added from the file: {}.", self.added.len())];
        for (lanes, text) in lists.into_iter().filter(|(lanes, _)| !lanes.is_empty()) {
            let lanes = lanes
                .iter()
                .filter_map(|lane| round.manifest().get_lane(*lane));
            let ids: Vec<_> = lanes.map(|lane| format!("{:?}", lane.id)).collect();
            sentences.push(format!("{text} {}.", ids.join(", ")));
        }
        sentences
    }
}

/// Which of two items on a lane a book keeps: the greater one.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Precedence {
    Defective,
    Unsent,
    Refused,
    Undecided,
    Accepted,
}

impl SavedItem {
    fn get_precedence(&self) -> Precedence {
        match self.verdict {
            Verdict::Accepted(_) => Precedence::Accepted,
            Verdict::Refused { .. } if self.is_defective() => Precedence::Defective,
            Verdict::Refused { .. } => Precedence::Refused,
            Verdict::Unknown if self.is_sent() => Precedence::Undecided,
            Verdict::Unknown => Precedence::Unsent,
        }
    }

    /// Takes what `other` proves about this item, whose id is `id`.
    fn copy_evidence(&mut self, id: ItemId, other: &Self) {
        match &other.verdict {
            Verdict::Refused {
                evidence:
                    Evidence::Receipt {
                        first: Some(first), ..
                    }
                    | Evidence::OwnCheck {
                        first: Some(first), ..
                    },
                ..
            } if first.outcome.id == id && first.outcome.refusal.is_none() => {
                self.verdict = Verdict::Accepted(first.clone());
                self.submission = self.submission.or(other.submission);
            }
            _ if self.bytes != other.bytes => {}
            // A refusal of one submission does not exclude acceptance in another.
            Verdict::Accepted(_) => self.clone_from(other),
            _ if self.verdict == Verdict::Unknown && other.is_sent() => self.clone_from(other),
            _ => {}
        }
    }
}

impl BidBook {
    /// Checks every saved verdict, as [`Self::verify_verdict`] does.
    pub fn verify_verdicts(&self, round: &VerifiedRound) -> Result<(), BookError> {
        for (terms, lane) in round.manifest().lanes.iter().zip((0..).map(LaneIndex)) {
            for kind in [ItemKind::Bid, ItemKind::Claim] {
                self.verify_verdict(round, kind, lane)
                    .map_err(|error| BookError::Evidence(terms.id.clone(), error))?;
            }
        }
        Ok(())
    }

    fn copy_evidence(&mut self, round: &VerifiedRound, other: &Self) {
        for (lane, saved) in &mut self.lanes {
            for kind in [ItemKind::Bid, ItemKind::Claim] {
                let source = other.lanes.get(lane).and_then(|saved| saved.get_item(kind));
                if let (Some(item), Some(source)) = (saved.get_item_mut(kind), source) {
                    let id = ItemId::new(kind, round.id(), &self.carrier, *lane, &item.bytes);
                    item.copy_evidence(id, source);
                }
            }
        }
    }

    /// Adds the content of the book that `bytes` encode, whose verdicts are not trusted. Where the
    /// books have different bids on a lane, the one that can be counted is kept. After an error,
    /// this book is unchanged.
    pub fn merge(&mut self, round: &VerifiedRound, bytes: &[u8]) -> Result<MergeReport, BookError> {
        let mut other = Self::from_bytes(round, &self.carrier, bytes)?;
        let (mut merged, mut report) = (self.clone(), MergeReport::default());
        merged.copy_evidence(round, &other);
        other.copy_evidence(round, &merged);
        for (lane, incoming) in other.lanes {
            match merged.lanes.entry(lane) {
                Entry::Vacant(entry) => {
                    entry.insert(incoming);
                    report.added.push(lane);
                }
                Entry::Occupied(entry) => merge_lane(lane, entry.into_mut(), incoming, &mut report),
            }
        }
        merged.verify_verdicts(round)?;
        *self = merged;
        Ok(report)
    }
}

fn merge_lane(lane: LaneIndex, own: &mut SavedLane, incoming: SavedLane, report: &mut MergeReport) {
    if own.bid.bytes == incoming.bid.bytes {
        own.is_unconfirmed &= incoming.is_unconfirmed;
        let get_precedence =
            |saved: &SavedLane| saved.claim.as_ref().map(SavedItem::get_precedence);
        if get_precedence(&incoming) > get_precedence(own) {
            own.claim = incoming.claim;
        }
        return;
    }
    match (own.bid.get_precedence(), incoming.bid.get_precedence()) {
        (Precedence::Undecided, Precedence::Undecided) => report.undecided.push(lane),
        (Precedence::Unsent, Precedence::Unsent) if own.steps() != incoming.steps() => {
            report.kept_unsent.push(lane);
        }
        (own_precedence, incoming_precedence) if incoming_precedence > own_precedence => {
            *own = incoming;
            report.replaced.push(lane);
        }
        _ => {}
    }
}
