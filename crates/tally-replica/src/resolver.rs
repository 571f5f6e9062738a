//! Chooses the peer for each request, and times the request out (`journal/request-resolver.md`).
//!
//! Peers are chosen round-robin, so a slow one cannot receive all of the requests. A peer that
//! has failed comes last until its backoff ends. The owner decides what is missing, sends the
//! requests, checks the replies and supplies the time.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::{NodeId, NodeSet};

struct Pending<R> {
    request: R,
    /// `None` while the reply is being checked.
    deadline: Option<Duration>,
}

/// At most one request of type `R` to each peer, and the backoffs of the peers that have failed.
pub struct Resolver<R> {
    requests: BTreeMap<NodeId, Pending<R>>,
    backoff_ends: BTreeMap<NodeId, Duration>,
    last_peer: Option<NodeId>,
}

impl<R> Default for Resolver<R> {
    fn default() -> Self {
        Self {
            requests: BTreeMap::new(),
            backoff_ends: BTreeMap::new(),
            last_peer: None,
        }
    }
}

impl<R> Resolver<R> {
    /// Returns the `candidates` without a request, best first: in turn those without a backoff, then
    /// the others by its end. The turns start after `own_node`, so that nodes which restart together
    /// ask different peers.
    pub fn rank_peers(&self, own_node: NodeId, now: Duration, candidates: NodeSet) -> Vec<NodeId> {
        let last_peer = self.last_peer.unwrap_or(own_node);
        let is_idle = |peer: &NodeId| !self.requests.contains_key(peer);
        let mut peers = Vec::from_iter(candidates.iter().filter(is_idle));
        peers.sort_by_key(|peer| (self.get_backoff_end(*peer).max(now), *peer <= last_peer));
        peers
    }

    /// Returns the time before which `peer` should not be asked.
    pub fn get_backoff_end(&self, peer: NodeId) -> Duration {
        self.backoff_ends.get(&peer).copied().unwrap_or_default()
    }

    /// Records that `request` was sent to `peer`, and times out at `deadline`.
    pub fn start_request(&mut self, peer: NodeId, request: R, deadline: Duration) {
        let deadline = Some(deadline);
        self.requests.insert(peer, Pending { request, deadline });
        self.last_peer = Some(peer);
    }

    /// Iterates over the requests that have not ended.
    pub fn iterate_requests(&self) -> impl ExactSizeIterator<Item = &R> {
        self.requests.values().map(|pending| &pending.request)
    }

    /// Returns whether every request has ended.
    pub fn is_idle(&self) -> bool {
        self.requests.is_empty()
    }

    /// Returns the unanswered request to `peer` if it `is_match`, and stops its timeout. The request
    /// lasts until [`Self::end_request`], so that the reply can be checked.
    pub fn accept_reply(&mut self, peer: NodeId, is_match: impl FnOnce(&R) -> bool) -> Option<&R> {
        let pending = self.requests.get_mut(&peer)?;
        pending.deadline.take_if(|_| is_match(&pending.request))?;
        Some(&pending.request)
    }

    /// Ends the request to `peer` and returns it. `backoff_end` is `None` if the peer has served it.
    pub fn end_request(&mut self, peer: NodeId, backoff_end: Option<Duration>) -> Option<R> {
        let pending = self.requests.remove(&peer)?;
        self.backoff_ends
            .insert(peer, backoff_end.unwrap_or_default());
        Some(pending.request)
    }

    /// Ends the unanswered requests to `peers`, without a backoff.
    pub fn cancel_requests(&mut self, peers: NodeSet) {
        (self.requests)
            .retain(|peer, pending| pending.deadline.is_none() || !peers.contains(*peer));
    }

    /// Ends the requests that have timed out, and gives their peers `backoff`. Returns the next deadline,
    /// which is [`Duration::MAX`] if there is none.
    pub fn expire_requests(&mut self, now: Duration, backoff: Duration) -> Duration {
        let has_expired = |_: &NodeId, pending: &mut Pending<R>| {
            pending.deadline.is_some_and(|deadline| deadline <= now)
        };
        let expired = self.requests.extract_if(.., has_expired);
        (self.backoff_ends).extend(expired.map(|(peer, _)| (peer, now + backoff)));
        let deadlines = self
            .requests
            .values()
            .filter_map(|pending| pending.deadline);
        deadlines.min().unwrap_or(Duration::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);
    const OWN_NODE: NodeId = NodeId(3);

    fn rank_peers<R>(resolver: &Resolver<R>, now_s: u32) -> Vec<u8> {
        let candidates = [1, 2, 4, 5].map(NodeId).into_iter().collect();
        let peers = resolver.rank_peers(OWN_NODE, now_s * SECOND, candidates);
        peers.into_iter().map(|peer| peer.0).collect()
    }

    #[test]
    fn peers_take_turns_from_the_own_node_on_and_have_one_request_each() {
        let mut resolver = Resolver::default();
        assert_eq!(rank_peers(&resolver, 0), [4, 5, 1, 2]);
        resolver.start_request(NodeId(4), 'a', SECOND);
        assert_eq!(rank_peers(&resolver, 0), [5, 1, 2]);
        assert_eq!(resolver.end_request(NodeId(4), None), Some('a'));
        assert_eq!(resolver.end_request(NodeId(4), Some(SECOND)), None);
        assert_eq!(rank_peers(&resolver, 0), [5, 1, 2, 4]);
    }

    #[test]
    fn failed_peer_comes_last_until_its_backoff_ends_or_it_serves_a_request() {
        let mut resolver = Resolver::default();
        resolver.start_request(NodeId(1), (), SECOND);
        resolver.start_request(NodeId(2), (), 2 * SECOND);
        resolver.start_request(NodeId(5), (), 3 * SECOND);
        assert_eq!(resolver.expire_requests(SECOND, 9 * SECOND), 2 * SECOND);
        resolver.end_request(NodeId(2), Some(5 * SECOND));
        resolver.end_request(NodeId(5), None);
        assert_eq!(resolver.get_backoff_end(NodeId(1)), 10 * SECOND);
        assert_eq!(rank_peers(&resolver, 1), [4, 5, 2, 1]);
        assert_eq!(rank_peers(&resolver, 5), [2, 4, 5, 1]);
        assert_eq!(rank_peers(&resolver, 10), [1, 2, 4, 5]);
        resolver.start_request(NodeId(1), (), 3 * SECOND);
        resolver.end_request(NodeId(1), None);
        assert_eq!(rank_peers(&resolver, 2), [4, 5, 1, 2]);
    }

    #[test]
    fn accepted_reply_neither_times_out_nor_is_cancelled_or_repeated() {
        let mut resolver = Resolver::default();
        resolver.start_request(NodeId(1), 'a', SECOND);
        resolver.start_request(NodeId(2), 'b', SECOND);
        assert_eq!(resolver.accept_reply(NodeId(4), |_| true), None);
        assert_eq!(resolver.accept_reply(NodeId(1), |_| false), None);
        assert_eq!(resolver.accept_reply(NodeId(1), |_| true), Some(&'a'));
        assert_eq!(resolver.accept_reply(NodeId(1), |_| true), None);
        resolver.cancel_requests([1, 2].map(NodeId).into_iter().collect());
        assert_eq!(resolver.expire_requests(9 * SECOND, SECOND), Duration::MAX);
        assert_eq!(Vec::from_iter(resolver.iterate_requests()), [&'a']);
        assert_eq!(resolver.get_backoff_end(NodeId(2)), Duration::ZERO);
    }

    #[test]
    fn each_attempt_on_a_quorum_rules_out_a_silent_peer() {
        let candidates: NodeSet = (1..=21)
            .map(NodeId)
            .filter(|peer| *peer != OWN_NODE)
            .collect();
        for stride in 1..=3 {
            let silent: NodeSet = (0..6).map(|index| NodeId(4 + index * stride)).collect();
            let (mut resolver, mut now) = (Resolver::default(), Duration::ZERO);
            let is_successful = |_: &u32| {
                let helpers = &resolver.rank_peers(OWN_NODE, now, candidates)[..14];
                // To delay the requester most, only one silent peer fails each attempt.
                let failing = helpers.iter().find(|peer| silent.contains(**peer));
                now += SECOND;
                for peer in helpers {
                    resolver.start_request(*peer, (), now);
                    if Some(peer) != failing {
                        resolver.end_request(*peer, None);
                    }
                }
                resolver.expire_requests(now, 60 * SECOND);
                failing.is_none()
            };
            assert_eq!((1..=20).find(is_successful), Some(7), "stride {stride}");
        }
    }
}
