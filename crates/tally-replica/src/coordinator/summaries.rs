//! Gets the certified summary of every shard to this coordinator (replication.md, section 5.6).
//!
//! The firm's own replica normally delivers it. If that is down or lags, the coordinator asks the other
//! coordinators, and downloads the parts from several of them at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tally_protocol::{Certificate, Digest, ItemKind, NodeId, NodeSet, ShardIndex, VerifiedRound};

use crate::context::Context;
use crate::report::SummaryReport;
use crate::summary::HEAD_PART_COUNT;
use crate::timer::Timer;
use crate::{Message, Summary, SummaryId, SummaryStatement};

/// How long after the close of a set a coordinator waits for its firm's running replica.
const OWN_REPLICA_TIMEOUT: Duration = Duration::from_millis(750);
/// The interval between two requests for a summary's index.
const INDEX_REQUEST_INTERVAL: Duration = Duration::from_secs(1);
/// The timeout of a request for a part. It doubles with each one that the peer has missed. A peer is sent
/// the same part at most this often.
const PART_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT_DOUBLINGS: u32 = 5;
/// The most parts that are requested at a time, each from another peer.
const MAX_REQUEST_COUNT: usize = 8;

/// A job's result: a downloaded part, and its digest.
pub(crate) struct HashedPart {
    id: SummaryId,
    index: usize,
    peer: NodeId,
    bytes: Bytes,
    digest: Digest,
}

struct DownloadPart {
    digest: Digest,
    bytes: Option<Bytes>,
    /// The peers whose reply is still accepted, even after its timeout.
    asked: NodeSet,
}

#[derive(Default)]
struct Entry {
    /// It is verified.
    certificate: Option<Arc<Certificate<SummaryStatement>>>,
    /// The summary that `certificate` certifies.
    summary: Option<Arc<Summary>>,
    /// The parts of that summary, while it is downloaded.
    parts: Option<Vec<DownloadPart>>,
    /// The peers that have offered it.
    holders: NodeSet,
    /// The peers that have asked for its index, and have had no reply.
    waiting: NodeSet,
    /// When the coordinator began to need it.
    needed_since: Option<Duration>,
    next_index_request: Duration,
}

struct PartRequest {
    id: SummaryId,
    index: usize,
    timeout_at: Duration,
}

#[derive(Default)]
pub(super) struct SummaryExchange {
    entries: BTreeMap<SummaryId, Entry>,
    /// The pending request to each peer.
    requests: BTreeMap<NodeId, PartRequest>,
    /// The number of each peer's requests that have timed out.
    timeout_counts: BTreeMap<NodeId, u32>,
    /// The peers that have sent a wrong part.
    pub faulty_nodes: NodeSet,
    /// When each part was last sent to each peer.
    sent_at: BTreeMap<(NodeId, SummaryId, u32), Duration>,
}

impl Entry {
    /// Keeps `certificate` if it is the first valid one for `id`.
    fn add_certificate(
        &mut self,
        round: &VerifiedRound,
        id: SummaryId,
        certificate: &Arc<Certificate<SummaryStatement>>,
    ) {
        let statement = &certificate.statement;
        if self.certificate.is_none()
            && (statement.round, statement.kind) == (round.id(), id.kind)
            && (certificate.verify(round.get_shard_committee(id.shard))).is_ok()
        {
            self.certificate = Some(certificate.clone());
        }
    }

    fn is_certified(&self, digest: Digest) -> bool {
        (self.certificate.as_ref())
            .is_some_and(|certificate| certificate.statement.digest == digest)
    }

    /// Completes the download if no part is missing.
    fn assemble_summary(&mut self, id: SummaryId) {
        let is_complete =
            |parts: &mut Vec<DownloadPart>| parts.iter().all(|part| part.bytes.is_some());
        if let Some(parts) = self.parts.take_if(is_complete) {
            let (parts, digests) = (parts.into_iter())
                .filter_map(|part| Some((part.bytes?, part.digest)))
                .unzip();
            self.summary = Some(Arc::new(Summary::from_parts(id.kind, parts, digests)));
        }
    }
}

impl SummaryExchange {
    /// Returns the summary `id` once a quorum of its shard's replicas has signed it.
    pub fn get_summary(&self, id: SummaryId) -> Option<&Arc<Summary>> {
        self.entries.get(&id)?.summary.as_ref()
    }

    /// Returns the head of the summary of the bids of `shard`, while only later parts are being downloaded.
    pub fn get_head(&self, shard: ShardIndex) -> Option<Arc<Summary>> {
        let kind = ItemKind::Bid;
        let parts = self
            .entries
            .get(&SummaryId { shard, kind })?
            .parts
            .as_ref()?;
        let head = parts.get(..HEAD_PART_COUNT)?.iter();
        let head: Option<_> = head
            .map(|part| Some((part.bytes.clone()?, part.digest)))
            .collect();
        head.map(|(parts, digests)| Arc::new(Summary::from_parts(kind, parts, digests)))
    }

    /// Takes what the firm's own replica has of the summary `id`.
    pub fn add_report(&mut self, round: &VerifiedRound, id: SummaryId, report: &SummaryReport) {
        let entry = self.entries.entry(id).or_default();
        if let Some(certificate) = &report.certificate.0 {
            entry.add_certificate(round, id, certificate);
        }
        if let Some(summary) = &report.summary.0
            && entry.summary.is_none()
            && entry.is_certified(summary.digest())
        {
            (entry.summary, entry.parts) = (Some(summary.clone()), None);
        }
    }

    /// Handles `message`, or returns it if it is not about the summaries of `round`.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        round: &VerifiedRound,
        peer: NodeId,
        message: Message,
    ) -> Option<Message> {
        let is_valid = |id: SummaryId| id.shard.0 < round.shard_count().get();
        match message {
            Message::GetSummaryIndex(id) if is_valid(id) => {
                self.entries.entry(id).or_default().waiting.insert(peer);
            }
            Message::SummaryIndex {
                id,
                certificate,
                part_digests,
            } if is_valid(id) && part_digests.len() <= Summary::MAX_PART_COUNT => {
                self.handle_index(round, peer, id, &certificate, part_digests)
            }
            Message::GetSummaryPart { id, index } => self.send_part(context, peer, id, index),
            Message::SummaryPart { id, index, bytes } => {
                self.handle_part(context, peer, id, index as usize, bytes)
            }
            message => return Some(message),
        }
        None
    }

    fn handle_index(
        &mut self,
        round: &VerifiedRound,
        peer: NodeId,
        id: SummaryId,
        certificate: &Arc<Certificate<SummaryStatement>>,
        part_digests: Vec<Digest>,
    ) {
        let entry = self.entries.entry(id).or_default();
        if entry.summary.is_some() || entry.needed_since.is_none() {
            return;
        }
        entry.add_certificate(round, id, certificate);
        if entry.is_certified(Summary::compute_digest(id.kind, &part_digests)) {
            entry.holders.insert(peer);
            let create_part = |digest| DownloadPart {
                digest,
                bytes: None,
                asked: NodeSet::default(),
            };
            (entry.parts)
                .get_or_insert_with(|| part_digests.into_iter().map(create_part).collect());
            entry.assemble_summary(id);
        }
    }

    fn send_part(&mut self, context: &mut Context, peer: NodeId, id: SummaryId, index: u32) {
        let (now, key) = (context.now.monotonic, (peer, id, index));
        let part = (self.get_summary(id)).and_then(|summary| summary.parts().get(index as usize));
        if let Some(bytes) = part.cloned()
            && (self.sent_at.get(&key)).is_none_or(|time| now >= *time + PART_TIMEOUT)
        {
            self.sent_at.insert(key, now);
            context.send(peer, Message::SummaryPart { id, index, bytes });
        }
    }

    fn find_part(&mut self, id: SummaryId, index: usize) -> Option<&mut DownloadPart> {
        self.entries.get_mut(&id)?.parts.as_mut()?.get_mut(index)
    }

    fn handle_part(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        id: SummaryId,
        index: usize,
        bytes: Bytes,
    ) {
        if let Some(part) = self.find_part(id, index)
            && part.bytes.is_none()
            && part.asked.contains(peer)
        {
            part.asked.remove(peer);
            context.run_job("hash_summary_part", move |_, _| HashedPart {
                id,
                index,
                peer,
                digest: Summary::hash_part(&bytes),
                bytes,
            });
        }
    }

    pub fn handle_hashed_part(&mut self, hashed: HashedPart) {
        let (id, index) = (hashed.id, hashed.index);
        let Some(part) = self.find_part(id, index) else {
            return;
        };
        if part.digest == hashed.digest {
            part.bytes = Some(hashed.bytes);
            self.entries.entry(id).or_default().assemble_summary(id);
        } else {
            tracing::warn!(peer = %hashed.peer, ?id, index, "a part of a summary has the wrong digest");
            self.faulty_nodes.insert(hashed.peer);
        }
    }

    /// Asks the `live` peers for the summary `id` of a closed set, unless the coordinator has it. It first
    /// waits for the firm's own replica, if that `is_replica_running`.
    pub fn request_summary(
        &mut self,
        context: &mut Context,
        live: NodeSet,
        id: SummaryId,
        is_replica_running: bool,
    ) {
        let entry = self.entries.entry(id).or_default();
        let needed_since = *entry.needed_since.get_or_insert(context.now.monotonic);
        let due_at = match is_replica_running {
            true => (entry.next_index_request).max(needed_since + OWN_REPLICA_TIMEOUT),
            false => entry.next_index_request,
        };
        if entry.summary.is_none() && context.poll_deadline(Timer::SummaryRequest, due_at) {
            entry.next_index_request =
                context.schedule(Timer::SummaryRequest, INDEX_REQUEST_INTERVAL);
            context.send(live.difference(entry.holders), Message::GetSummaryIndex(id));
        }
    }

    /// Answers the requests for indices that can be answered, and requests missing parts of `live` peers.
    pub fn exchange_parts(&mut self, context: &mut Context, live: NodeSet) {
        self.expire_requests(context);
        for (&id, entry) in &mut self.entries {
            if let (Some(summary), Some(certificate)) = (&entry.summary, &entry.certificate)
                && !entry.waiting.is_empty()
            {
                let message = Message::SummaryIndex {
                    id,
                    certificate: certificate.clone(),
                    part_digests: summary.part_digests().to_vec(),
                };
                context.send(std::mem::take(&mut entry.waiting), message);
            }
            let holders = (entry.holders.intersection(live)).difference(self.faulty_nodes);
            for (index, part) in entry.parts.iter_mut().flatten().enumerate() {
                let is_pending = |request: &PartRequest| (request.id, request.index) == (id, index);
                if part.bytes.is_some() || self.requests.values().any(is_pending) {
                    continue;
                }
                let count_timeouts = |peer| self.timeout_counts.get(&peer).copied().unwrap_or(0);
                // Each coordinator starts with the peers after itself, which spreads the load.
                let peer = (holders.iter())
                    .filter(|peer| !self.requests.contains_key(peer))
                    .min_by_key(|peer| (count_timeouts(*peer), *peer < context.node));
                let Some(peer) = peer.filter(|_| self.requests.len() < MAX_REQUEST_COUNT) else {
                    break;
                };
                let timeout = PART_TIMEOUT * (1 << count_timeouts(peer).min(MAX_TIMEOUT_DOUBLINGS));
                let request = PartRequest {
                    id,
                    index,
                    timeout_at: context.schedule(Timer::SummaryRequest, timeout),
                };
                self.requests.insert(peer, request);
                part.asked.insert(peer);
                let index = index as u32;
                context.send(peer, Message::GetSummaryPart { id, index });
            }
        }
    }

    /// Removes the requests that are fulfilled, have timed out, or are to a faulty peer.
    fn expire_requests(&mut self, context: &mut Context) {
        for (peer, request) in std::mem::take(&mut self.requests) {
            let part = self.find_part(request.id, request.index);
            if part.is_none_or(|part| part.bytes.is_some()) || self.faulty_nodes.contains(peer) {
                continue;
            }
            match context.poll_deadline(Timer::SummaryRequest, request.timeout_at) {
                true => *self.timeout_counts.entry(peer).or_default() += 1,
                false => _ = self.requests.insert(peer, request),
            }
        }
    }
}
