//! Collects the signatures of a weak quorum on the round's status, so that a client learns of an
//! extension, a hold or a cancellation from one node (protocol.md, section 10.4).

use std::collections::BTreeMap;
use std::sync::Arc;

use tally_protocol::api::Phase;
use tally_protocol::{NodeId, RoundStatus, Signed, StatusCertificate};

use crate::context::Context;

#[derive(Default)]
pub(super) struct StatusCertifier {
    own: Option<Arc<Signed<RoundStatus>>>,
    /// The latest valid status of each peer.
    peers: BTreeMap<NodeId, Arc<Signed<RoundStatus>>>,
    certificate: Option<StatusCertificate>,
}

impl StatusCertifier {
    /// This node's status, for its heartbeats.
    pub fn own_status(&self) -> Option<Arc<Signed<RoundStatus>>> {
        self.own.clone()
    }

    /// The latest certificate of a status that this node has had, or of the result.
    pub fn certificate(&self) -> Option<&StatusCertificate> {
        self.certificate.as_ref()
    }

    pub fn handle_status(
        &mut self,
        context: &Context,
        peer: NodeId,
        signed: &Arc<Signed<RoundStatus>>,
    ) {
        if self.peers.get(&peer) != Some(signed)
            && signed.signer == peer
            && signed.verify(context.committee()).is_ok()
        {
            self.peers.insert(peer, signed.clone());
        }
    }

    /// Returns whether a weak quorum reports that the round has a result or is cancelled.
    pub fn is_decryption_over(&self, context: &Context) -> bool {
        let reports = self.peers.values().filter(|signed| {
            signed.statement.round == context.round && signed.statement.phase > Phase::Decrypting
        });
        reports.count() >= context.committee().weak_quorum()
    }

    /// Signs this node's `status` if it is new, and certifies it once enough peers have the same.
    pub fn update_status(&mut self, context: &Context, status: RoundStatus) {
        self.own.take_if(|own| own.statement != status);
        (self.own).get_or_insert_with(|| Arc::new(context.sign(status)));
        let certified = (self.certificate.as_ref()).and_then(StatusCertificate::get_status);
        // The pages of a node that lags must not wait for it to compute the result itself.
        let is_ahead = |other: RoundStatus| {
            other.round == status.round
                && status.phase < Phase::Claiming
                && other.phase == Phase::Claiming
        };
        if certified.is_some_and(is_ahead) {
            return;
        }
        let is_new = !certified.is_some_and(|certified| certified.is_matching(status));
        let ahead = (self.peers.values()).filter(|signed| is_ahead(signed.statement));
        let mut candidates = ahead.chain(self.own.iter().filter(|_| is_new));
        if let Some(certificate) = candidates.find_map(|first| self.assemble(context, first)) {
            self.certificate = Some(certificate);
        }
    }

    /// Returns a certificate that starts with `first`, if enough other nodes have the same status.
    fn assemble(
        &self,
        context: &Context,
        first: &Signed<RoundStatus>,
    ) -> Option<StatusCertificate> {
        let others = self.peers.values().map(Arc::as_ref).filter(|other| {
            other.signer != first.signer && other.statement.is_matching(first.statement)
        });
        let weak_quorum = context.committee().weak_quorum();
        let statuses = [first].into_iter().chain(others).take(weak_quorum);
        (statuses.clone().count() == weak_quorum)
            .then(|| StatusCertificate(statuses.cloned().collect()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::Harness;

    fn get_own_status(Harness { replica, .. }: &Harness) -> RoundStatus {
        (replica.coordinator).get_round_status(&replica.context, &replica.shard.get_status())
    }

    #[test]
    fn decryption_is_over_only_by_the_reports_of_a_weak_quorum() {
        let (node, _) = Harness::start_voting();
        let (context, own) = (&node.replica.context, get_own_status(&node));
        let mut certifier = StatusCertifier::default();
        for (phase, peers, expected) in [
            (Phase::Decrypting, 2..=21, false),
            (Phase::Claiming, 2..=7, false),
            (Phase::Concluding, 8..=8, true),
        ] {
            for peer in peers {
                let signed = Arc::new(node.sign(peer, RoundStatus { phase, ..own }));
                certifier.handle_status(context, NodeId(peer), &signed);
            }
            assert_eq!(certifier.is_decryption_over(context), expected, "{phase:?}");
        }
    }

    #[test]
    fn node_without_the_result_relays_that_a_weak_quorum_has_it() {
        let (node, _) = Harness::start_voting();
        let (context, own) = (&node.replica.context, get_own_status(&node));
        let mut certifier = StatusCertifier::default();
        let mut report_phase = |phase, peers: std::ops::RangeInclusive<u8>| {
            for peer in peers {
                let signed = Arc::new(node.sign(peer, RoundStatus { phase, ..own }));
                certifier.handle_status(context, NodeId(peer), &signed);
            }
            certifier.update_status(context, own);
            Some(certifier.certificate()?.verify(&node.committee)?.phase)
        };
        assert_eq!(report_phase(Phase::Claiming, 2..=7), None);
        assert_eq!(report_phase(own.phase, 9..=14), Some(own.phase));
        assert_eq!(report_phase(Phase::Claiming, 8..=8), Some(Phase::Claiming));
        assert_eq!(report_phase(own.phase, 8..=21), Some(Phase::Claiming));
    }
}
