//! Restores the exchange's notices and openings, which outlast a round's retention period.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tally_protocol::api::EndedRound;
use tally_protocol::encoding::decode_versioned;
use tally_protocol::{
    CarrierIndex, Certificate, Checkpoint, Digest, ExchangeSigned, LaneOpenings, NodeId, NodeSet,
    PublishedDeclarations, RoundId, Statement, VerifiedRound,
};
use tally_replica::ArchivePlan;

use super::Inventory;
use super::client::{Client, STATE_TIMEOUT};
use super::protocol::{Query, REPLY_SIZE, Reply};
use crate::clock::get_wall_time;
use crate::storage::AwardStore;

/// What this node knows of the awards that it lacks.
#[derive(Default)]
pub(super) struct AwardStates {
    /// The rounds whose awards were published.
    published: BTreeSet<RoundId>,
    /// Those of them whose awards every peer lacks too.
    lost: BTreeSet<RoundId>,
    /// The rounds whose awards this node has had at any time.
    received: BTreeSet<RoundId>,
    /// Whether a quorum has reported its awards, and this node has tried to get them.
    pub has_quorum_read: bool,
}

impl Inventory {
    /// Records that this node has got the awards of `round`.
    pub fn record_awards(&self, round: RoundId) {
        self.awards.lock().received.insert(round);
    }

    /// Sets [`EndedRound::has_awards`], without reading the disk.
    pub fn mark_awarded_rounds(&self, rounds: &mut [EndedRound]) {
        let states = self.awards.lock();
        for ended in rounds {
            ended.has_awards = states.received.contains(&ended.round);
        }
    }

    /// Returns the rounds whose awards were published, and are not on this node.
    pub fn list_missing_awards(&self) -> Vec<RoundId> {
        let published = &mut self.awards.lock().published;
        published.retain(|round| !self.storage.has_awards(*round));
        published.iter().copied().collect()
    }

    /// Returns a round whose awards a peer may still supply.
    pub(super) fn find_pending_awards(&self) -> Option<RoundId> {
        let missing = self.list_missing_awards();
        let states = self.awards.lock();
        if states.has_quorum_read {
            (missing.into_iter()).rfind(|round| !states.lost.contains(round))
        } else {
            (self.list_rounds()).find(|round| !self.storage.has_awards(*round))
        }
    }

    /// Records the rounds whose awards this node has had at any time.
    pub(super) fn inspect_awards(&self) {
        for round in self.list_rounds() {
            match self.storage.reconcile_award_marker(round) {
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

impl Client {
    /// Asks all peers which awards they have, and restores those that this node lacks.
    pub fn backfill_awards(&self) {
        let inventory = &self.inventory;
        let rounds = inventory.list_rounds();
        let rounds = rounds.filter(|round| !inventory.storage.has_awards(*round));
        let mut offers: BTreeMap<_, _> = rounds.map(|round| (round, NodeSet::default())).collect();
        let Some(&latest) = offers.keys().next_back() else {
            inventory.awards.lock().has_quorum_read = true;
            return;
        };
        let mut reporters = NodeSet::default();
        for (peer, reply) in self.ask_peers(self.peers, latest, Query::Awarded, STATE_TIMEOUT) {
            if let Reply::Awarded(rounds) = reply {
                reporters.insert(peer);
                for round in rounds {
                    offers.entry(round).and_modify(|set| _ = set.insert(peer));
                }
            }
        }
        for (round, peers) in &offers {
            let states = &mut *inventory.awards.lock();
            if peers.len() >= inventory.committee.weak_quorum() {
                states.published.insert(*round);
            }
            if !peers.is_empty() {
                states.lost.remove(round);
            } else if reporters == self.peers
                && states.published.contains(round)
                && states.lost.insert(*round)
            {
                tracing::error!(%round, "no node has the awards; the exchange must post them again");
            }
        }
        // A peer that fails is not asked for further rounds, so it costs at most one timeout.
        let mut failed = NodeSet::default();
        for (round, peers) in offers.into_iter().rev() {
            self.try_sources(round, "awards", peers.difference(failed), |peer| {
                (self.restore_awards(round, peer))
                    .inspect(|()| tracing::info!(%round, %peer, "restored a round's awards"))
                    .inspect_err(|_| _ = failed.insert(peer))
            });
        }
        inventory.awards.lock().has_quorum_read |=
            reporters.len() + 1 >= inventory.committee.threshold();
    }

    fn restore_awards(&self, id: RoundId, peer: NodeId) -> Result<()> {
        let (round, checkpoint, store) = self.open_award_store(id, peer)?;
        let committee = round.committee();
        let mut start = CarrierIndex(0);
        loop {
            let Reply::Notices(notices) = self.fetch_part(peer, id, Query::Notices(start))? else {
                bail!("the peer no longer has the awards");
            };
            for notice in &notices {
                let carrier = notice.statement.carrier;
                ensure!(
                    notice.statement.checkpoint == checkpoint
                        && carrier >= start
                        && notice.verify_signature(committee).is_ok(),
                    "the notice for the carrier with index {carrier} is invalid or out of order"
                );
                start = CarrierIndex(carrier.0.saturating_add(1));
            }
            store.write_notices(&notices)??;
            if borsh::object_length(&notices)? < REPLY_SIZE {
                break;
            }
        }
        let Reply::Openings(body) = self.fetch_part(peer, id, Query::Openings)? else {
            bail!("the peer no longer has the awards");
        };
        let openings: ExchangeSigned<LaneOpenings> = decode_versioned(&body)?;
        ensure!(
            openings.statement.checkpoint == checkpoint
                && openings.verify_signature(committee).is_ok(),
            "the exchange has not signed the openings for this round"
        );
        Ok(store.publish_openings(&body)??)
    }

    /// Returns round `id`, the digest of its checkpoint and its store. Without the round's archive,
    /// its documents come from `peer`.
    fn open_award_store(
        &self,
        id: RoundId,
        peer: NodeId,
    ) -> Result<(VerifiedRound, Digest, Arc<AwardStore>)> {
        let storage = &self.inventory.storage;
        let (plan, checkpoint) = match storage.read_final_plan(id).unwrap_or_default() {
            Some(stored) => stored,
            None => self.restore_documents(id, peer)?,
        };
        let (certified, (_, declarations)) =
            (plan.round.zip(plan.declarations)).context("the round has no declarations")?;
        let round = VerifiedRound::new(&storage.get_chain(), certified)?;
        storage.write_standings(&round, &declarations)?;
        let store = storage.open_award_store(id)?;
        let digest = checkpoint.statement.get_digest(round.committee());
        Ok((round, digest, store.context("the standings are missing")?))
    }

    /// Stores the certified documents of a round whose bids no node has to keep any more.
    fn restore_documents(
        &self,
        id: RoundId,
        peer: NodeId,
    ) -> Result<(ArchivePlan, Certificate<Checkpoint>)> {
        let storage = &self.inventory.storage;
        let (plan, checkpoint) = self.fetch_plan(id, peer, Query::Documents)?;
        let plan = select_documents(plan);
        let (Some(certified), Some(result), Some((_, declarations))) =
            (&plan.round, &plan.result, &plan.declarations)
        else {
            bail!("the plan lacks the round, its result or its declarations");
        };
        let round = VerifiedRound::new(&storage.get_chain(), certified.clone())?;
        ensure!(
            !round.manifest().carriers.listed().is_empty(),
            "the round lacks its roster"
        );
        result.verify(&round)?;
        let published = PublishedDeclarations {
            declarations: declarations.clone(),
            checkpoint: checkpoint.clone(),
        };
        published.verify(&round)?;
        let end_time = storage.get_end_time(id).unwrap_or_else(get_wall_time);
        storage.store_final_plan(&plan, checkpoint.clone(), end_time)?;
        Ok((plan, checkpoint))
    }
}

/// Returns the parts of `plan` that can be verified without the round's batches.
pub(super) fn select_documents(plan: ArchivePlan) -> ArchivePlan {
    ArchivePlan {
        round: plan.round,
        result: plan.result,
        declarations: plan.declarations,
        ..ArchivePlan::default()
    }
}
