//! Finds the archives that this node lacks, and the peers that have them.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use crossbeam_channel::{Receiver, RecvTimeoutError};
use parking_lot::Mutex;
use rand_core::Rng;
use tally_protocol::encoding::{encode, hash};
use tally_protocol::{NodeId, NodeSet, RoundId, Timestamp};
use tally_replica::{Message, Resolver, StoredOutcomes};

use super::protocol::{ArchiveState, Query, Reply, Request};
use super::{Inventory, SendMessage};
use crate::clock::get_wall_time;
use crate::workers::SYSTEM_RNG;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const STATE_TIMEOUT: Duration = Duration::from_secs(2);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a peer is asked last after a failed transfer.
const FAILURE_BACKOFF: Duration = Duration::from_secs(3600);
/// The pause after a pass. Once a quorum has answered, it doubles up to the maximum.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// No transfer runs within this time of a close that has no result yet.
const CLOSE_MARGIN: Duration = Duration::from_secs(300);

pub(super) struct Client {
    pub inventory: Arc<Inventory>,
    pub node: NodeId,
    pub peers: NodeSet,
    /// The threads of an audit. They inherit this thread's niceness.
    pub audit_thread_count: usize,
    pub send_message: SendMessage,
    pub replies: Receiver<(NodeId, Vec<u8>)>,
    pub awaited: Arc<Mutex<(u64, NodeSet)>>,
    pub resolver: Mutex<Resolver<()>>,
    /// The origin of the resolver's times.
    pub started_at: Instant,
}

impl Inventory {
    fn has_expired(&self, end_time: Timestamp) -> bool {
        end_time + self.retention_period <= get_wall_time()
    }

    /// Records what the disk has of `round`, if that is unknown or retention may have deleted it.
    pub(super) fn inspect_round(&self, round: RoundId) {
        let is_current = match self.get_state(round) {
            Some(ArchiveState::Complete { end_time, .. }) if self.has_expired(end_time) => {
                self.storage.has_batches(round)
            }
            state => state.is_some(),
        };
        if is_current {
            return;
        }
        // A new firm's node has seen no round end.
        let end_time = (self.storage.get_end_time(round)).unwrap_or_else(get_wall_time);
        let stored = self
            .storage
            .open_ended_round(round)
            .unwrap_or_else(|error| {
                tracing::warn!(%round, error = format!("{error:#}"), "cannot open an ended round");
                None
            });
        if stored.as_ref().is_some_and(|stored| {
            stored.plan.result.is_some()
                && StoredOutcomes::load(&*stored.files, &stored.plan).is_none()
        }) {
            self.lost_outcomes.lock().insert(round);
        }
        let state = match stored.map(|stored| stored.plan) {
            Some(plan) => {
                let content = hash(
                    "tally v2 archive content",
                    &(plan.records, plan.bids, plan.claim_batches),
                );
                ArchiveState::Complete { end_time, content }
            }
            None if self.has_expired(end_time) => ArchiveState::Expired,
            None => ArchiveState::Missing,
        };
        self.states.lock().insert(round, state);
    }
}

impl Client {
    /// Returns when the node stops.
    pub fn run(&self) {
        let inventory = &self.inventory;
        let (mut next_pass, mut retry_delay) = (Instant::now(), MIN_RETRY_DELAY);
        let mut last_work = (None, Vec::new());
        loop {
            let damaged_rounds = inventory.storage.list_damaged_rounds();
            let work = (inventory.list_rounds().next(), damaged_rounds.clone());
            if std::mem::replace(&mut last_work, work) != last_work {
                (next_pass, retry_delay) = (Instant::now(), MIN_RETRY_DELAY);
            }
            if Instant::now() >= next_pass {
                self.backfill_chain();
                inventory.inspect_awards();
                inventory
                    .list_rounds()
                    .for_each(|round| inventory.inspect_round(round));
                for round in inventory.list_missing().into_iter().rev() {
                    let state = self.backfill_round(round);
                    if inventory.states.lock().insert(round, state) != Some(state)
                        && state == ArchiveState::Lost
                    {
                        tracing::error!(%round, "no node has the archive of an ended round");
                    }
                }
                // Such a round stays complete meanwhile, so that its intact batches can repair peers.
                for round in damaged_rounds {
                    if let Some(ArchiveState::Complete { .. }) = inventory.get_state(round) {
                        self.backfill_round(round);
                    }
                }
                self.backfill_outcomes();
                self.backfill_awards();
                next_pass = Instant::now() + retry_delay;
                if inventory.has_quorum_read() {
                    retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
                }
            }
            if self.sleep(POLL_INTERVAL).is_err() {
                return;
            }
        }
    }

    /// Fails once the node is stopping.
    pub fn sleep(&self, duration: Duration) -> Result<()> {
        let result = self.replies.recv_timeout(duration);
        ensure!(
            result != Err(RecvTimeoutError::Disconnected),
            "the node is stopping"
        );
        Ok(())
    }

    fn is_stopping(&self) -> bool {
        self.sleep(Duration::ZERO).is_err()
    }

    pub fn ask_peers(
        &self,
        peers: NodeSet,
        round: RoundId,
        query: Query,
        timeout: Duration,
    ) -> Vec<(NodeId, Reply)> {
        let (nonce, deadline) = ({ SYSTEM_RNG }.next_u64(), Instant::now() + timeout);
        *self.awaited.lock() = (nonce, peers);
        (self.send_message)(
            peers,
            Message::BackfillRequest(encode(&Request {
                nonce,
                round,
                query,
            })),
        );
        std::iter::from_fn(|| self.replies.recv_deadline(deadline).ok())
            .filter(|(_, bytes)| bytes.starts_with(&nonce.to_le_bytes()))
            .take(peers.len())
            .filter_map(|(peer, bytes)| {
                Some((peer, borsh::from_slice::<(u64, Reply)>(&bytes).ok()?.1))
            })
            .collect()
    }

    /// Asks for a part of an archive, unless a close is near.
    pub fn fetch_part(&self, peer: NodeId, round: RoundId, query: Query) -> Result<Reply> {
        let is_near = |close: Timestamp| {
            Duration::from_millis(close.0.abs_diff(get_wall_time().0)) < CLOSE_MARGIN
        };
        while { *self.inventory.pending_close.lock() }.is_some_and(is_near) {
            self.sleep(POLL_INTERVAL)?;
        }
        let reply = self
            .ask_peers(peer.into(), round, query, TRANSFER_TIMEOUT)
            .pop();
        Ok(reply
            .with_context(|| format!("node {peer} sent no valid reply"))?
            .1)
    }

    /// Returns `sources` in the order in which to ask them.
    pub fn rank_peers(&self, sources: NodeSet) -> Vec<NodeId> {
        (self.resolver.lock()).rank_peers(self.node, self.started_at.elapsed(), sources)
    }

    /// Runs `transfer` with one of `sources` after another, and returns whether it has succeeded.
    pub fn try_sources(
        &self,
        round: RoundId,
        part_name: &str,
        sources: NodeSet,
        mut transfer: impl FnMut(NodeId) -> Result<()>,
    ) -> bool {
        let peers = self.rank_peers(sources).into_iter();
        for peer in peers.take_while(|_| !self.is_stopping()) {
            // Each reply of the transfer has its own timeout.
            self.resolver.lock().start_request(peer, (), Duration::MAX);
            let result = transfer(peer);
            let backoff_end =
                (result.is_err()).then(|| self.started_at.elapsed() + FAILURE_BACKOFF);
            self.resolver.lock().end_request(peer, backoff_end);
            match result {
                Ok(()) => return true,
                Err(_) if self.is_stopping() => {}
                Err(error) => {
                    tracing::warn!(%round, %peer, error = format!("{error:#}"), "cannot restore a round's {part_name}")
                }
            }
        }
        false
    }

    /// Tries each peer that has the archive of `round`, and returns the new state.
    fn backfill_round(&self, round: RoundId) -> ArchiveState {
        let (mut offers, mut expired_count, mut missing_count) = (Vec::new(), 0, 0);
        for (peer, reply) in self.ask_peers(self.peers, round, Query::State, STATE_TIMEOUT) {
            match reply {
                Reply::State(ArchiveState::Complete { end_time, content })
                    if !self.inventory.has_expired(end_time) =>
                {
                    offers.push((end_time, content, peer))
                }
                Reply::State(ArchiveState::Complete { .. } | ArchiveState::Expired) => {
                    expired_count += 1
                }
                _ => missing_count += 1,
            }
        }
        offers.sort_unstable();
        let end_time = offers
            .get(offers.len() / 2)
            .map_or(Timestamp(0), |offer| offer.0.min(get_wall_time()));
        let sources = offers.iter().map(|(.., peer)| *peer).collect();
        let mut sources_by_content = BTreeMap::<_, NodeSet>::new();
        for (_, content, peer) in offers {
            sources_by_content.entry(content).or_default().insert(peer);
        }
        let mut groups = Vec::from_iter(sources_by_content.into_values());
        groups.sort_by_key(|group| Reverse(group.len()));
        let restore_archive = |peer| self.restore_archive(round, peer, sources, end_time);
        let try_group = |group| self.try_sources(round, "archive", group, restore_archive);
        if groups.into_iter().any(try_group) {
            self.inventory.states.lock().remove(&round);
            self.inventory.inspect_round(round);
            return (self.inventory.get_state(round)).unwrap_or(ArchiveState::Missing);
        }
        if expired_count >= self.inventory.committee.weak_quorum() {
            ArchiveState::Expired
        } else if expired_count + missing_count == self.peers.len() {
            ArchiveState::Lost
        } else {
            ArchiveState::Missing
        }
    }
}
