//! How a round ended, for a reader that does not download its archive (protocol.md, section 10.2).

use std::iter::once;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{
    Certificate, CertificateError, Checkpoint, Committee, Format, ItemKind, Motion, NodeSet,
    Proposal, Record, RecordBody, RoundId, Signed, Statement, Timestamp,
};

/// The evidence of a [`RoundEnding`], as a node serves it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PublishedEnding {
    /// The certified end of the round.
    pub checkpoint: Certificate<Checkpoint>,
    /// The proposal that the checkpoint names, if the round was cancelled.
    pub cancellation: Option<Proposal>,
    /// The seals that closed the set of bids, or in a cancelled round the latest extension and then
    /// its approvals.
    pub close_records: Vec<Signed<Record>>,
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
    Cancelled {
        /// How and why.
        cancellation: Cancellation,
        /// The close of bidding, if the node has shown an extension.
        extended_close_time: Option<Timestamp>,
    },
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

fn get_proposal(record: &Signed<Record>) -> Option<&Proposal> {
    match &record.statement.body {
        RecordBody::Propose(signed) => Some(&signed.proposal),
        _ => None,
    }
}

/// Returns the close that `record` proposes as an extension, and the body of an approval of it.
fn get_extension(
    committee: &Committee,
    record: &Signed<Record>,
) -> Option<(Timestamp, RecordBody)> {
    let proposal = get_proposal(record)?;
    let Motion::Extend { close_time } = proposal.motion else {
        return None;
    };
    let approval = RecordBody::Approve(proposal.get_digest(committee));
    Some((close_time, approval))
}

/// Returns the latest extension among `records`, and then its approvals.
fn select_extension(committee: &Committee, records: &[&Signed<Record>]) -> Vec<Signed<Record>> {
    let extensions =
        (records.iter()).filter_map(|record| Some((*record, get_extension(committee, record)?)));
    let Some((proposal, (_, approval))) = extensions.max_by_key(|(_, (time, _))| *time) else {
        return Vec::new();
    };
    let approvals = (records.iter().copied()).filter(|record| record.statement.body == approval);
    once(proposal).chain(approvals).cloned().collect()
}

impl PublishedEnding {
    /// Selects the evidence from the setup `records` of the round's archive.
    pub fn new<'a>(
        committee: &Committee,
        checkpoint: Certificate<Checkpoint>,
        records: impl IntoIterator<Item = &'a Signed<Record>>,
    ) -> Self {
        let committee = committee.get_round_committee(checkpoint.statement.round);
        let mut records = Vec::from_iter(records);
        let Some(digest) = checkpoint.statement.conclusion.get_cancellation() else {
            records.retain(|record| get_sealed_close(&record.statement).is_some());
            return Self {
                checkpoint,
                cancellation: None,
                close_records: records.into_iter().cloned().collect(),
            };
        };
        let mut proposals = records.iter().filter_map(|record| get_proposal(record));
        let cancellation = proposals.find(|proposal| proposal.get_digest(committee) == digest);
        Self {
            checkpoint,
            cancellation: cancellation.cloned(),
            close_records: select_extension(committee, &records),
        }
    }

    /// Fails unless a quorum has signed close records of the round that satisfy `is_evidence`.
    fn verify_quorum(
        &self,
        committee: &Committee,
        part_name: &'static str,
        is_evidence: impl Fn(&Record) -> bool,
    ) -> Result<(), EndingError> {
        let mut signers = NodeSet::default();
        for record in self.close_records.iter().take(committee.node_count() + 1) {
            record.verify(committee)?;
            let statement = &record.statement;
            if statement.round == self.checkpoint.statement.round && is_evidence(statement) {
                signers.insert(record.signer);
            }
        }
        let has_quorum = signers.len() >= committee.threshold();
        has_quorum
            .then_some(())
            .ok_or(EndingError::Missing(part_name))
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
            cancellation.defaulters = conclusion.get_defaulters().unwrap_or_default();
            let first_record = self.close_records.first();
            let extension = first_record.and_then(|record| get_extension(committee, record));
            if let Some((_, approval)) = &extension {
                self.verify_quorum(committee, "extension", |record| record.body == *approval)?;
            }
            return Ok(RoundEnding::Cancelled {
                cancellation,
                extended_close_time: extension.map(|(close_time, _)| close_time),
            });
        }
        let close_time = (self.close_records.first())
            .and_then(|seal| get_sealed_close(&seal.statement))
            .ok_or(EndingError::Missing("seals"))?;
        self.verify_quorum(committee, "seals", |record| {
            get_sealed_close(record) == Some(close_time)
        })?;
        Ok(RoundEnding::Completed { close_time })
    }
}
