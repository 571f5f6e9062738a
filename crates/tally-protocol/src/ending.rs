//! How a round ended, for a reader that does not download its archive (protocol.md, section 10.2).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{
    Certificate, CertificateError, Checkpoint, Committee, Conclusion, Format, ItemKind, Motion,
    NodeSet, Proposal, Record, RecordBody, RoundId, Signed, Statement, Timestamp,
};

/// The evidence of a [`RoundEnding`], as a node serves it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublishedEnding {
    /// The certified end of the round.
    pub checkpoint: Certificate<Checkpoint>,
    /// The proposal that the checkpoint names, if the round was cancelled.
    pub cancellation: Option<Proposal>,
    /// Otherwise, the seals that closed the set of bids.
    pub seals: Vec<Signed<Record>>,
}

/// How a round ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RoundEnding {
    /// It has a result.
    Completed {
        /// The close of bidding, including extensions.
        close_time: Timestamp,
    },
    /// It was cancelled or voided.
    Cancelled(Cancellation),
}

/// The end of a round without a result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cancellation {
    /// When the round ended, and so whether a node may know its result.
    pub kind: CancellationKind,
    /// The exchange's explanation.
    pub reason: String,
    /// After a late void, the nodes that stated both that they hold a key share and that they hold
    /// none. A version 2 round names no node.
    pub defaulters: NodeSet,
}

/// The motions that end a round without a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CancellationKind {
    /// [`Motion::Cancel`].
    Cancel,
    /// [`Motion::Void`].
    Void,
    /// [`Motion::LateVoid`].
    LateVoid,
}

impl Cancellation {
    /// Returns the effect of `motion`, without defaulters, if it ends a round.
    pub fn from_motion(motion: &Motion) -> Option<Self> {
        let (kind, reason) = match motion {
            Motion::Cancel { reason } => (CancellationKind::Cancel, reason),
            Motion::Void { reason } => (CancellationKind::Void, reason),
            Motion::LateVoid { reason } => (CancellationKind::LateVoid, reason),
            _ => return None,
        };
        Some(Self {
            kind,
            reason: reason.clone(),
            defaulters: NodeSet::default(),
        })
    }

    /// Returns the predicate of a sentence whose subject is the round.
    pub fn describe(&self) -> String {
        let text = match self.kind {
            CancellationKind::Cancel => "was cancelled, and nothing was decrypted",
            CancellationKind::Void => "was voided, and no decryption share was released",
            CancellationKind::LateVoid => {
                "was voided after decryption could start, so any node may know its result"
            }
        };
        let nodes: Vec<_> = (self.defaulters.iter().map(|node| node.to_string())).collect();
        match nodes.join(", ") {
            nodes if nodes.is_empty() => text.to_owned(),
            nodes => format!(
                "{text} (nodes that stated both that they hold a key share and that they hold none, \
                 which a lost disk also causes: {nodes})"
            ),
        }
    }
}

/// Why a [`PublishedEnding`] is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EndingError {
    /// A signature is invalid.
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    /// The named part does not belong to the checkpoint, or that not to the round.
    #[error("the ending lacks the round's {0}")]
    Missing(&'static str),
}

/// Returns the close that `record` seals, in a round of any format.
fn get_sealed_close(record: &Record) -> Option<Timestamp> {
    let (kind, deadline) = record.body.get_sealed_deadline(Format::V1)?;
    (kind == ItemKind::Bid).then_some(deadline)
}

impl PublishedEnding {
    /// Selects the evidence from the setup `records` of the round's archive.
    pub fn new<'a>(
        committee: &Committee,
        checkpoint: Certificate<Checkpoint>,
        records: impl IntoIterator<Item = &'a Signed<Record>>,
    ) -> Self {
        let (mut cancellation, mut seals) = (None, Vec::new());
        for record in records {
            match (
                &record.statement.body,
                checkpoint.statement.conclusion.get_cancellation(),
            ) {
                (RecordBody::Propose(signed), Some(digest))
                    if signed.proposal.get_digest(committee) == digest =>
                {
                    cancellation = Some(signed.proposal.clone());
                }
                _ if get_sealed_close(&record.statement).is_some() => seals.push(record.clone()),
                _ => {}
            }
        }
        Self {
            checkpoint,
            cancellation,
            seals,
        }
    }

    /// Checks that the committee ended `round` in this way.
    pub fn verify(
        &self,
        committee: &Committee,
        round: RoundId,
    ) -> Result<RoundEnding, EndingError> {
        let committee = committee.get_round_committee(round);
        self.checkpoint.verify(committee)?;
        if self.checkpoint.statement.round != round {
            return Err(EndingError::Missing("checkpoint"));
        }
        let conclusion = self.checkpoint.statement.conclusion;
        if let Some(digest) = conclusion.get_cancellation() {
            let mut cancellation = (self.cancellation.as_ref())
                .filter(|proposal| proposal.get_digest(committee) == digest)
                .and_then(|proposal| Cancellation::from_motion(&proposal.motion))
                .ok_or(EndingError::Missing("cancellation"))?;
            if let Conclusion::VoidedLate { defaulters, .. } = conclusion {
                cancellation.defaulters = defaulters;
            }
            return Ok(RoundEnding::Cancelled(cancellation));
        }
        let close_time = self
            .seals
            .first()
            .and_then(|seal| get_sealed_close(&seal.statement));
        let mut signers = NodeSet::default();
        for seal in self.seals.iter().take(committee.node_count()) {
            seal.verify(committee)?;
            if seal.statement.round == round && get_sealed_close(&seal.statement) == close_time {
                signers.insert(seal.signer);
            }
        }
        let close_time = close_time.filter(|_| signers.len() >= committee.threshold());
        Ok(RoundEnding::Completed {
            close_time: close_time.ok_or(EndingError::Missing("seals"))?,
        })
    }
}
