//! Checks that the entry node runs before an upload near the deadline fills the uplink
//! (journal/entry-check.md).
//!
//! Cancelled bytes still cross the uplink, and a slow one then has no time for a second copy. So the
//! client requests heartbeats of the nodes that it is connected to, and uploads to one that answers.

use std::time::Duration;

use tally_protocol::api::HEARTBEAT_INTERVAL;
use tally_protocol::{NodeId, NodeSet};

use super::context::{Context, FINAL_PERIOD, REPLY_MARGIN};
use crate::WARM_NODE_COUNT;

/// With less time left, or under two round trips after it, the check would make more bids late than it saves.
const MIN_TIME_LEFT: Duration = Duration::from_millis(800);
/// With more time left, a slow uplink can repeat a short upload.
const LAST_PERIOD: Duration = Duration::from_millis(1_250);
/// An upload that needs more bytes per second has a fast uplink, which the check would leave idle.
const MAX_NEEDED_RATE: f64 = 400_000.0;

#[derive(Debug)]
pub(super) struct EntryCheck {
    entry_node: NodeId,
    /// That node, and the spare ones whose heartbeats show whether a delay is its own.
    pub nodes: NodeSet,
    started_at: Duration,
    /// When the first heartbeat of `entry_node` is overdue.
    ends_at: Duration,
}

impl EntryCheck {
    /// Starts a check of `entry_node` if an upload of `size` bytes needs one. That `is_short` if the
    /// window holds all but its first submission.
    pub fn start(
        context: &mut Context,
        entry_node: NodeId,
        size: usize,
        is_short: bool,
    ) -> Option<Self> {
        let (now, time_left) = (context.now, context.get_time_left()?);
        let max_time_left = if is_short { LAST_PERIOD } else { FINAL_PERIOD };
        let heard_at = context.health.get_record(entry_node).heard_at;
        let ends_at = context.get_first_byte_time(entry_node) + REPLY_MARGIN;
        let min_time_left = ends_at - now + 2 * context.health.get_round_trip(entry_node);
        if !(min_time_left.max(MIN_TIME_LEFT)..=max_time_left).contains(&time_left)
            || size as f64 >= MAX_NEEDED_RATE * time_left.as_secs_f64()
            || heard_at.is_some_and(|time| now < time + HEARTBEAT_INTERVAL)
        {
            return None;
        }
        let mut nodes = NodeSet::from(entry_node);
        while nodes.len() < WARM_NODE_COUNT
            && let Some(node) = context.health.choose_node(now, nodes)
            && context.health.is_connected(now, node)
        {
            nodes.insert(node);
        }
        if is_short && nodes.len() == 1 {
            return None;
        }
        nodes
            .iter()
            .for_each(|node| context.request_heartbeats(node));
        context.poll_time(ends_at);
        Some(Self {
            entry_node,
            nodes,
            started_at: now,
            ends_at,
        })
    }

    /// Returns whether the check has ended, and then sets the target of the next uploads.
    pub fn poll_end(&self, context: &mut Context) -> bool {
        let is_heard =
            |node: &NodeId| context.health.get_record(*node).heard_at > Some(self.started_at);
        let heard: NodeSet = self.nodes.iter().filter(is_heard).collect();
        let has_failed = context.health.get_record(self.entry_node).retry_at > self.started_at;
        let node = match heard.contains(self.entry_node) {
            true => Some(self.entry_node),
            false if !has_failed && !context.poll_time(self.ends_at) => return false,
            false => {
                let unheard = context.health.committee.nodes().difference(heard);
                context.health.choose_node(context.now, unheard)
            }
        };
        if let Some(node) = node {
            context.state.target = Some(node);
            context.health.prefer_node(node);
        }
        true
    }
}
