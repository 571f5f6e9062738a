//! What the committee says about a bid or claim: receipts from the log, and signed refusals.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::hash;
use crate::{
    CarrierIndex, Certificate, CertificateError, Committee, Digest, ItemId, ItemKind, LaneIndex,
    RoundId, Signed, Statement, merkle,
};

macro_rules! define_reasons {
    ($($name:ident, $code:literal, $description:literal, $remedy:literal;)+) => {
        /// The stable code of a refusal. Every refusal is permanent.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        #[serde(rename_all = "snake_case")]
        pub enum Reason {
            $(#[doc = $description] $name,)+
        }

        impl Reason {
            /// Every reason, in the order of its one-byte encoding.
            pub const ALL: &[Self] = &[$(Self::$name),+];

            /// The code in JSON and CSV.
            pub fn code(self) -> &'static str {
                match self { $(Self::$name => $code),+ }
            }

            /// What happened.
            pub fn description(self) -> &'static str {
                match self { $(Self::$name => $description),+ }
            }

            /// What the carrier can do.
            pub fn remedy(self) -> &'static str {
                match self { $(Self::$name => $remedy),+ }
            }
        }
    };
}

define_reasons! {
    Late, "late",
        "It reached no running node before the deadline, or the only nodes that had it in time do not answer.",
        "Send earlier in the next round.";
    NotRecordedBeforeClose, "not_recorded_before_close",
        "A node received it in time, but too few nodes stored it before the deadline.",
        "Send earlier in the next round, so that there is time to try another node.";
    Duplicate, "duplicate", "The carrier already has an accepted bid or claim on this lane.",
        "None is needed: the first one counts and is final.";
    InvalidProof, "invalid_proof", "Its proof is invalid.",
        "Prepare it again with a current client, and send it before the deadline.";
    UnknownCarrier, "unknown_carrier", "The signing key is not on the round's roster.",
        "Use the enrolled key, or ask the exchange to enrol this one for the next round.";
    UnknownLane, "unknown_lane", "The round has no such lane.",
        "Download this round's lane sheet.";
    BadSignature, "bad_signature", "The submission's signature is invalid.",
        "Check the committee file's fingerprint, and sign the submission again.";
    Malformed, "malformed", "Its encoding is invalid.",
        "Prepare it again with a current client, and send it before the deadline.";
    TooLarge, "too_large", "The submission exceeds a size limit.",
        "Send it as several submissions.";
    RoundCancelled, "round_cancelled", "The round was cancelled or voided, and has no result.",
        "Bid in the next round.";
    UnknownBid, "unknown_bid", "The claim is not about an accepted bid of the carrier on this lane.",
        "Claim with the saved bid that has a receipt.";
    LaneNotCleared, "lane_not_cleared", "The claim is for a lane without a clearing price.",
        "None: the lane has no award.";
}

impl Reason {
    /// Returns whether a node gives this reason for an item without an outcome only after it has
    /// checked the item's bytes.
    pub fn is_screening_result(self) -> bool {
        matches!(
            self,
            Self::Duplicate | Self::InvalidProof | Self::UnknownLane | Self::Malformed
        )
    }
}

impl std::fmt::Display for Reason {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(self.code())
    }
}

/// The log's verdict on one item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Outcome {
    /// The item.
    pub id: ItemId,
    /// Its carrier.
    pub carrier: CarrierIndex,
    /// Its lane.
    pub lane: LaneIndex,
    /// Why it is refused, or `None` if it is accepted.
    pub refusal: Option<Reason>,
}

impl Outcome {
    const LEAF_DOMAIN: &str = "tally v1 outcome";

    /// Returns this outcome's Merkle leaf.
    pub fn get_leaf(&self) -> Digest {
        hash(Self::LEAF_DOMAIN, self)
    }

    /// Returns [`Self::get_leaf`] of each of `outcomes`, and is faster.
    pub fn hash_leaves(outcomes: &[Self]) -> Vec<Digest> {
        crate::hash_many::hash_many(Self::LEAF_DOMAIN, outcomes)
    }
}

/// The outcomes of one block. A node signs this only when the block's batches are on its disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OutcomeRoot {
    /// The round.
    pub round: RoundId,
    /// What the block's items are.
    pub kind: ItemKind,
    /// The block's height in the round's log.
    pub height: u64,
    /// The number of outcomes.
    pub leaf_count: u32,
    /// The Merkle root over the outcomes.
    pub root: Digest,
}

impl Statement for OutcomeRoot {
    const DOMAIN: &'static str = "tally v1 outcome root";

    fn round(&self) -> Option<RoundId> {
        Some(self.round)
    }
}

/// Proof that `threshold` nodes stored an item and gave it this outcome.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    /// The verdict.
    pub outcome: Outcome,
    /// The outcome's position in its block.
    pub index: u32,
    /// The Merkle path.
    pub path: Vec<Digest>,
    /// The certified root.
    pub certificate: Arc<Certificate<OutcomeRoot>>,
}

/// Why a receipt is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    /// The outcome is not under the root.
    #[error("the receipt's Merkle path does not lead to its certified root")]
    Path,
    /// The committee did not certify the root.
    #[error("the receipt is not certified: {0}")]
    Certificate(#[from] CertificateError),
}

impl Receipt {
    /// Checks the receipt offline. The caller compares `outcome.id` with the id that it expects.
    pub fn verify(&self, committee: &Committee) -> Result<(), ReceiptError> {
        let OutcomeRoot {
            leaf_count, root, ..
        } = self.certificate.statement;
        let leaf = self.outcome.get_leaf();
        if merkle::compute_root(leaf, self.index, leaf_count, &self.path) != Some(root) {
            return Err(ReceiptError::Path);
        }
        Ok(self.certificate.verify(committee)?)
    }
}

/// What a [`Refusal`] is about.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RefusalScope {
    /// The submission with this id, as a whole. Its items may be accepted in another submission.
    Submission(Digest, Reason),
    /// These items, in any submission: they are not in the closed set, the round is cancelled, or the
    /// signer has [screened](Reason::is_screening_result) their bytes.
    /// A node cannot tell the kind from an id, so it signs the kind whose set it searched.
    Items(ItemKind, Vec<(ItemId, Reason)>),
}

/// One node's refusal of something that has no outcome in the log. A client believes it when
/// [`Committee::weak_quorum`] nodes say so.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Refusal {
    /// The round.
    pub round: RoundId,
    /// What is refused, and why.
    pub scope: RefusalScope,
}

impl Statement for Refusal {
    const DOMAIN: &'static str = "tally v1 refusal";

    fn round(&self) -> Option<RoundId> {
        Some(self.round)
    }
}

/// What a node knows about one item.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// The log has a verdict.
    Decided {
        /// The verdict and its proof.
        receipt: Receipt,
        /// For a duplicate, the receipt of the item that was accepted before it.
        first: Option<Receipt>,
    },
    /// This node refuses the item in [`Answers::refusal`].
    Refused(Reason),
    /// This node refuses the bid as a duplicate in [`Answers::refusal`], without the log.
    Duplicate {
        /// The receipt of the bid that was accepted before it.
        first: Receipt,
    },
    /// Not yet known.
    Unknown,
}

/// A node's reply to a submission or a status query.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Answers {
    /// One answer per item, in the order of the request.
    pub items: Vec<(ItemId, Answer)>,
    /// The signed form of every [`Answer::Refused`] and [`Answer::Duplicate`].
    pub refusal: Option<Signed<Refusal>>,
    /// Whether the node holds the submission, if an item is [`Answer::Unknown`].
    pub storage: Option<crate::api::Storage>,
    /// Present with `storage` while receipts are slow for everyone.
    pub delay: Option<crate::DelayCertificate>,
    /// With `storage`, from the entry node: the certificates of this submission and of others of its carrier.
    pub arrivals: Vec<crate::ArrivalCertificate>,
}
