//! Collects a quorum's signatures on the shard's summary of one set (replication.md, section 5.6).

use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{Certificate, NodeId, NodeSet, Signed};

use crate::context::Context;
use crate::ledger::Endorsements;
use crate::timer::Timer;
use crate::{Message, Summary, SummaryStatement};

/// The interval at which a replica without the certificate repeats its signature.
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct SummaryCertifier {
    endorsements: Endorsements<SummaryStatement>,
    certificate: Option<Arc<Certificate<SummaryStatement>>>,
    /// This replica's signature, and when it is sent again.
    own: Option<(Signed<SummaryStatement>, Duration)>,
}

impl SummaryCertifier {
    pub fn certificate(&self) -> Option<&Arc<Certificate<SummaryStatement>>> {
        self.certificate.as_ref()
    }

    /// Returns the replicas that are known to have finished the set.
    pub fn get_signers(&self) -> NodeSet {
        self.endorsements.signers()
    }

    /// Signs the final `summary`, and repeats that signature until there is a certificate.
    pub fn sign_summary(&mut self, context: &mut Context, summary: &Summary) {
        let signed = match &self.own {
            None => context.sign(SummaryStatement {
                round: context.round,
                kind: summary.kind(),
                digest: summary.digest(),
            }),
            Some((signed, repeat_at))
                if self.certificate.is_none()
                    && context.poll_deadline(Timer::SummarySignature, *repeat_at) =>
            {
                signed.clone()
            }
            Some(_) => return,
        };
        self.add_signature(context, &signed);
        context.broadcast(Message::SummarySignature {
            signed: signed.clone(),
            needs_certificate: self.own.is_some(),
        });
        let repeat_at = context.schedule(Timer::SummarySignature, REPEAT_INTERVAL);
        self.own = Some((signed, repeat_at));
    }

    pub fn handle_signature(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        signed: &Signed<SummaryStatement>,
        needs_certificate: bool,
    ) {
        if let Some(certificate) = self.certificate.clone().filter(|_| needs_certificate) {
            context.send(peer, Message::SummaryCertificate(certificate));
        }
        if signed.signer == peer && signed.statement.round == context.round {
            self.add_signature(context, signed);
        }
    }

    fn add_signature(&mut self, context: &Context, signed: &Signed<SummaryStatement>) {
        let (committee, statement) = (context.committee(), &signed.statement);
        (self.endorsements).add(committee, signed.signer, statement, signed.signature);
        if self.certificate.is_none() {
            self.certificate = self.endorsements.certificate().cloned().map(Arc::new);
        }
    }

    pub fn handle_certificate(
        &mut self,
        context: &Context,
        certificate: Arc<Certificate<SummaryStatement>>,
    ) {
        if self.certificate.is_none()
            && certificate.statement.round == context.round
            && certificate.verify(context.committee()).is_ok()
        {
            self.certificate = Some(certificate);
        }
    }
}
