//! Opens the connections that a failover just before the close has no time to open
//! (journal/last-second-burst.md).
//!
//! A crowd's handshakes compete with its uploads. So a large one opens two spare connections a page, and
//! another only for each node that does not answer.

use std::time::Duration;

use tally_protocol::{NodeSet, Timestamp};

use crate::health::HealthTable;

/// A carrier that still has bids to send connects to further nodes at least this long before the
/// close.
pub const WARM_UP_LEAD: Duration = Duration::from_secs(3);
/// The most nodes to which it is then connected.
pub const WARM_NODE_COUNT: usize = 5;
/// It does so at a random time up to this long before the close, within the nodes' idle timeout.
const MAX_WARM_UP_LEAD: Duration = Duration::from_secs(8);
/// With one spare connection, five paused nodes of 21 leave one page in 21 without a running node.
const MIN_SPARE_COUNT: usize = 2;
/// A node that has not answered after this time is avoided and replaced.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct WarmUp {
    lead: Option<Duration>,
    /// The close that the other fields are about.
    close_time: Option<Timestamp>,
    /// When the first nodes were asked, and all that have been.
    started_at: Option<Duration>,
    nodes: NodeSet,
    /// When to look at their answers, unless the warm-up is over.
    pub next_step: Option<Duration>,
}

impl WarmUp {
    /// Returns the nodes to ask for their status now. `close_at` is `close_time` on the monotonic clock,
    /// and `spread` the time that the nodes need for one connection of every carrier.
    pub fn take_due_nodes(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        (close_time, close_at): (Timestamp, Duration),
        spread: Duration,
    ) -> NodeSet {
        if self.close_time != Some(close_time) {
            let draw_lead = || WARM_UP_LEAD + health.draw_delay(MAX_WARM_UP_LEAD - WARM_UP_LEAD);
            *self = Self {
                lead: Some(self.lead.unwrap_or_else(draw_lead)),
                close_time: Some(close_time),
                ..Self::default()
            };
        }
        if self.started_at.is_none() {
            self.next_step = self.lead.map(|lead| close_at.saturating_sub(lead));
        }
        if self.next_step.is_none_or(|time| now < time) {
            return NodeSet::default();
        }
        let started_at = Some(*self.started_at.get_or_insert(now));
        let (heard, silent): (Vec<_>, Vec<_>) =
            (self.nodes.iter()).partition(|node| health.get_record(*node).heard_at >= started_at);
        (silent.into_iter()).for_each(|node| health.mark_silent(now, node));
        let spare_count = (MAX_WARM_UP_LEAD.div_duration_f64(spread) as usize).max(MIN_SPARE_COUNT);
        let missing_count = spare_count.saturating_add(1).saturating_sub(heard.len());
        let mut due = NodeSet::default();
        for _ in 0..missing_count.min(WARM_NODE_COUNT - self.nodes.len()) {
            if let Some(node) = health.choose_node(now, self.nodes.union(due))
                && health.reserve_node(now, node, None).is_ok()
            {
                due.insert(node);
            }
        }
        self.nodes = self.nodes.union(due);
        self.next_step = (!due.is_empty()).then_some(now + REPLY_TIMEOUT);
        due
    }
}
