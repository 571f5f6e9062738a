//! Requests the batches that this node lacks, each from one holder at a time, within the
//! [windows](super::window) of the node and of that holder (replication.md, section 2.2).
//!
//! A missing batch waits in the queue of every peer that holds it. The batch of the lowest [`Rank`]
//! goes first, to the holder with the fewest bytes in flight. A holder with none may always get one
//! request, so slow or faulty peers cannot keep the window from the others.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use tally_protocol::{Digest, NodeId, NodeSet};

use super::latency::{Latency, Observation};
use super::queue_detector::QueueDetector;
use super::window::{Window, get_period};
use crate::context::Context;
use crate::peers::Peers;
use crate::timer::Timer;
use crate::{Batch, BatchId, Message, Offer};

/// The most ids in one request.
pub(super) const MAX_REQUEST_IDS: usize = 256;
/// Requests leave with this node's votes, or this long after the last ones. A packet costs far more than
/// its bytes.
const REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// Each peer's credit is this fraction of the window. An origin's traffic comes in bursts, and its
/// pushes stay unacknowledged during a sync.
const CREDIT_DIVISOR: usize = 8;
/// A transfer has failed after this time and four round trips.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(2);
/// A request to a peer is repeated only after this multiple of its reply time, up to the maximum.
const REPLY_TIME_FACTOR: u32 = 3;
const MAX_REPEAT_TIMEOUT: Duration = Duration::from_secs(16);
/// The requests of each peer that are remembered after their timeout, to measure late replies.
const MAX_EXPIRED_REQUESTS: usize = 64;
/// After the deadline, a node picks among this many of the first batches in a holder's queue.
const SHUFFLE_RANGE: usize = 32;

/// Returns the time after which a batch that was sent or requested counts as lost.
pub(super) fn get_transfer_timeout(peers: &Peers) -> Duration {
    TRANSFER_TIMEOUT + peers.quorum_round_trip() * 4
}

/// The order of requests. The lowest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// Whether it can wait for the workers: it is no record, and neither the log nor a client needs it.
    is_deferrable: bool,
    /// When it was announced, plus [`Offer::delay_ms`].
    time: Duration,
    id: BatchId,
}

impl Rank {
    const FIRST_DEFERRABLE: Self = Self {
        is_deferrable: true,
        time: Duration::ZERO,
        id: BatchId {
            kind: None,
            digest: Digest([0; 32]),
        },
    };
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// Until this time it may arrive unasked, or every holder has just failed.
    Waiting(Duration),
    /// It is in the queues of its holders that are not tried.
    Queued,
    Requested(NodeId),
}

struct MissingBatch {
    state: State,
    rank: Rank,
    /// The node that offered it, and the size that it named.
    offer: Option<(NodeId, usize)>,
    holders: NodeSet,
    /// The holders that are asked only after the others.
    tried: NodeSet,
    /// The holders that have said that they lack it, and when the last one did.
    lacking: NodeSet,
    lacked_at: Duration,
    /// The holders at which a request for it has ended without a reply.
    failed: NodeSet,
}

struct Request {
    id: BatchId,
    size: usize,
    sent_at: Duration,
    /// Whether the transfer timeout has passed, so that other holders are asked. The reply may still
    /// be on its way, so the peer gets no further request.
    is_overdue: bool,
}

/// What one peer is asked.
#[derive(Default)]
struct Source {
    queue: BTreeSet<Rank>,
    requests: VecDeque<Request>,
    in_flight_size: usize,
    /// The requests that ended without a reply, oldest first.
    expired_requests: VecDeque<Request>,
    /// The decayed maximum of the times from a request to its batch.
    reply_time: Duration,
    window: Window,
    /// Whether a deferrable batch goes next, because the peer has just lacked one that is not.
    prefers_deferrable: bool,
}

/// The state of this node's link, while announcements must not queue behind batches.
#[derive(Clone, Copy)]
struct Pacing {
    /// The reply to a later request may still be in the link's queue.
    latest_echo: Duration,
    has_queue: bool,
}

/// The rest of the node, as far as it decides requests.
pub(super) struct Environment<'a> {
    pub peers: &'a Peers,
    /// Whether the workers have enough to do, and whether deferrable batches wait for them.
    pub are_workers_busy: bool,
    pub may_defer: bool,
    pub requires_pacing: bool,
    /// Returns whether the node would store a batch from a peer, which may have offered it.
    pub would_store: &'a dyn Fn(&Context, &BatchId, NodeId, bool) -> bool,
}

#[derive(Default)]
pub(super) struct Fetcher {
    batches: HashMap<BatchId, MissingBatch>,
    waiting: BTreeSet<(Duration, BatchId)>,
    /// When each batch that is queued at only some of its holders is queued at all of them. A faulty
    /// holder could otherwise keep it behind ids that it never delivers.
    exclusion_ends: BTreeSet<(Duration, BatchId)>,
    sources: BTreeMap<NodeId, Source>,
    /// The peers that were live at the last poll.
    live: NodeSet,
    /// The peers that have let a request time out, and have sent no batch or denial since.
    unresponsive: NodeSet,
    /// Those of them at which a request has also ended.
    failed: NodeSet,
    window: Window,
    latency: Latency,
    /// The moving average of the sizes of arriving batches.
    mean_size: usize,
    next_request: Duration,
    is_link_full: bool,
    is_deferring: bool,
    /// Whether the link and the workers both have capacity, so that a second copy of a batch delays nothing.
    may_hedge: bool,
    pacing: Option<Pacing>,
    queue_detector: QueueDetector,
}

impl Fetcher {
    /// Returns the bytes that each peer may have pushed to this node and not had acknowledged. There
    /// are none while requests wait, so that those decide the order.
    pub fn get_credit(&self, peers: &Peers) -> u32 {
        let has_queue = peers.quorum_round_trip() > self.latency.get_period()
            || self.pacing.is_some_and(|pacing| pacing.has_queue);
        if self.is_link_full || self.is_deferring || has_queue {
            return 0;
        }
        let share = self.window.size() / CREDIT_DIVISOR;
        u32::try_from(share.max(self.mean_size).max(1)).unwrap_or(u32::MAX)
    }

    /// Returns whether batch `id` has been announced or required, and has not arrived.
    pub fn is_missing(&self, id: &BatchId) -> bool {
        self.batches.contains_key(id)
    }

    /// Returns the holders of the missing batch `id` that do not answer requests.
    pub fn get_unresponsive_holders(&self, id: &BatchId) -> NodeSet {
        let holders = self.batches.get(id).map(|batch| batch.holders);
        holders.unwrap_or_default().intersection(self.unresponsive)
    }

    /// Returns whether the missing batch `id` has a `live` holder that has not failed to send it.
    pub fn is_arriving(&self, id: &BatchId, live: NodeSet) -> bool {
        self.batches.get(id).is_some_and(|batch| {
            let failed = batch.failed.union(batch.lacking).union(self.failed);
            !batch
                .holders
                .intersection(live)
                .difference(failed)
                .is_empty()
        })
    }

    /// Notes that `holder` has acknowledged batch `id`. Its origin may have pushed it.
    pub fn add_holder(&mut self, context: &Context, id: BatchId, holder: NodeId) {
        let push_timeout = 2 * self.latency.get_period();
        self.insert_batch(context, id, push_timeout);
        if !self.batches[&id].holders.contains(holder) {
            self.update_batch(id, |batch| _ = batch.holders.insert(holder));
        }
    }

    /// Notes an offer of `origin`, which holds the batch. Unless it `may_be_pushed`, it is requested at once.
    pub fn handle_offer(
        &mut self,
        context: &Context,
        origin: NodeId,
        offer: &Offer,
        may_be_pushed: bool,
    ) {
        self.update_batch(offer.id, |batch| {
            if batch.offer.is_some() || !batch.holders.contains(origin) {
                return;
            }
            // A false size must not take the whole window.
            batch.offer = Some((origin, (offer.size as usize).min(2 * Batch::FULL_SIZE)));
            if batch.rank.is_deferrable {
                batch.rank.time =
                    context.now.monotonic + Duration::from_millis(offer.delay_ms.into());
            }
            if matches!(batch.state, State::Waiting(_)) && !may_be_pushed {
                batch.state = State::Waiting(context.now.monotonic);
            }
        });
    }

    /// Returns whether batch `id` waits for this node's workers.
    pub fn is_deferred(&self, id: &BatchId) -> bool {
        self.is_deferring && (self.batches.get(id)).is_some_and(|batch| batch.rank.is_deferrable)
    }

    /// Moves batch `id` ahead of those that can wait.
    pub fn prioritize_batch(&mut self, context: &Context, id: BatchId) {
        if self
            .batches
            .get(&id)
            .is_some_and(|batch| batch.rank.is_deferrable)
        {
            self.update_batch(id, |batch| {
                (batch.rank.is_deferrable, batch.rank.time) = (false, context.now.monotonic);
            });
        }
    }

    /// Fetches batch `id` from any peer, and first from those that have acknowledged it.
    pub fn require_batch(&mut self, context: &Context, id: BatchId) {
        self.insert_batch(context, id, Duration::ZERO);
        self.hedge_batch(context, id);
        let others = context.peers().difference(self.batches[&id].holders);
        if !others.is_empty() {
            self.update_batch(id, |batch| {
                (batch.holders, batch.tried) = (context.peers(), batch.tried.union(others));
                if batch.state == State::Queued {
                    batch.state = State::Waiting(context.now.monotonic);
                }
            });
        }
        self.prioritize_batch(context, id);
    }

    /// Stops waiting for the push or the reply that would bring batch `id`, once. If a weak quorum has
    /// it and the log needs it, its sender is slow, and its whole block would wait (`journal/receipt-tail.md`).
    fn hedge_batch(&mut self, context: &Context, id: BatchId) {
        let batch = &self.batches[&id];
        if self.may_hedge
            && batch.rank.is_deferrable
            && batch.holders.len() >= context.committee().weak_quorum()
        {
            self.update_batch(id, |batch| {
                if let State::Requested(peer) = batch.state {
                    batch.tried.insert(peer);
                }
                batch.state = State::Waiting(context.now.monotonic);
            });
        }
    }

    fn insert_batch(&mut self, context: &Context, id: BatchId, delay: Duration) {
        let time = context.now.monotonic;
        self.batches.entry(id).or_insert_with(|| {
            self.waiting.insert((time + delay, id));
            MissingBatch {
                state: State::Waiting(time + delay),
                rank: Rank {
                    is_deferrable: id.kind.is_some(),
                    time,
                    id,
                },
                offer: None,
                holders: NodeSet::default(),
                tried: NodeSet::default(),
                lacking: NodeSet::default(),
                lacked_at: Duration::ZERO,
                failed: NodeSet::default(),
            }
        });
    }

    /// Stops fetching batch `id`. A request for it stays in flight.
    pub fn remove_batch(&mut self, id: &BatchId) {
        self.take_batch(id);
    }

    fn take_batch(&mut self, id: &BatchId) -> Option<MissingBatch> {
        let batch = self.batches.remove(id)?;
        match batch.state {
            State::Waiting(end) => _ = self.waiting.remove(&(end, *id)),
            State::Queued => {
                for peer in batch.holders.difference(batch.tried).iter() {
                    (self.sources.entry(peer).or_default().queue).remove(&batch.get_rank(peer));
                }
            }
            State::Requested(_) => {}
        }
        Some(batch)
    }

    /// Applies `change` to batch `id` if it is missing, and keeps the queues consistent with it.
    fn update_batch(&mut self, id: BatchId, change: impl FnOnce(&mut MissingBatch)) {
        let Some(mut batch) = self.take_batch(&id) else {
            return;
        };
        change(&mut batch);
        match batch.state {
            _ if batch.holders.is_empty() => return,
            State::Waiting(end) => _ = self.waiting.insert((end, id)),
            State::Queued => {
                for peer in batch.holders.difference(batch.tried).iter() {
                    (self.sources.entry(peer).or_default().queue).insert(batch.get_rank(peer));
                }
            }
            State::Requested(_) => {}
        }
        self.batches.insert(id, batch);
    }

    /// Returns whether this node has recently requested batch `id` from `peer`.
    pub fn was_requested(&self, peer: NodeId, id: &BatchId) -> bool {
        self.sources.get(&peer).is_some_and(|source| {
            let mut requests = source.requests.iter().chain(&source.expired_requests);
            requests.any(|request| request.id == *id)
        })
    }

    /// Returns whether the window counts all of `batch` as requested from `peer`.
    pub fn is_in_window(&self, peer: NodeId, batch: &Batch) -> bool {
        let mut requests = self
            .sources
            .get(&peer)
            .into_iter()
            .flat_map(|source| &source.requests);
        requests.any(|request| request.id == batch.id() && request.size >= batch.bytes().len())
    }

    /// Counts a `batch` that `peer` has sent, and returns whether this node had requested it from a
    /// holder that did not offer it.
    pub fn handle_arrival(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        peer: NodeId,
        batch: &Batch,
    ) -> bool {
        let (now, id, size) = (context.now.monotonic, batch.id(), batch.bytes().len());
        (self.window).add_arrival(now, self.latency.get_period(), size);
        let period = get_period(peers.get_round_trip(peer).unwrap_or_default());
        let source = self.sources.entry(peer).or_default();
        source.window.add_arrival(now, period, size);
        source.measure_reply(now, &id);
        self.unresponsive.remove(peer);
        self.failed.remove(peer);
        self.mean_size = (15 * self.mean_size + size.min(2 * Batch::FULL_SIZE)) / 16;
        let offer = self.batches.get(&id).and_then(|batch| batch.offer);
        self.end_request(context, peers, peer, &id).is_some()
            && offer.is_none_or(|(origin, _)| origin != peer)
    }

    /// Notes that `peer` lacks batch `id`. In the queue of that peer it goes behind the others, which its
    /// retries would otherwise starve. If no holder is left, it does so in every queue.
    pub fn handle_missing(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        peer: NodeId,
        id: BatchId,
    ) {
        self.unresponsive.remove(peer);
        self.failed.remove(peer);
        if self.end_request(context, peers, peer, &id).is_none() {
            return;
        }
        self.sources.entry(peer).or_default().prefers_deferrable =
            (self.batches.get(&id)).is_some_and(|batch| !batch.rank.is_deferrable);
        self.update_batch(id, |batch| {
            batch.lacking.insert(peer);
            batch.lacked_at = context.now.monotonic;
            if let State::Waiting(end) = batch.state {
                batch.rank.time = end;
            }
        });
    }

    /// Ends the request to `peer` for `id`, and returns it if there was one. Unless the batch is
    /// removed, it is requested elsewhere.
    fn end_request(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        peer: NodeId,
        id: &BatchId,
    ) -> Option<Request> {
        let source = self.sources.entry(peer).or_default();
        let index = source.requests.iter().position(|request| request.id == *id);
        let request = source.requests.remove(index?)?;
        source.in_flight_size -= request.size;
        self.release_batch(context, peers, peer, *id);
        Some(request)
    }

    /// Lets other holders be asked for batch `id`, if it waits for the reply of `peer`.
    fn release_batch(&mut self, context: &mut Context, peers: &Peers, peer: NodeId, id: BatchId) {
        if (self.batches.get(&id)).is_some_and(|batch| batch.state == State::Requested(peer)) {
            self.retry_batch(context, peers, id, |batch| _ = batch.tried.insert(peer));
        }
    }

    /// Applies `exclude_holder` to batch `id`, and queues it at the others, after a pause if none is left.
    fn retry_batch(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        id: BatchId,
        exclude_holder: impl FnOnce(&mut MissingBatch),
    ) {
        let pause = self.latency.get_period();
        self.update_batch(id, |batch| {
            exclude_holder(batch);
            batch.state = match batch.has_candidate(peers) {
                true => State::Queued,
                false => State::Waiting(context.schedule(Timer::Fetch, pause)),
            };
        });
        self.limit_exclusion(context, peers, id);
    }

    fn limit_exclusion(&mut self, context: &Context, peers: &Peers, id: BatchId) {
        if (self.batches.get(&id)).is_some_and(|batch| !batch.tried.is_empty()) {
            let end = context.now.monotonic + get_transfer_timeout(peers);
            self.exclusion_ends.insert((end, id));
        }
    }

    /// Queues batch `id` at all of its holders, unless one that is not tried is live.
    fn queue_batch(&mut self, peers: &Peers, id: BatchId) {
        self.update_batch(id, |batch| {
            if !batch.has_candidate(peers) {
                batch.tried = NodeSet::default();
            }
            batch.state = State::Queued;
        });
    }

    /// Sends the requests that the windows allow.
    pub fn send_requests(&mut self, context: &mut Context, environment: &Environment) {
        let peers = environment.peers;
        self.update_windows(context, peers);
        self.expire_requests(context, peers);
        while let Some(&(end, id)) = self.waiting.first()
            && context.poll_deadline(Timer::Fetch, end)
        {
            self.queue_batch(peers, id);
            self.limit_exclusion(context, peers, id);
        }
        while let Some(&(end, id)) = self.exclusion_ends.first()
            && context.poll_deadline(Timer::Fetch, end)
        {
            self.exclusion_ends.pop_first();
            self.update_batch(id, |batch| {
                if batch.state == State::Queued {
                    batch.tried = NodeSet::default();
                }
            });
        }
        self.is_deferring = environment.are_workers_busy && environment.may_defer;
        self.pacing = environment.requires_pacing.then(|| Pacing {
            latest_echo: context.clock.get_latest_echo(),
            has_queue: self.queue_detector.detect_queue(
                context.now.monotonic,
                context.clock.get_queue_delay(peers.live()),
                get_period(peers.quorum_round_trip()),
            ),
        });
        let has_queued_batch = self.iterate_first_ranks(peers).next().is_some();
        self.is_link_full &= has_queued_batch;
        self.may_hedge = !environment.are_workers_busy && self.get_credit(peers) > 0;
        if !has_queued_batch
            || !(context.is_sending_vote()
                || context.poll_deadline(Timer::Fetch, self.next_request))
        {
            return;
        }
        let mut messages = BTreeMap::<NodeId, Vec<BatchId>>::new();
        while let Some((peer, mut id)) = self.select_request(peers) {
            if !environment.may_defer && self.batches[&id].rank.is_deferrable {
                id = self.find_unrelayed_batch(context, peer).unwrap_or(id);
            }
            let offer = self.batches[&id].offer;
            let is_offered = offer.is_some_and(|(origin, _)| origin == peer);
            if !(environment.would_store)(context, &id, peer, is_offered) {
                // The peer repeats its acknowledgement, which makes it a holder again.
                self.retry_batch(context, peers, id, |batch| batch.holders.remove(peer));
                continue;
            }
            self.update_batch(id, |batch| batch.state = State::Requested(peer));
            let size = self.estimate_size(&id);
            let (source, sent_at) = (self.sources.entry(peer).or_default(), context.now.monotonic);
            source.requests.push_back(Request {
                id,
                size,
                sent_at,
                is_overdue: false,
            });
            source.in_flight_size += size;
            source.prefers_deferrable = false;
            messages.entry(peer).or_default().push(id);
            context.schedule(Timer::Fetch, get_transfer_timeout(peers));
            self.next_request = sent_at + REQUEST_INTERVAL;
        }
        self.is_link_full =
            self.is_window_full() && self.iterate_first_ranks(peers).next().is_some();
        // Hints add 21% to the bytes, and save 30% of verification (`journal/decompression-hints.md`).
        let with_hints = environment.are_workers_busy || !self.is_link_full;
        for (peer, ids) in messages {
            for ids in ids.chunks(MAX_REQUEST_IDS).map(<[_]>::to_vec) {
                context.send(peer, Message::Fetch { ids, with_hints });
            }
        }
    }

    fn update_windows(&mut self, context: &Context, peers: &Peers) {
        let now = context.now.monotonic;
        let observation = Observation {
            now,
            round_trip: peers.quorum_round_trip(),
            sampling_time: 2 * context.limits().heartbeat_interval(),
            latest_echo: context.clock.get_latest_echo(),
            in_flight_size: self.get_in_flight_size(),
            is_window_minimal: self.window.size() <= context.peers().len() * self.mean_size,
        };
        if let Some(size) = self.latency.update_estimate(observation, &self.window) {
            let factor = size as f64 / self.window.size() as f64;
            let windows = self.sources.values_mut().map(|source| &mut source.window);
            (windows.chain([&mut self.window])).for_each(|window| window.scale_size(factor));
        }
        (self.window).advance_time(now, self.latency.get_period());
        for (peer, source) in &mut self.sources {
            if !source.queue.is_empty() || !source.requests.is_empty() {
                let period = get_period(peers.get_round_trip(*peer).unwrap_or_default());
                source.window.advance_time(now, period);
            }
        }
    }

    /// Ends the requests that have timed out, and moves on from the peers that have fallen silent.
    fn expire_requests(&mut self, context: &mut Context, peers: &Peers) {
        let (mut overdue, mut expired, mut stranded) = (vec![], vec![], vec![]);
        let timeout = get_transfer_timeout(peers);
        for (peer, source) in &mut self.sources {
            let is_live = peers.live().contains(*peer);
            let repeat_timeout =
                timeout.max(MAX_REPEAT_TIMEOUT.min(source.reply_time * REPLY_TIME_FACTOR));
            for request in &mut source.requests {
                if !is_live || context.poll_deadline(Timer::Fetch, request.sent_at + repeat_timeout)
                {
                    expired.push((*peer, request.id));
                } else if !context.poll_deadline(Timer::Fetch, request.sent_at + timeout) {
                    break;
                } else if !std::mem::replace(&mut request.is_overdue, true) {
                    overdue.push((*peer, request.id));
                }
            }
            if self.live.contains(*peer) && !is_live {
                stranded.extend(source.queue.iter().map(|rank| rank.id));
            }
        }
        self.live = peers.live();
        stranded.retain(|id| !self.batches[id].has_candidate(peers));
        (stranded.into_iter()).for_each(|id| self.queue_batch(peers, id));
        for (peer, id) in overdue {
            self.unresponsive.insert(peer);
            self.release_batch(context, peers, peer, id);
        }
        for (peer, id) in expired {
            self.unresponsive.insert(peer);
            self.failed.insert(peer);
            (self.batches.entry(id)).and_modify(|batch| _ = batch.failed.insert(peer));
            let request = self.end_request(context, peers, peer, &id);
            let requests = &mut self.sources.entry(peer).or_default().expired_requests;
            requests.extend(request);
            requests.drain(..requests.len().saturating_sub(MAX_EXPIRED_REQUESTS));
        }
    }

    /// Iterates over the live peers with a queued batch that does not wait for the workers.
    fn iterate_first_ranks(&self, peers: &Peers) -> impl Iterator<Item = (NodeId, &Source, Rank)> {
        let live = peers.live();
        self.sources.iter().filter_map(move |(peer, source)| {
            let first = source.queue.first().filter(|_| live.contains(*peer))?;
            let preferred = (source.prefers_deferrable && !self.is_deferring)
                .then(|| source.queue.range(Rank::FIRST_DEFERRABLE..).next());
            let rank = *preferred.flatten().unwrap_or(first);
            (!(rank.is_deferrable && self.is_deferring)).then_some((*peer, source, rank))
        })
    }

    /// A holder takes no more of the node's window than it has lately delivered, so requests that are
    /// never answered take none.
    fn get_in_flight_size(&self) -> usize {
        let get_size = |source: &Source| source.in_flight_size.min(source.window.size());
        self.sources.values().map(get_size).sum()
    }

    fn is_window_full(&self) -> bool {
        self.get_in_flight_size() >= self.latency.limit_window(&self.window)
    }

    fn estimate_size(&self, id: &BatchId) -> usize {
        let offer = self.batches[id].offer;
        offer.map_or(self.mean_size, |(_, size)| size).max(1 << 10)
    }

    /// Returns the size of the largest batch of submissions that pacing lets this node request now.
    fn get_paced_size(&self) -> usize {
        let Some(Pacing {
            latest_echo,
            has_queue,
        }) = self.pacing
        else {
            return usize::MAX;
        };
        let requests = self.sources.values().flat_map(|source| &source.requests);
        let recent = requests.filter(|request| request.sent_at >= latest_echo);
        match recent.map(|request| request.size).sum() {
            _ if has_queue => 0,
            0 => usize::MAX,
            size => self.window.size().saturating_sub(size),
        }
    }

    fn select_request(&self, peers: &Peers) -> Option<(NodeId, BatchId)> {
        let paced_size = self.get_paced_size();
        let is_window_full = self.is_window_full();
        let has_room = |source: &Source| {
            source.requests.front().is_none_or(|oldest| {
                !oldest.is_overdue
                    && source.in_flight_size < source.window.size()
                    && !is_window_full
            })
        };
        let candidates = (self.iterate_first_ranks(peers)).filter(|(_, source, rank)| {
            has_room(source)
                && (rank.id.kind.is_none() || self.estimate_size(&rank.id) <= paced_size)
        });
        // The digest breaks ties, so that the holders of many batches share the requests.
        let (peer, _, rank) = candidates.min_by_key(|(peer, source, rank)| {
            let tiebreak = rank.id.digest.0[usize::from(peer.0) % 32];
            (*rank, source.in_flight_size, tiebreak)
        })?;
        Some((peer, rank.id))
    }

    /// Returns one of the first batches that only `peer` holds. Each node picks another, so that the
    /// nodes relay a backlog to each other, and its origin sends about one copy.
    fn find_unrelayed_batch(&self, context: &Context, peer: NodeId) -> Option<BatchId> {
        let paced_size = self.get_paced_size();
        let is_unrelayed = |id: &BatchId| {
            let batch = &self.batches[id];
            batch.holders.intersection(self.live) == peer.into()
                && batch.lacking.is_empty()
                && self.estimate_size(id) <= paced_size
        };
        let get_priority = |id: &BatchId| {
            let (bytes, number) = (&id.digest.0, usize::from(context.node.0));
            bytes[number % 32] ^ bytes[(number + 1 + number / 32) % 32]
        };
        let ranks = self.sources[&peer].queue.range(Rank::FIRST_DEFERRABLE..);
        let ids = ranks.take(SHUFFLE_RANGE).map(|rank| rank.id);
        ids.filter(is_unrelayed).max_by_key(get_priority)
    }
}

impl Source {
    /// Updates `reply_time` at the arrival of batch `id`. The reply to a repeated request counts from
    /// the repetition, so that a lost message does not look like a slow link. A further copy does not.
    fn measure_reply(&mut self, now: Duration, id: &BatchId) {
        let mut requests = self.requests.iter().chain(&self.expired_requests);
        if let Some(request) = requests.find(|request| request.id == *id) {
            self.reply_time = (now - request.sent_at).max(self.reply_time * 3 / 4);
        }
    }
}

impl MissingBatch {
    fn get_rank(&self, holder: NodeId) -> Rank {
        let time = match self.lacking.contains(holder) {
            true => self.rank.time.max(self.lacked_at),
            false => self.rank.time,
        };
        Rank { time, ..self.rank }
    }

    fn has_candidate(&self, peers: &Peers) -> bool {
        let untried = self.holders.difference(self.tried);
        !untried.intersection(peers.live()).is_empty()
    }
}
