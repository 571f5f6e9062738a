//! What the exchange and the operator ask of a coordinator. Carriers' requests go through `ingress`.

use std::sync::Arc;

use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::{Candidate, Digest, RecordBody, SignedProposal, Succession};

use super::Coordinator;
use crate::context::Context;
use crate::ledger::check_candidate;
use crate::log::Log;

/// Peers store only so many records of this node, and the exchange must not use them up.
const MAX_RELAYED_PROPOSALS: usize = 256;

impl Coordinator {
    /// Passes a proposal of the exchange to the log, and returns its digest.
    pub fn propose(
        &mut self,
        context: &mut Context,
        log: &Log,
        signed: SignedProposal,
    ) -> Result<Digest, ApiError> {
        let fail = |code, message: &str| Err(ApiError::new(code, message));
        let (round, motion) = (signed.proposal.round, &signed.proposal.motion);
        // The signature of a proposal for a predecessor's round covers that committee.
        if round < context.committee().file().first_round {
            let message = format!("the proposal is for round {round} of an earlier committee");
            return fail(ErrorCode::RoundEnded, &message);
        }
        let Some(digest) = signed.verify(context.committee()) else {
            return fail(
                ErrorCode::BadSignature,
                "the proposal is not signed with the committee file's exchange_key",
            );
        };
        if round != context.round {
            let code = if round < context.round {
                ErrorCode::RoundEnded
            } else {
                ErrorCode::NotOpen
            };
            return fail(
                code,
                &format!(
                    "the proposal is for round {round}, but the node is in round {}",
                    context.round
                ),
            );
        }
        // Like a bid, a proposal for an open round is stored without a quorum.
        let is_storable =
            self.ledger.deadline().is_some() && self.ledger.check_motion(motion).is_ok();
        if !log.is_ready() && !is_storable {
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
            if !log.mempool.has_spare_quota(context, context.node, None) {
                return fail(
                    ErrorCode::Overloaded,
                    "this node's records have used most of its max_origin_bytes in this round",
                );
            }
            self.relayed_proposals.insert(digest);
            context.publish_record(RecordBody::Propose(signed));
        }
        Ok(digest)
    }

    /// Passes the operator's approval of `candidate` to the log.
    pub fn approve_successor(
        &self,
        context: &mut Context,
        log: &Log,
        candidate: Candidate,
    ) -> Result<(), ApiError> {
        let refuse = |message| ApiError::new(ErrorCode::InvalidProposal, message);
        if !log.is_ready() {
            let message = "the node is catching up after a start";
            return Err(ApiError::new(ErrorCode::Recovering, message));
        }
        check_candidate(context, &candidate).map_err(refuse)?;
        let adopted = self.get_succession(log);
        if self.ledger.can_adopt_successor() {
            context.publish_record(RecordBody::ApproveSuccessor(Arc::new(candidate)));
        } else if adopted.is_none_or(|adopted| adopted.candidate.digest() != candidate.digest()) {
            return Err(refuse(format!(
                "round {} is already open or cancelled, or has another successor",
                context.round
            )));
        }
        Ok(())
    }

    /// Returns the successor that the log has adopted, with the unverified signatures so far.
    pub fn get_succession(&self, log: &Log) -> Option<&Succession> {
        (self.ledger.successors.adopted.as_ref()).filter(|_| log.is_ready())
    }

    /// Approves a logged proposal at the operator's command, whatever the policy says.
    pub fn approve(
        &mut self,
        context: &Context,
        log: &Log,
        digest: Digest,
    ) -> Result<(), ApiError> {
        let unknown = || {
            ApiError::new(
                ErrorCode::NotFound,
                format!("round {} has no proposal {digest}", context.round),
            )
        };
        let proposal = self.ledger.proposals.get(&digest).ok_or_else(unknown)?;
        if !proposal.is_adopted {
            self.ledger
                .check_motion(&proposal.motion)
                .map_err(|message| ApiError::new(ErrorCode::InvalidProposal, message))?;
            if proposal.motion.is_void() && !log.is_ready() {
                return Err(ApiError::new(
                    ErrorCode::Recovering,
                    "the node is catching up after a start",
                ));
            }
            if proposal.motion.is_void() && self.decryption.has_decrypted(context.node) {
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
