//! Keeps this node's records in memory until the log has ordered them.
//!
//! A part publishes each record once. If the disk then damages the only copy, the round could wait
//! indefinitely for a seal or a statement that its author believes to be in transit.
//!
//! A manifest can take seconds to reach every peer. Its author's acknowledgement would arrive first, and
//! each peer would request a second copy. So the author acknowledges it only once a peer has.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{Motion, Record, RecordBody, Signed};

use crate::context::Context;
use crate::mempool::Mempool;
use crate::timer::Timer;
use crate::{Batch, BatchId, Message};

/// A manifest with fewer carriers than this is at most about 1 MB, and is published like any record.
const MIN_LARGE_ROSTER: usize = 20_000;
/// After this time without an acknowledgement, the push of a large manifest counts as lost.
const PUSH_TIMEOUT: Duration = Duration::from_secs(8);

fn is_large(body: &RecordBody) -> bool {
    matches!(body, RecordBody::Propose(signed)
        if matches!(&signed.proposal.motion, Motion::Open(manifest) if manifest.carriers.len() >= MIN_LARGE_ROSTER))
}

#[derive(Default)]
pub(crate) struct Outbox {
    records: BTreeMap<BatchId, Arc<Signed<Record>>>,
    /// The latest large record that is pushed and not acknowledged by this node, and the push's timeout.
    pushed: Option<(BatchId, Duration)>,
}

impl Outbox {
    /// Takes any synced record.
    pub fn add_record(&mut self, context: &Context, id: BatchId, record: &Arc<Signed<Record>>) {
        if record.signer == context.node {
            self.records.insert(id, record.clone());
        }
    }

    /// Pushes a `batch` that this run has just synced, if it is a large record of this node.
    pub fn push_large_record(
        &mut self,
        context: &mut Context,
        mempool: &Mempool,
        batch: &Arc<Batch>,
    ) {
        if let Some(record) = batch.record()
            && record.signer == context.node
            && is_large(&record.statement.body)
            && !mempool.availability.is_settled(&batch.id())
        {
            self.pushed = Some((batch.id(), context.now.monotonic + PUSH_TIMEOUT));
            // A node that has lost its disk fetches its own records from those that hold them.
            if (mempool.availability.get_acknowledgers(&batch.id())).is_empty() {
                context.broadcast(Message::Batch(batch.clone()));
            }
        }
    }

    /// Publishes the records of this poll.
    pub fn publish_records(&mut self, context: &mut Context, mempool: &mut Mempool) {
        self.restore_records(context, mempool);
        for body in context.take_records() {
            match is_large(&body) {
                true => mempool.store_record(context, body),
                false => mempool.publish_record(context, body),
            }
        }
        if let Some((id, timeout_at)) = self.pushed
            && (!mempool.availability.get_acknowledgers(&id).is_empty()
                || context.poll_deadline(Timer::Acknowledgement, timeout_at))
        {
            self.pushed = None;
            mempool.announce_records(context);
        }
    }

    /// Publishes again each unordered record that the disk has lost. It keeps its id, since
    /// signatures are deterministic.
    fn restore_records(&mut self, context: &mut Context, mempool: &mut Mempool) {
        (self.records).retain(|id, _| !mempool.availability.is_settled(id));
        let is_lost = |id: &BatchId, _: &mut _| !mempool.contains(id);
        for (_, record) in Vec::from_iter(self.records.extract_if(.., is_lost)) {
            mempool.publish_record(context, record.statement.body.clone());
        }
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::{Carrier, Manifest, Proposal, PublicKey, SignedProposal};

    use super::*;
    use crate::harness::{Harness, ROUND, create_digest, derive_key};

    /// Returns a node that has relayed a large manifest a second ago, and the id of that record.
    fn relay_large_manifest() -> (Harness, BatchId) {
        let (mut node, _) = Harness::start_voting();
        let create_carrier = |index| Carrier {
            id: String::new(),
            public_key: PublicKey(create_digest(index).0),
        };
        let manifest = Manifest {
            carriers: (0..MIN_LARGE_ROSTER as u32).map(create_carrier).collect(),
            ..Manifest::default()
        };
        let (round, motion) = (ROUND, Motion::Open(Arc::new(manifest)));
        let signed =
            SignedProposal::new(&node.committee, &derive_key(0), Proposal { round, motion });
        node.sent.clear();
        node.replica.propose(signed).unwrap();
        node.poll();
        node.advance_time(1_000);
        let pushed = node.sent.iter().filter_map(|message| match message {
            Message::Batch(batch) if is_large(&batch.record()?.statement.body) => Some(batch.id()),
            _ => None,
        });
        let [id] = Vec::from_iter(pushed)[..] else {
            panic!("expected one push of the manifest");
        };
        (node, id)
    }

    fn has_acknowledged(node: &Harness, id: BatchId) -> bool {
        node.sent.iter().any(|message| {
            matches!(message, Message::Acknowledge(signed) if signed.statement.batches.contains(&id))
        })
    }

    #[test]
    fn large_manifest_is_acknowledged_only_after_a_peer_has_it() {
        let (mut node, id) = relay_large_manifest();
        assert!(!has_acknowledged(&node, id));
        node.acknowledge(2..=2, id);
        node.advance_time(100);
        assert!(has_acknowledged(&node, id));
    }

    #[test]
    fn large_manifest_is_acknowledged_once_its_push_has_timed_out() {
        let (mut node, id) = relay_large_manifest();
        node.advance_time(PUSH_TIMEOUT.as_millis() as u64);
        node.advance_time(100);
        assert!(has_acknowledged(&node, id));
    }
}
