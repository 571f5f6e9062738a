//! The JSON bodies of the public HTTP API. Binary bodies use [`encode_versioned`].
//!
//! `docs/api.md` lists the requests. The body of an error is an [`ApiError`].

use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use self::receipt_delta::ReceiptDelta;
use crate::encoding::{DecodeError, decode_versioned, encode_versioned};
use crate::{
    Answer, Answers, Digest, ItemId, ItemKind, NodeId, Reason, RoundId, StatusCertificate,
    Timestamp,
};

/// The time between two bytes of `GET /v1/heartbeats`.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(100);
/// The time after which a node ends that response.
pub const HEARTBEAT_DURATION: Duration = Duration::from_secs(20);
/// The most submissions that one request may have before its last.
pub const MAX_PRECEDING_COUNT: usize = 256;

macro_rules! define_json {
    ($($item:item)+) => {$(
        #[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(rename_all = "snake_case")]
        #[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
        $item
    )+};
}

pub mod participation;
mod receipt_delta;
pub mod timings;

define_json! {
    /// The stable code of a request that was not answered.
    #[derive(Copy)]
    pub enum ErrorCode {
        /// The request cannot be parsed. Final.
        Malformed,
        /// The request exceeds a size limit. Final.
        TooLarge,
        /// The proposal or request is not signed by a party that may send it, or has expired. Final.
        BadSignature,
        /// The proposal does not apply to the round in its present phase. Final.
        InvalidProposal,
        /// There is no such path. Final.
        NotFound,
        /// The round has ended; its archive says what was accepted. Final.
        RoundEnded,
        /// The node's status names another committee than the client's committee file. Only clients
        /// create this code. Final.
        OtherCommittee,
        /// The round does not take these items yet. Retryable.
        NotOpen,
        /// The deadline has passed on this node's clock, but the set is not closed yet. Retryable.
        Closing,
        /// This node does not have the document, or not yet. Retryable.
        NotAvailable,
        /// This node is catching up after a start. Retryable.
        Recovering,
        /// This node is at one of its limits. Retryable.
        Overloaded,
        /// This node has admitted as much from the carrier as it will in this round. Retryable.
        QuotaExceeded,
        /// Another machine of this node serves the request; its placement says which. Retryable.
        WrongShard,
    }

    /// The body of every response with a status of 400 or more, except 412 and 416.
    pub struct ApiError {
        /// The stable code.
        pub code: ErrorCode,
        /// Whether the same request can succeed later or on another node.
        pub retryable: bool,
        /// The cause, for people.
        pub message: String,
    }

    /// Where a round is.
    #[derive(Copy, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
    pub enum Phase {
        /// No manifest is approved yet.
        AwaitingManifest,
        /// The nodes are generating the round's keys.
        KeyGeneration,
        /// Bids are admitted.
        Bidding,
        /// The close has passed, and the nodes are agreeing on the set.
        Closing,
        /// The set is closed, and the totals are being decrypted.
        Decrypting,
        /// The result is published, and award claims are admitted.
        Claiming,
        /// The claim period is over, and the nodes are certifying the end of the round.
        Concluding,
        /// The round is cancelled, and the nodes are certifying its end.
        Cancelled,
    }

    /// A node's view of one peer.
    pub struct PeerStatus {
        /// The peer.
        pub node: NodeId,
        /// Whether it was heard recently.
        pub is_live: bool,
        /// Whether it says that it is catching up after a start.
        #[serde(default)]
        pub is_recovering: bool,
        /// Whether it says that it holds usable key shares.
        pub has_key_share: bool,
        /// Its round.
        pub round: RoundId,
        /// The number of blocks that it has committed in that round.
        pub height: u64,
        /// The smoothed round trip time.
        pub round_trip_ms: Option<u64>,
        /// Its clock minus this node's.
        pub clock_offset_ms: Option<i64>,
    }

    /// A node's reason for declining a proposal.
    pub struct Objection {
        /// The node.
        pub node: NodeId,
        /// The rule that the proposal breaks.
        pub reason: String,
    }

    /// The state of a proposal in the log.
    pub struct ProposalStatus {
        /// The proposal's digest.
        pub digest: Digest,
        /// A one-line description.
        pub summary: String,
        /// The close that it would set. A cancellation has none.
        pub close_time: Option<Timestamp>,
        /// The nodes that approved it.
        pub approvals: Vec<NodeId>,
        /// The nodes that declined it.
        pub objections: Vec<Objection>,
        /// Whether it has taken effect.
        pub is_adopted: bool,
        /// Whether the round has moved on, so that it can no longer take effect.
        #[serde(default)]
        pub is_expired: bool,
    }

    /// An outage at the close that holds the result, so that the exchange can extend or cancel.
    #[derive(Copy)]
    pub struct HoldStatus {
        /// When the bids are decrypted unless the exchange acts, if the quorum stays.
        pub end_time: Timestamp,
    }

    /// A round that has ended.
    pub struct EndedRound {
        /// The round.
        pub round: RoundId,
        /// Whether it was cancelled, voided or abandoned, so that none of its bids counts.
        pub is_cancelled: bool,
        /// Whether its committee was replaced while it was open. It then has no certified ending.
        #[serde(default)]
        pub is_abandoned: bool,
        /// Whether the exchange has posted its awards, as far as this node knows.
        #[serde(default)]
        pub has_awards: bool,
    }

    /// A kind of condition that needs an operator.
    #[derive(Copy, PartialOrd, Ord)]
    pub enum AlarmKind {
        /// Key generation has lasted longer than it can with a quorum.
        KeyGenerationStalled,
        /// The API's certificate expires soon.
        CertificateExpiring,
        /// Clients refuse the API's certificate.
        CertificateInvalid,
        /// Two machines have a peer's identity.
        DuplicateIdentity,
        /// A peer has another committee file, key or protocol version.
        IncompatiblePeer,
        /// The node's verdicts or totals contradict its recorded outcomes, so it releases no share.
        ExecutionHalted,
        /// A quorum is live, but too few of its nodes hold key shares to decrypt the round.
        KeyShareShortage,
        /// One of the firm's machines is not connected, or one of its shards does not run or has no quorum.
        ShardUnavailable,
    }

    /// A condition that needs an operator.
    #[derive(PartialOrd, Ord)]
    pub struct Alarm {
        /// The stable code.
        pub kind: AlarmKind,
        /// The other node that it concerns, if any.
        pub peer: Option<NodeId>,
        /// The cause, for people.
        pub detail: String,
    }

    /// One node's unsigned view of itself and of the current round.
    pub struct NodeStatus {
        /// The node.
        pub node: NodeId,
        /// The committee's fingerprint.
        pub committee: Digest,
        /// The software version.
        pub version: String,
        /// The node's clock.
        pub time: Timestamp,
        /// Whether the node is still catching up after a start.
        pub is_recovering: bool,
        /// Whether the node is still fetching or verifying bids that it missed. It is then a slow
        /// entry node.
        #[serde(default)]
        pub is_resuming: bool,
        /// Whether the node admits bids or claims now. It can while it is still catching up.
        #[serde(default)]
        pub is_admitting: bool,
        /// The current round.
        pub round: RoundId,
        /// Its phase.
        pub phase: Phase,
        /// The close of bidding, including extensions.
        pub close_time: Option<Timestamp>,
        /// The indices in the manifest of the lanes that the exchange has withdrawn.
        #[serde(default)]
        pub withdrawn_lanes: Vec<u32>,
        /// The outage hold, while the round is in one.
        pub hold: Option<HoldStatus>,
        /// The end of the claim period. It moves by any time that the committee has no quorum.
        pub claim_deadline: Option<Timestamp>,
        /// A `StatusCertificate`, in base64: the signatures of a weak quorum on the round, its phase and
        /// its deadlines. It can trail the other fields by a moment.
        #[serde(default)]
        pub certificate: Option<String>,
        /// What the round is waiting for, unless it is only waiting for a deadline.
        pub delay_reason: Option<String>,
        /// The number of committed blocks.
        pub height: u64,
        /// The node that is to propose the next block.
        pub leader: Option<NodeId>,
        /// The number of accepted bids.
        pub accepted_bid_count: u64,
        /// The number of bids and claims that the log refused.
        pub refused_count: u64,
        /// The number of accepted claims.
        pub accepted_claim_count: u64,
        /// The number of carriers whose last bids this node has declined since its start, because they
        /// came after the close or it had no capacity.
        #[serde(default)]
        pub turned_away_carrier_count: u64,
        /// The number of stored bids and claims that wait for verification.
        pub verification_backlog: u64,
        /// Whether this node holds usable key shares.
        pub has_key_share: bool,
        /// The number of nodes that confirmed their key shares.
        pub confirmation_count: u32,
        /// The conditions that need an operator.
        #[serde(default)]
        pub alarms: Vec<Alarm>,
        /// The nodes caught voting twice, or with an invalid dealing, complaint, repair or
        /// decryption share.
        pub faulty_nodes: Vec<NodeId>,
        /// The other nodes.
        pub peers: Vec<PeerStatus>,
        /// The proposals for the current round.
        pub proposals: Vec<ProposalStatus>,
        /// The most recent rounds that this node knows to have ended, oldest first.
        pub ended_rounds: Vec<EndedRound>,
        /// The ended rounds whose archive, receipts or documents the node should serve, but does not have.
        #[serde(default)]
        pub missing_archives: Vec<RoundId>,
        /// The ended rounds whose awards were published, but are not on the node.
        #[serde(default)]
        pub missing_awards: Vec<RoundId>,
        /// Whether a write or a read has waited over 5 s for a disk. The node then signs no receipt.
        #[serde(default)]
        pub is_disk_stalled: bool,
        /// Whether the node has lost the key with which it would sign a successor.
        #[serde(default)]
        pub lacks_succession_key: bool,
        /// Whether this request came over HTTP/2 and through no known proxy. One request then carries
        /// an upload at the full rate, and the node reads its submissions as they arrive.
        #[serde(default)]
        pub is_direct_connection: bool,
    }

    /// The reply to a proposal that the node has passed to the log.
    pub struct ProposalResponse {
        /// The digest to look for in [`NodeStatus::proposals`].
        pub digest: Digest,
    }

    /// A query for the outcomes of items.
    pub struct OutcomesRequest {
        /// What the items are.
        pub kind: ItemKind,
        /// At most 256 ids.
        pub ids: Vec<ItemId>,
        /// The id of the submission that has the items. The node then reports whether it holds that,
        /// and answers at once if it does not and would admit it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub submission: Option<Digest>,
        /// The [`Storage::batch`] that another node has reported. This node fetches it at once.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub batch: Option<Digest>,
        /// The node that has an upload of the submission, and is slow to answer. While this node hears
        /// that one, it waits instead of answering `missing` at once.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub entry_node: Option<NodeId>,
        /// The submission's arrival certificate, in base64. This node then also admits it after the deadline.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub arrival: Option<String>,
    }

    /// How far a submission without a verdict has come on one node.
    #[derive(Copy, PartialOrd, Ord)]
    pub enum StorageState {
        /// The node does not have it.
        Missing,
        /// The node has admitted it, and is checking or syncing it.
        Received,
        /// It is on the node's disk, and the node announces it to the others.
        Stored,
        /// It is on the disks of a blocking minority, which can keep the set open.
        Replicated,
    }

    /// One node's unsigned report on a submission that has items without a verdict.
    #[derive(Copy)]
    pub struct Storage {
        /// Whether the node holds the submission.
        pub state: StorageState,
        /// The batch in which the node has stored it. If it is missing, the batch in which another node has
        /// announced it, so that this node also admits it after the deadline.
        pub batch: Option<Digest>,
        /// Whether the node would admit the submission now.
        pub is_admitting: bool,
        /// Whether the node hears a quorum. Without one it may be cut off from the holders.
        pub has_quorum: bool,
        /// Whether the node is nearly cut off from its peers, or is fetching what it has missed, so
        /// that others have a verdict sooner.
        pub is_lagging: bool,
    }

    /// The three states of an item.
    #[derive(Copy)]
    pub enum ItemStatus {
        /// It is counted.
        Accepted,
        /// It is never counted.
        Refused,
        /// Not yet known.
        Unknown,
    }

    /// The answer for one item. `status` and `reason` repeat what the evidence says.
    pub struct ItemResponse {
        /// The item.
        pub id: ItemId,
        /// Its state.
        pub status: ItemStatus,
        /// Why it is refused.
        pub reason: Option<Reason>,
        /// The receipt, in base64, if the log has a verdict.
        pub receipt: Option<String>,
        /// With `compact=true`, this can replace `receipt`: how that differs from the previous one, in base64.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub receipt_delta: Option<String>,
        /// For a duplicate, the receipt of the accepted item, in base64.
        pub first_receipt: Option<String>,
    }

    /// The reply to a submission or to an [`OutcomesRequest`].
    pub struct AnswersResponse {
        /// One entry per item, in the order of the request.
        pub items: Vec<ItemResponse>,
        /// The node's signed refusal of the refused items that have no receipt, in base64.
        pub refusal: Option<String>,
        /// Present if an item is unknown, and the request is or names a submission.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub storage: Option<Storage>,
        /// Present with `storage` while receipts are slow for everyone: the proof of that, in base64.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        pub delay: Option<String>,
        /// With `storage`, from the entry node: the arrival certificates of this submission and of others
        /// of its carrier, in base64.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub arrivals: Vec<String>,
    }
}

impl NodeStatus {
    /// Returns whether an alarm of `kind` is active.
    pub fn has_alarm(&self, kind: AlarmKind) -> bool {
        self.alarms.iter().any(|alarm| alarm.kind == kind)
    }

    /// Decodes [`Self::certificate`], without checking it.
    pub fn get_certificate(&self) -> Option<StatusCertificate> {
        decode_base64(self.certificate.as_deref()?).ok()
    }
}

impl AlarmKind {
    /// Every kind.
    pub const ALL: [Self; 8] = [
        Self::KeyGenerationStalled,
        Self::CertificateExpiring,
        Self::CertificateInvalid,
        Self::DuplicateIdentity,
        Self::IncompatiblePeer,
        Self::ExecutionHalted,
        Self::KeyShareShortage,
        Self::ShardUnavailable,
    ];
}

impl Objection {
    /// The reason for declining an extension that no operator can overrule.
    pub const PAST_CLOSE: &'static str =
        "the round's close_time has passed, and no outage holds the result";
}

impl ErrorCode {
    /// Returns whether the same request can succeed later or on another node.
    pub fn is_retryable(self) -> bool {
        self.http_status() == 503
    }

    /// The HTTP status of a response with this code.
    pub fn http_status(self) -> u16 {
        match self {
            Self::Malformed | Self::InvalidProposal => 400,
            Self::BadSignature => 403,
            Self::NotFound => 404,
            Self::OtherCommittee => 409,
            Self::RoundEnded => 410,
            Self::TooLarge => 413,
            Self::NotOpen
            | Self::Closing
            | Self::NotAvailable
            | Self::Recovering
            | Self::Overloaded
            | Self::QuotaExceeded
            | Self::WrongShard => 503,
        }
    }
}

impl ApiError {
    /// Returns an error with `code`.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self {
            code,
            retryable: code.is_retryable(),
            message: message.into(),
        }
    }
}

impl std::fmt::Display for ApiError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for ApiError {}

/// Returns the base64 text of the versioned encoding of `value`.
pub fn encode_base64<T: BorshSerialize>(value: &T) -> String {
    BASE64.encode(encode_versioned(value))
}

/// Reverses [`encode_base64`].
pub fn decode_base64<T: BorshDeserialize>(text: &str) -> Result<T, DecodeError> {
    decode_versioned(
        &BASE64
            .decode(text)
            .map_err(|error| DecodeError(error.to_string()))?,
    )
}

impl From<&Answers> for AnswersResponse {
    fn from(answers: &Answers) -> Self {
        Self::new(answers, false)
    }
}

impl AnswersResponse {
    /// Encodes `answers`. If `is_compact`, a receipt in the block of the previous one is a `receipt_delta`.
    pub fn new(answers: &Answers, is_compact: bool) -> Self {
        let mut previous = None;
        let items = answers.items.iter().map(|(id, answer)| {
            let (reason, receipt, first) = match answer {
                Answer::Decided { receipt, first } => {
                    (receipt.outcome.refusal, Some(receipt), first.as_ref())
                }
                Answer::Refused(reason) => (Some(*reason), None, None),
                Answer::Duplicate { first } => (Some(Reason::Duplicate), None, Some(first)),
                Answer::Unknown => (None, None, None),
            };
            let status = match (reason, receipt) {
                (Some(_), _) => ItemStatus::Refused,
                (None, Some(_)) => ItemStatus::Accepted,
                (None, None) => ItemStatus::Unknown,
            };
            let delta = (receipt.filter(|_| is_compact))
                .and_then(|receipt| ReceiptDelta::new(previous.replace(receipt)?, receipt));
            ItemResponse {
                id: *id,
                status,
                reason,
                receipt: receipt.filter(|_| delta.is_none()).map(encode_base64),
                receipt_delta: delta.as_ref().map(encode_base64),
                first_receipt: first.map(encode_base64),
            }
        });
        Self {
            items: items.collect(),
            refusal: answers.refusal.as_ref().map(encode_base64),
            storage: answers.storage,
            delay: answers.delay.as_ref().map(encode_base64),
            arrivals: answers.arrivals.iter().map(encode_base64).collect(),
        }
    }
}

impl TryFrom<AnswersResponse> for Answers {
    type Error = DecodeError;

    /// Decodes the evidence without checking it.
    fn try_from(response: AnswersResponse) -> Result<Self, DecodeError> {
        let mut items = Vec::with_capacity(response.items.len());
        let mut previous_index: Option<usize> = None;
        for item in response.items {
            let previous = previous_index.and_then(|index| match &items[index] {
                (_, Answer::Decided { receipt, .. }) => Some(receipt),
                _ => None,
            });
            let receipt = match (item.receipt, item.receipt_delta) {
                (Some(text), _) => Some(decode_base64(&text)?),
                (None, Some(text)) => Some(decode_base64::<ReceiptDelta>(&text)?.apply(previous)?),
                (None, None) => None,
            };
            let first = item.first_receipt.as_deref().map(decode_base64);
            let answer = match (receipt, item.reason, first.transpose()?) {
                (Some(receipt), _, first) => {
                    previous_index = Some(items.len());
                    Answer::Decided { receipt, first }
                }
                (None, Some(Reason::Duplicate), Some(first)) => Answer::Duplicate { first },
                (None, Some(reason), _) => Answer::Refused(reason),
                (None, None, _) => Answer::Unknown,
            };
            items.push((item.id, answer));
        }
        Ok(Self {
            items,
            refusal: response.refusal.as_deref().map(decode_base64).transpose()?,
            storage: response.storage,
            delay: response.delay.as_deref().map(decode_base64).transpose()?,
            arrivals: (response.arrivals.iter().map(|text| decode_base64(text)))
                .collect::<Result<_, _>>()?,
        })
    }
}
