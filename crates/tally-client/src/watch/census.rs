//! Which nodes are shown as live.
//!
//! Nodes enter each round within moments of each other, and at first report no peers. A long poll
//! returns at exactly that time. So a decline is shown only if further polls confirm it.

use std::time::Duration;

use tally_protocol::NodeSet;

/// How long a decline must last before it is shown.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(5);
/// How long a node may hold a poll during that time.
pub(super) const CONFIRMATION_POLL_WAIT: Duration = Duration::from_secs(2);

/// The nodes that the latest statuses report as live.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct LiveNodes {
    pub ready: NodeSet,
    pub recovering: NodeSet,
}

impl LiveNodes {
    pub fn is_empty(self) -> bool {
        self.ready.union(self.recovering).is_empty()
    }
}

#[derive(Debug, Default)]
pub(super) struct Census {
    confirmed: Option<LiveNodes>,
    declined_at: Option<Duration>,
}

impl Census {
    /// Records what is `reported` after a response. A first report declines if it lacks a quorum.
    pub fn add_report(&mut self, now: Duration, reported: LiveNodes, threshold: usize) {
        if reported.is_empty() {
            return;
        }
        let expected_count = self.confirmed.map_or(threshold, |nodes| nodes.ready.len());
        if reported.ready.len() >= expected_count
            || now >= *self.declined_at.get_or_insert(now) + CONFIRMATION_DELAY
        {
            (self.confirmed, self.declined_at) = (Some(reported), None);
        }
    }

    pub fn is_confirming(&self) -> bool {
        self.declined_at.is_some()
    }

    /// Returns the nodes to show in place of those that are `reported` now.
    pub fn select_nodes(&self, reported: LiveNodes) -> LiveNodes {
        (self.confirmed)
            .filter(|_| self.is_confirming() && !reported.is_empty())
            .unwrap_or(reported)
    }
}
