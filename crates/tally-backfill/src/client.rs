//! The requests to peers, and the loop that fetches a part from one after another until a copy verifies.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, Result};
use rand_chacha::ChaCha20Rng;
use rand_core::{Rng, SeedableRng};
use tally_protocol::encoding::encode;
use tally_protocol::{NodeId, NodeSet, RoundId};
use tally_replica::Resolver;

use crate::attempts::{Offers, Part};
use crate::mailbox::Exchange;
use crate::protocol::{Query, Reply, Request};
use crate::{Inventory, Mailbox, Store};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(100);
pub(crate) const STATE_TIMEOUT: Duration = Duration::from_secs(2);
pub(crate) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(20);
/// Each timeout grows by its own length for this much round trip time. A large reply needs many round
/// trips, since TCP starts slowly.
const ROUND_TRIP_UNIT: Duration = Duration::from_millis(500);
/// How long a peer is asked last after a failed transfer.
const FAILURE_BACKOFF: Duration = Duration::from_secs(3600);
/// No transfer runs within this time of a close that has no result yet.
const CLOSE_MARGIN: Duration = Duration::from_secs(300);

pub(crate) struct Client<S> {
    pub inventory: Arc<Inventory<S>>,
    pub node: NodeId,
    pub peers: NodeSet,
    /// The threads of an audit. They inherit the niceness of the thread that polls.
    pub audit_thread_count: usize,
    pub mailbox: Arc<Mailbox>,
    pub rng: RefCell<ChaCha20Rng>,
    pub resolver: RefCell<Resolver<()>>,
    /// The rounds whose log this run has executed again.
    pub replayed_rounds: RefCell<BTreeSet<RoundId>>,
}

impl<S: Store> Client<S> {
    pub fn get_time(&self) -> Duration {
        self.inventory.storage.get_now().monotonic
    }

    pub fn create_rng(&self) -> ChaCha20Rng {
        ChaCha20Rng::from_rng(&mut *self.rng.borrow_mut())
    }

    /// Returns to the host, and continues once `timeout` is over or `is_done`.
    async fn wait_until(&self, timeout: Duration, is_done: fn(&Exchange) -> bool) {
        let (deadline, mut has_yielded) = (self.get_time() + timeout, false);
        self.mailbox.exchange.lock().deadline = deadline;
        poll_fn(|_| {
            let is_due = is_done(&self.mailbox.exchange.lock()) || self.get_time() >= deadline;
            match std::mem::replace(&mut has_yielded, true) && is_due {
                true => Poll::Ready(()),
                false => Poll::Pending,
            }
        })
        .await
    }

    pub async fn sleep(&self, duration: Duration) {
        self.wait_until(duration, |_| false).await;
    }

    /// Returns the well-formed replies that arrive in time.
    pub async fn ask_peers(
        &self,
        peers: NodeSet,
        round: RoundId,
        query: Query,
        timeout: Duration,
    ) -> Vec<(NodeId, Reply)> {
        if peers.is_empty() {
            return Vec::new();
        }
        let round_trip = match self.inventory.has_lost_part.load(Ordering::Relaxed) {
            true => *self.inventory.max_round_trip.lock(),
            false => *self.inventory.round_trip.lock(),
        };
        let timeout = timeout.mul_f64(1.0 + round_trip.div_duration_f64(ROUND_TRIP_UNIT));
        let nonce = self.rng.borrow_mut().next_u64();
        let request = Request {
            nonce,
            round,
            query,
        };
        *self.mailbox.exchange.lock() = Exchange {
            unsent: Some((peers, encode(&request))),
            nonce,
            awaited: peers,
            ..Exchange::default()
        };
        self.wait_until(timeout, |exchange| exchange.awaited.is_empty())
            .await;
        let replies = std::mem::take(&mut *self.mailbox.exchange.lock()).replies;
        let decode_reply = |(peer, bytes): (_, Vec<u8>)| {
            Some((peer, borsh::from_slice::<(u64, Reply)>(&bytes).ok()?.1))
        };
        replies.into_iter().filter_map(decode_reply).collect()
    }

    pub async fn ask_peer(&self, peer: NodeId, round: RoundId, query: Query) -> Result<Reply> {
        let mut replies = self
            .ask_peers(peer.into(), round, query, TRANSFER_TIMEOUT)
            .await;
        let reply = replies.pop().map(|(_, reply)| reply);
        reply.with_context(|| format!("node {peer} sent no valid reply"))
    }

    pub fn is_close_near(&self) -> bool {
        let (close, now) = (
            *self.inventory.pending_close.lock(),
            self.inventory.storage.get_now(),
        );
        close
            .is_some_and(|close| Duration::from_millis(close.0.abs_diff(now.wall.0)) < CLOSE_MARGIN)
    }

    pub async fn wait_until_close_passes(&self) {
        while self.is_close_near() {
            self.sleep(POLL_INTERVAL).await;
        }
    }

    /// Asks for a part of a round, once no close is near.
    pub async fn fetch_part(&self, peer: NodeId, round: RoundId, query: Query) -> Result<Reply> {
        self.wait_until_close_passes().await;
        self.ask_peer(peer, round, query).await
    }

    /// Returns `sources` in the order in which to ask them.
    pub fn rank_peers(&self, sources: NodeSet) -> Vec<NodeId> {
        (self.resolver.borrow()).rank_peers(self.node, self.get_time(), sources)
    }

    /// Runs `transfer` with one of `sources` after another, and returns whether it has succeeded.
    pub async fn try_sources(
        &self,
        round: RoundId,
        part_name: &str,
        sources: NodeSet,
        mut transfer: impl AsyncFnMut(NodeId) -> Result<()>,
    ) -> bool {
        for peer in self.rank_peers(sources) {
            // Each reply of the transfer has its own timeout.
            self.resolver
                .borrow_mut()
                .start_request(peer, (), Duration::MAX);
            let result = transfer(peer).await;
            let backoff_end = (result.is_err()).then(|| self.get_time() + FAILURE_BACKOFF);
            self.resolver.borrow_mut().end_request(peer, backoff_end);
            let Err(error) = result else {
                return true;
            };
            tracing::warn!(%round, %peer, error = format!("{error:#}"), "cannot restore a round's {part_name}");
        }
        false
    }

    /// Calls `restore`, which returns whether the node then has `part`. Returns whether that has become lost.
    pub async fn run_attempt(
        &self,
        (round, part): (RoundId, Part),
        offers: Offers,
        restore: impl AsyncFnOnce() -> bool,
    ) -> bool {
        let attempts = &self.inventory.attempts;
        attempts.start_attempt(round, part, offers);
        if restore().await {
            attempts.clear_part(round, part);
            return false;
        }
        attempts.record_failure(round, part, offers, self.get_time())
    }
}
