//! How a round ended, for a reader that does not download its archive (protocol.md, section 10.2).

use borsh::{BorshDeserialize, BorshSerialize};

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
    Cancelled {
        /// The exchange's explanation.
        reason: String,
    },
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
            match (&record.statement.body, checkpoint.statement.conclusion) {
                (RecordBody::Propose(signed), Conclusion::Cancelled(digest))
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
        if let Conclusion::Cancelled(digest) = self.checkpoint.statement.conclusion {
            let proposal = self
                .cancellation
                .as_ref()
                .filter(|proposal| proposal.get_digest(committee) == digest);
            return match proposal.map(|proposal| &proposal.motion) {
                Some(Motion::Cancel { reason } | Motion::Void { reason }) => {
                    Ok(RoundEnding::Cancelled {
                        reason: reason.clone(),
                    })
                }
                _ => Err(EndingError::Missing("cancellation")),
            };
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
