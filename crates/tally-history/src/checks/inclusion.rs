//! P7: a valid bid that an honest node admitted before the close is counted, provided that node
//! and `n - t` others stay up and connected around the close, with delay plus clock skew below
//! `grace`.

use std::collections::HashMap;

use tally_protocol::{NodeId, NodeSet, Reason};

use super::{Check, Run, describe_send};
use crate::{NodeState, SendRecord};

/// A bid that was uploaded this long before the close is taken to have arrived before it.
const UPLOAD_MARGIN_MS: i64 = 1_000;
/// "Around the close" ends this many grace periods after it. The nodes freeze their batches after
/// two, and from then on their disks keep the set open, whatever happens to their processes.
const GRACE_PERIOD_COUNT: i64 = 3;

/// Decides whether the proviso of P7 held for an entry node.
struct Proviso<'a> {
    run: &'a Run<'a>,
    /// A time at which the set was closed, or the end of the run.
    closed_set_ms: i64,
    cache: HashMap<(NodeId, i64), bool>,
}

impl Proviso<'_> {
    /// Returns whether `node` and `n - t` more of `members` were connected throughout `interval`.
    fn has_group(&self, node: NodeId, members: NodeSet, interval: (i64, i64)) -> bool {
        let run = self.run;
        let (timeline, nodes) = (&run.history.timeline, run.committee.nodes());
        let grace_ms = run.get_grace_ms();
        let has_good_clock = |state: NodeState| state.clock_offset_ms.saturating_abs() <= grace_ms;
        let group = timeline.find_connected_nodes(node, members, interval, |own, peer| {
            let delay_ms: i64 = [
                run.options.link_delay_ms,
                own.added_rtt_ms,
                peer.added_rtt_ms,
            ]
            .map(i64::from)
            .iter()
            .sum();
            has_good_clock(own)
                && has_good_clock(peer)
                && delay_ms + (own.clock_offset_ms - peer.clock_offset_ms).abs() < grace_ms
        });
        let is_faulty = |node: &NodeId| {
            !timeline
                .get_states(*node, interval.0, self.closed_set_ms)
                .all(has_good_clock)
        };
        group.contains(node)
            && group.len() > nodes.len() - run.committee.threshold()
            && nodes.iter().filter(is_faulty).count() < run.committee.weak_quorum()
    }

    /// Returns whether the proviso held for `node` from `start_ms` on. A group must stay connected
    /// until the set is closed, or else around the close. In the second case, each member must have
    /// been able to recover from its last restart, and must keep its directories.
    fn is_satisfied(&mut self, node: NodeId, start_ms: i64) -> bool {
        if let Some(is_satisfied) = self.cache.get(&(node, start_ms)) {
            return *is_satisfied;
        }
        let (committee, timeline) = (self.run.committee, &self.run.history.timeline);
        let is_reliable = |member: &NodeId| {
            let state = timeline.get_state(*member, self.closed_set_ms);
            !state.has_lost_data
                && !state.has_lost_keys
                && timeline.could_recover(*member, committee, start_ms)
        };
        let reliable_nodes = committee.nodes().iter().filter(is_reliable).collect();
        let end_ms = GRACE_PERIOD_COUNT * self.run.get_grace_ms();
        let is_satisfied = self.has_group(node, committee.nodes(), (start_ms, self.closed_set_ms))
            || self.has_group(node, reliable_nodes, (start_ms, end_ms));
        self.cache.insert((node, start_ms), is_satisfied);
        is_satisfied
    }

    /// Returns whether the proviso held for every node that can have admitted `send`.
    fn covers_every_entry_node(&mut self, send: &SendRecord) -> bool {
        let (run, closed_set_ms) = (self.run, self.closed_set_ms);
        let timeline = &run.history.timeline;
        let sends = &run.sends_by_id[&send.id];
        let first_send_ms = sends.iter().map(|(send, _)| send.sent_at_ms).min();
        let mut nodes = sends
            .iter()
            .flat_map(|(send, _)| run.get_entry_nodes(send).iter());
        nodes.all(|node| {
            timeline
                .find_first_uptime_ms(node, first_send_ms.unwrap_or(send.sent_at_ms))
                .is_none_or(|start_ms| {
                    start_ms > closed_set_ms || self.is_satisfied(node, start_ms)
                })
        })
    }
}

/// Returns whether the first upload of `send` reached its node before the close on that node's clock.
fn has_arrived_in_time(run: &Run, send: &SendRecord, node: NodeId) -> bool {
    run.history
        .timeline
        .get_states(node, send.sent_at_ms, 0)
        .all(|state| {
            let delay_ms = UPLOAD_MARGIN_MS + i64::from(state.added_rtt_ms);
            send.sent_at_ms
                .saturating_add(state.clock_offset_ms)
                .saturating_add(delay_ms)
                <= 0
        })
}

/// Any of three facts shows that a bid was admitted: it was uploaded well before the close, nodes
/// have stored it, or they refuse it as `not_recorded_before_close`. The second needs several
/// disks, since a filter has false positives.
pub(super) fn check_admitted_bids(run: &Run, check: &mut Check) {
    let closed_set_ms = run.list_closed_set_times_ms().min();
    let mut proviso = Proviso {
        run,
        closed_set_ms: closed_set_ms.unwrap_or(run.history.end_ms),
        cache: HashMap::new(),
    };
    for send in run.get_bids().filter(|send| send.is_valid) {
        let sends = &run.sends_by_id[&send.id];
        let start_ms = send.sent_at_ms.min(-run.get_grace_ms());
        let is_stored = || {
            let inventories = run.inventories.values();
            let disks = inventories.filter(|inventory| inventory.bids.contains(&send.id));
            disks.count() >= run.committee.weak_quorum()
        };
        let mut uploads = sends.iter().flat_map(|(send, _)| &send.uploads);
        let is_covered_upload = run.counted_bids.is_some()
            && send.uploads.first().is_some_and(|first_node| {
                proviso.is_satisfied(*first_node, start_ms)
                    && has_arrived_in_time(run, send, *first_node)
                    || uploads.all(|node| proviso.is_satisfied(*node, start_ms)) && is_stored()
            });
        let is_unrecorded = sends
            .iter()
            .any(|(_, answer)| answer.get_reason() == Some(Reason::NotRecordedBeforeClose));
        if is_covered_upload || is_unrecorded && proviso.covers_every_entry_node(send) {
            check.add_case(run.is_slot_filled(send), || {
                format!(
                    "{} was admitted in time but is not counted",
                    describe_send(send)
                )
            });
        }
    }
}
