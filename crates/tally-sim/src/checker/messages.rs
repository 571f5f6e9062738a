//! Checks what nodes write and send, and derives the milestones from it.

use std::collections::BTreeSet;

use std::time::Duration;

use tally_history::LogId;
use tally_protocol::encoding::decode_versioned;
use tally_protocol::{Certificate, Checkpoint, ItemKind, NodeSet, RecordBody, RoundId};
use tally_replica::{Block, Commit, Envelope, Message, Write, read_omissions};

use super::{Checker, ObservedNode, require};
use crate::fixture::{get_round_index, to_simulated_time};
use crate::{Milestone, Promise, Violation};

impl Checker<'_> {
    /// Checks what the replica of `node` serves after a poll.
    pub(crate) fn observe_replica(&mut self, observed: ObservedNode) -> Result<(), Violation> {
        let (ObservedNode { id, host, now }, node) = (observed, observed.id.node);
        let Some(replica) = host.replica.as_ref().filter(|_| !host.is_malicious) else {
            return Ok(());
        };
        let (round_id, round, result) =
            (replica.round(), replica.get_round(), replica.get_result());
        let (round_index, is_coordinator) = (get_round_index(round_id), id.log == LogId::Control);
        if let Some(time) = replica.get_pending_close() {
            let record = &mut self.rounds[round_index];
            let can_be_held = now >= to_simulated_time(time) && !record.model.is_closed;
            if can_be_held && is_coordinator && replica.get_status().hold.is_some() {
                record.hold_times.entry(time).or_insert(now);
            }
            let known = record
                .get_log_mut(id.log)
                .known_close_times
                .entry(node)
                .or_insert((time, now));
            if time > known.0 {
                *known = (time, now);
            }
        }
        if let Some(time) = self.milestones.get(&(round_index, Milestone::Result))
            && is_coordinator
            && result.is_none()
            && replica.get_status().has_key_share
        {
            self.rounds[round_index].max_erasure_delay = now - *time;
        }
        if let Some(round) = round {
            let known = self.rounds[round_index]
                .round
                .get_or_insert_with(|| round.clone());
            require!(
                Promise::Agreement,
                known.digest() == round.digest(),
                "node {id} serves other keys"
            );
            require!(
                Promise::P7,
                self.rounds[round_index].logs[&id.log]
                    .plan_writers
                    .contains(node),
                "node {id} serves the round without storing it for a restart"
            );
            self.set_milestone(round_index, Milestone::Open, now);
            let close_time = to_simulated_time(round.manifest().close_time);
            self.set_milestone(round_index, Milestone::Close, close_time);
        }
        if let Some(result) = result {
            let known = self.rounds[round_index]
                .result
                .get_or_insert_with(|| result.clone());
            let is_equal = known.certificate.statement == result.certificate.statement
                && known.lanes == result.lanes;
            require!(Promise::P5, is_equal, "node {id} serves a second result");
            if !is_coordinator {
                return Ok(());
            }
            let is_first = self.rounds[round_index].result_servers.insert(node);
            let read_result = || host.disk.current_files().read_archive_plan()?.result;
            require!(
                Promise::P7,
                !is_first || read_result().is_some(),
                "node {id} serves the result without storing it for a restart"
            );
            self.check_erasure(observed, round_id)?;
            self.set_milestone(round_index, Milestone::Result, now);
            let period = Duration::from_millis(self.scenario.rounds[round_index].claim_period_ms);
            self.set_milestone(round_index, Milestone::ClaimDeadline, now + period);
        }
        Ok(())
    }

    pub(crate) fn observe_write(
        &mut self,
        observed: ObservedNode,
        round: RoundId,
        write: &Write,
    ) -> Result<(), Violation> {
        let (id, node) = (observed.id, observed.id.node);
        match write {
            Write::Batch(batch) => {
                require!(
                    Promise::P6,
                    batch.record().is_some()
                        || observed.host.is_malicious
                        || id.log != LogId::Control
                        || self.scenario.get_shard_count(round).get() == 1,
                    "coordinator {id} stores submissions"
                );

                // A record's first write comes in the poll in which its signer first sends it.
                if self.batches.insert(batch.id(), batch.clone()).is_none()
                    && !observed.host.is_malicious
                    && let Some(record) = batch.record().filter(|record| record.signer == node)
                {
                    let (_, body) = record.statement.body.split_attempt();
                    self.check_record_is_backed(observed, round, body)?;
                    if matches!(body, RecordBody::EndorseCheckpoint { .. }) {
                        self.check_erasure(observed, round)?;
                    }
                }
            }
            Write::ArchivePlan(encoded)
                if encoded.decode().is_ok_and(|plan| plan.round.is_some()) =>
            {
                self.get_round_mut(round)
                    .get_log_mut(id.log)
                    .plan_writers
                    .insert(node);
            }
            Write::Omissions(bytes) if !observed.host.is_malicious => {
                let ids = read_omissions(std::slice::from_ref(bytes));
                self.get_round_mut(round).omitted_items.extend(ids);
            }
            Write::Commit(bytes) => {
                let commit: Commit =
                    decode_versioned(bytes).expect("a commit record is an encoded Commit");
                let is_certified = commit
                    .certificate
                    .verify(self.get_committee(round, id.log))
                    .is_ok()
                    && commit.certificate.statement.block
                        == commit.blocks.last().map(Block::get_id);
                require!(
                    Promise::Agreement,
                    is_certified,
                    "node {id} commits without a certificate"
                );
                self.check_own_precommit(observed, &commit.certificate)?;
                for block in commit.blocks {
                    self.observe_block(observed, round, block)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks a message that the honest `node` sends.
    pub(crate) fn observe_message(
        &mut self,
        observed: ObservedNode,
        envelope: &Envelope,
    ) -> Result<(), Violation> {
        let (ObservedNode { id, host, .. }, node) = (observed, observed.id.node);
        let (round, files) = (envelope.round, host.disk.current_files());
        match &envelope.message {
            Message::Acknowledge(signed) if signed.signer == node => {
                // A peer can return what a node signed before it lost data, and the node relays that.
                let returned = self.returned_acknowledgements.get(&id);
                if returned.is_some_and(|signatures| signatures.contains(&signed.signature)) {
                    return Ok(());
                }
                let missing = signed
                    .statement
                    .batches
                    .iter()
                    .find(|id| !files.has_batch(id));
                require!(
                    Promise::P1,
                    missing.is_none(),
                    "node {id} acknowledges {missing:?} before its sync"
                );
            }
            Message::OutcomeSignatures(signatures) => {
                let log = &self.get_round(round).logs[&id.log];
                for (height, _) in signatures {
                    require!(
                        Promise::P1,
                        files.has_commit(*height),
                        "node {id} signs the outcomes of height {height} before its sync"
                    );
                    let kind = if *height <= log.last_open_height {
                        ItemKind::Bid
                    } else {
                        ItemKind::Claim
                    };
                    let mut batches = log.blocks[*height as usize - 1].batches.iter();
                    let missing = batches.find(|id| {
                        id.kind == Some(kind) && log.heights[id] == *height && !files.has_batch(id)
                    });
                    require!(
                        Promise::P1,
                        missing.is_none(),
                        "node {id} signs the outcomes of {missing:?} before its sync"
                    );
                }
            }
            Message::Consensus(message) => {
                self.observe_consensus_message(observed, round, message)?
            }
            Message::ChunkShares { chunk, shares } => {
                let (chunk, shares) = (*chunk, shares.to_vec());
                let body = RecordBody::Shares { chunk, shares };
                self.check_record_is_backed(observed, round, &body)?;
                self.observe_record(observed, round, &body)?;
            }
            Message::SummarySignature { signed, .. } => {
                self.observe_summary_signature(observed, &signed.statement)?
            }
            Message::GetRepair { .. } => self.repair_request_count += 1,
            Message::Batch(batch) => {
                if let Some(record) = batch.record().filter(|record| record.signer == node) {
                    self.observe_record(observed, round, record.statement.body.split_attempt().1)?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// Checks that a new record does not leave before the sync of what it attests.
    fn check_record_is_backed(
        &self,
        ObservedNode { id, host, .. }: ObservedNode,
        round: RoundId,
        body: &RecordBody,
    ) -> Result<(), Violation> {
        let (disk, record) = (&host.disk, self.get_round(round));
        let secrets = disk
            .current_files()
            .secrets
            .as_ref()
            .map_or(&[][..], |secrets| secrets);
        let list_records = || {
            let batches = self
                .batches
                .values()
                .filter(|batch| batch.record().is_some());
            let synced = batches.filter(|batch| disk.current_files().has_batch(&batch.id()));
            synced.filter_map(|batch| batch.record())
        };
        let (promise, is_synced, subject) = match (body, &record.round) {
            (RecordBody::TransportKey { .. } | RecordBody::Confirm(_), _) => (
                Promise::P5,
                !secrets.is_empty() && secrets == disk.get_latest_secrets(),
                "its secrets",
            ),
            (RecordBody::Shares { .. }, Some(_)) => {
                let digest = record.get_closed_set_digest().map(|digest| digest.0);
                (
                    Promise::P3,
                    secrets.array_windows().any(|bytes| Some(*bytes) == digest),
                    "the hash of the closed set",
                )
            }
            (RecordBody::CheckShares { plaintexts, .. }, _) => {
                let own_sets = list_records().filter(|record| record.signer == id.node);
                let chunks = own_sets.filter_map(|record| match record.statement.body {
                    RecordBody::Shares { chunk, .. } => Some(chunk),
                    _ => None,
                });
                let is_synced = BTreeSet::from_iter(chunks).len() == plaintexts.len();
                (Promise::P4, is_synced, "its share set of every chunk")
            }
            (RecordBody::EndorseResult { .. }, _) => {
                let has_quorum = |is_match: fn(&RecordBody) -> bool| {
                    let records = list_records().filter(|record| is_match(&record.statement.body));
                    let signers: NodeSet = records.map(|record| record.signer).collect();
                    signers.len() >= self.committee.threshold()
                };
                let is_synced = has_quorum(|body| matches!(body, RecordBody::Shares { .. }))
                    || has_quorum(|body| matches!(body, RecordBody::CheckShares { .. }));
                (Promise::P4, is_synced, "a quorum's shares")
            }
            (RecordBody::EndorseCheckpoint { checkpoint, .. }, _) => (
                Promise::P4,
                disk.current_files()
                    .read_archive_plan()
                    .is_some_and(|plan| plan.is_final(checkpoint)),
                "its archive",
            ),
            _ => return Ok(()),
        };
        require!(
            promise,
            is_synced,
            "node {id} publishes a record before it has synced {subject}"
        );
        Ok(())
    }

    fn observe_record(
        &mut self,
        observed: ObservedNode,
        round: RoundId,
        body: &RecordBody,
    ) -> Result<(), Violation> {
        let (ObservedNode { id, now, .. }, round_index) = (observed, get_round_index(round));
        match body {
            RecordBody::Dealing(_) => self.set_milestone(round_index, Milestone::Dealing, now),
            RecordBody::Confirm(_) => self.set_milestone(round_index, Milestone::Confirmation, now),
            // The milestones follow the control log. A forged report can make a coordinator seal early.
            RecordBody::DatedSeal { .. }
                if id.log != LogId::Control || self.has_forged_reports(id.node, round) => {}
            RecordBody::DatedSeal {
                kind: ItemKind::Bid,
                deadline,
                ..
            } => {
                self.check_control_seal(id, round, *deadline)?;
                self.set_milestone(round_index, Milestone::Seal, now)
            }
            RecordBody::DatedSeal { .. } => {
                _ = self.rounds[round_index].claim_seal_time.get_or_insert(now)
            }
            // A node with an old key directory serves its stored records before it has replayed its log.
            RecordBody::EndorseCheckpoint { .. }
                if (observed.host.replica.as_ref())
                    .is_some_and(|replica| !replica.get_status().is_recovering) =>
            {
                self.check_erasure(observed, round)?
            }
            RecordBody::Shares { chunk, shares } => {
                let record = &mut self.rounds[round_index];
                require!(
                    Promise::P3,
                    record.model.is_closed,
                    "node {id} sends shares before the log is closed"
                );
                require!(
                    Promise::P3,
                    record.model.holders.len() >= self.committee.threshold(),
                    "node {id} sends shares while only {:?} have stated that they hold one",
                    record.model.holders
                );
                record.shares.insert((id.node, *chunk, shares.clone()));
                self.set_milestone(round_index, Milestone::Shares, now);
            }
            _ => {}
        }
        Ok(())
    }

    /// Apart from the hash of the closed set, the secrets must now be too short to hold a scalar.
    fn check_erasure(
        &self,
        ObservedNode { id, host, .. }: ObservedNode,
        round: RoundId,
    ) -> Result<(), Violation> {
        let secrets = host.disk.get_latest_secrets();
        let closed_set = (self.get_round(round).get_closed_set_digest()).map(|digest| digest.0);
        let has_closed_set = secrets
            .array_windows()
            .any(|bytes| Some(*bytes) == closed_set);
        let length = secrets.len() - if has_closed_set { 32 } else { 0 };
        require!(
            Promise::P3,
            length < 32,
            "node {id} keeps {length} bytes of secrets after the result or cancellation"
        );
        Ok(())
    }

    pub(crate) fn observe_end_of_round(
        &mut self,
        ObservedNode { id, host, now }: ObservedNode,
        certificate: &Certificate<Checkpoint>,
    ) -> Result<(), Violation> {
        let replica = host.replica.as_ref().expect("a replica ends its round");
        let (round, status) = (certificate.statement.round, replica.get_status());
        let is_valid = round >= replica.round() && certificate.verify(&self.committee).is_ok();
        require!(
            Promise::Agreement,
            is_valid,
            "node {id} ends its round with {certificate:?}"
        );
        let known = self
            .get_round_mut(round)
            .checkpoint
            .get_or_insert_with(|| certificate.clone());
        require!(
            Promise::Agreement,
            known.statement == certificate.statement,
            "round {round} has two checkpoints"
        );
        if !host.is_malicious {
            let has_halted = status
                .delay_reason
                .is_some_and(|reason| reason.contains("halted"));
            require!(
                Promise::Agreement,
                !has_halted,
                "node {id} has recorded outcomes that differ from its verdicts"
            );
            for accused in status.faulty_nodes {
                require!(
                    Promise::P5,
                    self.is_malicious(accused),
                    "node {id} accuses the honest node {accused}"
                );
                self.accused_nodes.insert(accused);
            }
            self.set_milestone(get_round_index(round), Milestone::Checkpoint, now);
        }
        Ok(())
    }
}
