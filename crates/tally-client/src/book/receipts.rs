//! A book's verdicts in a form that anyone can check, without the carrier's key or its prices.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::api::encode_base64;
use tally_protocol::encoding::encode;
use tally_protocol::rows::ReceiptRow;
use tally_protocol::{Committee, ItemKind, Reason, Receipt, Refusal, Signed, VerifiedRound};

use super::BidBook;
use crate::verdict::is_matching;
use crate::{Evidence, Subject, Verdict};

/// The most bytes of refusals in one row. A spreadsheet's cell holds 32,767 characters of base64.
const MAX_REFUSALS_SIZE: usize = 16 << 10;

/// What a row of exported receipts holds besides the bid's own receipt.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowEvidence {
    /// For a duplicate, the receipt of the accepted bid.
    pub first: Option<Receipt>,
    /// Signed refusals. One covers many bids, so it is in only one row: the first of theirs that
    /// has room.
    pub refusals: Vec<Arc<Signed<Refusal>>>,
}

impl Verdict {
    /// Returns the verdict that a row of exported receipts states, for [`Self::verify`].
    /// `refusals` are those of all rows.
    pub fn from_row(
        committee: &Committee,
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
        let refusals: Vec<_> = refusals.iter().filter(is_relevant).cloned().collect();
        let evidence = match (receipt, refusals.first()) {
            (Some(receipt), _) => Evidence::Receipt { receipt, first },
            (None, Some(refusal))
                if reason.is_screening_result() && refusals.len() < committee.weak_quorum() =>
            {
                Evidence::OwnCheck {
                    refusal: refusal.clone(),
                    first,
                }
            }
            (None, _) => Evidence::Refusals(refusals),
        };
        Self::Refused { reason, evidence }
    }
}

impl BidBook {
    fn distribute_evidence(&self) -> Vec<RowEvidence> {
        let row_count = self.lanes.len();
        let (mut rows, mut sizes) = (vec![RowEvidence::default(); row_count], vec![0; row_count]);
        let mut written_signatures = BTreeSet::new();
        for (index, saved) in self.lanes.values().enumerate() {
            let Verdict::Refused { evidence, .. } = saved.bid.verdict() else {
                continue;
            };
            let (refusals, first) = match evidence {
                Evidence::Refusals(refusals) => (&refusals[..], &None),
                Evidence::Receipt { first, .. } => (&[][..], first),
                Evidence::OwnCheck { refusal, first } => (std::slice::from_ref(refusal), first),
            };
            rows[index].first.clone_from(first);
            for refusal in refusals {
                if written_signatures.insert(refusal.signature) {
                    let size = encode(refusal).len();
                    let mut candidates = (index..row_count).chain(0..index);
                    let target = candidates.find(|&row| sizes[row] + size <= MAX_REFUSALS_SIZE);
                    let target = target.unwrap_or(index);
                    sizes[target] += size;
                    rows[target].refusals.push(refusal.clone());
                }
            }
        }
        rows
    }

    /// Returns one row per bid, in the order of the manifest.
    pub fn list_receipt_rows(&self, round: &VerifiedRound) -> Vec<ReceiptRow> {
        let rows = self.lanes.iter().zip(self.distribute_evidence());
        let rows = rows.filter_map(|((&lane, saved), evidence)| {
            let verdict = saved.bid.verdict();
            Some(ReceiptRow {
                lane_id: round.manifest().get_lane(lane)?.id.clone(),
                status: saved.bid.status_code().to_owned(),
                reason: verdict.reason(),
                bid_id: self.get_item_id(round, ItemKind::Bid, lane)?,
                receipt: verdict.receipt().map(encode_base64),
                round: round.id(),
                evidence: (evidence != RowEvidence::default()).then(|| encode_base64(&evidence)),
            })
        });
        rows.collect()
    }
}
