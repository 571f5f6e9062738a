//! Checks that the round, each admitted bid and each client get as far as is promised.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::time::Duration;

use tally_protocol::api::NodeStatus;
use tally_protocol::{ItemId, NodeId, NodeSet, Reason, RoundId};
use tally_replica::Replica;

use super::answers::Admission;
use super::{RoundRecord, require};
use crate::fixture::{get_round_id, get_round_index, to_simulated_time};
use crate::simulation::Simulation;
use crate::{Damage, Fault, MaliciousBehaviour, Milestone, Promise, Violation};

/// The time without faults, between the result and the end of the round, in which a client must
/// get every verdict.
pub(crate) const VERDICT_TIMEOUT: Duration = Duration::from_secs(12);
/// A node that is not congested sends a bid well within this time of its admission.
const MIN_SEND_DELAY: Duration = Duration::from_millis(500);

impl Simulation<'_> {
    /// A round may stall only in key generation or decryption, and only if fewer than `threshold`
    /// live honest nodes have a key share or can read one from the dealings.
    pub(crate) fn check_stall(&self) -> Result<(), Violation> {
        let mut rounds = (0..self.scenario.rounds.len()).map(get_round_id);
        let round = rounds.find(|round| self.checker.get_round(*round).checkpoint.is_none());
        let needs_shares = |round: &RoundId| {
            let RoundRecord {
                round,
                result,
                model,
                ..
            } = self.checker.get_round(*round);
            !model.is_cancelled
                && !self.exchange.has_given_up
                && (round.is_none() || model.is_closed && result.is_none())
        };
        let holders = round
            .filter(needs_shares)
            .and_then(|round| self.find_share_holders(round));
        let mut lines = String::new();
        for status in self
            .hosts
            .iter()
            .flat_map(|host| &host.replica)
            .map(Replica::get_status)
        {
            let NodeStatus {
                node,
                round,
                phase,
                height,
                has_key_share,
                delay_reason,
                ..
            } = status;
            let _ = write!(
                lines,
                "\n  node {node}: round {round}, {phase:?}, height {height}, has_key_share {has_key_share}, {delay_reason:?}"
            );
        }
        require!(
            Promise::P5,
            holders.is_some_and(|holders| holders.len() < self.committee.threshold()),
            "no progress from {:?} to {:?}, with share holders {holders:?}{lines}",
            self.progress_time,
            self.now()
        );
        Ok(())
    }

    /// Returns `None` if dealing has not started.
    fn find_share_holders(&self, round: RoundId) -> Option<NodeSet> {
        let model = &self.checker.get_round(round).model;
        let parameters = model.dealings.iter().find_map(|(dealer, bytes)| {
            model.find_dkg_parameters(&self.committee, round, *dealer, bytes)
        })?;
        let is_cheated = model.is_closed
            && self
                .scenario
                .malicious
                .iter()
                .any(|(_, behaviour)| *behaviour == MaliciousBehaviour::BadDealing);
        let is_holder = |node: &NodeId| {
            let is_recipient = parameters.transport_keys[usize::from(node.0) - 1].is_some();
            let can_read_dealings =
                is_recipient && !is_cheated && !self.faults.key_losers.contains(*node);
            self.host(*node)
                .replica
                .as_ref()
                .is_some_and(|replica| can_read_dealings || replica.get_status().has_key_share)
        };
        Some(
            self.scenario
                .get_honest_nodes()
                .iter()
                .filter(is_holder)
                .collect(),
        )
    }

    /// Checks P7. Another valid bid of the same carrier on the same lane may count instead.
    pub(super) fn check_admitted_bids(&mut self, round: RoundId) -> Result<(), Violation> {
        let record = self.checker.get_round(round);
        let (mut admitted_slots, mut guaranteed_slots) = (BTreeSet::new(), BTreeSet::new());
        let mut delayed_slots = BTreeSet::new();
        for admission in record.admissions.iter().filter(|_| record.model.is_closed) {
            let group = self.find_connected_group(round, admission);
            for id in admission
                .item_ids
                .iter()
                .filter(|id| record.items[id].defect.is_none())
            {
                let slot = (
                    record.items[id].carrier_index,
                    record.items[id].content.item.lane,
                );
                admitted_slots.insert(slot);
                let Admission { node, time, .. } = admission;
                if self.checker.send_times.get(id) > Some(&(*time + MIN_SEND_DELAY)) {
                    delayed_slots.insert(slot);
                }
                let Some(group) = group else { continue };
                let is_counted = record.model.filled_slots.contains(&slot);
                require!(
                    Promise::P7,
                    is_counted,
                    "node {node} of {group:?} admitted {id:?} at {time:?}, but it is not counted"
                );
                guaranteed_slots.insert(slot);
            }
        }
        let close_time = to_simulated_time(record.model.close_time.unwrap_or_default());
        let is_timely = |id: &ItemId| {
            record
                .arrival_times
                .get(id)
                .is_some_and(|time| *time < close_time)
                && record.items[id].defect.is_none()
        };
        let timely_slots: BTreeSet<_> = (record.items.iter())
            .filter(|(id, _)| is_timely(id))
            .map(|(_, facts)| (facts.carrier_index, facts.content.item.lane))
            .collect();
        let items = (self.carriers.clients.iter()).flat_map(|client| client.delivery.items());
        self.report.timely_bid_count += timely_slots.len() as u64;
        self.report.timely_refused_as_late_count += items
            .filter(|item| item.verdict.reason() == Some(Reason::Late) && is_timely(&item.id))
            .count() as u64;
        self.report.counted_late_bid_count += (record.model.counted_bids.iter())
            .filter(|(_, id)| record.items[id].created_at >= close_time)
            .count() as u64;
        self.report.admitted_bid_count += admitted_slots.len() as u64;
        self.report.delayed_bid_count += delayed_slots.len() as u64;
        self.report.guaranteed_bid_count += guaranteed_slots.len() as u64;
        Ok(())
    }

    /// Returns nodes for which the proviso of P7 holds, if a greedy search finds them.
    ///
    /// "Around close" is from one grace period before the close to three after it. The entry node
    /// must also have stayed up since the admission, and no member may lose a directory.
    fn find_connected_group(&self, round: RoundId, admission: &Admission) -> Option<NodeSet> {
        let model = &self.checker.get_round(round).model;
        let grace = Duration::from_millis(self.scenario.grace_ms.into());
        let close_time = to_simulated_time(model.close_time?);
        let end_time = close_time + 3 * grace;
        let start_time =
            to_simulated_time(model.manifest.as_ref()?.close_time).saturating_sub(grace);
        let faults: Vec<_> = self
            .faults
            .iterate_during(self.scenario, start_time..end_time)
            .collect();

        let mut candidates = self.scenario.get_correct_nodes();
        for fault in &faults {
            candidates = candidates.difference(match fault {
                Fault::Pause(nodes)
                | Fault::SlowDisk(nodes, ..)
                | Fault::UnreliableLinks { nodes, .. } => *nodes,
                _ => get_crashed_nodes(fault),
            });
        }
        for fault in self
            .faults
            .iterate_during(self.scenario, admission.time..Duration::MAX)
        {
            match fault {
                Fault::Crash {
                    nodes,
                    data: Damage::Old | Damage::Empty | Damage::Backup(_),
                    ..
                } => candidates = candidates.difference(*nodes),
                Fault::CorruptBatches(node) => candidates.remove(*node),
                _ => {}
            }
        }
        let mut entry_faults = self
            .faults
            .iterate_during(self.scenario, admission.time..end_time);
        if !candidates.contains(admission.node)
            || entry_faults.any(|fault| get_crashed_nodes(fault).contains(admission.node))
        {
            return None;
        }
        let are_connected = |first: NodeId, second: NodeId| {
            let skew_ms = self
                .host(first)
                .clock_offset_ms
                .abs_diff(self.host(second).clock_offset_ms);
            let get_added_delay_ms = |fault: &&Fault| match fault {
                // A limited link delays the id of a batch by at most its buffer. The batch is in
                // time if its id is.
                Fault::SlowBulkLinks(nodes, delay_ms)
                | Fault::LimitedBandwidth {
                    nodes,
                    buffer_ms: delay_ms,
                    ..
                } if nodes.contains(first) || nodes.contains(second) => *delay_ms,
                _ => 0,
            };
            let added_delay_ms: u64 = faults.iter().map(get_added_delay_ms).sum();
            skew_ms + added_delay_ms + self.scenario.delay_ms.end() < self.scenario.grace_ms.into()
                && !faults.iter().any(|fault| {
                    fault.blocks_link(first, second) || fault.blocks_link(second, first)
                })
        };
        let mut group = NodeSet::from(admission.node);
        for candidate in candidates.iter() {
            if group.iter().all(|member| are_connected(member, candidate)) {
                group.insert(candidate);
            }
        }
        (group.len() > self.committee.node_count() - self.committee.threshold()).then_some(group)
    }

    /// Counts the clients' verdicts, and checks that each client had one if there was time.
    pub(super) fn check_clients_finish(&mut self, round: RoundId) -> Result<(), Violation> {
        let get_time = |milestone| {
            self.report
                .milestones
                .get(&(get_round_index(round), milestone))
                .copied()
        };
        let latest_start = get_time(Milestone::Checkpoint)
            .unwrap_or_default()
            .saturating_sub(VERDICT_TIMEOUT);
        let is_quiet = get_time(Milestone::Result).is_some_and(|time| time < latest_start)
            && self
                .faults
                .iterate_during(self.scenario, latest_start..latest_start + VERDICT_TIMEOUT)
                .next()
                .is_none();
        // Nodes answer for a cancelled round after its end too, unless they skipped its checkpoint.
        let is_last_round = get_round_index(round) + 1 == self.scenario.rounds.len();
        let is_answerable = is_last_round && self.checker.get_round(round).model.is_cancelled;
        for client in self
            .carriers
            .clients
            .iter()
            .filter(|client| client.submission.header().round == round)
        {
            for item in client.delivery.items() {
                if let Some(reason) = item.verdict.reason() {
                    *self.report.refusal_counts.entry(reason).or_default() += 1;
                } else if item.latency.is_none() {
                    self.report.unknown_count += 1;
                    let (id, started_at) = (item.id, client.started_at);
                    require!(
                        Promise::P2,
                        !is_answerable && (!is_quiet || started_at >= latest_start),
                        "{id:?} of {started_at:?} gets no verdict: {:?}",
                        client.delivery
                    );
                }
            }
        }
        Ok(())
    }
}

fn get_crashed_nodes(fault: &Fault) -> NodeSet {
    match fault {
        Fault::Crash { nodes, .. } => *nodes,
        Fault::CrashAtSync { node, .. } => (*node).into(),
        _ => NodeSet::default(),
    }
}
