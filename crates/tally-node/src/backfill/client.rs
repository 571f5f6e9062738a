//! Runs the passes over the ended rounds, and sends their requests to peers.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use crossbeam_channel::{Receiver, RecvTimeoutError};
use parking_lot::Mutex;
use rand_core::Rng;
use tally_protocol::encoding::encode;
use tally_protocol::{NodeId, NodeSet, RoundId};
use tally_replica::{Message, Resolver};

use super::attempts::{Offers, Part};
use super::inspection::RoundState;
use super::protocol::{ArchiveState, Query, Reply, Request};
use super::reports::Reports;
use super::{Inventory, SendMessage};
use crate::clock::get_wall_time;
use crate::workers::SYSTEM_RNG;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
pub(super) const STATE_TIMEOUT: Duration = Duration::from_secs(2);
pub(super) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(20);
/// Each timeout grows by its own length for this much round trip time. A large reply needs many round
/// trips, since TCP starts slowly.
const ROUND_TRIP_UNIT: Duration = Duration::from_millis(500);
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
    /// The rounds whose log this run has executed again.
    pub replayed_rounds: Mutex<BTreeSet<RoundId>>,
}

impl Client {
    /// Returns when the node stops.
    pub fn run(&self) {
        let inventory = &self.inventory;
        let (mut next_pass, mut retry_delay) = (Instant::now(), MIN_RETRY_DELAY);
        let mut known_rounds = Vec::new();
        loop {
            let is_idle = || !self.is_close_near() && inventory.find_pending().is_none();
            let has_changed =
                inventory.inspect_suspect_rounds() | inventory.check_award_files(is_idle);
            if std::mem::replace(&mut known_rounds, inventory.list_rounds().collect())
                != known_rounds
                || inventory.has_shard_change.swap(false, Ordering::Relaxed)
                || has_changed
            {
                (next_pass, retry_delay) = (Instant::now(), MIN_RETRY_DELAY);
            }
            if Instant::now() >= next_pass {
                self.backfill_chain();
                inventory.inspect_awards();
                inventory
                    .list_rounds()
                    .for_each(|round| inventory.inspect_round(round));
                let quorum_reads = [
                    inventory.has_chain_quorum_read.load(Ordering::Relaxed),
                    self.backfill_rounds(),
                    self.backfill_awards(),
                ];
                next_pass = Instant::now() + retry_delay;
                if !quorum_reads.contains(&false) {
                    retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
                }
            }
            if self.sleep(POLL_INTERVAL).is_err() {
                return;
            }
        }
    }

    /// Tries once to restore what each round lacks, and returns whether a quorum has answered.
    fn backfill_rounds(&self) -> bool {
        let (inventory, mut responders) = (&self.inventory, self.peers);
        for round in inventory.list_rounds().take_while(|_| !self.is_stopping()) {
            let mut reports = None;
            if inventory.is_coordinator() && inventory.storage.can_be_abandoned(round) {
                let reports = reports.insert(self.collect_reports(round, &mut responders));
                match self.backfill_abandonment(round, reports) {
                    Ok(false) => {}
                    Ok(true) => _ = inventory.update_state(round),
                    Err(error) => {
                        tracing::warn!(%round, error = format!("{error:#}"), "cannot store a round's end")
                    }
                }
            }
            for part in [Part::Archive, Part::Outcomes, Part::Documents] {
                // A peer with a longer retention period may return.
                let is_needed = |state: &RoundState| {
                    state.is_unconfirmed(part)
                        || (part, state.archive) == (Part::Archive, ArchiveState::Expired)
                            && !inventory.has_expired(inventory.get_end_time(round))
                };
                let Some(state) = inventory.get_round_state(round).filter(is_needed) else {
                    continue;
                };
                let reports =
                    reports.get_or_insert_with(|| self.collect_reports(round, &mut responders));
                match part {
                    Part::Archive => self.backfill_archive(round, &state, reports),
                    Part::Outcomes => self.backfill_outcomes(round, &state, reports),
                    _ => self.backfill_documents(round, &state, reports),
                }
            }
        }
        self.is_quorum(responders.len())
    }

    /// Makes one attempt at `part`, which `holders` offer. `restore` returns whether it has changed the
    /// round's files.
    pub fn attempt_part(
        &self,
        round: RoundId,
        part: Part,
        (reports, holders): (&Reports, NodeSet),
        restore: impl FnOnce() -> Result<bool>,
    ) {
        let (inventory, name) = (&self.inventory, part.name());
        let is_missing = || {
            inventory
                .get_round_state(round)
                .is_some_and(|state| state.is_missing(part))
        };
        let offers = Offers {
            holder_count: holders.len(),
            has_quorum: reports.has_quorum,
            has_absent_source: is_missing() && reports.by_peer.len() < self.peers.len(),
        };
        let is_lost = inventory.attempts.run_attempt(round, part, offers, || {
            let has_changed = restore().unwrap_or_else(|error| {
                if !self.is_stopping() {
                    tracing::warn!(%round, error = format!("{error:#}"), "cannot restore a round's {name}");
                }
                true
            });
            has_changed && !self.is_stopping() && !inventory.update_state(round).is_unconfirmed(part)
        });
        if is_lost && is_missing() && !self.is_stopping() {
            inventory.has_lost_part.store(true, Ordering::Relaxed);
            tracing::error!(%round, "no peer supplies the {name} of an ended round");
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
        let round_trip = match self.inventory.has_lost_part.load(Ordering::Relaxed) {
            true => *self.inventory.max_round_trip.lock(),
            false => *self.inventory.round_trip.lock(),
        };
        let timeout = timeout.mul_f64(1.0 + round_trip.div_duration_f64(ROUND_TRIP_UNIT));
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

    pub fn is_close_near(&self) -> bool {
        let close = *self.inventory.pending_close.lock();
        close.is_some_and(|close| {
            Duration::from_millis(close.0.abs_diff(get_wall_time().0)) < CLOSE_MARGIN
        })
    }

    pub fn wait_until_close_passes(&self) -> Result<()> {
        while self.is_close_near() {
            self.sleep(POLL_INTERVAL)?;
        }
        Ok(())
    }

    /// Asks for a part of a round, once no close is near.
    pub fn fetch_part(&self, peer: NodeId, round: RoundId, query: Query) -> Result<Reply> {
        self.wait_until_close_passes()?;
        self.ask_peer(peer, round, query)
    }

    pub fn ask_peer(&self, peer: NodeId, round: RoundId, query: Query) -> Result<Reply> {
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
}
