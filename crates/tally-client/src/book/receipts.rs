//! A book's verdicts in a form that anyone can check, without the carrier's key or its prices.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::api::encode_base64;
use tally_protocol::rows::ReceiptRow;
use tally_protocol::{ItemKind, LaneIndex, Reason, Receipt, Refusal, Signed, VerifiedRound};

use super::{BidBook, SavedLane};
use crate::verdict::is_matching;
use crate::{Evidence, Subject, Verdict};

/// What a row of exported receipts holds besides the bid's own receipt.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowEvidence {
    /// For a duplicate, the receipt of the accepted bid.
    pub first: Option<Receipt>,
    /// Signed refusals. One covers many bids, so it is only in the first of their rows.
    pub refusals: Vec<Arc<Signed<Refusal>>>,
}

impl Verdict {
    /// Returns the verdict that a row of exported receipts states, for [`Self::verify`].
    /// `refusals` are those of all rows.
    pub fn from_row(
        subject: &Subject,
        reason: Option<Reason>,
        [receipt, first]: [Option<Receipt>; 2],
        refusals: &[Arc<Signed<Refusal>>],
    ) -> Self {
        let Some(reason) = reason else {
            return receipt.map_or(Self::Unknown, Self::Accepted);
        };
        let is_relevant = |refusal: &&Arc<Signed<Refusal>>| {
            (subject.find_reason(&refusal.statement))
                .is_some_and(|signed| is_matching(signed, reason))
        };
        let evidence = match receipt {
            Some(receipt) => Evidence::Receipt { receipt, first },
            None => Evidence::Refusals(refusals.iter().filter(is_relevant).cloned().collect()),
        };
        Self::Refused { reason, evidence }
    }
}

impl BidBook {
    /// Returns one row per bid, in the order of the manifest.
    pub fn list_receipt_rows(&self, round: &VerifiedRound) -> Vec<ReceiptRow> {
        let mut written_signatures = BTreeSet::new();
        let create_row = |(&lane, saved): (&LaneIndex, &SavedLane)| {
            let (verdict, mut evidence) = (saved.bid.verdict(), RowEvidence::default());
            match verdict {
                Verdict::Refused {
                    evidence: Evidence::Receipt { first, .. },
                    ..
                } => evidence.first.clone_from(first),
                Verdict::Refused {
                    evidence: Evidence::Refusals(refusals),
                    ..
                } => {
                    evidence.refusals.clone_from(refusals);
                    evidence
                        .refusals
                        .retain(|refusal| written_signatures.insert(refusal.signature));
                }
                _ => {}
            }
            Some(ReceiptRow {
                lane_id: round.manifest().get_lane(lane)?.id.clone(),
                status: saved.bid.status_code().to_owned(),
                reason: verdict.reason(),
                bid_id: self.get_item_id(round, ItemKind::Bid, lane)?,
                receipt: verdict.receipt().map(encode_base64),
                round: round.id(),
                evidence: (evidence != RowEvidence::default()).then(|| encode_base64(&evidence)),
            })
        };
        self.lanes.iter().filter_map(create_row).collect()
    }
}
