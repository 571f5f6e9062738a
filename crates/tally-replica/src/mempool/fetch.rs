//! Requests for missing batches, spread over several peers.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use tally_protocol::{NodeId, NodeSet};

use super::congestion::{Congestion, MAX_LATENESS};
use crate::context::Context;
use crate::peers::Peers;
use crate::timer::Timer;
use crate::{BatchId, Message};

/// The number of batches that are requested from one peer at a time.
pub(crate) const WINDOW: usize = 16;
/// How long a batch may trail its first acknowledgement, besides two round trips.
const FETCH_DELAY: Duration = Duration::from_millis(250);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// How long a peer that lacked one batch is asked last. It is usually catching up itself.
const MISS_PENALTY: Duration = Duration::from_secs(2);
/// A peer is asked for this many batches before the next one is. Fewer, larger packets cost less CPU.
const GROUP_SIZE: usize = 4;
const BASE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
struct PendingFetch {
    id: BatchId,
    /// The peers that have failed to deliver since the last pause.
    tried: NodeSet,
}

#[derive(Default)]
pub(super) struct Fetcher {
    /// The batches that may still arrive unasked, with the time of their first acknowledgement. The
    /// wait follows the current round trip time, so a brief overestimate does not prolong it.
    expected: BTreeSet<(Duration, BatchId)>,
    expected_times: HashMap<BatchId, Duration>,
    /// The same for the batches that became overdue within [`MAX_LATENESS`]. Their first copies are the
    /// latest of all, so the links would seem least congested when they are most, if they did not count.
    overdue: VecDeque<(Duration, BatchId)>,
    overdue_times: HashMap<BatchId, Duration>,
    pub congestion: Congestion,
    /// The batches that are in `queue` or in `requests`, each with its latest key in `queue`.
    pending: HashMap<BatchId, (Duration, u64)>,
    /// Keyed by the earliest time of the request, then by a sequence number.
    queue: BTreeMap<(Duration, u64), PendingFetch>,
    sequence: u64,
    /// The outstanding requests to each peer, with the times at which they were sent.
    requests: BTreeMap<NodeId, Vec<(PendingFetch, Duration)>>,
    /// When each peer's [`MISS_PENALTY`] ends.
    penalties: BTreeMap<NodeId, Duration>,
}

impl Fetcher {
    /// Fetches `id` from `start` on, unless it is already expected or being fetched.
    pub fn request(&mut self, id: BatchId, start: Duration) {
        if !self.pending.contains_key(&id) && !self.expected_times.contains_key(&id) {
            self.enqueue(
                PendingFetch {
                    id,
                    tried: NodeSet::default(),
                },
                start,
            );
        }
    }

    /// Fetches `id`, which a peer acknowledged at `now`, unless it arrives soon.
    pub fn request_if_overdue(&mut self, id: BatchId, now: Duration) {
        if !self.pending.contains_key(&id) {
            let time = *self.expected_times.entry(id).or_insert(now);
            self.expected.insert((time, id));
        }
    }

    /// Stops fetching `id`, unless a request for it is outstanding.
    pub fn cancel(&mut self, id: &BatchId) {
        if let Some(time) = self.expected_times.remove(id) {
            self.expected.remove(&(time, *id));
        }
        self.cancel_request(id);
    }

    /// Like [`Self::cancel`], but only if `id` is already overdue.
    pub fn cancel_request(&mut self, id: &BatchId) {
        if self
            .pending
            .get(id)
            .is_some_and(|key| self.queue.remove(key).is_some())
        {
            self.pending.remove(id);
        }
    }

    /// Notes that `peer` has sent batch `id`.
    pub fn handle_arrival(&mut self, context: &Context, peer: NodeId, id: &BatchId) {
        if self.is_awaited(peer, id) {
            return self.handle_reply(peer, id);
        }
        let time = self.overdue_times.get(id).or(self.expected_times.get(id));
        if time.is_some() || !self.pending.contains_key(id) {
            let lateness = time.map_or(Duration::ZERO, |time| context.now.monotonic - *time);
            self.congestion.add_sample(context, peer, lateness);
        }
    }

    fn enqueue(&mut self, fetch: PendingFetch, start: Duration) {
        self.sequence += 1;
        self.pending.insert(fetch.id, (start, self.sequence));
        self.queue.insert((start, self.sequence), fetch);
    }

    /// Returns whether a request to `peer` for `id` is outstanding.
    pub fn is_awaited(&self, peer: NodeId, id: &BatchId) -> bool {
        let mut requests = self.requests.get(&peer).into_iter().flatten();
        requests.any(|(fetch, _)| fetch.id == *id)
    }

    /// Notes that `peer` does not have batch `id`.
    pub fn handle_missing(&mut self, context: &Context, peer: NodeId, id: &BatchId) {
        self.penalties
            .insert(peer, context.now.monotonic + MISS_PENALTY);
        self.handle_reply(peer, id);
    }

    /// Ends the request to `peer` for `id`. The batch is requested elsewhere if it is still missing.
    fn handle_reply(&mut self, peer: NodeId, id: &BatchId) {
        self.end_requests(peer, |fetch, _| fetch.id == *id);
    }

    fn end_requests(
        &mut self,
        peer: NodeId,
        mut has_ended: impl FnMut(&PendingFetch, Duration) -> bool,
    ) {
        let Some(requests) = self.requests.get_mut(&peer) else {
            return;
        };
        let ended: Vec<_> = requests
            .extract_if(.., |(fetch, sent_at)| has_ended(fetch, *sent_at))
            .collect();
        for (mut fetch, _) in ended {
            fetch.tried.insert(peer);
            self.enqueue(fetch, Duration::ZERO);
        }
    }

    /// Sends the requests that are due. `get_holders` returns the peers to ask for a batch, or
    /// `None` if it is no longer needed.
    pub fn advance(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        get_holders: impl Fn(&BatchId) -> Option<NodeSet>,
    ) {
        let is_old =
            |(time, _): &mut (Duration, BatchId)| *time + MAX_LATENESS < context.now.monotonic;
        while let Some((_, id)) = self.overdue.pop_front_if(is_old) {
            self.overdue_times.remove(&id);
        }
        if self.expected.is_empty() && self.pending.is_empty() {
            return;
        }
        // Asking for a batch that is only queued would double the load on a link that is full.
        let delay =
            FETCH_DELAY + (peers.quorum_round_trip() + self.congestion.get_lateness(context)) * 2;
        while let Some(&(time, id)) = self.expected.first()
            && context.poll_deadline(Timer::Fetch, time + delay)
        {
            self.expected.pop_first();
            self.expected_times.remove(&id);
            if get_holders(&id).is_some() && *self.overdue_times.entry(id).or_insert(time) == time {
                self.overdue.push_back((time, id));
            }
            self.request(id, time);
        }
        let timeout = BASE_TIMEOUT + peers.quorum_round_trip() * 4;
        for peer in context.peers().iter() {
            self.end_requests(peer, |_, sent_at| {
                !peers.live().contains(peer)
                    || context.poll_deadline(Timer::Fetch, sent_at + timeout)
            });
        }

        let mut messages = BTreeMap::<NodeId, Vec<BatchId>>::new();
        while let Some((&key, &fetch)) = self.queue.first_key_value()
            && context.poll_deadline(Timer::Fetch, key.0)
        {
            let Some(holders) = get_holders(&fetch.id) else {
                self.queue.remove(&key);
                self.pending.remove(&fetch.id);
                continue;
            };
            let candidates = holders.intersection(peers.live()).difference(fetch.tried);
            let get_load = |peer: &NodeId| self.requests.get(peer).map_or(0, Vec::len);
            // Starting at a different node on each receiver spreads requests for the same batch.
            let get_rank = |peer: &NodeId| {
                let group_size = messages.get(peer).map_or(0, Vec::len);
                (
                    get_load(peer) >= WINDOW,
                    self.penalties.get(peer) > Some(&context.now.monotonic),
                    group_size.is_multiple_of(GROUP_SIZE),
                    get_load(peer),
                    peer.0.wrapping_sub(context.node.0),
                )
            };
            let peer = candidates
                .iter()
                .min_by_key(get_rank)
                .filter(|peer| get_load(peer) < WINDOW);
            if peer.is_none() && candidates.len() >= context.committee().weak_quorum() {
                // An honest peer's window is full, and its reply causes the next poll.
                break;
            }
            self.queue.remove(&key);
            if let Some(peer) = peer {
                context.schedule(Timer::Fetch, timeout);
                self.requests
                    .entry(peer)
                    .or_default()
                    .push((fetch, context.now.monotonic));
                messages.entry(peer).or_default().push(fetch.id);
            } else {
                let tried = if candidates.is_empty() {
                    NodeSet::default()
                } else {
                    fetch.tried
                };
                self.enqueue(
                    PendingFetch { tried, ..fetch },
                    context.schedule(Timer::Fetch, RETRY_DELAY),
                );
            }
        }
        for (peer, ids) in messages {
            context.send(peer, Message::Fetch(ids));
        }
    }
}
