//! Checks what nodes write and send, and derives the milestones from it.

use std::collections::btree_map::Entry;
use std::time::Duration;

use tally_protocol::encoding::decode_versioned;
use tally_protocol::{Certificate, Checkpoint, ItemKind, NodeId, RecordBody, RoundId};
use tally_replica::{BatchId, Block, Commit, Envelope, Message, Write};

use super::require;
use crate::fixture::{add_offset, get_round_index, to_simulated_time};
use crate::simulation::Simulation;
use crate::{Milestone, Promise, Violation};

impl Simulation<'_> {
    /// Checks what the replica of `node` serves after a poll.
    pub(crate) fn observe_replica(&mut self, node: NodeId) -> Result<(), Violation> {
        let (now, host) = (self.now(), self.host(node));
        let Some(replica) = host.replica.as_ref().filter(|_| !host.is_malicious) else {
            return Ok(());
        };
        let (round_id, round, result) =
            (replica.round(), replica.get_round(), replica.get_result());
        if self.faults.unrecovered.contains(node) && !replica.get_status().is_recovering {
            self.faults.unrecovered.remove(node);
        }
        let round_index = get_round_index(round_id);
        if let Some(round) = round {
            let known = self.checker.rounds[round_index]
                .round
                .get_or_insert_with(|| round.clone());
            require!(
                Promise::Agreement,
                known.digest() == round.digest(),
                "node {node} serves other keys"
            );
            if self.set_milestone(round_index, Milestone::Open, now) {
                let close_time = round.manifest().close_time;
                self.set_milestone(round_index, Milestone::Close, to_simulated_time(close_time));
                self.schedule_bids(round_index, to_simulated_time(close_time));
                self.schedule_extension(round_index, close_time);
            }
        }
        if let Some(result) = result {
            let known = self.checker.rounds[round_index]
                .result
                .get_or_insert_with(|| result.clone());
            let is_equal = known.certificate.statement == result.certificate.statement
                && known.lanes == result.lanes;
            require!(Promise::P5, is_equal, "node {node} serves a second result");
            self.check_erasure(node, round_id)?;
            if self.set_milestone(round_index, Milestone::Result, now) {
                let period =
                    Duration::from_millis(self.scenario.rounds[round_index].claim_period_ms);
                self.set_milestone(round_index, Milestone::ClaimDeadline, now + period);
                self.schedule_claims(round_index);
            }
        }
        Ok(())
    }

    pub(crate) fn observe_write(
        &mut self,
        node: NodeId,
        round: RoundId,
        write: &Write,
    ) -> Result<(), Violation> {
        match write {
            Write::Batch(batch) => _ = self.checker.batches.insert(batch.id(), batch.clone()),
            Write::Commit(bytes) => {
                let commit: Commit =
                    decode_versioned(bytes).expect("a commit record is an encoded Commit");
                let is_certified = commit.certificate.verify(&self.committee).is_ok()
                    && commit.certificate.statement.block
                        == commit.blocks.last().map(Block::get_id);
                require!(
                    Promise::Agreement,
                    is_certified,
                    "node {node} commits without a certificate"
                );
                for block in commit.blocks {
                    self.observe_block(node, round, block)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn observe_block(
        &mut self,
        node: NodeId,
        round: RoundId,
        block: Block,
    ) -> Result<(), Violation> {
        let (round_index, height) = (get_round_index(round), block.height);
        let record = &mut self.checker.rounds[round_index];
        if let Some(known) = record.model.blocks.get(height as usize - 1) {
            require!(
                Promise::Agreement,
                *known == block,
                "node {node} commits {block:?}, another node {known:?}"
            );
            return Ok(());
        }
        tracing::debug!(now = ?self.queue.now(), %node, ?block, "commit");
        let (next_height, close_time) = (
            record.model.blocks.len() as u64 + 1,
            record.model.close_time,
        );
        require!(
            Promise::Agreement,
            height == next_height,
            "node {node} commits height {height} before {next_height}"
        );
        // A block's submissions are executed before its records.
        let (records, submissions): (Vec<&BatchId>, _) =
            block.batches.iter().partition(|id| id.kind.is_none());
        if !record.model.is_closed {
            record.model.last_open_height = height;
        }
        for id in submissions.into_iter().chain(records) {
            let Entry::Vacant(entry) = record.model.heights.entry(*id) else {
                continue;
            };
            entry.insert(height);
            let batch = self.checker.batches.get(id);
            let is_ignored =
                id.kind.is_some() && (record.model.is_closed || record.model.is_cancelled);
            require!(
                Promise::P1,
                batch.is_some() || is_ignored,
                "height {height} orders {id:?}, which no node has stored"
            );
            batch.inspect(|batch| {
                record
                    .model
                    .execute_batch(&self.committee, &record.items, batch)
            });
        }
        record.model.blocks.push(block);
        self.report.commit_times.push(self.queue.now());
        if let Some(extended_time) = record
            .model
            .close_time
            .filter(|time| close_time.is_some_and(|earlier| earlier < *time))
        {
            self.set_milestone(
                round_index,
                Milestone::ExtendedClose,
                to_simulated_time(extended_time),
            );
        }
        Ok(())
    }

    /// Checks a message that the honest `node` sends.
    pub(crate) fn observe_message(
        &mut self,
        node: NodeId,
        envelope: &Envelope,
    ) -> Result<(), Violation> {
        let (round, files) = (envelope.round, self.host(node).disk.current_files());
        match &envelope.message {
            Message::Acknowledge(signed) if signed.signer == node => {
                let missing = signed
                    .statement
                    .batches
                    .iter()
                    .find(|id| !files.has_batch(id));
                require!(
                    Promise::P1,
                    missing.is_none(),
                    "node {node} acknowledges {missing:?} before its sync"
                );
            }
            Message::OutcomeSignatures(signatures) => {
                let model = &self.checker.get_round(round).model;
                for (height, _) in signatures {
                    require!(
                        Promise::P1,
                        files.has_commit(*height),
                        "node {node} signs the outcomes of height {height} before its sync"
                    );
                    let kind = if *height <= model.last_open_height {
                        ItemKind::Bid
                    } else {
                        ItemKind::Claim
                    };
                    let mut batches = model.blocks[*height as usize - 1].batches.iter();
                    let missing = batches.find(|id| {
                        id.kind == Some(kind)
                            && model.heights[id] == *height
                            && !files.has_batch(id)
                    });
                    require!(
                        Promise::P1,
                        missing.is_none(),
                        "node {node} signs the outcomes of {missing:?} before its sync"
                    );
                }
            }
            Message::Consensus(message) => self.observe_consensus_message(node, round, message)?,
            Message::GetRepair { .. } => self.report.repair_request_count += 1,
            Message::Batch(batch) => {
                if let Some(record) = batch.record().filter(|record| record.signer == node) {
                    self.observe_record(node, round, &record.statement.body)?;
                    if !self.checker.batches.contains_key(&batch.id()) {
                        self.check_record_is_backed(node, round, &record.statement.body)?;
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks that a new record does not leave before the sync of what it attests.
    fn check_record_is_backed(
        &self,
        node: NodeId,
        round: RoundId,
        body: &RecordBody,
    ) -> Result<(), Violation> {
        let (disk, record) = (&self.host(node).disk, self.checker.get_round(round));
        let secrets = disk
            .current_files()
            .secrets
            .as_ref()
            .map_or(&[][..], |secrets| secrets);
        let (promise, is_synced, subject) = match (body, &record.round) {
            (RecordBody::TransportKey { .. } | RecordBody::Confirm(_), _) => (
                Promise::P5,
                !secrets.is_empty() && secrets == disk.get_latest_secrets(),
                "its secrets",
            ),
            (RecordBody::Shares { .. }, Some(round)) => {
                let digest = record.build_closed_set(round).digest.0;
                (
                    Promise::P3,
                    secrets.array_windows().any(|bytes| *bytes == digest),
                    "the hash of the closed set",
                )
            }
            (RecordBody::EndorseCheckpoint { .. }, _) => (
                Promise::P4,
                disk.current_files().archive_plan.is_some(),
                "its archive",
            ),
            _ => return Ok(()),
        };
        require!(
            promise,
            is_synced,
            "node {node} publishes a record before it has synced {subject}"
        );
        Ok(())
    }

    fn observe_record(
        &mut self,
        node: NodeId,
        round: RoundId,
        body: &RecordBody,
    ) -> Result<(), Violation> {
        let (now, round_index) = (self.now(), get_round_index(round));
        match body {
            RecordBody::Dealing(_) => _ = self.set_milestone(round_index, Milestone::Dealing, now),
            RecordBody::Confirm(_) => {
                _ = self.set_milestone(round_index, Milestone::Confirmation, now)
            }
            RecordBody::Seal {
                kind: ItemKind::Bid,
                ..
            } => _ = self.set_milestone(round_index, Milestone::Seal, now),
            RecordBody::EndorseCheckpoint { .. } => self.check_erasure(node, round)?,
            RecordBody::Shares { chunk, shares } => {
                let record = &mut self.checker.rounds[round_index];
                require!(
                    Promise::P3,
                    record.model.is_closed,
                    "node {node} sends shares before the log is closed"
                );
                record.shares.insert((node, *chunk, shares.clone()));
                let earliest_time = self.get_grace_end(round, i64::max);
                require!(
                    Promise::P3,
                    now >= earliest_time,
                    "node {node} sends shares at {now:?}, before {earliest_time:?}"
                );
                self.set_milestone(round_index, Milestone::Shares, now);
            }
            _ => {}
        }
        Ok(())
    }

    /// Apart from the hash of the closed set, the secrets must now be too short to hold a scalar.
    fn check_erasure(&self, node: NodeId, round: RoundId) -> Result<(), Violation> {
        let secrets = self.host(node).disk.get_latest_secrets();
        let closed_set = self
            .checker
            .get_round(round)
            .result
            .as_ref()
            .map(|result| result.certificate.statement.closed_set.0);
        let has_closed_set = secrets
            .array_windows()
            .any(|bytes| Some(*bytes) == closed_set);
        let length = secrets.len() - if has_closed_set { 32 } else { 0 };
        require!(
            Promise::P3,
            length < 32,
            "node {node} keeps {length} bytes of secrets after the result or cancellation"
        );
        Ok(())
    }

    /// Returns when `close_time + grace` comes on the correct clock whose offset `select` prefers.
    pub(super) fn get_grace_end(&self, round: RoundId, select: fn(i64, i64) -> i64) -> Duration {
        let close_time = self
            .checker
            .get_round(round)
            .model
            .close_time
            .unwrap_or_default();
        let offsets_ms = self
            .scenario
            .get_correct_nodes()
            .iter()
            .map(|node| self.host(node).clock_offset_ms);
        add_offset(
            to_simulated_time(close_time),
            i64::from(self.scenario.grace_ms) - offsets_ms.reduce(select).unwrap_or(0),
        )
    }

    pub(crate) fn observe_end_of_round(
        &mut self,
        node: NodeId,
        certificate: &Certificate<Checkpoint>,
    ) -> Result<(), Violation> {
        let replica = self
            .host(node)
            .replica
            .as_ref()
            .expect("a replica ends its round");
        let (round, status) = (certificate.statement.round, replica.get_status());
        let is_valid = round >= replica.round() && certificate.verify(&self.committee).is_ok();
        require!(
            Promise::Agreement,
            is_valid,
            "node {node} ends its round with {certificate:?}"
        );
        let known = self
            .checker
            .get_round_mut(round)
            .checkpoint
            .get_or_insert_with(|| certificate.clone());
        require!(
            Promise::Agreement,
            known.statement == certificate.statement,
            "round {round} has two checkpoints"
        );
        if !self.host(node).is_malicious {
            for accused in status.faulty_nodes {
                require!(
                    Promise::P5,
                    self.host(accused).is_malicious,
                    "node {node} accuses the honest node {accused}"
                );
                self.report.accused_nodes.insert(accused);
            }
            self.set_milestone(get_round_index(round), Milestone::Checkpoint, self.now());
        }
        Ok(())
    }
}
