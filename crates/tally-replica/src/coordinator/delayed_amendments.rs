//! Gives an extension, a withdrawal or a cancellation its chance after the close, if only the lack of
//! a quorum kept it out of the log (replication.md, section 5.3).

use std::collections::BTreeSet;
use std::time::Duration;

use tally_protocol::{Digest, ItemKind, Motion, Record, RecordBody, Signed};

use crate::Deadline;
use crate::context::Context;
use crate::ledger::{Ledger, ProposalState};

/// A node that is not synchronized for this long has had an interruption.
const MIN_INTERRUPTION: Duration = Duration::from_secs(1);
/// The time after an interruption in which the log can order and adopt a delayed amendment. It is
/// also the limit of `time_past_close`, so repeated interruptions cannot delay the seal indefinitely.
const REVIEW_PERIOD: Duration = Duration::from_secs(10);

pub(super) fn is_amendment(motion: &Motion) -> bool {
    matches!(motion, Motion::Extend { .. } | Motion::WithdrawLanes { .. })
}

#[derive(Default)]
pub(super) struct DelayedAmendments {
    /// The amendments and cancellations that this node stored before the close.
    timely_digests: BTreeSet<Digest>,
    /// The monotonic time at which the node was last synchronized.
    synchronized_at: Option<Duration>,
    review_end: Duration,
    /// The total time for which the node has been synchronized since the current deadline.
    time_past_close: Duration,
}

impl DelayedAmendments {
    /// Takes any record that is synced while the set of `deadline` is open.
    pub fn add_record(&mut self, context: &Context, deadline: Deadline, record: &Signed<Record>) {
        if let RecordBody::Propose(signed) = &record.statement.body
            && let motion = &signed.proposal.motion
            && (is_amendment(motion) || matches!(motion, Motion::Cancel { .. }))
            && signed.proposal.round == context.round
            && deadline.kind == ItemKind::Bid
            && context.get_time() < deadline.time
        {
            (self.timely_digests).extend(signed.verify(context.committee()));
        }
    }

    fn is_interrupted(&self, now: Duration) -> bool {
        (self.synchronized_at).is_none_or(|time| now >= time + MIN_INTERRUPTION)
    }

    pub fn mark_synchronized(&mut self, now: Duration, is_past_close: bool) {
        if self.is_interrupted(now) {
            self.review_end = now + REVIEW_PERIOD;
        } else if let Some(synchronized_at) = self.synchronized_at {
            self.time_past_close += now.saturating_sub(synchronized_at);
        }
        if !is_past_close {
            self.time_past_close = Duration::ZERO;
        }
        self.synchronized_at = Some(now);
    }

    /// Returns whether an amendment that the node has not answered yet may have been delayed.
    pub fn is_reviewing(&self, now: Duration) -> bool {
        self.time_past_close < REVIEW_PERIOD && (self.is_interrupted(now) || now < self.review_end)
    }

    /// Returns whether this node, or an honest one among the approvers, had `proposal` in time.
    pub fn is_timely(&self, context: &Context, proposal: &ProposalState) -> bool {
        self.timely_digests.contains(&proposal.digest)
            || proposal.approvals.len() >= context.committee().weak_quorum()
    }

    /// Returns whether the node's seal of the bids waits for the decision on a timely amendment.
    pub fn is_delaying_seal(&self, context: &Context, ledger: &Ledger) -> bool {
        let is_undecided = |digest| {
            ledger.proposals.get(digest).is_none_or(|proposal| {
                !proposal.is_adopted
                    && proposal.objections.len() < context.committee().blocking_minority()
                    && ledger.check_motion(&proposal.motion).is_ok()
            })
        };
        self.is_reviewing(context.now.monotonic)
            && !ledger.is_closed(ItemKind::Bid)
            && self.timely_digests.iter().any(is_undecided)
    }
}
