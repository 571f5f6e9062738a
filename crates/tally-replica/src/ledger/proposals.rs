//! The exchange's proposals, and the nodes' answers to them.

use std::collections::BTreeMap;
use std::mem::discriminant;

use tally_protocol::api::{Objection, ProposalStatus};
use tally_protocol::{Digest, Format, Manifest, Motion, NodeId, NodeSet};

use super::{Ledger, Position};

/// The number of proposals of each kind that a round considers, besides its adopted withdrawals.
const MAX_PROPOSALS_PER_KIND: usize = 64;
/// The number of all its withdrawals. A node's answers to them must fit its quota of records.
const MAX_WITHDRAWALS: usize = 1_000;
/// The longest reason for declining, in bytes.
pub(crate) const MAX_OBJECTION_LENGTH: usize = 4 * Manifest::MAX_TEXT_LENGTH;
/// The bytes that the reasons of one node may take in a status, which has to stay within what clients read.
const MAX_REASONS_SIZE: usize = 32 << 10;
/// Replaces the reasons beyond that.
const OMITTED_REASON: &str = "omitted";

/// Returns an upper bound on the size of `text` in JSON.
fn get_escaped_size(text: &str) -> usize {
    let needs_escape = |byte: &u8| matches!(byte, ..b' ' | b'"' | b'\\');
    text.len() + 5 * text.bytes().filter(needs_escape).count()
}

#[derive(Clone)]
pub(crate) struct ProposalState {
    pub digest: Digest,
    pub motion: Motion,
    pub approvals: NodeSet,
    pub objections: BTreeMap<NodeId, String>,
    pub is_adopted: bool,
    /// The proposal and its approvals.
    pub(super) records: Vec<Position>,
}

/// The proposals of a round, in log order.
#[derive(Default)]
pub(crate) struct Proposals(Vec<ProposalState>);

impl Proposals {
    pub fn iter(&self) -> impl Iterator<Item = &ProposalState> {
        self.0.iter()
    }

    pub fn get(&self, digest: &Digest) -> Option<&ProposalState> {
        self.iter().find(|proposal| proposal.digest == *digest)
    }

    pub(super) fn get_mut(&mut self, digest: &Digest) -> Option<&mut ProposalState> {
        self.0
            .iter_mut()
            .find(|proposal| proposal.digest == *digest)
    }

    /// Returns a copy of the proposals whose motions satisfy `predicate`.
    pub(super) fn filter_motions(&self, predicate: impl Fn(&Motion) -> bool) -> Self {
        let matching = self.iter().filter(|proposal| predicate(&proposal.motion));
        Self(matching.cloned().collect())
    }

    pub(super) fn has_adopted_release(&self) -> bool {
        self.iter().any(|proposal| {
            proposal.is_adopted && matches!(proposal.motion, Motion::Release { .. })
        })
    }

    pub(super) fn add(&mut self, digest: Digest, motion: &Motion, position: Position) {
        self.0.push(ProposalState {
            digest,
            motion: motion.clone(),
            approvals: NodeSet::default(),
            objections: BTreeMap::new(),
            is_adopted: false,
            records: vec![position],
        });
    }

    pub(super) fn withdraw_from_late_voids(&mut self, node: NodeId) {
        for proposal in self.0.iter_mut().filter(|proposal| proposal.is_late_void()) {
            proposal.approvals.remove(node);
        }
    }

    pub(super) fn add_objection(&mut self, digest: &Digest, node: NodeId, reason: &str) {
        if reason.len() > MAX_OBJECTION_LENGTH {
            return;
        }
        let earlier_reasons = self
            .iter()
            .filter_map(|proposal| proposal.objections.get(&node));
        let size: usize = earlier_reasons.map(|reason| get_escaped_size(reason)).sum();
        let reason = match size < MAX_REASONS_SIZE || reason == Objection::PAST_CLOSE {
            true => reason,
            false => OMITTED_REASON,
        };
        if let Some(proposal) = self.get_mut(digest) {
            proposal.objections.insert(node, reason.to_owned());
        }
    }
}

impl Ledger {
    /// Returns why the round considers no further proposal of the kind of `motion`.
    pub fn check_capacity(&self, motion: &Motion) -> Result<(), &'static str> {
        let same_kind = (self.proposals.0.iter())
            .filter(|proposal| discriminant(&proposal.motion) == discriminant(motion));
        let count = same_kind.clone().count();
        let unadopted_count = same_kind.filter(|proposal| !proposal.is_adopted).count();
        // The log of an ended round of version 3 is executed again, and counts the adopted withdrawals.
        let is_version_4 =
            (self.terms.as_ref()).is_some_and(|terms| terms.manifest.format >= Format::V4);
        match motion {
            Motion::WithdrawLanes { .. } if count >= MAX_WITHDRAWALS => {
                Err("the round already has 1,000 withdrawals")
            }
            Motion::WithdrawLanes { .. }
                if is_version_4 && unadopted_count < MAX_PROPOSALS_PER_KIND =>
            {
                Ok(())
            }
            _ if count < MAX_PROPOSALS_PER_KIND => Ok(()),
            _ => Err("the round already has 64 proposals of this kind"),
        }
    }

    pub fn get_proposal_status(&self, proposal: &ProposalState) -> ProposalStatus {
        ProposalStatus {
            is_expired: !proposal.is_adopted && self.check_motion(&proposal.motion).is_err(),
            ..proposal.get_status()
        }
    }
}

impl ProposalState {
    pub fn is_late_void(&self) -> bool {
        matches!(self.motion, Motion::LateVoid { .. })
    }

    pub fn get_status(&self) -> ProposalStatus {
        let (summary, close_time) = match &self.motion {
            Motion::Open(manifest) => {
                let (lane_count, carrier_count) = (manifest.lanes.len(), manifest.carriers.len());
                let title = &manifest.title;
                let summary =
                    format!("open {title:?}: {lane_count} lanes, {carrier_count} carriers");
                (summary, Some(manifest.close_time))
            }
            Motion::Release { .. } => ("release the outage hold".to_owned(), None),
            Motion::Extend { close_time } => ("extend the round".to_owned(), Some(*close_time)),
            Motion::Void { reason } => (format!("void: {reason:?}"), None),
            Motion::LateVoid { reason } => (
                format!("late void, after which any node may know the result: {reason:?}"),
                None,
            ),
            Motion::WithdrawLanes { lanes, reason } => {
                (format!("withdraw {} lanes: {reason:?}", lanes.len()), None)
            }
            Motion::Cancel { reason } => (format!("cancel: {reason:?}"), None),
        };
        let objections = self
            .objections
            .iter()
            .filter(|(node, _)| !self.approvals.contains(**node));
        ProposalStatus {
            digest: self.digest,
            summary,
            close_time,
            approvals: self.approvals.iter().collect(),
            objections: objections
                .map(|(node, reason)| Objection {
                    node: *node,
                    reason: reason.clone(),
                })
                .collect(),
            is_adopted: self.is_adopted,
            is_expired: false,
        }
    }
}
