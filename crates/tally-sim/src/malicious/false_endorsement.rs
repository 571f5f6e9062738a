//! Claims at once that key generation has timed out, and endorses a result and a checkpoint of its
//! own invention. It signs no real outcome, and tells recovering nodes that nothing has happened.

use tally_protocol::{
    Checkpoint, Conclusion, Digest, NodeSet, RecordBody, ResultSummary, TimeoutPhase, Timestamp,
};
use tally_replica::{Message, RecoveryReport};

use super::{Behaviour, Context};

#[derive(Default)]
pub(super) struct FalseEndorsement {
    has_published: bool,
}

impl Behaviour for FalseEndorsement {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, mut message: Message) {
        match &mut message {
            Message::OutcomeSignatures(signatures) => signatures
                .iter_mut()
                .for_each(|(_, signature)| signature.0[32] ^= 1),
            Message::RecoveryReport(report) => {
                *report = RecoveryReport {
                    nonce: report.nonce,
                    last_commit: None,
                    latest_votes: Vec::new(),
                    requester_votes: Vec::new(),
                };
            }
            _ => return context.forward_message(recipients, message),
        }
        context.send_forgery(recipients, message);
    }

    fn poll(&mut self, context: &mut Context) {
        if context.record.model.manifest.is_none()
            || std::mem::replace(&mut self.has_published, true)
        {
            return;
        }
        let (round, digest) = (context.round, Digest([0; 32]));
        let summary = ResultSummary {
            round,
            closed_set: digest,
            lanes: digest,
            seed: digest,
            events: Some(digest),
        };
        let checkpoint = Checkpoint {
            round,
            conclusion: Conclusion::Cancelled(digest),
        };
        let records = [
            RecordBody::Timeout(TimeoutPhase::TransportKeys),
            RecordBody::Timeout(TimeoutPhase::Dealings),
            RecordBody::Timeout(TimeoutPhase::Confirmations),
            RecordBody::EndorseResult {
                summary,
                signature: context.sign(summary).signature,
                time: Timestamp(0),
            },
            RecordBody::EndorseCheckpoint {
                checkpoint,
                signature: context.sign(checkpoint).signature,
            },
        ];
        records
            .into_iter()
            .for_each(|body| context.publish_record(context.peers(), body));
    }
}
