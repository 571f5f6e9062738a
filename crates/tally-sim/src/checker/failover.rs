//! Checks that a client finds the nodes that can take its bid.
//!
//! P7 starts at the entry node, so it excuses a bid that a client left with nodes that are cut off.

use std::ops::RangeInclusive;

use tally_history::{History, LogId, NodeState, SendRecord, Timeline};
use tally_protocol::{NodeId, NodeSet, RoundId};

use super::{Checker, require};
use crate::{Fault, Promise, Violation};

/// How long a client may take to find a usable node, after its start or the last change of the faults.
const FAILOVER_TIMEOUT_MS: i64 = 4_000;

impl Checker<'_> {
    /// Checks that the valid bid of `send`, whose client can reach every node, counts if enough
    /// nodes to keep the set open stayed connected from [`FAILOVER_TIMEOUT_MS`] before the close on.
    pub(super) fn check_failover(
        &self,
        round: RoundId,
        history: &History,
        send: &SendRecord,
    ) -> Result<(), Violation> {
        let record = self.get_round(round);
        // A bid that is sent after the first close can be admitted only from the extension on.
        let close_times = (record.round.as_ref()).zip(record.model.close_time);
        let first_close_ms = close_times.map_or(0, |(round, close_time)| {
            round.manifest().close_time.0 as i64 - close_time.0 as i64
        });
        let log = history.get_carrier_log(send.carrier);
        let extension_ms = match log {
            LogId::Control => history.extension_ms,
            LogId::Shard(_) => (history.extension_ms.and(record.model.close_time))
                .and_then(|close| record.logs[&log].shard.find_opening_time(close))
                .map(|time| self.to_history_time(round, time)),
        };
        // A shard that gets the extension after the first close declines a bid that was still on its way then.
        let has_gap = log != LogId::Control && extension_ms > Some(first_close_ms);
        let last_early_ms = first_close_ms - i64::from(has_gap) * FAILOVER_TIMEOUT_MS;
        let start_ms = match extension_ms {
            Some(time_ms) if send.sent_at_ms >= last_early_ms => time_ms.max(send.sent_at_ms),
            _ => send.sent_at_ms,
        };
        let is_lost = record.model.is_closed
            && !record.model.is_cancelled
            && send.defect.is_none()
            && start_ms < -FAILOVER_TIMEOUT_MS
            && !record.model.is_counted(&send.id)
            && record.find_counted_bid(send.carrier.0, send.lane).is_none();
        require!(
            Promise::P7,
            !(is_lost && self.can_serve_clients() && self.has_steady_group(history, send)),
            "the client of {send:?} did not fail over to the connected nodes"
        );
        Ok(())
    }

    /// Returns whether no node is malicious, and no link, quota or API thread limits the uploads.
    fn can_serve_clients(&self) -> bool {
        let scenario = self.scenario;
        let mut faults = scenario.faults.iter();
        scenario.malicious.is_empty()
            && !scenario.has_tight_limits
            && scenario.api_cost_factor == 1
            && !faults.any(|scheduled| matches!(scheduled.fault, Fault::LimitedBandwidth { .. }))
    }

    /// Returns whether the faults are constant before the close, no data is lost after the start of
    /// `send`, and a blocking minority of nodes without faults of their own is connected around the close.
    fn has_steady_group(&self, history: &History, send: &SendRecord) -> bool {
        let (timeline, nodes) = (
            history.get_timeline(history.get_carrier_log(send.carrier)),
            self.scenario.nodes(),
        );
        let grace_ms = i64::from(self.scenario.grace_ms);
        let closed_set_ms = history.closed_set_ms.unwrap_or(history.end_ms);
        let interval = -FAILOVER_TIMEOUT_MS..=closed_set_ms.min(3 * grace_ms);
        let is_steady = |node| {
            let count_losses = |time_ms| timeline.get_state(node, time_ms).data_loss_count;
            count_losses(send.sent_at_ms) == count_losses(closed_set_ms)
                && (timeline.get_states(node, &(-FAILOVER_TIMEOUT_MS..=-1)))
                    .all(|state| state == timeline.get_state(node, -1))
        };
        nodes.iter().all(is_steady) && !self.list_timely_groups(timeline, &interval).is_empty()
    }

    /// Returns the groups of at least a blocking minority of nodes that are all connected throughout
    /// `interval`, with little delay and clock offset.
    pub(super) fn list_timely_groups(
        &self,
        timeline: &Timeline,
        interval: &RangeInclusive<i64>,
    ) -> Vec<NodeSet> {
        let max_error_ms = self.scenario.grace_ms / 4;
        let is_timely = |state: NodeState| {
            state.added_delay_ms <= max_error_ms
                && state.clock_offset_ms.abs() <= i64::from(max_error_ms)
        };
        let timely_nodes: NodeSet = (self.scenario.nodes().iter())
            .filter(|node| timeline.get_states(*node, interval).all(is_timely))
            .collect();
        let find_peers = |node: NodeId| timeline.find_connected_nodes(node, timely_nodes, interval);
        let is_group = |group: &NodeSet| {
            group.len() >= self.committee.blocking_minority()
                && (group.iter()).all(|node| group.difference(find_peers(node)).is_empty())
        };
        (timely_nodes.iter().map(find_peers).filter(is_group)).collect()
    }
}
