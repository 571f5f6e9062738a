//! P7: a valid bid that reaches a running honest node before the close is counted, provided that
//! this node and `n - t` others stay up and connected around the close, with delay plus clock skew
//! below `grace`. Whether the node admitted the bid does not matter.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::RangeInclusive;

use tally_protocol::{NodeId, NodeSet, Reason};

use super::clocks::Direction;
use super::{Check, Run, describe_send};
use crate::timeline::Period;
use crate::{LinkEffect, ProcessState, SendRecord, Upload};

/// "Around the close" ends this many grace periods after it. The nodes freeze their batches after
/// two, and from then on their disks keep the set open, whatever happens to their processes.
const GRACE_PERIOD_COUNT: i64 = 3;
/// How long a node without faults may take to sync a bid that has reached it.
const SYNC_TIMEOUT_MS: i64 = 500;

/// Decides whether the precondition of P7 held for an entry node.
struct Precondition<'a> {
    run: &'a Run<'a>,
    /// When the links of the group that is being sought can have carried the bid.
    transfer_end_ms: i64,
    queue_delays_ms: QueueDelays,
    /// The outcomes of [`Self::has_group`], by entry node, queue delays and the periods from the arrival on.
    cache: HashMap<(NodeId, QueueDelays, [RangeInclusive<usize>; 2]), bool>,
}

/// The delay in milliseconds that each limited link adds to the messages for its node.
type QueueDelays = BTreeMap<NodeId, i64>;

/// Returns whether `size` of `candidates` are all in each other's `neighbours`.
fn has_clique(mut candidates: NodeSet, size: usize, neighbours: &HashMap<NodeId, NodeSet>) -> bool {
    size == 0
        || candidates.iter().any(|node| {
            candidates.remove(node);
            candidates.len() + 1 >= size
                && has_clique(
                    candidates.intersection(neighbours[&node]),
                    size - 1,
                    neighbours,
                )
        })
}

impl Precondition<'_> {
    /// Returns whether `is_covered` holds for some group. A slow link extends "around the close" only
    /// for the groups that include its node.
    fn try_groups(
        &mut self,
        effects: &BTreeMap<NodeId, LinkEffect>,
        is_covered: impl Fn(&mut Self) -> bool,
    ) -> bool {
        let ends_ms = effects.values().map(|effect| effect.transfer_end_ms.max(0));
        let grace_ms = self.run.get_grace_ms();
        (BTreeSet::from_iter(ends_ms.chain([0])).into_iter()).any(|end_ms| {
            // A delay of `grace` excludes a node from the group.
            let get_delay_ms = |effect: &LinkEffect| match effect.transfer_end_ms <= end_ms {
                true => effect.queue_delay_ms,
                false => grace_ms,
            };
            self.transfer_end_ms = end_ms;
            self.queue_delays_ms = (effects.iter())
                .map(|(node, effect)| (*node, get_delay_ms(effect)))
                .collect();
            is_covered(self)
        })
    }

    /// Returns "around the close" for a bid that arrives at `arrival_ms`.
    fn get_interval(&self, arrival_ms: i64) -> RangeInclusive<i64> {
        let grace_ms = self.run.get_grace_ms();
        // No protocol saves a bid whose entry node fails before the link has carried it.
        let end_ms = (GRACE_PERIOD_COUNT * grace_ms).max(self.transfer_end_ms + grace_ms);
        arrival_ms.max(-grace_ms)..=self.run.closed_set_ms.min(end_ms)
    }

    /// Returns whether `entry_node` and `n - t` others are correct and have timely links to each
    /// other around the close, and keep their data from `arrival_ms` until the set is closed.
    fn has_group(&mut self, entry_node: NodeId, arrival_ms: i64) -> bool {
        let (run, interval) = (self.run, self.get_interval(arrival_ms));
        let (nodes, timeline) = (run.committee.nodes(), run.timeline);
        let get_queue_delay_ms = |node| *self.queue_delays_ms.get(&node).unwrap_or(&0);
        let is_link_timely = |first: NodeId, second: NodeId| {
            timeline.get_periods(&interval).all(|period| {
                let [own, peer] = [first, second].map(|node| period.get_state(node));
                let delay_ms = i64::from(run.options.link_delay_ms)
                    + get_queue_delay_ms(first).max(get_queue_delay_ms(second))
                    + i64::from(own.added_delay_ms.max(peer.added_delay_ms));
                period.are_connected(first, second)
                    && run.is_correct(own)
                    && run.is_correct(peer)
                    && delay_ms + (own.clock_offset_ms - peer.clock_offset_ms).abs()
                        < run.get_grace_ms()
            })
        };
        let find_neighbours = |node: NodeId| {
            let is_neighbour = |peer: &NodeId| {
                is_link_timely(node, *peer)
                    && timeline.keeps_data(*peer, &(arrival_ms..=run.closed_set_ms))
            };
            (node, nodes.iter().filter(is_neighbour).collect())
        };
        let is_within_fault_bound = |period: &Period| {
            let faulty_nodes = nodes
                .iter()
                .filter(|node| !run.is_correct(period.get_state(*node)));
            faulty_nodes.count() < run.committee.weak_quorum()
        };
        let periods = [&(arrival_ms..=arrival_ms), &interval];
        let key = (
            entry_node,
            self.queue_delays_ms.clone(),
            periods.map(|times| timeline.find_period_indices(times)),
        );
        *self.cache.entry(key).or_insert_with(|| {
            let neighbours: HashMap<_, NodeSet> = nodes.iter().map(find_neighbours).collect();
            let (group, peer_count) = (
                neighbours[&entry_node],
                nodes.len() - run.committee.threshold(),
            );
            group.contains(entry_node)
                && has_clique(group.difference(entry_node.into()), peer_count, &neighbours)
                && timeline
                    .get_periods(&(*interval.start()..=run.closed_set_ms))
                    .all(is_within_fault_bound)
        })
    }

    /// Returns whether `node` keeps its memory from `arrival_ms` until the close is over.
    fn stays_alive(&self, node: NodeId, arrival_ms: i64) -> bool {
        let interval = arrival_ms..=*self.get_interval(arrival_ms).end();
        let mut states = self.run.timeline.get_states(node, &interval);
        states.all(|state| state.process != ProcessState::Killed)
    }

    fn covers_upload(&mut self, upload: &Upload) -> bool {
        is_timely(self.run, upload)
            && (is_synced(self.run, upload)
                || self.stays_alive(upload.node, upload.earliest_arrival_ms))
            && self.has_group(upload.node, upload.earliest_arrival_ms)
    }

    /// Returns whether it held for every node that can have admitted the bid of `send`.
    fn covers_every_entry_node(&mut self, send: &SendRecord) -> bool {
        let run = self.run;
        run.list_uploads(send).all(
            |Upload {
                 node,
                 earliest_arrival_ms,
                 ..
             }| {
                // Times are rounded, so a fault in the same millisecond can follow the arrival.
                let timeline = run.timeline;
                let arrival_ms = timeline.find_first_uptime_ms(node, earliest_arrival_ms - 1);
                arrival_ms.is_none_or(|arrival_ms| {
                    arrival_ms > run.closed_set_ms
                        && run.is_correct(run.timeline.get_state(node, arrival_ms))
                        || self.stays_alive(node, arrival_ms) && self.has_group(node, arrival_ms)
                })
            },
        )
    }
}

/// Returns whether `upload` is known to have reached a running honest node before the close.
fn is_timely(run: &Run, upload: &Upload) -> bool {
    let Some(latest_ms) = upload.latest_arrival_ms else {
        return false;
    };
    let interval = upload.earliest_arrival_ms..=latest_ms;
    let mut states = run.timeline.get_states(upload.node, &interval);
    let get_lead_ms = || {
        let error_ms = run.find_max_admission_error_ms(upload.node, Direction::Ahead, &interval);
        error_ms.saturating_add(run.options.clock_tolerance_ms.into())
    };
    states.all(|state| state.is_running() && !state.is_malicious)
        && (upload.is_admitted || latest_ms.saturating_add(get_lead_ms()) < 0)
}

/// Returns whether the node of `upload` had the time to sync the bid.
fn is_synced(run: &Run, upload: &Upload) -> bool {
    upload.latest_arrival_ms.is_some_and(|latest_ms| {
        let interval = upload.earliest_arrival_ms..=latest_ms.saturating_add(SYNC_TIMEOUT_MS);
        let mut states = run.timeline.get_states(upload.node, &interval);
        states
            .all(|state| state.is_running() && i64::from(state.added_delay_ms) < run.get_grace_ms())
    })
}

/// One case per carrier and lane. Where no arrival is known to be in time, two facts show that one
/// was: nodes have stored the bid, or they refuse it as `not_recorded_before_close`. The first needs
/// several disks, since a filter has false positives.
pub(super) fn check_timely_bids(run: &Run, check: &mut Check) {
    let mut precondition = Precondition {
        run,
        transfer_end_ms: 0,
        queue_delays_ms: QueueDelays::new(),
        cache: HashMap::new(),
    };
    let (mut checked_slots, no_effects) = (HashSet::new(), BTreeMap::new());
    for send in run.get_bids().filter(|send| send.defect.is_none()) {
        let effects = run.history.link_effects.get(&send.id);
        let is_stored = || {
            let disks = run
                .inventories
                .values()
                .filter(|inventory| inventory.bids.contains(&send.id));
            disks.count() >= run.committee.weak_quorum()
        };
        let is_unrecorded = run.is_refused_as(send, Reason::NotRecordedBeforeClose);
        let is_decided =
            run.counted_bids.is_some() || is_unrecorded || run.is_refused_as(send, Reason::Late);
        let is_covered = is_decided
            && precondition.try_groups(effects.unwrap_or(&no_effects), |precondition| {
                (run.list_uploads(send)).any(|upload| precondition.covers_upload(&upload))
                    || (is_unrecorded || is_stored()) && precondition.covers_every_entry_node(send)
            });
        if is_covered && checked_slots.insert((send.carrier, send.lane)) {
            check.add_case(run.is_slot_filled(send), || {
                format!(
                    "{} reached a node in time but is not counted",
                    describe_send(send)
                )
            });
        }
    }
}

/// Outside the precondition of P7 a timely bid can be lost, but it is not the carrier that was
/// late. That holds if a node that synced the bid still has its disk, and runs when the client asks.
pub(super) fn check_timely_reasons(run: &Run, check: &mut Check) {
    let timeline = run.timeline;
    for (send, answer) in &run.sends {
        let is_witness = |upload: &Upload| {
            upload.earliest_arrival_ms < 0
                && is_timely(run, upload)
                && is_synced(run, upload)
                && timeline.keeps_data(
                    upload.node,
                    &(upload.earliest_arrival_ms..=send.ended_at_ms),
                )
                && run.is_in_quorum(
                    upload.node,
                    &(run.closed_set_ms.min(send.ended_at_ms)..=send.ended_at_ms),
                )
        };
        if send.defect.is_none() && send.uploads.iter().any(is_witness) {
            check.add_case(answer.get_reason() != Some(Reason::Late), || {
                format!(
                    "{} reached a node in time but is refused as late",
                    describe_send(send)
                )
            });
        }
    }
}
