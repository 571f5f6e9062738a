//! The operators' approvals of a successor, and the nodes' signatures on the adopted one
//! (replication.md, section 7).

use std::collections::BTreeMap;
use std::sync::Arc;

use tally_protocol::api::ProposalStatus;
use tally_protocol::{Candidate, Digest, NodeId, Signature, Succession};

use crate::context::Context;

#[derive(Default)]
pub(crate) struct Successors {
    /// For each digest, the copy of the candidate that each node approved. Copies differ in their
    /// endorsers, and a faulty node's can be invalid.
    approvals: BTreeMap<Digest, BTreeMap<NodeId, Arc<Candidate>>>,
    /// The adopted candidate, with each node's first signature. Those are not verified.
    pub adopted: Option<Succession>,
}

/// Returns why `candidate` cannot take over from this round on.
pub(crate) fn check_candidate(context: &Context, candidate: &Candidate) -> Result<(), String> {
    let (actual, expected) = (candidate.successor.first_round, context.round);
    if actual != expected {
        return Err(format!(
            "the successor's first_round is {actual}; expected the current round, {expected}"
        ));
    }
    let result = candidate.verify(context.committee());
    result.map(drop).map_err(|error| error.to_string())
}

impl Successors {
    pub(super) fn add_approval(
        &mut self,
        context: &Context,
        node: NodeId,
        candidate: &Arc<Candidate>,
    ) {
        let copies = self.approvals.entry(*candidate.digest()).or_default();
        copies.entry(node).or_insert_with(|| candidate.clone());
        if copies.len() >= context.committee().threshold()
            && let Some(valid) =
                (copies.values()).find(|copy| check_candidate(context, copy).is_ok())
        {
            tracing::info!(round = %context.round, "adopted a successor");
            self.adopted = Some(Succession {
                candidate: Candidate::clone(valid),
                signatures: Vec::new(),
            });
        }
    }

    pub(super) fn add_signature(&mut self, node: NodeId, signature: Signature) {
        if let Some(Succession { signatures, .. }) = &mut self.adopted
            && let Err(index) = signatures.binary_search_by_key(&node, |entry| entry.0)
        {
            signatures.insert(index, (node, signature));
        }
    }

    /// Describes the candidates that an honest node has approved.
    pub fn list_statuses(&self, context: &Context) -> impl Iterator<Item = ProposalStatus> {
        let adopted = (self.adopted.as_ref()).map(|adopted| adopted.candidate.digest());
        (self.approvals.iter())
            .filter(|(_, copies)| {
                copies.contains_key(&context.node)
                    || copies.len() >= context.committee().weak_quorum()
            })
            .map(move |(digest, copies)| ProposalStatus {
                digest: *digest,
                summary: "replace the committee (`tally node approve-successor`)".to_owned(),
                close_time: None,
                approvals: copies.keys().copied().collect(),
                objections: Vec::new(),
                is_expired: false,
                is_adopted: adopted == Some(digest),
            })
    }
}
