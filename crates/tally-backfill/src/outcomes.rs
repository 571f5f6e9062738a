//! Restores the receipts of a round whose archive this node has: from its peers' certified blocks,
//! from its own log, and by collecting new signatures.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use tally_protocol::{Certificate, Committee, NodeId, NodeSet, RoundId, SigningKey};
use tally_replica::{CacheWrite, OutcomeMerger};

use crate::EndedRound;
use crate::PlanScope;
use crate::attempts::Part;
use crate::client::{Client, STATE_TIMEOUT, TRANSFER_TIMEOUT};
use crate::inspection::RoundState;
use crate::protocol::{ArchiveState, MAX_REQUESTED_SIGNATURES, Query, Reply};
use crate::reports::Reports;
use crate::server::sign_roots;
use crate::{RoundFiles, Store};

/// Outcomes are about a hundredth of an archive, so near a close they are only slowed, to 1 MB/s.
const PAUSE_PER_BYTE_NEAR_CLOSE: Duration = Duration::from_micros(1);

/// One attempt to complete a round's outcomes.
struct Repair<'a, S: Store> {
    client: &'a Client<S>,
    round: RoundId,
    stored: &'a EndedRound<S::Files>,
    /// The committee that certifies the outcomes, and this node's key.
    signer: (Committee, Option<SigningKey>),
    merger: OutcomeMerger<'a>,
    has_written: bool,
}

impl<S: Store> Client<S> {
    pub async fn backfill_outcomes(&self, round: RoundId, state: &RoundState, reports: &Reports) {
        let own_count = state.summary.outcomes.map_or(0, |own| own.certified_count);
        let holders = reports.select_by_summary(|summary| {
            (summary.outcomes).is_some_and(|other| other.certified_count > own_count)
        });
        self.attempt_part(round, Part::Outcomes, (reports, holders), async || {
            let is_futile = !(state.requires_outcomes && reports.has_quorum) && own_count == 0;
            if reports.by_peer.is_empty() || is_futile && holders.is_empty() {
                return Ok(false);
            }
            let stored = self
                .inventory
                .storage
                .open_ended_round(round, PlanScope::Head)?;
            let stored = &stored.context("the archive is no longer complete")?;
            let mut repair = Repair {
                client: self,
                round,
                stored,
                signer: self.inventory.load_signer(round, &stored.plan)?,
                merger: OutcomeMerger::load(&*stored.files, &stored.plan),
                has_written: false,
            };
            repair.merge_lists(reports).await?;
            if reports.has_quorum {
                if state.requires_outcomes && !repair.merger.has_every_block() {
                    self.replay_log(stored, |write| {
                        let write = repair.merger.add_replayed_write(write);
                        repair.store_writes(write)
                    })
                    .await?;
                }
                let signers = reports.select_by_summary(|summary| summary.outcomes.is_some());
                repair.collect_signatures(signers).await?;
            }
            stored.files.sync_cache()?;
            Ok(self.restore_block_count(round, reports).await? || repair.has_written)
        })
        .await;
    }

    /// Stores the block count that a weak quorum reports, unless this node has one. Returns whether it
    /// has stored one.
    pub async fn restore_block_count(&self, round: RoundId, reports: &Reports) -> Result<bool> {
        let (storage, weak_quorum) = (
            &self.inventory.storage,
            self.inventory.committee.weak_quorum(),
        );
        if storage.read_block_count(round)?.is_some() {
            return Ok(false);
        }
        let (peers, mut reporters) = (
            reports.select_peers(|_| true),
            BTreeMap::<u32, usize>::new(),
        );
        for (_, reply) in self
            .ask_peers(peers, round, Query::BlockCount, STATE_TIMEOUT)
            .await
        {
            if let Reply::BlockCount(Some(block_count)) = reply {
                *reporters.entry(block_count).or_default() += 1;
            }
        }
        match reporters
            .into_iter()
            .find(|(_, peer_count)| *peer_count >= weak_quorum)
        {
            Some((block_count, _)) => storage.store_block_count(round, block_count).map(|()| true),
            None => Ok(false),
        }
    }
}

impl<S: Store> Repair<'_, S> {
    fn store_writes(&mut self, writes: impl IntoIterator<Item = CacheWrite>) -> Result<()> {
        // The merger would overwrite what it could not read.
        self.stored.files.check_cache_reads()?;
        writes.into_iter().try_for_each(|write| {
            self.has_written = true;
            self.stored.files.write_cache(write)
        })
    }

    /// Fetches the blocks of each peer whose list differs. The list is complete once it includes the
    /// intact lists of a quorum, since one of those nodes is honest and has signed the checkpoint, or
    /// the complete lists of a weak quorum.
    async fn merge_lists(&mut self, reports: &Reports) -> Result<()> {
        let holders =
            reports.select_peers(|report| matches!(report.archive, ArchiveState::Complete { .. }));
        let complete = reports
            .select_by_summary(|summary| summary.outcomes.is_some_and(|list| list.is_complete));
        let weak_quorum = self.client.inventory.committee.weak_quorum();
        let (mut merged, mut previous_count) = (NodeSet::default(), None);
        loop {
            let own = self.merger.get_summary();
            if own.is_complete {
                return Ok(());
            } else if own.is_intact
                && (self.client.is_quorum(merged.len())
                    || merged.intersection(complete).len() >= weak_quorum)
            {
                let write = self.merger.mark_complete();
                return self.store_writes([write]);
            } else if previous_count.replace(own.certified_count) == Some(own.certified_count) {
                return Ok(());
            }
            for peer in self.client.rank_peers(holders.difference(merged)) {
                if !self.merger.get_summary().is_complete && self.merge_list(peer, reports).await? {
                    merged.insert(peer);
                }
            }
        }
    }

    /// Returns whether the list of `peer` is intact, and this node now has all of it.
    async fn merge_list(&mut self, peer: NodeId, reports: &Reports) -> Result<bool> {
        let own = self.merger.get_summary();
        let Some(other) = reports.by_peer[&peer].summary.outcomes else {
            return Ok(false);
        };
        if other.certified_count > own.certified_count && own.certified_count > 0 {
            self.fetch_blocks(peer, own.certified_count).await?;
        }
        let has_list = other.certified_count == 0
            || other.digest == self.merger.get_summary().digest
            || self.fetch_blocks(peer, 0).await? >= Some(other.certified_count);
        Ok(has_list && other.is_intact)
    }

    /// Stores the blocks of `peer` from `index` on. Returns the index after its last one, or `None` if
    /// a reply was missing or invalid.
    async fn fetch_blocks(&mut self, peer: NodeId, mut index: u32) -> Result<Option<u32>> {
        let (client, round, mut height) = (self.client, self.round, 0);
        while let Ok(Reply::Outcomes(blocks)) =
            client.ask_peer(peer, round, Query::Outcomes(index)).await
        {
            if blocks.is_empty() {
                return Ok(Some(index));
            }
            if client.is_close_near() {
                client
                    .sleep(PAUSE_PER_BYTE_NEAR_CLOSE * borsh::object_length(&blocks)? as u32)
                    .await;
            }
            for block in blocks {
                let previous_height =
                    std::mem::replace(&mut height, block.certificate.statement.height);
                let is_new = !self.merger.is_certified(height);
                if height <= previous_height || is_new && !block.is_valid(&self.signer.0, round) {
                    tracing::warn!(%round, %peer, height, "a peer sent invalid outcomes");
                    return Ok(None);
                } else if is_new {
                    let writes = self.merger.add_block(block);
                    self.store_writes(writes)?;
                }
                index += 1;
            }
        }
        Ok(None)
    }

    /// Certifies again the blocks whose certificate no peer has supplied.
    async fn collect_signatures(&mut self, mut signers: NodeSet) -> Result<()> {
        for roots in (self.merger.list_uncertified_roots()).chunks(MAX_REQUESTED_SIGNATURES) {
            let query = Query::OutcomeSignatures(roots.iter().map(|root| root.height).collect());
            let replies = (self.client)
                .ask_peers(signers, self.round, query, TRANSFER_TIMEOUT)
                .await;
            signers = replies.iter().map(|(peer, _)| *peer).collect();
            let own = sign_roots(&self.signer, roots.iter().map(Some));
            let replies = Vec::from_iter(replies.into_iter().map(|(_, reply)| reply).chain(own));
            for (index, root) in roots.iter().enumerate() {
                let signatures = replies.iter().filter_map(|reply| match reply {
                    Reply::OutcomeSignatures(signer, signatures) => {
                        Some((*signer, (*signatures.get(index)?)?))
                    }
                    _ => None,
                });
                if let Some(certificate) =
                    Certificate::assemble(&self.signer.0, root.clone(), signatures)
                {
                    let write = self.merger.add_certificate(&certificate);
                    self.store_writes(write)?;
                }
            }
            if roots.len() == MAX_REQUESTED_SIGNATURES {
                self.client.wait_until_close_passes().await;
            }
        }
        Ok(())
    }
}
