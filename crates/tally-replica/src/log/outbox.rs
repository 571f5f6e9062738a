//! Keeps this node's records in memory until the log has ordered them.
//!
//! A part publishes each record once. If the disk then damages the only copy, the round could wait
//! indefinitely for a seal or a statement that its author believes to be in transit.
//!
//! A copy of a large manifest for every peer would fill its author's link for seconds, so a few peers
//! forward it to the others. A sender's acknowledgement would arrive before the copies, and each peer would
//! request a second one. So a sender acknowledges it only once a peer has, and at first no holder serves it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{Committee, Motion, NodeId, NodeSet, Record, RecordBody, Signed};

use crate::context::Context;
use crate::mempool::Mempool;
use crate::timer::Timer;
use crate::{Batch, BatchId, Message};

/// A manifest with fewer carriers than this is at most about 1 MB, and is published like any record.
const MIN_LARGE_ROSTER: usize = 20_000;
/// After this time without an acknowledgement, the push of a large manifest counts as lost.
const PUSH_TIMEOUT: Duration = Duration::from_secs(8);
/// A node serves a large manifest only this long after it got it. Until then the requester's copy is
/// probably in transit, and a second one would delay the dealings on its link (`journal/opening.md`).
const TRANSIT_TIME: Duration = Duration::from_millis(2_500);

fn is_large(body: &RecordBody) -> bool {
    matches!(body, RecordBody::Propose(signed)
        if matches!(&signed.proposal.motion, Motion::Open(manifest) if manifest.carriers.len() >= MIN_LARGE_ROSTER))
}

/// Returns the nodes to which `node` forwards a large record of `author`. Counted from the author, the
/// first √n nodes share the others, so that both hops take equally long.
fn list_children(committee: &Committee, author: NodeId, node: NodeId) -> NodeSet {
    let nodes = committee.nodes().iter();
    let (later, earlier) =
        (nodes.filter(|other| *other != author)).partition::<Vec<_>, _>(|other| *other > author);
    let peers = [later, earlier].concat();
    let (forwarders, others) = peers.split_at(peers.len().isqrt());
    let Some(index) = forwarders.iter().position(|forwarder| *forwarder == node) else {
        return NodeSet::default();
    };
    (others.iter().skip(index).step_by(forwarders.len()))
        .copied()
        .collect()
}

/// A job's result: a large record of this node.
pub(crate) struct EncodedRecord(pub Batch);

/// Signs and encodes `body` in a job, since that takes up to 0.2 s for 400,000 carriers.
fn encode_record(context: &mut Context, body: RecordBody) {
    let (committee, identity) = (context.committee().clone(), context.config.identity.clone());
    let (node, round) = (context.node, context.round);
    context.run_secret_job("encode_record", move |_, _| {
        let record = Signed::new(&committee, node, &identity, Record { round, body });
        EncodedRecord(Batch::from_record(record))
    });
}

#[derive(Default)]
pub(crate) struct Outbox {
    records: BTreeMap<BatchId, Arc<Signed<Record>>>,
    /// The large records that are pushed and not acknowledged by this node, with the pushes' timeouts.
    pushed: BTreeMap<BatchId, Duration>,
    /// The last large record that this run has pushed or received, and the end of its [`TRANSIT_TIME`].
    in_transit: Option<(BatchId, Duration)>,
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
        live_peers: NodeSet,
        batch: &Arc<Batch>,
    ) {
        if let Some(record) = batch.record()
            && record.signer == context.node
            && is_large(&record.statement.body)
            && !mempool.availability.is_settled(&batch.id())
        {
            (self.pushed).insert(batch.id(), context.now.monotonic + PUSH_TIMEOUT);
            // A node that has lost its disk fetches its own records from those that hold them.
            if (mempool.availability.get_acknowledgers(&batch.id())).is_empty() {
                let list_children = |peer| list_children(context.committee(), context.node, peer);
                let served = live_peers
                    .iter()
                    .flat_map(|peer| list_children(peer).iter());
                let recipients = context.peers().difference(served.collect());
                context.send(recipients, Message::Batch(batch.clone()));
                self.in_transit = Some((batch.id(), context.now.monotonic + TRANSIT_TIME));
            }
        }
    }

    /// Forwards a `batch` from `sender` that has just been stored, if it is a large record of that node.
    pub fn forward_large_record(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        sender: NodeId,
        batch: Arc<Batch>,
    ) {
        if !(batch.record()).is_some_and(|record| is_large(&record.statement.body))
            || mempool.availability.is_settled(&batch.id())
        {
            return;
        }
        self.in_transit = Some((batch.id(), context.now.monotonic + TRANSIT_TIME));
        if batch.origin() == Some(sender)
            && let children = list_children(context.committee(), sender, context.node)
            && let children =
                children.difference(mempool.availability.get_acknowledgers(&batch.id()))
            && !children.is_empty()
        {
            mempool.withhold_acknowledgement(batch.id());
            (self.pushed).insert(batch.id(), context.now.monotonic + PUSH_TIMEOUT);
            context.send(children, Message::Batch(batch));
        }
    }

    /// Removes a record that is in transit from the `ids` that `peer` requests, and answers it as missing.
    pub fn decline_request(&self, context: &mut Context, peer: NodeId, ids: &mut Vec<BatchId>) {
        if let Some((id, end)) = self.in_transit
            && context.now.monotonic < end
            && ids.extract_if(.., |other| *other == id).count() > 0
        {
            context.send(peer, Message::Missing(vec![id]));
        }
    }

    /// Publishes the records of this poll.
    pub fn publish_records(&mut self, context: &mut Context, mempool: &mut Mempool) {
        self.restore_records(context, mempool);
        for body in context.take_records() {
            match is_large(&body) {
                true => encode_record(context, body),
                false => mempool.publish_record(context, body),
            }
        }
        self.pushed.retain(|id, timeout_at| {
            let is_due = !mempool.availability.get_acknowledgers(id).is_empty()
                || context.poll_deadline(Timer::Acknowledgement, *timeout_at);
            if is_due {
                mempool.announce_record(context, *id);
            }
            !is_due
        });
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

    fn create_large_proposal(node: &Harness) -> SignedProposal {
        let create_carrier = |index| Carrier {
            id: String::new(),
            public_key: PublicKey(create_digest(index).0),
        };
        let manifest = Manifest {
            carriers: (0..MIN_LARGE_ROSTER as u32).map(create_carrier).collect(),
            ..Manifest::default()
        };
        let (round, motion) = (ROUND, Motion::Open(Arc::new(manifest)));
        SignedProposal::new(&node.committee, &derive_key(0), Proposal { round, motion })
    }

    fn list_large_pushes(node: &Harness) -> Vec<BatchId> {
        let pushed = node.sent.iter().filter_map(|message| match message {
            Message::Batch(batch) if is_large(&batch.record()?.statement.body) => Some(batch.id()),
            _ => None,
        });
        pushed.collect()
    }

    /// Returns a node that has relayed a large manifest a second ago, and the id of that record.
    fn relay_large_manifest() -> (Harness, BatchId) {
        let (mut node, _) = Harness::start_voting();
        let signed = create_large_proposal(&node);
        node.sent.clear();
        node.replica.propose(signed).unwrap();
        node.poll();
        while let Some(job) = node.jobs.pop() {
            let output = job.run(&(), &mut *node.replica.context.rng);
            (node.replica).handle_event(node.now, crate::Event::JobDone(output));
        }
        node.poll();
        node.advance_time(1_000);
        let [id] = list_large_pushes(&node)[..] else {
            panic!("expected one push of the manifest");
        };
        (node, id)
    }

    #[test]
    fn every_peer_gets_one_copy_and_no_node_sends_more_than_four() {
        let committee = Harness::start_voting().0.committee;
        for author in committee.nodes().iter() {
            let lists =
                (committee.nodes().iter()).map(|node| list_children(&committee, author, node));
            let lists = Vec::from_iter(lists.filter(|children| !children.is_empty()));
            assert_eq!(Vec::from_iter(lists.iter().map(|list| list.len())), [4; 4]);
            let served = lists.into_iter().fold(NodeSet::default(), NodeSet::union);
            assert!(served.len() == 16 && !served.contains(author));
            let list_own = |node| list_children(&committee, author, node);
            assert!(served.iter().all(|node| list_own(node).is_empty()));
        }
    }

    #[test]
    fn only_a_forwarder_passes_on_the_authors_copy_and_delays_its_acknowledgement() {
        for (author, sender, is_forwarded) in [(21, 21, true), (21, 5, false), (2, 2, false)] {
            let (mut node, _) = Harness::start_voting();
            let (round, body) = (ROUND, RecordBody::Propose(create_large_proposal(&node)));
            let batch = Arc::new(Batch::from_record(
                node.sign(author, Record { round, body }),
            ));
            for _ in 0..2 {
                node.receive(sender, Message::Batch(batch.clone()));
                node.advance_time(200);
            }
            assert_eq!(list_large_pushes(&node).len(), usize::from(is_forwarded));
            assert_eq!(has_acknowledged(&node, batch.id()), !is_forwarded);
            node.acknowledge(6..=6, batch.id());
            node.advance_time(200);
            assert!(has_acknowledged(&node, batch.id()));
        }
    }

    fn has_acknowledged(node: &Harness, id: BatchId) -> bool {
        node.sent.iter().any(|message| {
            matches!(message, Message::Acknowledge(signed) if signed.statement.batches.contains(&id))
        })
    }

    #[test]
    fn late_forwarder_still_serves_its_children() {
        let (mut node, _) = Harness::start_voting();
        let (round, body) = (ROUND, RecordBody::Propose(create_large_proposal(&node)));
        let batch = Arc::new(Batch::from_record(node.sign(21, Record { round, body })));
        node.acknowledge(6..=8, batch.id());
        node.receive(21, Message::Batch(batch));
        assert_eq!(list_large_pushes(&node).len(), 1);
    }

    #[test]
    fn large_manifest_is_served_only_after_its_transit_time() {
        let (mut receiver, _) = Harness::start_voting();
        let (round, body) = (ROUND, RecordBody::Propose(create_large_proposal(&receiver)));
        let batch = Batch::from_record(receiver.sign(2, Record { round, body }));
        let received_id = batch.id();
        receiver.receive(3, Message::Batch(batch.into()));
        for (mut node, id) in [relay_large_manifest(), (receiver, received_id)] {
            for is_declined in [true, false] {
                node.sent.clear();
                let (ids, with_hints) = (vec![id], false);
                node.receive(9, Message::Fetch { ids, with_hints });
                node.poll();
                let is_missing =
                    |message: &_| matches!(message, Message::Missing(ids) if *ids == [id]);
                assert_eq!(node.sent.iter().any(is_missing), is_declined);
                node.advance_time(TRANSIT_TIME.as_millis() as u64);
            }
        }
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
