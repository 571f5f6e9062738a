//! What the exchange and the operator ask of a replica. Carriers' requests go through `ingress`.

use std::sync::Arc;

use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::{Candidate, Digest, RecordBody, Signature, SignedProposal, Succession};

use crate::Replica;
use crate::ledger::check_candidate;

/// Peers store only so many records of this node, and the exchange must not use them up.
const MAX_RELAYED_PROPOSALS: usize = 256;

impl Replica {
    /// Passes a proposal of the exchange to the log, and returns its digest.
    pub fn propose(&mut self, signed: SignedProposal) -> Result<Digest, ApiError> {
        let fail = |code, message: &str| Err(ApiError::new(code, message));
        let (round, motion) = (signed.proposal.round, &signed.proposal.motion);
        // The signature of a proposal for a predecessor's round covers that committee.
        if round < self.context.committee().file().first_round {
            let message = format!("the proposal is for round {round} of an earlier committee");
            return fail(ErrorCode::RoundEnded, &message);
        }
        let Some(digest) = signed.verify(self.context.committee()) else {
            return fail(
                ErrorCode::BadSignature,
                "the proposal is not signed with the committee file's exchange_key",
            );
        };
        if round != self.round() {
            let code = if round < self.round() {
                ErrorCode::RoundEnded
            } else {
                ErrorCode::NotOpen
            };
            return fail(
                code,
                &format!(
                    "the proposal is for round {round}, but the node is in round {}",
                    self.round()
                ),
            );
        }
        // Like a bid, a proposal for an open round is stored without a quorum.
        let is_storable =
            self.ledger.deadline().is_some() && self.ledger.check_motion(motion).is_ok();
        if !self.is_ready && !is_storable {
            return fail(
                ErrorCode::Recovering,
                "the node is catching up after a start",
            );
        }
        let logged = self.ledger.proposals.get(&digest);
        if !logged.is_some_and(|proposal| proposal.is_adopted) {
            // The exchange can repeat its command once the successor runs.
            let code = match self.ledger.successors.adopted {
                Some(_) => ErrorCode::NotOpen,
                None => ErrorCode::InvalidProposal,
            };
            (self.ledger.check_motion(motion)).map_err(|message| ApiError::new(code, message))?;
        }
        if logged.is_none() && !self.relayed_proposals.contains(&digest) {
            if let Err(message) = self.ledger.check_capacity(motion) {
                return fail(ErrorCode::InvalidProposal, message);
            }
            if self.relayed_proposals.len() >= MAX_RELAYED_PROPOSALS {
                return fail(
                    ErrorCode::Overloaded,
                    "this node has already relayed 256 proposals in this round",
                );
            }
            if !self
                .mempool
                .has_spare_quota(&self.context, self.node(), None)
            {
                return fail(
                    ErrorCode::Overloaded,
                    "this node's records have used most of its max_origin_bytes in this round",
                );
            }
            self.relayed_proposals.insert(digest);
            self.context.publish_record(RecordBody::Propose(signed));
        }
        Ok(digest)
    }

    /// Passes the operator's approval of `candidate` to the log.
    pub fn approve_successor(&mut self, candidate: Candidate) -> Result<(), ApiError> {
        let refuse = |message| ApiError::new(ErrorCode::InvalidProposal, message);
        if !self.is_ready {
            let message = "the node is catching up after a start";
            return Err(ApiError::new(ErrorCode::Recovering, message));
        }
        check_candidate(&self.context, &candidate).map_err(refuse)?;
        let adopted = self.get_succession();
        if self.ledger.can_adopt_successor() {
            (self.context).publish_record(RecordBody::ApproveSuccessor(Arc::new(candidate)));
        } else if adopted.is_none_or(|adopted| adopted.candidate.digest() != candidate.digest()) {
            return Err(refuse(format!(
                "round {} is already open or cancelled, or has another successor",
                self.round()
            )));
        }
        Ok(())
    }

    /// Returns the successor that the log has adopted, with the unverified signatures so far.
    pub fn get_succession(&self) -> Option<&Succession> {
        (self.ledger.successors.adopted.as_ref()).filter(|_| self.is_ready)
    }

    /// Passes this node's signature on the adopted successor to the log.
    pub fn add_successor_signature(&mut self, signature: Signature) {
        (self.context).publish_record(RecordBody::SignSuccessor(signature));
    }

    /// Approves a logged proposal at the operator's command, whatever the policy says.
    pub fn approve(&mut self, digest: Digest) -> Result<(), ApiError> {
        let unknown = || {
            ApiError::new(
                ErrorCode::NotFound,
                format!("round {} has no proposal {digest}", self.round()),
            )
        };
        let proposal = self.ledger.proposals.get(&digest).ok_or_else(unknown)?;
        if !proposal.is_adopted {
            self.ledger
                .check_motion(&proposal.motion)
                .map_err(|message| ApiError::new(ErrorCode::InvalidProposal, message))?;
            if proposal.motion.is_void() && !self.is_ready {
                return Err(ApiError::new(
                    ErrorCode::Recovering,
                    "the node is catching up after a start",
                ));
            }
            if proposal.motion.is_void() && self.decryption.has_decrypted(self.node()) {
                return Err(ApiError::new(
                    ErrorCode::InvalidProposal,
                    "this node has decrypted the round",
                ));
            }
            self.approval
                .add_operator_approval(digest)
                .map_err(|message| ApiError::new(ErrorCode::InvalidProposal, message))?;
        }
        Ok(())
    }
}
