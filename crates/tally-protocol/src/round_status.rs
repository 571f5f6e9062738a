//! How far the committee is, and the certificate with which one node can relay that
//! (protocol.md, section 10.4).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::api::{NodeStatus, Phase};
use crate::encoding::hash;
use crate::{Committee, Digest, NodeSet, RoundId, Signed, Statement, Timestamp};

/// How far the committee is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct RoundStatus {
    /// The current round.
    pub round: RoundId,
    /// Its phase.
    pub phase: Phase,
    /// The close of bidding, including extensions.
    pub close_time: Option<Timestamp>,
    /// Whether an outage at the close holds the result.
    pub is_held: bool,
    /// The end of the claim period.
    pub claim_deadline: Option<Timestamp>,
    /// The number of withdrawn lanes.
    pub withdrawn_lane_count: usize,
    /// [`Self::hash_lanes`] of them.
    #[serde(skip)]
    pub withdrawn_lanes_digest: Digest,
}

impl Statement for RoundStatus {
    const DOMAIN: &'static str = "tally v3 round status";
}

impl From<&NodeStatus> for RoundStatus {
    fn from(status: &NodeStatus) -> Self {
        Self {
            round: status.round,
            phase: status.phase,
            close_time: status.close_time,
            is_held: status.hold.is_some(),
            claim_deadline: status.claim_deadline,
            withdrawn_lane_count: status.withdrawn_lanes.len(),
            withdrawn_lanes_digest: Self::hash_lanes(&status.withdrawn_lanes),
        }
    }
}

impl RoundStatus {
    /// Each node measures the claim period itself, so matching deadlines differ by up to this much.
    const CLAIM_TOLERANCE: Duration = Duration::from_secs(1);

    /// Returns the digest of [`NodeStatus::withdrawn_lanes`].
    pub fn hash_lanes(lanes: &[u32]) -> Digest {
        match lanes {
            [] => Digest([0; 32]),
            _ => hash("tally v3 status withdrawn lanes", &lanes),
        }
    }

    fn get_position(self, claim_delay: Duration) -> impl Ord {
        let claim_deadline = self.claim_deadline.map(|time| time + claim_delay);
        (
            self.round,
            self.close_time,
            self.withdrawn_lane_count,
            self.phase,
            self.is_held,
            claim_deadline,
        )
    }

    /// Returns whether the committee reaches this status after `other`.
    pub fn is_after(self, other: Self) -> bool {
        self.get_position(Duration::ZERO) > other.get_position(Self::CLAIM_TOLERANCE)
    }

    /// Returns whether both are the same, apart from the tolerance of the claim deadline.
    pub fn is_matching(self, other: Self) -> bool {
        !self.is_after(other)
            && !other.is_after(self)
            && self.withdrawn_lanes_digest == other.withdrawn_lanes_digest
    }

    /// Returns the text by which a long poll names this status.
    pub fn get_tag(self) -> String {
        let phase = match self.phase {
            Phase::AwaitingManifest => "awaiting_manifest",
            Phase::KeyGeneration => "key_generation",
            Phase::Bidding => "bidding",
            Phase::Closing if self.is_held => "held",
            Phase::Closing => "closing",
            Phase::Decrypting => "decrypting",
            Phase::Claiming => "claiming",
            Phase::Concluding => "concluding",
            Phase::Cancelled => "cancelled",
        };
        let [close_time, claim_deadline] =
            [self.close_time, self.claim_deadline].map(|time| time.map_or(0, |time| time.0));
        format!("{}.{phase}.{close_time}.{claim_deadline}", self.round)
    }

    /// Returns the same for a poll that waits for a certificate, which a withdrawal also ends.
    pub fn get_certified_tag(self) -> String {
        format!("{}.{}", self.get_tag(), self.withdrawn_lane_count)
    }
}

/// The statuses of a weak quorum, each of which matches the first. It shows that an honest node has
/// reached that status, but not that it is still there.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StatusCertificate(pub Vec<Signed<RoundStatus>>);

impl StatusCertificate {
    /// Returns the status that it claims, without checking it.
    pub fn get_status(&self) -> Option<RoundStatus> {
        Some(self.0.first()?.statement)
    }

    /// Returns the status if the certificate is valid.
    pub fn verify(&self, committee: &Committee) -> Option<RoundStatus> {
        let status = self.get_status()?;
        let valid = (self.0.iter().take(committee.weak_quorum())).filter(|signed| {
            signed.statement.is_matching(status) && signed.verify(committee).is_ok()
        });
        let signers: NodeSet = valid.map(|signed| signed.signer).collect();
        (signers.len() == committee.weak_quorum()).then_some(status)
    }
}
