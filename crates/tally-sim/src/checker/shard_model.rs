//! A reference execution of a shard's own log, and the checks of the close across logs
//! (replication.md, section 5.6). It shares no code with the replica's ledgers.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_history::LogId;
use tally_protocol::{
    Committee, Directive, ItemKind, NodeSet, Record, RecordBody, RoundId, Signed, Timestamp,
};
use tally_replica::BatchId;

use super::{Checker, require};
use crate::fixture::{get_round_index, to_milliseconds};
use crate::topology::HostId;
use crate::{Promise, Violation};

/// By how much heartbeats can let a node overstate its time with a quorum.
const HOLD_TOLERANCE: Duration = Duration::from_millis(300);

/// A shard's votes on one close of bidding.
#[derive(Default)]
struct Votes {
    /// When the log had the directive of this close.
    opened_at: Option<Duration>,
    seals: NodeSet,
    holds: NodeSet,
    /// Whether a blocking minority's holds came before a weak quorum's seals.
    has_outage: bool,
    is_sealed: bool,
}

#[derive(Default)]
pub(super) struct ShardModel {
    directive: Option<Directive>,
    relays: BTreeMap<Directive, NodeSet>,
    votes: BTreeMap<Timestamp, Votes>,
    /// The heights and batches of the blocks whose bids have not been executed.
    pending_blocks: Vec<(u64, Vec<BatchId>)>,
}

impl ShardModel {
    pub(super) fn has_sealed(&self, close_time: Timestamp) -> bool {
        (self.votes.get(&close_time)).is_some_and(|votes| votes.is_sealed)
    }

    pub(super) fn find_opening_time(&self, close_time: Timestamp) -> Option<Duration> {
        self.votes.get(&close_time)?.opened_at
    }

    /// Returns the close of the bids, while they are open.
    fn get_close_time(&self) -> Option<Timestamp> {
        match self.directive? {
            Directive::OpenBids { close_time, .. } => Some(close_time),
            _ => None,
        }
    }

    /// Returns the blocks whose bids have come to count. Those after the last seal wait for an extension.
    fn take_counted_blocks(&mut self) -> Vec<(u64, Vec<BatchId>)> {
        match self.get_close_time() {
            Some(close_time) if !self.has_sealed(close_time) => {
                std::mem::take(&mut self.pending_blocks)
            }
            _ => Vec::new(),
        }
    }

    fn execute_record(&mut self, committee: &Committee, record: &Signed<Record>, now: Duration) {
        if let RecordBody::Directive(directive) = record.statement.body {
            let relays = self.relays.entry(directive).or_default();
            if relays.insert(record.signer) && relays.len() == committee.weak_quorum() {
                self.directive = self.directive.max(Some(directive));
            }
        }
        let Some(Directive::OpenBids {
            close_time: current,
            is_released,
        }) = self.directive
        else {
            return;
        };
        let votes = self.votes.entry(current).or_default();
        votes.opened_at.get_or_insert(now);
        match record.statement.body {
            RecordBody::Hold { close_time } if close_time == current => {
                votes.holds.insert(record.signer);
                votes.has_outage |= votes.holds.len() >= committee.blocking_minority()
                    && votes.seals.len() < committee.weak_quorum();
            }
            RecordBody::DatedSeal {
                kind: ItemKind::Bid,
                deadline,
                time,
            } if deadline == current && time >= deadline && (is_released || !votes.has_outage) => {
                votes.seals.insert(record.signer);
                votes.is_sealed = votes.seals.len() >= committee.threshold();
            }
            _ => {}
        }
    }
}

impl Checker<'_> {
    pub(super) fn execute_shard_block(
        &mut self,
        round: RoundId,
        log: LogId,
        height: u64,
        submissions: Vec<BatchId>,
        records: &[BatchId],
        now: Duration,
    ) -> Result<(), Violation> {
        let record = self.get_round_mut(round);
        let close_time = (record.model.manifest.as_ref()).map(|manifest| manifest.close_time);
        let shard = &mut record.get_log_mut(log).shard;
        // The log starts with the manifest's close.
        let opening = close_time.map(|close_time| Directive::OpenBids {
            close_time,
            is_released: false,
        });
        shard.directive = shard.directive.max(opening);
        let close_time = shard.get_close_time();
        let was_sealed = close_time.is_some_and(|time| shard.has_sealed(time));
        if close_time.is_some() {
            let has_bids = (submissions.iter()).any(|id| id.kind == Some(ItemKind::Bid));
            shard.pending_blocks.push((height, submissions));
            record.count_races("block_is_suspended", (was_sealed && has_bids).into());
        }
        self.count_shard_bids(round, log)?;
        for id in records {
            let batch = self.get_ordered_batch(height, id)?;
            let shard = &mut self.rounds[get_round_index(round)].get_log_mut(log).shard;
            (batch.record().into_iter())
                .for_each(|record| shard.execute_record(&self.committee, record, now));
            let resumed_count = self.count_shard_bids(round, log)?;
            (self.get_round_mut(round)).count_races("suspended_block_counts", resumed_count);
        }
        let record = self.get_round(round);
        if !was_sealed && close_time.is_some_and(|time| record.logs[&log].shard.has_sealed(time)) {
            let split_count = self.count_split_shards(round, close_time, now);
            (self.get_round_mut(round))
                .count_races("shard_seals_while_another_is_split", split_count);
        }
        self.check_directive(round, log)
    }

    /// Returns the number of shards that have not sealed `close_time`, and in which no node reaches a quorum.
    fn count_split_shards(
        &self,
        round: RoundId,
        close_time: Option<Timestamp>,
        now: Duration,
    ) -> usize {
        let (record, nodes) = (self.get_round(round), self.scenario.nodes());
        let is_split = |log: &LogId| {
            let has_quorum = |node| {
                let state = self.timelines[log].get_state(node, to_milliseconds(now));
                nodes.difference(state.unreachable_peers).len() >= self.committee.threshold()
            };
            !close_time.is_some_and(|time| record.logs[log].shard.has_sealed(time))
                && !nodes.iter().any(has_quorum)
        };
        let logs = LogId::list_submission_logs(self.scenario.get_shard_count(round));
        logs.into_iter().filter(is_split).count()
    }

    /// Executes the blocks that have come to count, and returns the number of those with bids.
    fn count_shard_bids(&mut self, round: RoundId, log: LogId) -> Result<usize, Violation> {
        let (record, mut block_count) = (self.get_round_mut(round), 0);
        for (height, batches) in record.get_log_mut(log).shard.take_counted_blocks() {
            block_count += usize::from(batches.iter().any(|id| id.kind == Some(ItemKind::Bid)));
            require!(
                Promise::P3,
                !self.get_round(round).model.is_closed,
                "the bids of height {height} of {log} count after the set is closed"
            );
            self.count_bids(round, log, height, &batches)?;
        }
        Ok(block_count)
    }

    /// Checks that every shard has sealed `close_time`, which the coordinator `id` seals in the control log.
    pub(super) fn check_control_seal(
        &self,
        id: HostId,
        round: RoundId,
        close_time: Timestamp,
    ) -> Result<(), Violation> {
        let shard_count = usize::from(self.scenario.get_shard_count(round).get());
        let sealed_count = self.get_round(round).count_sealed_shards(Some(close_time));
        require!(
            Promise::P3,
            shard_count == 1 || sealed_count == shard_count,
            "node {id} seals {close_time:?} after {sealed_count} of {shard_count} shards"
        );
        Ok(())
    }

    /// A shard's log follows only states that the control log has had.
    fn check_directive(&self, round: RoundId, log: LogId) -> Result<(), Violation> {
        let record = self.get_round(round);
        let (model, directive) = (&record.model, record.logs[&log].shard.directive);
        let is_justified = match directive {
            None => true,
            Some(Directive::OpenBids {
                close_time,
                is_released,
            }) => (Some(close_time), is_released) <= (model.close_time, model.is_released),
            Some(Directive::Cancel(_)) => model.is_cancelled,
            Some(Directive::CloseBids | Directive::OpenClaims(_) | Directive::CloseClaims) => {
                model.is_closed
            }
        };
        require!(
            Promise::Agreement,
            is_justified,
            "{log} follows {directive:?}, which the control log has not reached"
        );
        Ok(())
    }

    /// Checks the shards' logs at the moment at which the control log closes the set.
    pub(super) fn check_close_across_logs(
        &mut self,
        round: RoundId,
        now: Duration,
    ) -> Result<(), Violation> {
        let record = self.get_round(round);
        let (model, mut outage_count) = (&record.model, 0);
        let close_time = model.close_time.expect("a closed set has a close");
        for log in LogId::list_submission_logs(self.scenario.get_shard_count(round)) {
            let shard = &record.logs[&log].shard;
            require!(
                Promise::P3,
                shard.has_sealed(close_time),
                "the set is closed before {log} has sealed {close_time:?}"
            );
            outage_count += usize::from(shard.votes[&close_time].has_outage);
        }
        let has_outage = outage_count > 0;
        let clear_count = record.count_sealed_shards(Some(close_time)) - outage_count;
        let held_at = record.logged_hold_times.get(&close_time);
        require!(
            Promise::P5,
            has_outage == held_at.is_some() || has_outage && model.has_adopted_release,
            "a shard has an outage: {has_outage}; the control log holds the round at {held_at:?}"
        );
        let expected_ms = self.scenario.rounds[get_round_index(round)].outage_hold_ms;
        let hold = held_at
            .map(|time| now - *time)
            .filter(|_| !model.has_adopted_release);
        require!(
            Promise::P5,
            hold.is_none_or(|hold| hold + HOLD_TOLERANCE >= Duration::from_millis(expected_ms)),
            "the hold lasted {hold:?}; expected {expected_ms} ms"
        );
        if has_outage {
            (self.get_round_mut(round)).count_races("shard_without_outage_is_held", clear_count);
        }
        Ok(())
    }
}
