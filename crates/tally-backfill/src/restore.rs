//! Fetches one round's plan and batches, and verifies them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tally_protocol::{
    Certificate, CertifiedRound, Checkpoint, Committee, NodeId, NodeSet, PublishedResult, RoundId,
    VerifiedRound,
};
use tally_replica::{AcceptedItems, ArchivePlan, Batch, BatchId, BatchSource, PlanDeclarations};

use crate::attempts::Part;
use crate::client::Client;
use crate::inspection::{RoundState, get_shard_count};
use crate::protocol::{ArchiveState, MAX_REQUESTED_BATCHES, Query, REPLY_SIZE, Reply};
use crate::reports::Reports;
use crate::shards::Availability;
use crate::{PlanScope, Restoration, Store};

/// The size of a plan up to its result, and so until its number of bids is known.
const MAX_PLAN_SIZE: usize = 256 << 20;
/// What a bid can add after the result: its declaration, in a batch of its own.
const MAX_PLAN_SIZE_PER_BID: usize = 128;

/// Returns the largest size of the plan that starts with `prefix`, from its certified number of bids.
pub fn compute_max_plan_size(chain: &Committee, mut prefix: &[u8]) -> Result<usize> {
    type Ids = Vec<BatchId>;
    let (round, _, _, _, result): (
        Option<CertifiedRound>,
        Ids,
        Vec<AcceptedItems>,
        Ids,
        Option<PublishedResult>,
    ) = borsh::BorshDeserialize::deserialize(&mut prefix)
        .context("the plan is too large before its result")?;
    let (round, result) = round
        .zip(result)
        .context("the plan is too large for one without a result")?;
    result.verify(&VerifiedRound::new(chain, round)?)?;
    let bid_count: usize = (result.lanes.iter())
        .map(|lane| lane.bids.bid_count as usize)
        .sum();
    Ok((MAX_PLAN_SIZE + bid_count * MAX_PLAN_SIZE_PER_BID).min(u32::MAX as usize))
}

impl<S: Store> Client<S> {
    /// Restores the archive of `round`, unless it has expired and a weak quorum has exported it.
    pub async fn backfill_archive(&self, round: RoundId, state: &RoundState, reports: &Reports) {
        // The audit of a coordinator's part needs those of its shards.
        let availability =
            (self.inventory).get_shard_availability(round, state.count_required_shards());
        if availability == Availability::Pending {
            return;
        }
        let mut sources_by_content = BTreeMap::<_, NodeSet>::new();
        for (peer, report) in &reports.by_peer {
            if let ArchiveState::Complete { content, .. } = report.archive {
                sources_by_content.entry(content).or_default().insert(*peer);
            }
        }
        let mut groups = Vec::from_iter(sources_by_content.into_values());
        groups.sort_by_key(|group| Reverse(group.len()));
        let sources: NodeSet = groups.iter().flat_map(|group| group.iter()).collect();
        let is_past_period = self.inventory.has_expired(reports.end_time);
        let exporters = reports.select_peers(|report| {
            report.archive == ArchiveState::Expired || is_past_period && report.summary.is_exported
        });
        let has_no_source = sources.is_empty() && reports.by_peer.len() == self.peers.len();
        let has_honest_exporter = exporters.len() >= self.inventory.committee.weak_quorum();
        let is_exported = match has_honest_exporter {
            true => is_past_period || has_no_source,
            // Fewer than a weak quorum of the round's firms may have stayed, or know that they deleted it.
            false => {
                has_no_source
                    && (matches!(self.inventory.storage.is_exported(round), Ok(true))
                        || self.has_all_remaining_members(round, exporters))
            }
        };
        let has_expired = !matches!(state.archive, ArchiveState::Complete { .. }) && is_exported;
        groups.retain(|_| availability == Availability::Complete);
        let holders = groups.iter().flat_map(|group| group.iter()).collect();
        self.attempt_part(round, Part::Archive, (reports, holders), async || {
            if has_expired && state.archive == ArchiveState::Missing {
                return (self
                    .inventory
                    .storage
                    .mark_expired(round, has_honest_exporter))
                .map(|()| true);
            } else if state.archive == ArchiveState::Expired
                && !is_past_period
                && !sources.is_empty()
            {
                self.inventory.storage.unmark_expired(round)?;
                self.inventory.update_state(round);
            }
            for group in groups.into_iter().filter(|_| !has_expired) {
                let restore =
                    async |peer| self.restore_archive(round, peer, sources, reports).await;
                if self.try_sources(round, "archive", group, restore).await {
                    return Ok(true);
                }
            }
            Ok(false)
        })
        .await;
    }

    /// Returns whether `nodes` has every peer that was in the committee of `round`, and there is one.
    fn has_all_remaining_members(&self, round: RoundId, nodes: NodeSet) -> bool {
        let chain = self.inventory.storage.get_chain();
        let members = chain.get_round_committee(round).file().members.iter();
        let remaining: NodeSet = members
            .filter_map(|member| self.inventory.committee.find_node(&member.public_key))
            .filter(|node| *node != self.node)
            .collect();
        !remaining.is_empty() && remaining.difference(nodes).is_empty()
    }

    /// Returns the records with shares that this node has verified itself for the result of `plan`, if it
    /// can read them all.
    fn find_own_shares(
        &self,
        round: RoundId,
        plan: &ArchivePlan,
        batches: &dyn BatchSource,
    ) -> Option<Vec<BatchId>> {
        let own = self
            .inventory
            .storage
            .read_archive_plan(round, PlanScope::Head)
            .ok()??;
        let get_summary = |plan: &ArchivePlan| Some(plan.result.as_ref()?.certificate.statement);
        let is_usable = get_summary(&own) == get_summary(plan)
            && !own.shares.is_empty()
            && own.shares.iter().all(|id| batches.read_batch(id).is_some());
        is_usable.then_some(own.shares)
    }

    /// Restores the archive that `peer` lays out, with whatever that lacks from the other `sources`.
    async fn restore_archive(
        &self,
        round: RoundId,
        peer: NodeId,
        sources: NodeSet,
        reports: &Reports,
    ) -> Result<()> {
        let (mut plan, checkpoint) = self.fetch_plan(round, peer, Query::Plan).await?;
        let (inventory, storage) = (&self.inventory, &self.inventory.storage);
        let shard_count = get_shard_count(&plan);
        if let Some(shard) = storage.shard() {
            let witness_count = reports.count_holders(&plan, false);
            plan.verify_shard(
                &storage.get_chain(),
                shard,
                &checkpoint.statement,
                witness_count,
            )?;
        } else {
            let is_control_plan = !plan.records.is_empty() && plan.shard.is_none();
            ensure!(is_control_plan, "the plan has no records, or is a shard's");
            ensure!(
                shard_count == 1 || plan.bids.is_empty() && plan.declaration_batches.is_empty(),
                "the plan has submissions, although its round has {shard_count} shards"
            );
            if shard_count > 1
                && plan.result.is_some()
                && inventory.get_shard_availability(round, shard_count) != Availability::Complete
            {
                // The manifest makes the shards restore their parts, and a later pass restores the whole.
                return self.store_documents((plan, checkpoint), true, reports.end_time);
            }
        }
        let mut restoration = storage.start_restoration(round)?;
        let (batches, mut needs_audit) = (restoration.get_batches(), storage.shard().is_none());
        // The audit of a cancelled round is short.
        if needs_audit && plan.result.is_some() {
            let own_shares = self.find_own_shares(round, &plan, &*batches);
            if reports.count_holders(&plan, own_shares.is_none())
                >= inventory.committee.weak_quorum()
            {
                self.verify_documents(round, &plan)?;
                (plan.shares, needs_audit) = (own_shares.unwrap_or(plan.shares), false);
            }
        }
        let sources = [vec![peer], self.rank_peers(sources.difference(peer.into()))].concat();
        let byte_count = self
            .fetch_batches(round, &sources, &plan, &mut restoration)
            .await?;
        let plan = Arc::new(plan);
        if needs_audit {
            tracing::info!(%round, %peer, "auditing a peer's archive before serving it");
            self.audit_archive(round, (plan.clone(), checkpoint.clone(), batches))
                .await?;
        }
        restoration.finish();
        storage.store_final_plan(&plan, checkpoint, reports.end_time)?;
        storage.read_failures().damaged_rounds.lock().remove(&round);
        let shard = storage.shard().map(|shard| shard.0);
        let action = if needs_audit {
            "restored and audited"
        } else {
            "restored"
        };
        tracing::info!(%round, shard, %peer, byte_count, "{action} an archive");
        Ok(())
    }

    /// Returns a plan that matches the certified checkpoint of `round`.
    pub async fn fetch_plan(
        &self,
        round: RoundId,
        peer: NodeId,
        create_query: fn(u32) -> Query,
    ) -> Result<(ArchivePlan, Certificate<Checkpoint>)> {
        let bytes = self.fetch_encoded_plan(round, peer, create_query).await?;
        let (plan, checkpoint): (ArchivePlan, Certificate<Checkpoint>) =
            borsh::from_slice(&bytes).context("the plan is malformed")?;
        checkpoint.verify(&self.inventory.storage.get_chain())?;
        ensure!(
            checkpoint.statement.round == round && plan.has_documents(&checkpoint.statement),
            "the plan does not match the checkpoint of round {round}"
        );
        ensure!(
            (plan.declarations.iter()).all(PlanDeclarations::is_consistent),
            "the plan's declarations are not those that its checkpoint certifies"
        );
        Ok((plan, checkpoint))
    }

    /// Returns the concatenated replies to the queries that `create_query` makes from each offset.
    pub async fn fetch_encoded_plan(
        &self,
        round: RoundId,
        peer: NodeId,
        create_query: fn(u32) -> Query,
    ) -> Result<Vec<u8>> {
        let (mut bytes, mut max_size) = (Vec::new(), MAX_PLAN_SIZE);
        while bytes.len() < max_size {
            let Reply::Plan(part) = self
                .fetch_part(peer, round, create_query(bytes.len() as u32))
                .await?
            else {
                bail!("the peer no longer has the archive");
            };
            bytes.extend_from_slice(&part);
            if part.len() < REPLY_SIZE {
                return Ok(bytes);
            } else if max_size == MAX_PLAN_SIZE && bytes.len() >= max_size {
                max_size = compute_max_plan_size(&self.inventory.storage.get_chain(), &bytes)?;
            }
        }
        bail!("the plan has more than {max_size} bytes")
    }

    /// Fetches the missing and damaged batches, from each of `sources` until it supplies no more.
    async fn fetch_batches(
        &self,
        round: RoundId,
        sources: &[NodeId],
        plan: &ArchivePlan,
        restoration: &mut impl Restoration,
    ) -> Result<u64> {
        let mut missing = VecDeque::from(plan.list_batches());
        let stored = restoration.get_batches();
        missing.retain(|id| stored.read_batch(id).is_none());
        // The plan is not audited yet, so it must not be able to fill the disk.
        let (mut byte_count, max_byte_count) =
            (0, self.inventory.storage.measure_available_bytes()? / 2);
        for peer in sources {
            while !missing.is_empty() {
                let ids: Vec<_> = missing
                    .drain(..missing.len().min(MAX_REQUESTED_BATCHES))
                    .collect();
                let encodings = match self
                    .fetch_part(*peer, round, Query::Batches(ids.clone()))
                    .await
                {
                    Ok(Reply::Batches(encodings)) => encodings,
                    _ => Vec::new(),
                };
                let mut unanswered: HashSet<_> = ids.iter().copied().collect();
                let batches = encodings
                    .into_iter()
                    .filter_map(|bytes| Batch::parse(bytes.into()).ok());
                let batches: Vec<_> = batches
                    .filter(|batch| unanswered.remove(&batch.id()))
                    .map(Arc::new)
                    .collect();
                ids.into_iter()
                    .rev()
                    .filter(|id| unanswered.contains(id))
                    .for_each(|id| missing.push_front(id));
                if batches.is_empty() {
                    break;
                }
                byte_count += batches
                    .iter()
                    .map(|batch| batch.bytes().len() as u64)
                    .sum::<u64>();
                ensure!(
                    byte_count <= max_byte_count,
                    "the archive exceeds half of the free space, which is {max_byte_count} bytes"
                );
                restoration.store_batches(batches)?;
            }
        }
        ensure!(
            missing.is_empty(),
            "no peer supplied {} of the batches",
            missing.len()
        );
        Ok(byte_count)
    }
}
