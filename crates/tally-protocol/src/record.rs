//! The signed records with which the exchange and the nodes move a round forward.

use std::io;
use std::num::NonZeroU32;
use std::sync::Arc;

use borsh::de::EnumExt;
use borsh::{BorshDeserialize, BorshSerialize};
use tally_crypto::PointBytes;

use crate::encoding::{PROTOCOL_VERSION, deserialize_bounded, hash, hash_encoded};
use crate::{
    Candidate, Checkpoint, Committee, Decision, Delegation, Digest, Directive, Format, ItemKind,
    LaneIndex, MAX_CHUNKS, Manifest, NodeId, NodeSet, ResultSummary, RoundId, ShardIndex,
    Signature, SigningKey, Statement, Timestamp,
};

/// What the exchange asks the committee to do.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Motion {
    /// Start the round on these terms.
    Open(Arc<Manifest>),
    /// Move the close to a later time.
    Extend {
        /// The new close.
        close_time: Timestamp,
    },
    /// End the round without decrypting anything.
    Cancel {
        /// An explanation for carriers, of at most [`Manifest::MAX_TEXT_LENGTH`] bytes.
        reason: String,
    },
    /// End a closed round whose decryption shares may have been released, so that any node may know
    /// its result. Version 2 has only this kind of void.
    LateVoid {
        /// An explanation for carriers, of at most [`Manifest::MAX_TEXT_LENGTH`] bytes.
        reason: String,
    },
    /// End an outage hold, so that the bids received so far are decrypted.
    Release {
        /// The close that is held. An extension voids the release.
        close_time: Timestamp,
    },
    /// End a closed round that too few nodes can decrypt, before any decryption share is released.
    Void {
        /// An explanation for carriers, of at most [`Manifest::MAX_TEXT_LENGTH`] bytes.
        reason: String,
    },
    /// Never decrypt these lanes. Their bids stay in the set, so every receipt stays valid.
    WithdrawLanes {
        /// The lanes, in ascending order.
        #[borsh(deserialize_with = "deserialize_bounded::<{ Manifest::MAX_LANES }, _>")]
        lanes: Vec<LaneIndex>,
        /// An explanation for carriers, of at most [`Manifest::MAX_TEXT_LENGTH`] bytes.
        reason: String,
    },
}

impl Motion {
    /// Returns the exchange's explanation, if the motion has one.
    pub fn get_reason(&self) -> Option<&str> {
        match self {
            Self::Cancel { reason }
            | Self::Void { reason }
            | Self::LateVoid { reason }
            | Self::WithdrawLanes { reason, .. } => Some(reason),
            _ => None,
        }
    }

    /// Returns whether this ends a closed round without a result.
    pub fn is_void(&self) -> bool {
        matches!(self, Self::Void { .. } | Self::LateVoid { .. })
    }
}

/// A motion for one round. It takes effect when `threshold` nodes have approved its digest.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The round.
    pub round: RoundId,
    /// The motion.
    pub motion: Motion,
}

impl Statement for Proposal {
    const DOMAIN: &'static str = "tally v1 proposal";

    fn round(&self) -> Option<RoundId> {
        Some(self.round)
    }
}

/// A proposal with the exchange's signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedProposal {
    /// The proposal.
    pub proposal: Proposal,
    /// The signature of the committee file's `exchange_key`.
    pub signature: Signature,
}

impl SignedProposal {
    /// The longest encoding that a node accepts.
    pub const MAX_SIZE: usize = 48 << 20;

    /// Signs `proposal` with the exchange's key.
    pub fn new(committee: &Committee, exchange_key: &SigningKey, proposal: Proposal) -> Self {
        let signature = exchange_key.sign(&proposal.get_digest(committee));
        Self {
            proposal,
            signature,
        }
    }

    /// Returns whether the exchange signed the proposal whose versioned encoding is `bytes`, without
    /// decoding or copying it.
    pub fn verify_encoding(bytes: &[u8], committee: &Committee) -> bool {
        let Some(([PROTOCOL_VERSION, proposal @ ..], signature)) = bytes.split_last_chunk() else {
            return false;
        };
        RoundId::deserialize_reader(&mut &*proposal).is_ok_and(|round| {
            let committee = committee.get_round_committee(round);
            let digest = hash_encoded(Proposal::DOMAIN, &[&committee.id().0, proposal]);
            (committee.file().exchange_key).verify(&digest, &Signature(*signature))
        })
    }

    /// Returns the proposal's digest if the exchange signed it.
    pub fn verify(&self, committee: &Committee) -> Option<Digest> {
        let digest = self.proposal.get_digest(committee);
        (self.proposal.select_committee(committee))
            .file()
            .exchange_key
            .verify(&digest, &self.signature)
            .then_some(digest)
    }
}

/// A phase of key generation that continues without absent nodes after a timeout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum TimeoutPhase {
    /// Waiting for transport keys.
    TransportKeys,
    /// Waiting for dealings.
    Dealings,
    /// Waiting for confirmations.
    Confirmations,
}

/// What a node says in a [`Record`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RecordBody {
    /// The single-use key to which this node's key shares are to be encrypted.
    TransportKey {
        /// Orders a node's keys: the highest one logged before dealing starts is used.
        sequence: u32,
        /// The key.
        key: PointBytes,
    },
    /// Relays a proposal of the exchange.
    Propose(SignedProposal),
    /// The proposal with this digest satisfies this node's policy.
    Approve(Digest),
    /// The proposal does not satisfy this node's policy. This has no effect on the round.
    Decline {
        /// The proposal's digest.
        proposal: Digest,
        /// The rule that it breaks.
        reason: String,
    },
    /// This node has waited long enough in a phase of key generation.
    Timeout(TimeoutPhase),
    /// This node's dealing.
    Dealing(Vec<u8>),
    /// `dealer` sent this node invalid shares.
    Complaint {
        /// The accused node.
        dealer: NodeId,
        /// What lets anyone check the accusation.
        proof: Vec<u8>,
    },
    /// This node has synced valid key shares from these dealers.
    Confirm(NodeSet),
    /// This node's signature on the round's [`RoundKeys`](crate::RoundKeys).
    EndorseKeys(Signature),
    /// The seal of version 1 rounds: a [`Self::DatedSeal`] without its time.
    Seal {
        /// Whether this is the close of bidding or of claims.
        kind: ItemKind,
        /// The deadline. An extension voids seals for earlier ones.
        deadline: Timestamp,
    },
    /// This node's decryption shares for one chunk of lanes.
    Shares {
        /// The chunk's index.
        chunk: u32,
        /// The shares and their proof.
        shares: Vec<u8>,
    },
    /// This node's signature on the result.
    EndorseResult {
        /// The result.
        summary: ResultSummary,
        /// The signature on `summary`.
        signature: Signature,
        /// This node's clock. The claim period starts at the median of the first quorum's.
        time: Timestamp,
    },
    /// This node's signature on the end of the round, made after it synced the archive.
    EndorseCheckpoint {
        /// The end of the round.
        checkpoint: Checkpoint,
        /// The signature on `checkpoint`.
        signature: Signature,
    },
    /// A record of key generation in an attempt after the first.
    Retry {
        /// The number of restarts before this attempt.
        attempt: NonZeroU32,
        /// A record for which [`RecordBody::is_dkg_step`] holds.
        #[borsh(deserialize_with = "deserialize_dkg_step")]
        step: Box<RecordBody>,
    },
    /// This attempt of key generation, counted from 0, has stalled.
    RestartKeyGeneration(u32),
    /// The set of bids is closed, and this node holds no key share.
    NoKeyShare,
    /// This node has decrypted the totals, so its approval of [`Motion::LateVoid`] no longer counts.
    Decrypted,
    /// Every batch that this node must wait for at a deadline is ordered.
    DatedSeal {
        /// Whether this is the close of bidding or of claims.
        kind: ItemKind,
        /// The deadline. An extension voids seals for earlier ones.
        deadline: Timestamp,
        /// A time that the clocks of a quorum had reached, by their heartbeats to this node.
        time: Timestamp,
    },
    /// This node withholds its seal, because an outage kept the committee from taking bids.
    Hold {
        /// The close of bidding that the outage affected.
        close_time: Timestamp,
    },
    /// This node holds a key share. No node releases decryption shares before a quorum has said so.
    HoldsShare,
    /// This node's operator approves this successor.
    ApproveSuccessor(Arc<Candidate>),
    /// This node's signature, with its succession key, on the adopted successor's digest.
    SignSuccessor(Signature),
    /// The outage hold has expired at this node. No archive has this record.
    HoldExpired {
        /// The close of bidding that is held.
        close_time: Timestamp,
    },
    /// What this node decrypted one chunk to. Only a quorum's [`Self::CheckShares`] prove it.
    Plaintext {
        /// The chunk's index.
        chunk: u32,
        /// An encoded [`ReportedPlaintext`](tally_crypto::bid::ReportedPlaintext).
        plaintext: Vec<u8>,
    },
    /// This node's decryption shares for the check of one plaintext of each chunk.
    CheckShares {
        /// The [`hash_plaintext`] of each chunk's plaintext.
        #[borsh(deserialize_with = "deserialize_bounded::<MAX_CHUNKS, _>")]
        plaintexts: Vec<Digest>,
        /// The shares and their proof.
        shares: Vec<u8>,
    },
    /// In a shard's log: the control log has reached this state. No archive has this record.
    Directive(Directive),
    /// In the control log: the log of this shard has decided this. No archive has this record.
    Decision(ShardIndex, Decision),
    /// The keys with which this node's shard replicas sign. It holds for every attempt of key generation.
    Delegate(Delegation),
}

/// Returns the digest by which [`RecordBody::CheckShares`] names the `plaintext` of a
/// [`RecordBody::Plaintext`].
pub fn hash_plaintext(plaintext: &[u8]) -> Digest {
    hash("tally v5 chunk plaintext", &plaintext)
}

impl RecordBody {
    /// Returns whether this record can be part of the proof of a result. The log ignores those.
    pub fn is_result_proof(&self) -> bool {
        matches!(
            self,
            Self::Shares { .. } | Self::Plaintext { .. } | Self::CheckShares { .. }
        )
    }

    /// Returns the kind and deadline of a seal that counts in a round of `format`.
    pub fn get_sealed_deadline(&self, format: Format) -> Option<(ItemKind, Timestamp)> {
        match *self {
            Self::Seal { kind, deadline } if format == Format::V1 => Some((kind, deadline)),
            Self::DatedSeal {
                kind,
                deadline,
                time,
            } if time >= deadline => Some((kind, deadline)),
            _ => None,
        }
    }

    /// Returns whether this is a contribution to one attempt of key generation.
    pub fn is_dkg_step(&self) -> bool {
        matches!(
            self,
            Self::TransportKey { .. }
                | Self::Timeout(_)
                | Self::Dealing(_)
                | Self::Complaint { .. }
                | Self::Confirm(_)
        )
    }

    /// Returns this step of key generation as a record of `attempt`, which is counted from 0.
    #[must_use]
    pub fn with_attempt(self, attempt: u32) -> Self {
        match NonZeroU32::new(attempt) {
            Some(attempt) => Self::Retry {
                attempt,
                step: Box::new(self),
            },
            None => self,
        }
    }

    /// The inverse of [`Self::with_attempt`]. Any other record is returned with attempt 0.
    pub fn split_attempt(&self) -> (u32, &Self) {
        match self {
            Self::Retry { attempt, step } => (attempt.get(), step),
            _ => (0, self),
        }
    }
}

/// Checks the tag first, so that nested records cannot exhaust the stack.
fn deserialize_dkg_step<R: io::Read>(reader: &mut R) -> io::Result<Box<RecordBody>> {
    match u8::deserialize_reader(reader)? {
        tag @ (0 | 4..=7) => RecordBody::deserialize_variant(reader, tag).map(Box::new),
        tag => Err(io::Error::other(format!(
            "record tag {tag} is not a step of key generation"
        ))),
    }
}

/// One node's contribution to the log of a round.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Record {
    /// The round.
    pub round: RoundId,
    /// The content.
    pub body: RecordBody,
}

impl Statement for Record {
    const DOMAIN: &'static str = "tally v1 record";

    fn round(&self) -> Option<RoundId> {
        Some(self.round)
    }
}
