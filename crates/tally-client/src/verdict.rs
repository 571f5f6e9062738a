//! The three states of an item, with evidence that can be checked offline.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::api::ItemStatus;
use tally_protocol::{
    CertificateError, Committee, Digest, ItemId, ItemKind, NodeSet, Reason, Receipt, ReceiptError,
    Refusal, RefusalScope, RoundId, Signed, Submission,
};

/// The item that a [`Verdict`] must be about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Subject {
    /// The round.
    pub round: RoundId,
    /// Whether the item is a bid or a claim.
    pub kind: ItemKind,
    /// The item.
    pub id: ItemId,
    /// The id of the submission that carried the item.
    pub submission: Digest,
}

/// What a client knows about an item.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Verdict {
    /// It is counted.
    Accepted(Receipt),
    /// It is never counted.
    Refused {
        /// Why.
        reason: Reason,
        /// The proof.
        evidence: Evidence,
    },
    /// Not yet known.
    Unknown,
}

/// The proof of a refusal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// The log refused the item.
    Receipt {
        /// The certified refusal.
        receipt: Receipt,
        /// For a duplicate, the receipt of the accepted item.
        first: Option<Receipt>,
    },
    /// Matching refusals of [`Committee::weak_quorum`] nodes.
    Refusals(Vec<Arc<Signed<Refusal>>>),
    /// One node screened the bid out, and this client checked that itself. Anyone else needs the bid's
    /// bytes for [`VerifiedRound::find_bid_defects`](tally_protocol::VerifiedRound::find_bid_defects).
    OwnCheck {
        /// The node's refusal.
        refusal: Arc<Signed<Refusal>>,
        /// For a duplicate, the receipt of the accepted bid.
        first: Option<Receipt>,
    },
}

/// Why evidence does not prove a verdict.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EvidenceError {
    /// A receipt is invalid.
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    /// A refusal's signature is invalid.
    #[error(transparent)]
    Signature(#[from] CertificateError),
    /// The evidence is valid, but about something else.
    #[error("the evidence is for a different {0}")]
    Mismatch(&'static str),
    /// A duplicate lacks its evidence.
    #[error("the duplicate comes without the receipt of the carrier's first item on the lane")]
    MissingFirstReceipt,
    /// Too few nodes signed matching refusals.
    #[error("{actual} nodes signed the refusal; expected at least {expected}")]
    SignerCount {
        /// The number of distinct signers.
        actual: usize,
        /// [`Committee::weak_quorum`].
        expected: usize,
    },
}

impl Verdict {
    /// Returns what `receipt` says, without checking it.
    pub(crate) fn from_receipt(receipt: Receipt, first: Option<Receipt>) -> Self {
        match receipt.outcome.refusal {
            None => Self::Accepted(receipt),
            Some(reason) => Self::Refused {
                reason,
                evidence: Evidence::Receipt { receipt, first },
            },
        }
    }

    /// The state without its evidence.
    pub fn status(&self) -> ItemStatus {
        match self {
            Self::Accepted(_) => ItemStatus::Accepted,
            Self::Refused { .. } => ItemStatus::Refused,
            Self::Unknown => ItemStatus::Unknown,
        }
    }

    /// Why the item is refused, if it is.
    pub fn reason(&self) -> Option<Reason> {
        match self {
            Self::Refused { reason, .. } => Some(*reason),
            _ => None,
        }
    }

    /// The item's own receipt, if the log accepted or refused it.
    pub fn receipt(&self) -> Option<&Receipt> {
        match self {
            Self::Accepted(receipt)
            | Self::Refused {
                evidence: Evidence::Receipt { receipt, .. },
                ..
            } => Some(receipt),
            _ => None,
        }
    }

    /// Checks offline that the evidence proves this verdict on `subject`. `committee` is the item's
    /// carrier's, from [`get_carrier_committee`](tally_protocol::VerifiedRound::get_carrier_committee).
    pub fn verify(&self, committee: &Committee, subject: &Subject) -> Result<(), EvidenceError> {
        let committee = committee.get_round_committee(subject.round);
        if let Some(receipt) = self.receipt() {
            if receipt.outcome.id != subject.id {
                return Err(EvidenceError::Mismatch("item"));
            }
            if receipt.outcome.refusal != self.reason() {
                return Err(EvidenceError::Mismatch("outcome"));
            }
            verify_receipt(committee, subject, receipt)?;
        }
        match self {
            Self::Refused {
                reason: Reason::Duplicate,
                evidence: Evidence::Receipt { receipt, first },
            } => {
                let get_slot = |receipt: &Receipt| (receipt.outcome.carrier, receipt.outcome.lane);
                let first = first
                    .as_ref()
                    .filter(|first| get_slot(first) == get_slot(receipt));
                subject.verify_first(committee, first)
            }
            Self::Refused {
                reason,
                evidence: Evidence::OwnCheck { refusal, first },
            } => {
                if !reason.is_screening_result()
                    || subject.find_reason(&refusal.statement) != Some(*reason)
                {
                    return Err(EvidenceError::Mismatch("item or reason"));
                }
                if *reason == Reason::Duplicate || first.is_some() {
                    subject.verify_first(committee, first.as_ref())?;
                }
                Ok(refusal.verify(committee)?)
            }
            Self::Refused {
                reason,
                evidence: Evidence::Refusals(refusals),
            } => {
                let mut signers = NodeSet::default();
                for refusal in refusals {
                    let signed_reason = subject.find_reason(&refusal.statement);
                    if !signed_reason.is_some_and(|signed| is_matching(signed, *reason)) {
                        return Err(EvidenceError::Mismatch("item or reason"));
                    }
                    refusal.verify(committee)?;
                    signers.insert(refusal.signer);
                }
                let (actual, expected) = (signers.len(), committee.weak_quorum());
                if actual < expected {
                    return Err(EvidenceError::SignerCount { actual, expected });
                }
                Ok(())
            }
            _ => Ok(()),
        }
    }
}

fn verify_receipt(
    committee: &Committee,
    subject: &Subject,
    receipt: &Receipt,
) -> Result<(), EvidenceError> {
    let root = &receipt.certificate.statement;
    if (root.round, root.kind) != (subject.round, subject.kind) {
        return Err(EvidenceError::Mismatch("round or kind of item"));
    }
    Ok(receipt.verify(committee)?)
}

impl Subject {
    /// Names item `id` of `submission`.
    pub(crate) fn new(submission: &Submission, id: ItemId) -> Self {
        let header = submission.header();
        Self {
            round: header.round,
            kind: header.kind,
            id,
            submission: submission.id(),
        }
    }

    /// Checks that `first` is the receipt of another item that was accepted.
    pub(crate) fn verify_first(
        &self,
        committee: &Committee,
        first: Option<&Receipt>,
    ) -> Result<(), EvidenceError> {
        let first =
            first.filter(|first| first.outcome.refusal.is_none() && first.outcome.id != self.id);
        verify_receipt(
            committee,
            self,
            first.ok_or(EvidenceError::MissingFirstReceipt)?,
        )
    }

    /// Returns the reason that `refusal` gives for this item.
    pub fn find_reason(&self, refusal: &Refusal) -> Option<Reason> {
        match &refusal.scope {
            _ if refusal.round != self.round => None,
            RefusalScope::Submission(id, reason) => (*id == self.submission).then_some(*reason),
            RefusalScope::Items(kind, _) if *kind != self.kind => None,
            RefusalScope::Items(_, items) => items
                .iter()
                .find(|(id, _)| *id == self.id)
                .map(|(_, reason)| *reason),
        }
    }
}

/// Returns whether two refusals support each other. `late` and `not_recorded_before_close` both
/// say that the item is not in the closed set; they differ in whether the signer had stored it.
pub(crate) fn is_matching(first: Reason, second: Reason) -> bool {
    let is_absent = |reason| matches!(reason, Reason::Late | Reason::NotRecordedBeforeClose);
    first == second || (is_absent(first) && is_absent(second))
}
