//! An outage shortens no period: no set closes during one, it holds the result if it hits the
//! close, and it suspends the claim period.

use std::collections::HashMap;
use std::ops::RangeInclusive;

use tally_protocol::NodeId;

use super::{Check, Run, Scope};
use crate::timeline::Period;

/// How long nodes may take to notice an outage.
const DETECTION_TIMEOUT_MS: i64 = 2_500;
/// An outage of this length, within [`OUTAGE_WINDOW_MS`] before the close, holds the result.
const MIN_OUTAGE_MS: i64 = 10_000;
const OUTAGE_WINDOW_MS: i64 = 120_000;

/// Returns whether `node` may hear `peer` in `period`.
fn is_audible(period: &Period, node: NodeId, peer: NodeId) -> bool {
    let state = period.get_state(peer);
    period.get_state(node).is_running()
        && state.is_running()
        && !state.unreachable_peers.contains(node)
}

impl Run<'_> {
    /// Returns how many nodes `node` may hear in `period`, itself included.
    fn count_audible_nodes(&self, period: &Period, node: NodeId) -> usize {
        let nodes = self.committee.nodes().iter();
        nodes.filter(|peer| is_audible(period, node, *peer)).count()
    }

    /// Returns until when some node may take itself to have a quorum in `period`, if heartbeats from and
    /// to the nodes in `fresh_until_ms` count until those times.
    fn find_stale_quorum_end_ms(
        &self,
        period: &Period,
        fresh_until_ms: &HashMap<NodeId, i64>,
    ) -> i64 {
        let nodes = self.committee.nodes();
        let get_end_ms = |node| *fresh_until_ms.get(&node).unwrap_or(&i64::MIN);
        let running_nodes = (nodes.iter()).filter(|node| period.get_state(*node).is_running());
        let ends_ms = running_nodes.map(|node| {
            let mut ends_ms =
                Vec::from_iter(
                    nodes
                        .iter()
                        .map(|peer| match is_audible(period, node, peer) {
                            true => i64::MAX,
                            false => get_end_ms(node).max(get_end_ms(peer)),
                        }),
                );
            ends_ms.sort_unstable();
            ends_ms[nodes.len() - self.committee.threshold()]
        });
        ends_ms.max().unwrap_or(i64::MIN)
    }

    /// Returns whether some node may hear a quorum in `period`.
    fn has_quorum(&self, period: &Period) -> bool {
        let mut nodes = self.committee.nodes().iter();
        nodes.any(|node| self.count_audible_nodes(period, node) >= self.committee.threshold())
    }

    /// Returns the most time in `interval` that a node can have counted as time with a quorum.
    fn measure_quorum_time_ms(&self, interval: &RangeInclusive<i64>) -> i64 {
        let (mut total_ms, mut undetected_until_ms) = (0, i64::MIN);
        let mut fresh_until_ms = HashMap::new();
        for (times, period) in self.timeline.list_periods() {
            if self.has_quorum(period) {
                undetected_until_ms = times.end().saturating_add(DETECTION_TIMEOUT_MS);
                // On a link with jitter, a heartbeat stays fresh for two round trips longer.
                for node in self.committee.nodes().iter() {
                    let jitter_ms = i64::from(period.get_state(node).jitter_ms);
                    let end_ms = fresh_until_ms.entry(node).or_insert(i64::MIN);
                    *end_ms = undetected_until_ms
                        .saturating_add(4 * jitter_ms)
                        .max(*end_ms);
                }
            }
            let end_ms = undetected_until_ms
                .max(self.find_stale_quorum_end_ms(period, &fresh_until_ms))
                .min(*times.end())
                .min(*interval.end());
            total_ms += end_ms
                .saturating_sub(*times.start().max(interval.start()))
                .max(0);
        }
        total_ms
    }

    /// Returns whether `node` is correct and could certainly not take bids, at the close or for a
    /// long time between `start_ms` and the close.
    fn had_outage(&self, node: NodeId, start_ms: i64) -> bool {
        let (timeline, grace_ms) = (self.timeline, self.get_grace_ms());
        let is_out = |period: &Period| {
            self.count_audible_nodes(period, node) < self.committee.blocking_minority()
        };
        let window = start_ms.max(grace_ms - OUTAGE_WINDOW_MS)..=-grace_ms;
        let long_intervals = timeline.get_periods(&window).filter_map(|period| {
            let start_ms = period.start_ms.max(*window.start());
            let end_ms = start_ms + DETECTION_TIMEOUT_MS + MIN_OUTAGE_MS;
            window.contains(&end_ms).then_some(start_ms..=end_ms)
        });
        let mut intervals =
            long_intervals.chain([-DETECTION_TIMEOUT_MS - grace_ms / 2..=grace_ms / 2]);
        let mut states = timeline.get_states(node, &(*window.start()..=self.closed_set_ms));
        states.all(|state| {
            !state.is_malicious && state.clock_offset_ms.saturating_abs() <= grace_ms / 2
        }) && intervals.any(|interval| timeline.get_periods(&interval).all(is_out))
    }
}

pub(super) fn check_close_quorum(run: &Run, check: &mut Check) {
    if let Some(end_ms) = run.list_closed_set_times_ms().min() {
        let interval = end_ms.min(-i64::from(run.options.clock_tolerance_ms))..=end_ms;
        let mut periods = run.timeline.get_periods(&interval);
        check.add_case(periods.any(|period| run.has_quorum(period)), || {
            format!("the set was closed at {end_ms} ms, with no quorum since the close")
        });
    }
}

/// It applies if a node has shown a hold, or if in some shard no weak quorum can have been free of an outage.
pub(super) fn check_hold(run: &Run, check: &mut Check) {
    let (history, committee) = (run.history, run.committee);
    let start_ms = history
        .sends
        .iter()
        .map(|(send, _)| send.sent_at_ms)
        .min()
        .max(history.extension_ms)
        .unwrap_or(0);
    let had_outage = |shard: &Run| {
        let nodes = committee.nodes().iter();
        nodes
            .filter(|node| !shard.had_outage(*node, start_ms))
            .count()
            < committee.weak_quorum()
    };
    if (history.hold_ms.is_some() || run.list_logs(Scope::Shards).into_iter().any(had_outage))
        && history.manifest.outage_hold_ms > 0
        && run.list_closed_set_times_ms().next().is_some()
        && history
            .release_ms
            .is_none_or(|release_ms| release_ms > run.closed_set_ms)
    {
        let actual_ms = run.measure_quorum_time_ms(&(-run.get_grace_ms()..=run.closed_set_ms));
        let expected_ms = history.manifest.outage_hold_ms;
        check.add_case(actual_ms as u64 >= expected_ms, || {
            format!(
                "an outage held the set for {actual_ms} ms with a quorum; expected {expected_ms} ms"
            )
        });
    }
}

pub(super) fn check_claim_period(run: &Run, check: &mut Check) {
    if let Some(((result_ms, _), end_ms)) = run.history.result.zip(run.history.claim_period_end_ms)
    {
        let actual_ms = run.measure_quorum_time_ms(&(result_ms..=end_ms));
        let expected_ms = run.history.manifest.claim_period_ms;
        check.add_case(actual_ms as u64 >= expected_ms, || {
            format!("the claim period had {actual_ms} ms with a quorum; expected {expected_ms} ms")
        });
    }
}
