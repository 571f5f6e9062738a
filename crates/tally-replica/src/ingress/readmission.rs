//! Keeps the arrival certificates that clients present, and shows them to the peers once this node has
//! published their submissions after the deadline (replication.md, section 2.3).

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use tally_protocol::api::decode_base64;
use tally_protocol::{ArrivalCertificate, Digest, ItemKind, NodeId};

use super::Environment;
use crate::context::Context;
use crate::mempool::Mempool;
use crate::timer::Timer;
use crate::{ArrivalMessage, Batch, BatchId, Message, ReadmittedBatch};

/// The newest certificates of each origin that are kept, which take about 4 MiB. A malicious origin can
/// create any number, and then displaces only its own.
const MAX_CERTIFICATE_COUNT: usize = 4096;
/// The time between two messages that repeat certificates.
const REPEAT_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Readmission {
    /// The valid certificates, by submission.
    certificates: HashMap<Digest, ArrivalCertificate>,
    /// Their keys for each origin, oldest first.
    submissions: BTreeMap<NodeId, VecDeque<Digest>>,
    unsent: Vec<ReadmittedBatch>,
    /// Those that may not have a weak certificate yet, in the order of their next repeat.
    sent: VecDeque<ReadmittedBatch>,
    next_repeat: Duration,
}

impl Readmission {
    /// Keeps the certificate that `text` encodes, if it is valid for submission `id` with items of `kind`.
    pub fn add_certificate(&mut self, context: &Context, kind: ItemKind, id: Digest, text: &str) {
        let committee = context.committee();
        let decode = || decode_base64::<ArrivalCertificate>(text).ok();
        let Some(certificate) = (self.find_certificate(kind, &id).is_none())
            .then(|| Some(decode()?.to_weak(committee)))
            .flatten()
            .filter(|certificate| {
                certificate.is_about(context.round, kind, &id) && certificate.verify(committee)
            })
        else {
            return;
        };
        let statement = certificate.statement;
        self.certificates.insert(id, certificate);
        let ids = self.submissions.entry(statement.origin).or_default();
        ids.push_back(id);
        if ids.len() > MAX_CERTIFICATE_COUNT {
            ids.pop_front().map(|id| self.certificates.remove(&id));
        }
    }

    fn find_certificate(&self, kind: ItemKind, id: &Digest) -> Option<&ArrivalCertificate> {
        (self.certificates.get(id)).filter(|certificate| certificate.statement.kind == kind)
    }

    /// Returns the batch in which submission `id` was announced in time, by a certificate or to this node.
    pub fn find_batch(&self, mempool: &Mempool, kind: ItemKind, id: &Digest) -> Option<BatchId> {
        let certified = self.find_certificate(kind, id).map(|certificate| BatchId {
            kind: Some(kind),
            digest: certificate.arrival.batch,
        });
        certified.or_else(|| mempool.find_announced_batch(kind, id))
    }

    /// Notes that this node publishes `batch`, which has only the submission `id` with items of `kind`.
    pub fn add_batch(&mut self, batch: &Batch, kind: ItemKind, id: Digest) {
        self.unsent.push(ReadmittedBatch {
            has_origin: batch.origin().is_some(),
            kind,
            submission: id,
            certificate: self.find_certificate(kind, &id).cloned(),
        });
    }

    /// Sends the certificates of new batches, and repeats those of the batches that too few peers have.
    pub fn send_certificates(&mut self, environment: &mut Environment) {
        let (context, availability) =
            (&mut *environment.context, &environment.mempool.availability);
        if self.sent.is_empty() {
            self.next_repeat = context.now.monotonic + REPEAT_INTERVAL;
        } else if context.poll_deadline(Timer::Announcement, self.next_repeat) {
            self.next_repeat = context.now.monotonic + REPEAT_INTERVAL;
            let is_pending = |id: BatchId| {
                !(availability.is_settled(&id) || availability.has_weak_certificate(context, &id))
            };
            self.sent.retain(|batch| {
                (environment.close).is_readmitting(batch.kind)
                    && is_pending(batch.get_id(context.node))
            });
            let count = self.sent.len().min(ReadmittedBatch::MAX_COUNT);
            self.unsent.extend(self.sent.drain(..count));
        }
        for batches in self.unsent.chunks(ReadmittedBatch::MAX_COUNT) {
            context.broadcast(Message::Arrival(ArrivalMessage::Readmit(batches.to_vec())));
        }
        self.sent.extend(self.unsent.drain(..));
    }
}
