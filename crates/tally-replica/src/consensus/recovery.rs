//! Finds out, at every start, where this node may already have voted (replication.md, section 3,
//! rule 5).
//!
//! The key directory may be old or empty, and a node cannot tell. So it asks 13 peers. Suppose that
//! it voted in view `v` of height `h`:
//!
//! - If `v > 0`, a quorum precommitted in view `v - 1`, and one of the 13 is an honest member of
//!   it. That peer entered view `v - 1` on the votes of at least 7 nodes in view `v - 2` or later,
//!   unless `v = 1`.
//! - If `v = 0`, a quorum precommitted at height `h - 1`, so one of the 13 has reached that height.
//!
//! Every report is signed evidence, so a malicious peer cannot widen these bounds.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::{NodeId, NodeSet};

use super::chain::{Chain, is_valid_commit};
use super::wal::{Record, Wal, verify_view};
use super::{ConsensusMessage, RecoveryReport};
use crate::Message;
use crate::context::Context;
use crate::timer::Timer;

const REQUEST_INTERVAL: Duration = Duration::from_millis(300);
/// A reported block may be held only by nodes that have since failed. After this long without
/// progress, the node takes part at its own height, so that the block can be decided again.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_REQUESTER_VOTES: usize = 16;
const MAX_REPORTED_HEIGHTS: usize = 32;

pub(super) struct Recovery {
    nonce: u64,
    reporters: NodeSet,
    next_request: Duration,
    /// The highest height that a peer is known to have committed.
    pub committed_height: u64,
    /// See [`Wal::get_forgotten_height`]. With a restored data directory the log ends below it, and
    /// voting there again could fork the log, so no timeout ends the wait for these blocks.
    forgotten_height: u64,
    /// For each height, the latest view in which 7 nodes are known to have voted.
    latest_views: BTreeMap<u64, u32>,
    /// This node's height and the time at which it last changed, once a quorum has reported.
    progress: Option<(u64, Duration)>,
    is_complete: bool,
}

impl Recovery {
    pub fn new(context: &mut Context, forgotten_height: u64) -> Self {
        Self {
            nonce: context.rng.next_u64(),
            reporters: context.node.into(),
            next_request: Duration::ZERO,
            committed_height: 0,
            forgotten_height,
            latest_views: BTreeMap::new(),
            progress: None,
            is_complete: false,
        }
    }

    pub fn is_complete(&self) -> bool {
        self.is_complete
    }

    /// Returns whether an earlier run may have signed something in this view.
    pub fn is_in_doubt(&self, height: u64, view: u32) -> bool {
        let voted_height = self.latest_views.keys().next_back().copied().unwrap_or(0);
        let current_height = voted_height.max(self.committed_height + 1);
        if height > current_height {
            return height == current_height + 1 && view == 0;
        }
        view <= self
            .latest_views
            .get(&height)
            .map_or(1, |latest| latest.saturating_add(2))
    }

    pub fn handle_report(
        &mut self,
        context: &Context,
        log: &mut Wal,
        peer: NodeId,
        report: RecoveryReport,
    ) {
        if self.is_complete || report.nonce != self.nonce || !self.reporters.insert(peer) {
            return;
        }
        let committee = context.committee();
        if let Some(certificate) = report.last_commit
            && is_valid_commit(committee, context.round, &certificate)
        {
            self.committed_height = self.committed_height.max(certificate.statement.height);
        }
        let views = (report.latest_votes)
            .chunk_by(|left, right| left.statement.height == right.statement.height);
        for votes in views.take(MAX_REPORTED_HEIGHTS) {
            if votes.len() >= committee.weak_quorum()
                && let Some((height, view)) = verify_view(context, votes)
            {
                let latest = self.latest_views.entry(height).or_default();
                *latest = view.max(*latest);
            }
        }
        for vote in report.requester_votes.into_iter().take(MAX_REQUESTER_VOTES) {
            if vote.signer == context.node
                && vote.statement.round == context.round
                && vote.verify(committee).is_ok()
            {
                log.append(Record::Message(ConsensusMessage::Vote(vote)));
            }
        }
    }

    /// Asks for the missing reports, and completes once this node has caught up with them.
    pub fn collect_reports(&mut self, context: &mut Context, reconnected: NodeSet, height: u64) {
        if self.reporters.len() < context.committee().threshold() {
            let mut to = reconnected;
            if context.poll_deadline(Timer::RecoveryRequest, self.next_request) {
                self.next_request = context.schedule(Timer::RecoveryRequest, REQUEST_INTERVAL);
                to = context.peers();
            }
            context.send(
                to.difference(self.reporters),
                Message::GetRecoveryReport(self.nonce),
            );
            return;
        }
        self.progress
            .take_if(|(last_height, _)| *last_height != height);
        let (_, since) = *self.progress.get_or_insert((height, context.now.monotonic));
        self.is_complete = height >= self.forgotten_height
            && (height >= self.committed_height
                || context.poll_deadline(Timer::RecoveryTimeout, since + STALL_TIMEOUT));
    }
}

/// Returns this node's report to `requester`. A node answers even while it is itself recovering,
/// or a committee that restarts as a whole would wait for ever.
pub(super) fn create_report(
    context: &Context,
    chain: &Chain,
    log: &Wal,
    requester: NodeId,
    nonce: u64,
) -> RecoveryReport {
    let views = log.find_latest_views(context.committee().weak_quorum());
    RecoveryReport {
        nonce,
        last_commit: chain.last_certificate().cloned(),
        latest_votes: views
            .into_iter()
            .take(MAX_REPORTED_HEIGHTS)
            .flatten()
            .collect(),
        requester_votes: log
            .get_votes_of(requester)
            .take(MAX_REQUESTER_VOTES)
            .cloned()
            .collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::consensus::OrderedBlock;
    use crate::harness::{Harness, create_digest};
    use crate::{Event, Limits, StoredState};

    #[test]
    fn node_reports_its_recovery_until_it_has_the_reported_blocks() {
        let mut node = Harness::new(Limits::default(), StoredState::default());
        let commit = node.create_commit(&[(4, NodeSet::default())], 2..=15);
        let nonce = node.sent.iter().find_map(|message| match message {
            Message::GetRecoveryReport(nonce) => Some(*nonce),
            _ => None,
        });
        let report = RecoveryReport {
            nonce: nonce.unwrap(),
            last_commit: Some(commit.certificate.clone()),
            latest_votes: Vec::new(),
            requester_votes: Vec::new(),
        };
        node.receive(2, Message::RecoveryReport(report));
        node.receive_reports(3..=14);
        node.advance_time(2 * STALL_TIMEOUT.as_millis() as u64);
        let status = node.replica.get_status();
        assert!(status.leader.is_some() && status.is_recovering && status.is_resuming);
        node.receive(2, Message::Commit(commit));
        let status = node.replica.get_status();
        assert!(!status.is_recovering && !status.is_resuming);
    }

    #[test]
    fn reported_block_must_be_verified_although_it_has_just_arrived() {
        let mut node = Harness::new(Limits::default(), StoredState::default());
        let round = node.create_round();
        (node.replica.shard.execution_mut()).start_restore(&mut node.replica.context, &round);
        node.poll();
        let output = (node.jobs.pop().unwrap()).run(&(), &mut *node.replica.context.rng);
        node.replica.handle_event(node.now, Event::JobDone(output));
        let block = OrderedBlock {
            height: 5,
            id: create_digest(0),
            batches: vec![node.create_bid_batch().id()],
            ticket: Default::default(),
        };
        let replica = &mut node.replica;
        (replica.shard.execution_mut()).add_block(
            &mut replica.context,
            &replica.log.mempool,
            block,
            Duration::ZERO,
        );
        let execution = replica.shard.execution_mut();
        let is_caught_up = |height| execution.is_caught_up(&replica.context, height);
        assert_eq!([4, 5].map(is_caught_up), [true, false]);
    }
}
