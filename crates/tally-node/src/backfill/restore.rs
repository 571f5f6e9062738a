//! Fetches one round's plan, batches and outcomes, and audits them.

use std::collections::{HashSet, VecDeque};
use std::io::{self, BufReader, Write};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tally_protocol::{Certificate, Checkpoint, NodeId, NodeSet, RoundId, Timestamp};
use tally_replica::{ArchivePlan, Batch, BatchSource, StoredOutcomes};

use super::client::{Client, STATE_TIMEOUT};
use super::protocol::{ArchiveState, MAX_REQUESTED_BATCHES, Query, REPLY_SIZE, Reply};
use crate::storage::{BatchIndex, Restoration, RoundFiles};

const MAX_PLAN_SIZE: usize = 256 << 20;

impl Client {
    /// Restores the archive that `peer` lays out, with whatever that lacks from the other `sources`.
    pub fn restore_archive(
        &self,
        round: RoundId,
        peer: NodeId,
        sources: NodeSet,
        end_time: Timestamp,
    ) -> Result<()> {
        let (plan, checkpoint) = self.fetch_plan(round, peer, Query::Plan)?;
        let sources = [vec![peer], self.rank_peers(sources.difference(peer.into()))].concat();
        let mut restoration = self.inventory.storage.start_restoration(round)?;
        let byte_count = self.fetch_batches(round, &sources, &plan, &mut restoration)?;
        tracing::info!(%round, %peer, "auditing a peer's archive before serving it");
        self.audit_archive(&plan, &checkpoint, &restoration.batches)?;
        let has_receipts = |files: RoundFiles| {
            StoredOutcomes::load(&files, &plan)
                .is_some_and(|stored| stored.has_every_certificate(&[&files]))
        };
        if plan.result.is_some()
            && !has_receipts(restoration.open_files()?)
            && !self.restore_outcomes(round, &sources, &plan, &restoration)
        {
            self.sleep(Duration::ZERO)?;
            tracing::warn!(%round, "no peer supplied the receipts of an ended round");
        }
        restoration.finish(&plan, checkpoint, end_time)?;
        tracing::info!(%round, %peer, byte_count, "restored and audited an archive");
        Ok(())
    }

    /// Fetches the lost outcomes of rounds whose archive this node has. Peers need not have
    /// stored any.
    pub fn backfill_outcomes(&self) {
        let (storage, lost) = (&self.inventory.storage, &self.inventory.lost_outcomes);
        let restore_outcomes = |round| {
            let (plan, _) = storage.read_final_plan(round).ok()??;
            let restoration = storage.start_restoration(round).ok()?;
            let replies = self.ask_peers(self.peers, round, Query::State, STATE_TIMEOUT);
            let is_complete =
                |reply: &_| matches!(reply, Reply::State(ArchiveState::Complete { .. }));
            let holders = replies.into_iter().filter(|(_, reply)| is_complete(reply));
            let holders = Vec::from_iter(holders.map(|(peer, _)| peer));
            Some(self.restore_outcomes(round, &holders, &plan, &restoration))
        };
        let rounds = lost.lock().clone();
        for round in rounds {
            if !storage.has_batches(round) || restore_outcomes(round) == Some(true) {
                lost.lock().remove(&round);
            }
        }
    }

    /// Returns a plan that matches the certified checkpoint of `round`.
    pub fn fetch_plan(
        &self,
        round: RoundId,
        peer: NodeId,
        create_query: fn(u32) -> Query,
    ) -> Result<(ArchivePlan, Certificate<Checkpoint>)> {
        let mut bytes = Vec::new();
        while bytes.len() < MAX_PLAN_SIZE {
            let Reply::Plan(part) =
                self.fetch_part(peer, round, create_query(bytes.len() as u32))?
            else {
                bail!("the peer no longer has the archive");
            };
            bytes.extend_from_slice(&part);
            if part.len() < REPLY_SIZE {
                let (plan, checkpoint): (ArchivePlan, Certificate<Checkpoint>) =
                    borsh::from_slice(&bytes).context("the plan is malformed")?;
                checkpoint.verify(&self.inventory.storage.get_chain())?;
                ensure!(
                    checkpoint.statement.round == round && plan.is_final(&checkpoint.statement),
                    "the plan does not match the checkpoint of round {round}"
                );
                return Ok((plan, checkpoint));
            }
        }
        bail!("the plan has more than {MAX_PLAN_SIZE} bytes")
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

    fn audit_archive(
        &self,
        plan: &ArchivePlan,
        checkpoint: &Certificate<Checkpoint>,
        batches: &BatchIndex,
    ) -> Result<()> {
        let chain = self.inventory.storage.get_chain();
        let (reader, mut writer) = io::pipe()?;
        std::thread::scope(|scope| {
            let thread = scope.spawn(move || {
                plan.list_pieces(Some(checkpoint))
                    .iter()
                    .try_for_each(|piece| {
                        self.sleep(Duration::ZERO)?;
                        anyhow::Ok(writer.write_all(&piece.encode(batches)?)?)
                    })
            });
            let reader = BufReader::new(reader);
            let audit = tally_audit::audit_archive(&chain, reader, self.audit_thread_count);
            // An archive that stops after its result also passes the audit.
            let written = thread.join().expect("encoding an archive does not panic");
            let report = audit.context("the archive fails the audit")?;
            // The archive has only the submissions from which the plan's declarations follow.
            ensure!(
                plan.declarations == report.declarations,
                "the plan's declarations are not those of the archive"
            );
            written
        })
    }

    /// Returns whether the outcomes could be fetched, starting with any one of `sources`.
    fn restore_outcomes(
        &self,
        round: RoundId,
        sources: &[NodeId],
        plan: &ArchivePlan,
        restoration: &Restoration,
    ) -> bool {
        let fetch = |start| {
            let order = [&sources[start..], &sources[..start]].concat();
            self.fetch_outcomes(round, &order, plan, restoration).ok()
        };
        (0..sources.len()).find_map(fetch) == Some(true)
    }

    /// Where one of `sources` has lost a certificate, the next continues. Each block is certified, but a
    /// peer can leave one out. [`StoredOutcomes::load`] notices that unless the block has only refusals.
    /// Returns `false` if no peer has any.
    fn fetch_outcomes(
        &self,
        round: RoundId,
        sources: &[NodeId],
        plan: &ArchivePlan,
        restoration: &Restoration,
    ) -> Result<bool> {
        restoration.delete_caches()?;
        let chain = self.inventory.storage.get_chain();
        let (files, mut index, mut height) = (restoration.open_files()?, 0, 0);
        let (mut peers, mut failure_count) = (sources.iter().cycle(), 0);
        while failure_count < sources.len()
            && let Some(peer) = peers.next()
        {
            let start = index;
            while let Ok(Reply::Outcomes(blocks)) =
                self.fetch_part(*peer, round, Query::Outcomes(index))
                && !blocks.is_empty()
            {
                for block in blocks {
                    let previous_height =
                        std::mem::replace(&mut height, block.certificate.statement.height);
                    ensure!(
                        height > previous_height && block.is_valid(&chain, round),
                        "the outcomes of block {height} are invalid"
                    );
                    (block.into_writes(index).into_iter())
                        .try_for_each(|write| files.cache.write(write))?;
                    index += 1;
                }
            }
            files.cache.sync()?;
            if StoredOutcomes::load(&files, plan).is_some() {
                return Ok(true);
            }
            failure_count = if index > start { 0 } else { failure_count + 1 };
        }
        ensure!(index == 0, "the outcomes end at block {index}");
        Ok(false)
    }
}
