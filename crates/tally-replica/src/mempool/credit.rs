//! Enforces the credit that this node has granted for pushes (replication.md, section 2.2).
//!
//! Dropping an excess batch would save nothing, since the link has carried it. So the host stops
//! reading its sender's bulk connection, and TCP's window then stops the sender.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::NodeId;

use crate::context::Context;
use crate::{Action, Batch};

/// Each excess batch adds this to its sender's pause, up to the maximum.
const PAUSE_PER_BATCH: Duration = Duration::from_millis(500);
const MAX_PAUSE: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct CreditEnforcer {
    /// While there is no credit, the last one that there was.
    withdrawn_credit: Option<usize>,
    credit: usize,
    /// The bytes that each peer has pushed since the credit was withdrawn.
    pushed_sizes: BTreeMap<NodeId, usize>,
    pause_ends: BTreeMap<NodeId, Duration>,
}

impl CreditEnforcer {
    pub fn set_credit(&mut self, credit: usize) {
        let previous = std::mem::replace(&mut self.credit, credit);
        if credit == 0 {
            self.withdrawn_credit.get_or_insert(previous);
        } else {
            self.withdrawn_credit = None;
            self.pushed_sizes.clear();
        }
    }

    /// Counts a batch of submissions that this node has not requested from `peer`.
    pub fn handle_push(&mut self, context: &mut Context, peer: NodeId, size: usize) {
        let Some(credit) = self.withdrawn_credit else {
            return;
        };
        // An honest peer has one credit in flight, and uses another before the withdrawal reaches it.
        // The last push of each may exceed it.
        let allowance = 2 * (credit + Batch::FULL_SIZE);
        let pushed_size = self.pushed_sizes.entry(peer).or_default();
        if *pushed_size > allowance {
            let (now, end) = (
                context.now.monotonic,
                self.pause_ends.entry(peer).or_default(),
            );
            let duration = (end.saturating_sub(now) + PAUSE_PER_BATCH).min(MAX_PAUSE);
            *end = now + duration;
            context.push_action(Action::PauseBulkReads { peer, duration });
        }
        *pushed_size += size;
    }
}
