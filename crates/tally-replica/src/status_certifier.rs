//! Collects the signatures of a weak quorum on the round's status, so that a client learns of an
//! extension, a hold or a cancellation from one node (protocol.md, section 10.4).

use std::collections::BTreeMap;
use std::sync::Arc;

use tally_protocol::{NodeId, RoundStatus, Signed, StatusCertificate};

use crate::context::Context;

#[derive(Default)]
pub(crate) struct StatusCertifier {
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

    /// The latest certificate of a status that this node has had.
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

    /// Signs this node's `status` if it is new, and certifies it once enough peers have the same.
    pub fn update_status(&mut self, context: &Context, status: RoundStatus) {
        self.own.take_if(|own| own.statement != status);
        let own = self
            .own
            .get_or_insert_with(|| Arc::new(context.sign(status)));
        let certified = self
            .certificate
            .as_ref()
            .and_then(StatusCertificate::get_status);
        if certified.is_some_and(|certified| certified.is_matching(status)) {
            return;
        }
        let matching = (self.peers.values()).filter(|signed| signed.statement.is_matching(status));
        let weak_quorum = context.committee().weak_quorum();
        if matching.clone().count() + 1 >= weak_quorum {
            let statuses = [&*own].into_iter().chain(matching).take(weak_quorum);
            let statuses = statuses.map(|signed| Signed::clone(signed));
            self.certificate = Some(StatusCertificate(statuses.collect()));
        }
    }
}
