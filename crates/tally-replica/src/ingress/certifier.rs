//! Announces the submissions that this node publishes, and collects its peers' signatures into arrival
//! certificates for their clients (replication.md, section 2.3).

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use tally_protocol::merkle::MerkleTree;
use tally_protocol::{
    Arrival, ArrivalCertificate, ArrivalRoot, CarrierIndex, Digest, NodeId, Signature, Statement,
};

use super::Environment;
use super::queue::Admitted;
use crate::close_view::CloseView;
use crate::context::Context;
use crate::timer::Timer;
use crate::{AnnouncedBatch, Announcement, ArrivalMessage, Batch, BatchId, Message};

/// How long a batch waits for others to share its announcement, near the deadline, in a backlog and
/// otherwise. The log orders most batches within the last, and they need none.
const URGENT_INTERVAL: Duration = Duration::from_millis(50);
const BACKLOG_INTERVAL: Duration = Duration::from_millis(200);
const USUAL_INTERVAL: Duration = Duration::from_millis(500);
/// A client that waits has got its certificate long before this age.
const RETENTION_PERIOD: Duration = Duration::from_secs(60);
/// The most certificates of a carrier's other submissions in one answer.
const MAX_FURTHER_COUNT: usize = 64;

struct PublishedBatch {
    id: BatchId,
    published_at: Duration,
    announced: AnnouncedBatch,
    /// The carrier of each submission.
    carriers: Vec<CarrierIndex>,
}

struct AnnouncedRoot {
    statement: ArrivalRoot,
    announced_at: Duration,
    arrivals: Vec<Arrival>,
    carriers: Vec<CarrierIndex>,
    tree: MerkleTree,
    /// At most a quorum of valid signatures.
    signatures: Vec<(NodeId, Signature)>,
}

#[derive(Default)]
pub(super) struct ArrivalCertifier {
    unannounced: VecDeque<PublishedBatch>,
    roots: BTreeMap<Digest, AnnouncedRoot>,
    /// The keys of `roots`, oldest first.
    root_order: VecDeque<Digest>,
    /// The root and the leaf's index of each announced submission.
    leaves: HashMap<Digest, (Digest, u32)>,
    /// Each carrier's submissions whose quorum no answer has reported, oldest first.
    unreported: HashMap<CarrierIndex, VecDeque<Digest>>,
    /// The submissions that have reached a quorum since the last [`Self::take_certified`].
    certified: Vec<Digest>,
}

impl ArrivalCertifier {
    /// Notes that this node has published `batch`, whose submissions are among those of `group`.
    pub fn add_batch(&mut self, context: &Context, batch: &Batch, group: &[Admitted]) {
        let mut group = group.iter();
        let carriers = batch.submissions().iter().filter_map(|submission| {
            let entry = group.find(|entry| entry.submission.header() == submission.header());
            Some(entry?.carrier)
        });
        self.unannounced.push_back(PublishedBatch {
            id: batch.id(),
            published_at: context.now.monotonic,
            announced: AnnouncedBatch::new(batch),
            carriers: carriers.collect(),
        });
    }

    /// Announces the published batches that are due. `has_delay` is whether this node's receipts are slow.
    pub fn announce_batches(&mut self, environment: &mut Environment, has_delay: bool) {
        let Environment {
            context,
            mempool,
            close,
            ..
        } = environment;
        self.remove_old_roots(context.now.monotonic);
        let is_needless = |batch: &mut PublishedBatch| {
            close.now >= close.expiry
                || batch.id.kind != close.kind
                || !(close.requires_pacing() || has_delay)
                    && mempool.availability.is_settled(&batch.id)
        };
        loop {
            while self.unannounced.pop_front_if(is_needless).is_some() {}
            let (Some(first), Some(kind)) = (self.unannounced.front(), close.kind) else {
                return;
            };
            let interval = match close.requires_pacing() {
                // A peer that gets the acknowledgement must know which submissions it awaits.
                true if mempool.is_synced(context, &first.id) => Duration::ZERO,
                true => URGENT_INTERVAL,
                false if has_delay => BACKLOG_INTERVAL,
                false => USUAL_INTERVAL,
            };
            if !context.poll_deadline(Timer::Announcement, first.published_at + interval) {
                return;
            }
            let (mut batches, mut carriers) = (Vec::new(), Vec::new());
            while let Some(batch) = self.unannounced.pop_front_if(|batch| {
                carriers.len() + batch.carriers.len() <= ArrivalRoot::MAX_LEAF_COUNT
            }) {
                batches.push(batch.announced);
                carriers.extend(batch.carriers);
            }
            self.send_announcement(context, close, Announcement { kind, batches }, carriers);
        }
    }

    fn send_announcement(
        &mut self,
        context: &mut Context,
        view: &CloseView,
        announcement: Announcement,
        carriers: Vec<CarrierIndex>,
    ) {
        let Some((statement, arrivals, tree)) =
            announcement.build_root(context.round, context.node, view.readmission_period)
        else {
            return;
        };
        let key = statement.root;
        let leaves = arrivals.iter().zip(0..);
        (self.leaves).extend(leaves.map(|(arrival, index)| (arrival.submission, (key, index))));
        let root = AnnouncedRoot {
            statement,
            announced_at: context.now.monotonic,
            arrivals,
            carriers,
            tree,
            signatures: vec![(context.node, context.sign(statement).signature)],
        };
        if self.roots.insert(key, root).is_none() {
            self.root_order.push_back(key);
        }
        context.broadcast(Message::Arrival(ArrivalMessage::Announce(announcement)));
    }

    fn remove_old_roots(&mut self, now: Duration) {
        while let Some(key) = (self.root_order)
            .pop_front_if(|key| self.roots[key].announced_at + RETENTION_PERIOD <= now)
            && let Some(root) = self.roots.remove(&key)
        {
            for (arrival, carrier) in root.arrivals.iter().zip(&root.carriers) {
                self.leaves.remove(&arrival.submission);
                if let Some(mut ids) = self.unreported.remove(carrier) {
                    while (ids.pop_front_if(|id| !self.leaves.contains_key(id))).is_some() {}
                    self.unreported
                        .extend((!ids.is_empty()).then_some((*carrier, ids)));
                }
            }
        }
    }

    /// Takes the `signature` of `peer` on the statement with the Merkle root `key`.
    pub fn handle_signature(
        &mut self,
        context: &Context,
        peer: NodeId,
        key: &Digest,
        signature: Signature,
    ) {
        let committee = context.committee();
        let Some(root) = self.roots.get_mut(key).filter(|root| {
            root.signatures.len() < committee.threshold()
                && root.signatures.iter().all(|(node, _)| *node != peer)
                && (committee.verify(peer, &root.statement.get_digest(committee), &signature))
                    .is_ok()
        }) else {
            return;
        };
        root.signatures.push((peer, signature));
        if root.signatures.len() == committee.threshold() {
            for (arrival, carrier) in root.arrivals.iter().zip(&root.carriers) {
                self.certified.push(arrival.submission);
                (self.unreported.entry(*carrier).or_default()).push_back(arrival.submission);
            }
        }
    }

    /// Returns the submissions whose certificates have reached a quorum since the last call.
    pub fn take_certified(&mut self) -> Vec<Digest> {
        std::mem::take(&mut self.certified)
    }

    fn get_certificate(&self, context: &Context, id: &Digest) -> Option<ArrivalCertificate> {
        let (key, index) = *self.leaves.get(id)?;
        let root = self.roots.get(&key)?;
        (root.signatures.len() >= context.committee().weak_quorum()).then(|| ArrivalCertificate {
            arrival: root.arrivals[index as usize],
            index,
            path: root.tree.get_path(index),
            statement: root.statement,
            signatures: root.signatures.clone(),
        })
    }

    /// Returns the certificate of submission `id`, and then the newest unreported ones of its carrier.
    /// The submissions that precede the last of a request get no answer of their own.
    pub fn take_certificates(&mut self, context: &Context, id: &Digest) -> Vec<ArrivalCertificate> {
        let carrier = (self.leaves.get(id))
            .and_then(|(key, index)| self.roots.get(key)?.carriers.get(*index as usize));
        let unreported = carrier.and_then(|carrier| self.unreported.get_mut(carrier));
        let further = unreported.map_or_else(VecDeque::new, |ids| {
            ids.split_off(ids.len().saturating_sub(MAX_FURTHER_COUNT))
        });
        (std::iter::once(id).chain(further.iter().filter(|other| *other != id)))
            .filter_map(|id| self.get_certificate(context, id))
            .collect()
    }
}
