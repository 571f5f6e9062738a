//! Fetches one round's plan and batches, and audits them.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::io::{self, BufReader, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tally_protocol::{
    Certificate, CertifiedRound, Checkpoint, Committee, NodeId, NodeSet, PublishedResult, RoundId,
    VerifiedRound,
};
use tally_replica::{AcceptedItems, ArchivePlan, Batch, BatchId, BatchSource, PlanDeclarations};

use super::attempts::Part;
use super::client::Client;
use super::inspection::{RoundState, get_shard_count};
use super::protocol::{ArchiveState, MAX_REQUESTED_BATCHES, Query, REPLY_SIZE, Reply};
use super::reports::Reports;
use super::shards::{Availability, ControlArchive};
use crate::storage::Restoration;

/// The size of a plan up to its result, and so until its number of bids is known.
const MAX_PLAN_SIZE: usize = 256 << 20;
/// What a bid can add after the result: its declaration, in a batch of its own.
const MAX_PLAN_SIZE_PER_BID: usize = 128;

/// Returns the largest size of the plan that starts with `prefix`, from its certified number of bids.
pub(super) fn get_max_plan_size(chain: &Committee, mut prefix: &[u8]) -> Result<usize> {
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

impl Client {
    /// Restores the archive of `round`, unless it has expired and a weak quorum has exported it.
    pub fn backfill_archive(&self, round: RoundId, state: &RoundState, reports: &Reports) {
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
        self.attempt_part(round, Part::Archive, (reports, holders), || {
            if has_expired && state.archive == ArchiveState::Missing {
                let storage = &self.inventory.storage;
                match has_honest_exporter {
                    true => storage.mark_exported_by_peers(round)?,
                    false => storage.mark_expired(round)?,
                }
                return Ok(true);
            } else if state.archive == ArchiveState::Expired
                && !is_past_period
                && !sources.is_empty()
            {
                self.inventory.storage.unmark_expired(round)?;
                self.inventory.update_state(round);
            }
            let restore_archive = |peer| self.restore_archive(round, peer, sources, reports);
            let try_group = |group| self.try_sources(round, "archive", group, restore_archive);
            Ok(!has_expired && groups.into_iter().any(try_group))
        });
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

    /// Restores the archive that `peer` lays out, with whatever that lacks from the other `sources`.
    fn restore_archive(
        &self,
        round: RoundId,
        peer: NodeId,
        sources: NodeSet,
        reports: &Reports,
    ) -> Result<()> {
        let (plan, checkpoint) = self.fetch_plan(round, peer, Query::Plan)?;
        let end_time = reports.end_time;
        let (inventory, storage) = (&self.inventory, &self.inventory.storage);
        if let Some(shard) = storage.shard() {
            let expected = plan.hash_content();
            let witnesses = reports.select_peers(|report| {
                matches!(report.archive, ArchiveState::Complete { content, .. } if content == expected)
            });
            plan.verify_shard(
                &storage.get_chain(),
                shard,
                &checkpoint.statement,
                witnesses.len(),
            )?;
        } else {
            let is_control_plan = !plan.records.is_empty() && plan.shard.is_none();
            ensure!(is_control_plan, "the plan has no records, or is a shard's");
            let shard_count = get_shard_count(&plan);
            ensure!(
                shard_count == 1 || plan.bids.is_empty() && plan.claim_batches.is_empty(),
                "the plan has submissions, although its round has {shard_count} shards"
            );
            if shard_count > 1
                && plan.result.is_some()
                && inventory.get_shard_availability(round, shard_count) != Availability::Complete
            {
                // The manifest makes the shards restore their parts, and a later pass audits the whole.
                return self.store_documents((plan, checkpoint), true, end_time);
            }
        }
        let sources = [vec![peer], self.rank_peers(sources.difference(peer.into()))].concat();
        let mut restoration = self.inventory.storage.start_restoration(round)?;
        let byte_count = self.fetch_batches(round, &sources, &plan, &mut restoration)?;
        if let Some(shard) = storage.shard() {
            restoration.finish(&plan, checkpoint, end_time)?;
            tracing::info!(%round, %shard, %peer, byte_count, "restored a shard's part of an archive");
            return Ok(());
        }
        tracing::info!(%round, %peer, "auditing a peer's archive before serving it");
        let plan = Arc::new(plan);
        self.audit_archive((
            plan.clone(),
            checkpoint.clone(),
            restoration.batches.clone(),
        ))?;
        restoration.finish(&plan, checkpoint, end_time)?;
        tracing::info!(%round, %peer, byte_count, "restored and audited an archive");
        Ok(())
    }

    /// Returns a plan that matches the certified checkpoint of `round`.
    pub fn fetch_plan(
        &self,
        round: RoundId,
        peer: NodeId,
        create_query: fn(u32) -> Query,
    ) -> Result<(ArchivePlan, Certificate<Checkpoint>)> {
        let bytes = self.fetch_encoded_plan(round, peer, create_query)?;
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
    pub fn fetch_encoded_plan(
        &self,
        round: RoundId,
        peer: NodeId,
        create_query: fn(u32) -> Query,
    ) -> Result<Vec<u8>> {
        let (mut bytes, mut max_size) = (Vec::new(), MAX_PLAN_SIZE);
        while bytes.len() < max_size {
            let Reply::Plan(part) =
                self.fetch_part(peer, round, create_query(bytes.len() as u32))?
            else {
                bail!("the peer no longer has the archive");
            };
            bytes.extend_from_slice(&part);
            if part.len() < REPLY_SIZE {
                return Ok(bytes);
            } else if max_size == MAX_PLAN_SIZE && bytes.len() >= max_size {
                max_size = get_max_plan_size(&self.inventory.storage.get_chain(), &bytes)?;
            }
        }
        bail!("the plan has more than {max_size} bytes")
    }

    /// Fetches the missing and damaged batches, from each of `sources` until it supplies no more.
    fn fetch_batches(
        &self,
        round: RoundId,
        sources: &[NodeId],
        plan: &ArchivePlan,
        restoration: &mut Restoration,
    ) -> Result<u64> {
        let mut missing = VecDeque::from(plan.list_batches());
        missing.retain(|id| restoration.batches.read_batch(id).is_none());
        // The plan is not audited yet, so it must not be able to fill the disk.
        let (mut byte_count, max_byte_count) =
            (0, self.inventory.storage.get_data_available_bytes()? / 2);
        for peer in sources {
            while !missing.is_empty() {
                let ids: Vec<_> = missing
                    .drain(..missing.len().min(MAX_REQUESTED_BATCHES))
                    .collect();
                let encodings = match self.fetch_part(*peer, round, Query::Batches(ids.clone())) {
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

    fn audit_archive(&self, archive: ControlArchive) -> Result<()> {
        let chain = self.inventory.storage.get_chain();
        let (reader, mut writer) = io::pipe()?;
        let mut write_chunk = move |chunk: &[u8]| {
            self.sleep(Duration::ZERO)?;
            anyhow::Ok(writer.write_all(chunk)?)
        };
        std::thread::scope(|scope| {
            let thread = scope.spawn(move || match self.inventory.shard_reader.get() {
                Some(read_shards) if get_shard_count(&archive.0) > 1 => {
                    read_shards(archive, &mut write_chunk)
                }
                _ => {
                    let (plan, checkpoint, batches) = archive;
                    (plan.list_pieces(Some(&checkpoint)).iter())
                        .try_for_each(|piece| write_chunk(&piece.encode(&*batches)?))
                }
            });
            let reader = BufReader::new(reader);
            let audit = tally_audit::audit_archive(&chain, reader, self.audit_thread_count);
            // An archive that stops after its result also passes the audit.
            let written = thread.join().expect("encoding an archive does not panic");
            audit.context("the archive fails the audit")?;
            written
        })
    }
}
