//! Restores the exchange's notices and openings, which outlast a round's retention period.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tally_protocol::{CarrierIndex, NodeId, NodeSet, RoundId};

use crate::Inventory;
use crate::attempts::{Offers, Part};
use crate::client::{Client, STATE_TIMEOUT};
use crate::inspection::MIN_INSPECTION_INTERVAL;
use crate::protocol::{Query, REPLY_SIZE, Reply};
use crate::{AwardStorage, Store};

/// What this node knows of the awards that it lacks.
#[derive(Default)]
pub(crate) struct AwardStates {
    /// The rounds whose awards were published.
    published: BTreeSet<RoundId>,
    /// The rounds whose awards this node has had at any time.
    received: BTreeSet<RoundId>,
    /// The rounds whose award files this run has checked, and whether it could read them.
    checked: BTreeMap<RoundId, bool>,
    /// A monotonic time.
    last_check_time: Option<Duration>,
}

impl<S: Store> Inventory<S> {
    /// Records that this node has got the awards of `round`.
    pub fn record_awards(&self, round: RoundId) {
        self.awards.lock().received.insert(round);
    }

    /// Returns whether this node has had the awards of `round` at any time, without reading the disk.
    pub fn has_received_awards(&self, round: RoundId) -> bool {
        self.awards.lock().received.contains(&round)
    }

    fn has_awards(&self, round: RoundId) -> bool {
        self.storage
            .awards()
            .is_some_and(|awards| awards.has_awards(round))
    }

    /// Returns the rounds whose awards were published, and are not on this node.
    pub fn list_missing_awards(&self) -> Vec<RoundId> {
        let states = &mut *self.awards.lock();
        states.published.retain(|round| !self.has_awards(*round));
        let unreadable = (states.checked.iter())
            .filter(|(round, is_readable)| !**is_readable && states.received.contains(round));
        let rounds = states
            .published
            .iter()
            .chain(unreadable.map(|(round, _)| round));
        Vec::from_iter(BTreeSet::from_iter(rounds.copied()))
    }

    /// Returns whether `round` is not cancelled, abandoned or awarded, as far as this node knows.
    fn can_lack_awards(&self, round: RoundId) -> bool {
        let checkpoint = self.storage.get_checkpoint(round);
        self.is_coordinator()
            && self.storage.awards().is_some()
            && checkpoint.is_none_or(|end| end.statement.conclusion.get_cancellation().is_none())
            && !self.storage.is_abandoned(round)
            && !self.has_awards(round)
    }

    /// Returns a round whose awards a peer may still supply.
    pub(crate) fn find_pending_awards(&self) -> Option<RoundId> {
        (self.list_rounds()).find(|round| {
            !self.attempts.is_lost(*round, Part::Awards) && self.can_lack_awards(*round)
        })
    }

    /// Checks the award files in which a read has failed, and if `is_idle` those of one more round.
    /// Returns whether it has found damage.
    pub(crate) fn check_award_files(&self, is_idle: impl FnOnce() -> bool) -> bool {
        let last_check_time = self.awards.lock().last_check_time;
        let now = self.storage.get_now().monotonic;
        let is_due = last_check_time.is_none_or(|time| now >= time + MIN_INSPECTION_INTERVAL);
        let Some(awards) = self.storage.awards().filter(|_| is_due) else {
            return false;
        };
        let (mut rounds, is_idle) = (awards.take_suspect_awards(), is_idle());
        let states = self.awards.lock();
        rounds.extend(
            states
                .checked
                .iter()
                .filter_map(|(round, is_readable)| (!is_readable).then_some(round)),
        );
        rounds.extend(
            (states.received.iter()).rfind(|round| is_idle && !states.checked.contains_key(round)),
        );
        drop(states);
        let mut has_damage = false;
        for round in rounds {
            let result = awards.check_awards(round);
            self.awards.lock().checked.insert(round, result.is_ok());
            match result {
                Ok(false) => {}
                Ok(true) => {
                    tracing::warn!(%round, "found damage in a round's standings or awards");
                    self.attempts.clear_part(round, Part::Awards);
                    self.report_change();
                    has_damage = true;
                }
                Err(error) => {
                    tracing::warn!(%round, error = format!("{error:#}"), "cannot check a round's awards")
                }
            }
        }
        self.awards.lock().last_check_time = Some(self.storage.get_now().monotonic);
        has_damage
    }

    /// Records the rounds whose awards this node has had at any time.
    pub(crate) fn inspect_awards(&self) {
        let Some(awards) = self.storage.awards() else {
            return;
        };
        for round in self.list_rounds() {
            match awards.reconcile_award_marker(round) {
                Ok(true) => {
                    self.awards.lock().published.insert(round);
                    self.record_awards(round);
                }
                Ok(false) => {}
                Err(error) => {
                    tracing::warn!(%round, error = format!("{error:#}"), "cannot mark a round as awarded")
                }
            }
        }
    }
}

impl<S: Store> Client<S> {
    /// Asks all peers which awards they have, and restores those that this node lacks. Returns whether a
    /// quorum has answered.
    pub async fn backfill_awards(&self) -> bool {
        let inventory = &self.inventory;
        let rounds = inventory
            .list_rounds()
            .filter(|round| inventory.can_lack_awards(*round));
        let mut offers: BTreeMap<_, _> = rounds.map(|round| (round, NodeSet::default())).collect();
        let Some((awards, &latest)) = inventory.storage.awards().zip(offers.keys().next_back())
        else {
            return true;
        };
        let mut reporters = NodeSet::default();
        for (peer, reply) in self
            .ask_peers(self.peers, latest, Query::Awarded, STATE_TIMEOUT)
            .await
        {
            if let Reply::Awarded(rounds) = reply {
                reporters.insert(peer);
                for round in rounds {
                    offers.entry(round).and_modify(|set| _ = set.insert(peer));
                }
            }
        }
        let published =
            (offers.iter()).filter(|(_, peers)| peers.len() >= inventory.committee.weak_quorum());
        (inventory.awards.lock().published).extend(published.map(|(round, _)| round));
        // A peer that fails is not asked for further rounds, so it costs at most one timeout.
        let mut failed = NodeSet::default();
        let mut responders = reporters;
        for (round, peers) in offers.into_iter().rev() {
            let has_quorum = self
                .backfill_selection(awards, round, &mut responders)
                .await;
            let sources = peers.difference(failed);
            let transfer = async |peer| {
                (self.restore_awards(awards, round, peer).await)
                    .inspect(|()| tracing::info!(%round, %peer, "restored a round's awards"))
                    .inspect_err(|_| _ = failed.insert(peer))
            };
            let restore = async || {
                (inventory.get_round_state(round)).is_some_and(|state| state.summary.has_documents)
                    && self.try_sources(round, "awards", sources, transfer).await
            };
            let is_published = inventory.awards.lock().published.contains(&round);
            let offers = Offers {
                holder_count: peers.len(),
                has_quorum,
                has_absent_source: is_published && reporters != self.peers,
            };
            if self
                .run_attempt((round, Part::Awards), offers, restore)
                .await
                && is_published
            {
                tracing::error!(%round, "no peer supplies the awards; the exchange must post them again");
            }
        }
        self.is_quorum(responders.len())
    }

    async fn restore_awards(
        &self,
        awards: &dyn AwardStorage,
        id: RoundId,
        peer: NodeId,
    ) -> Result<()> {
        awards.create_standings(id)?;
        let files = (awards.open_award_files(id)?).context("the standings are missing")?;
        let mut start = CarrierIndex(0);
        loop {
            let Reply::Notices(notices) = self.fetch_part(peer, id, Query::Notices(start)).await?
            else {
                bail!("the peer no longer has the awards");
            };
            for notice in &notices {
                let carrier = notice.statement.carrier;
                ensure!(
                    carrier >= start,
                    "the notice for the carrier with index {carrier} is out of order"
                );
                start = CarrierIndex(carrier.0.saturating_add(1));
            }
            files.store_notices(&notices)?;
            if borsh::object_length(&notices)? < REPLY_SIZE {
                break;
            }
        }
        let Reply::Openings(body) = self.fetch_part(peer, id, Query::Openings).await? else {
            bail!("the peer no longer has the awards");
        };
        files.verify_openings(&body)?;
        self.inventory.record_awards(id);
        files.store_openings(&body)?;
        self.inventory.report_change();
        Ok(())
    }
}
