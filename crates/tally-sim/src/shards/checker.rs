//! Checks the close across logs, from the committed records alone. It shares no code with the ledgers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::encoding::decode_versioned;
use tally_protocol::{
    Committee, Digest, ItemKind, Motion, NodeSet, Record, RecordBody, Signed, Statement, Timestamp,
};
use tally_replica::{BatchId, Block, Commit, Write};

use super::{Address, GRACE, LogId, ShardScenario};
use crate::checker::require;
use crate::fixture::to_simulated_time;
use crate::{Promise, Violation};

/// By how much heartbeats can let a node overstate its time with a quorum.
const HOLD_TOLERANCE: Duration = Duration::from_millis(300);

/// The votes of one log on one close of bidding.
#[derive(Default)]
pub(super) struct Votes {
    seals: NodeSet,
    holds: NodeSet,
    /// When a blocking minority's holds came before a weak quorum's seals.
    pub held_at: Option<Duration>,
    pub sealed_at: Option<Duration>,
}

#[derive(Default)]
struct LogHistory {
    blocks: Vec<Block>,
    records: BTreeMap<BatchId, Arc<Signed<Record>>>,
}

pub(super) struct CloseChecker {
    logs: BTreeMap<LogId, LogHistory>,
    pub votes: BTreeMap<(LogId, Timestamp), Votes>,
    motions: BTreeMap<Digest, (Motion, NodeSet)>,
    /// The close of bidding in the control log, including extensions, and when that adopted it.
    pub close: (Timestamp, Duration),
    /// The closes that the exchange has released.
    released_closes: BTreeSet<Timestamp>,
    pub closed_at: Option<Duration>,
    pub is_cancelled: bool,
    outage_hold: Duration,
    /// The number of times that a shard had sealed a close that the control log then extended.
    pub reopened_count: u64,
}

impl CloseChecker {
    pub fn new(scenario: &ShardScenario, close_time: Timestamp) -> Self {
        let logs = scenario.list_logs().into_iter();
        Self {
            logs: logs.map(|log| (log, LogHistory::default())).collect(),
            votes: BTreeMap::new(),
            motions: BTreeMap::new(),
            close: (close_time, Duration::ZERO),
            released_closes: BTreeSet::new(),
            closed_at: None,
            is_cancelled: false,
            outage_hold: Duration::from_millis(scenario.outage_hold_ms),
            reopened_count: 0,
        }
    }

    pub fn observe_write(
        &mut self,
        committee: &Committee,
        (log, node): Address,
        now: Duration,
        write: &Write,
    ) -> Result<(), Violation> {
        let history = self.logs.entry(log).or_default();
        let blocks = match write {
            Write::Batch(batch) => {
                require!(
                    Promise::P6,
                    log != LogId::Control || batch.record().is_some(),
                    "coordinator {node} stores submissions"
                );
                (history.records).extend(batch.record().map(|record| (batch.id(), record.clone())));
                return Ok(());
            }
            Write::Commit(bytes) => {
                decode_versioned::<Commit>(bytes)
                    .expect("the record is a Commit")
                    .blocks
            }
            _ => return Ok(()),
        };
        let mut records = Vec::new();
        for block in blocks {
            if let Some(known) = history.blocks.get(block.height as usize - 1) {
                require!(
                    Promise::Agreement,
                    *known == block,
                    "node {node} of {log:?} commits {block:?}, another node {known:?}"
                );
                continue;
            }
            records.extend(
                block
                    .batches
                    .iter()
                    .filter_map(|id| history.records.get(id).cloned()),
            );
            history.blocks.push(block);
        }
        (records.iter()).try_for_each(|record| self.observe_record(committee, log, now, record))
    }

    fn observe_record(
        &mut self,
        committee: &Committee,
        log: LogId,
        now: Duration,
        record: &Signed<Record>,
    ) -> Result<(), Violation> {
        let (node, body) = (record.signer, &record.statement.body);
        tracing::debug!(?now, ?log, %node, body = %format!("{body:?}").chars().take(120).collect::<String>(), "ordered");
        if self.closed_at.is_some() || self.is_cancelled {
            return Ok(());
        }
        match *body {
            RecordBody::Propose(ref signed) => {
                let digest = signed.proposal.get_digest(committee);
                (self.motions.entry(digest))
                    .or_insert((signed.proposal.motion.clone(), NodeSet::default()));
            }
            RecordBody::Approve(digest) => {
                if let Some((motion, approvers)) = self.motions.get_mut(&digest)
                    && approvers.insert(node)
                    && approvers.len() == committee.threshold()
                {
                    let motion = motion.clone();
                    self.adopt_motion(&motion, now);
                }
            }
            RecordBody::Hold { close_time } => {
                let votes = self.votes.entry((log, close_time)).or_default();
                votes.holds.insert(node);
                if votes.holds.len() >= committee.blocking_minority()
                    && votes.seals.len() < committee.weak_quorum()
                {
                    votes.held_at.get_or_insert(now);
                }
            }
            RecordBody::DatedSeal {
                kind: ItemKind::Bid,
                deadline,
                ..
            } => {
                let votes = self.votes.entry((log, deadline)).or_default();
                if votes.seals.insert(node) && votes.seals.len() == committee.threshold() {
                    votes.sealed_at = Some(now);
                    if (log, deadline) == (LogId::Control, self.close.0) {
                        self.closed_at = Some(now);
                        self.check_close(now)?;
                    }
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn adopt_motion(&mut self, motion: &Motion, now: Duration) {
        match *motion {
            Motion::Extend { close_time }
                if close_time > self.close.0 && self.released_closes.is_empty() =>
            {
                let sealed = self
                    .iterate_shard_votes()
                    .filter(|(_, votes)| votes.is_some_and(|votes| votes.sealed_at.is_some()));
                self.reopened_count += sealed.count() as u64;
                self.close = (close_time, now);
            }
            Motion::Release { close_time } if close_time == self.close.0 => {
                self.released_closes.insert(close_time);
            }
            Motion::Cancel { .. } => self.is_cancelled = true,
            _ => {}
        }
    }

    /// Returns each shard's votes on the current close.
    fn iterate_shard_votes(&self) -> impl Iterator<Item = (LogId, Option<&Votes>)> {
        let shards = self.logs.keys().filter(|log| **log != LogId::Control);
        shards.map(|log| (*log, self.votes.get(&(*log, self.close.0))))
    }

    /// Checks the state in which the control log closes the set.
    fn check_close(&self, now: Duration) -> Result<(), Violation> {
        let close_time = self.close.0;
        let expiry = to_simulated_time(close_time) + GRACE;
        require!(
            Promise::P3,
            now >= expiry,
            "the set is closed at {now:?}, before {expiry:?}"
        );
        let control_held_at = self.votes[&(LogId::Control, close_time)].held_at;
        let is_released = self.released_closes.contains(&close_time);
        let mut has_outage = false;
        for (log, votes) in self.iterate_shard_votes() {
            let is_sealed = votes.is_some_and(|votes| votes.sealed_at.is_some());
            require!(
                Promise::P3,
                is_sealed,
                "the set is closed before {log:?} has sealed {close_time:?}"
            );
            has_outage |= votes.is_some_and(|votes| votes.held_at.is_some());
        }
        require!(
            Promise::P5,
            has_outage == control_held_at.is_some() || has_outage && is_released,
            "a shard has an outage: {has_outage}; the control log holds the round at {control_held_at:?}"
        );
        let hold = control_held_at
            .map(|time| now - time)
            .filter(|_| !is_released);
        require!(
            Promise::P5,
            hold.is_none_or(|hold| hold + HOLD_TOLERANCE >= self.outage_hold),
            "the hold lasted {hold:?}; expected {:?}",
            self.outage_hold
        );
        Ok(())
    }
}
