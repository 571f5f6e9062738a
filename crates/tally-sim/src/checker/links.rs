//! How far links of limited bandwidth narrow the precondition of P7.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_history::{LinkEffect, LogId, ProcessState, SendRecord};
use tally_protocol::{ItemId, ItemKind, NodeId, RoundId};

use super::Checker;
use crate::Fault;
use crate::fixture::{to_milliseconds, to_simulated_time};
use crate::topology::{HostId, MachineId};

/// The bytes that a link may carry for each byte of a bid, with uploads, hints and votes.
const LINK_OVERHEAD: f64 = 1.5;
/// Batches that were requested before a wave of uploads stay ahead of it. They may add as much to the
/// queue as the uploads do, and at most this.
const MAX_BATCH_QUEUE: Duration = Duration::from_millis(500);
/// The time in which a node announces a bid, or repeats that on a link that has healed.
const ANNOUNCEMENT_TIMEOUT_MS: i64 = 500;

/// The inbound link of one machine.
pub(super) struct LinkModel {
    grace_ms: i64,
    transfer_ends_ms: BTreeMap<ItemId, i64>,
    /// For each time, the highest [`LinkEffect::queue_delay_ms`] of a message that was sent by then.
    queue_delays_ms: BTreeMap<i64, i64>,
}

impl LinkModel {
    /// Raises `effect` to that on `send`.
    pub(super) fn apply_to_send(&self, send: &SendRecord, effect: &mut LinkEffect) {
        effect.transfer_end_ms = *self.transfer_ends_ms.get(&send.id).unwrap_or(&0);
        let uploads = send.uploads.iter();
        for upload in uploads.filter(|upload| upload.is_admitted || upload.earliest_arrival_ms < 0)
        {
            let time_ms = upload.earliest_arrival_ms.max(-self.grace_ms) + ANNOUNCEMENT_TIMEOUT_MS;
            if let Some((_, delay_ms)) = self.queue_delays_ms.range(..=time_ms).next_back() {
                effect.queue_delay_ms = effect.queue_delay_ms.max(*delay_ms);
            }
        }
    }
}

impl Checker<'_> {
    /// Notes that the link of `machine` delays every message by `delay`, and that uploads alone would give it a queue
    /// of `upload_backlog`.
    pub(crate) fn observe_link_queue(
        &mut self,
        machine: MachineId,
        now: Duration,
        delay: Duration,
        upload_backlog: Duration,
    ) {
        let peak = self
            .peak_queues
            .entry((machine, now.as_secs()))
            .or_default();
        *peak = delay.max(*peak);
        let excused_delay = delay.min(upload_backlog + upload_backlog.min(MAX_BATCH_QUEUE));
        if !excused_delay.is_zero() {
            self.upload_queues
                .entry(machine)
                .or_default()
                .push((now, excused_delay));
        }
    }

    /// Returns [`tally_history::History::min_heartbeat_delays_ms`]. A node keeps its most precise reading
    /// of a peer's clock until either of them restarts, so one second without a queue suffices.
    pub(super) fn list_min_heartbeat_delays_ms(
        &self,
        round: RoundId,
        log: LogId,
    ) -> BTreeMap<NodeId, i64> {
        let (timeline, index) = (&self.timelines[&log], self.scenario.get_machine_index(log));
        let close_time =
            to_simulated_time(self.get_round(round).model.close_time.unwrap_or_default());
        let get_interval = |second: u64| second as i64 * 1_000..=(second as i64 + 1) * 1_000;
        let find_min_delay = |pair @ [node, peer]: [NodeId; 2]| {
            let get_peak = |second| {
                pair.map(|node| self.peak_queues.get(&(MachineId { node, index }, second)))
                    .into_iter()
                    .max()
                    .flatten()
            };
            let is_same_run = |second: &u64| {
                let interval = *get_interval(*second).start()..=to_milliseconds(close_time);
                let mut states = pair
                    .iter()
                    .flat_map(|node| timeline.get_states(*node, &interval));
                states.all(|state| state.process != ProcessState::Killed)
            };
            let is_connected = |second: &u64| {
                (timeline.find_connected_nodes(node, peer.into(), &get_interval(*second)))
                    .contains(peer)
            };
            let last_second = close_time.as_secs().saturating_sub(1);
            let seconds = (0..last_second)
                .rev()
                .take_while(is_same_run)
                .filter(is_connected);
            seconds.chain([last_second]).map(get_peak).min().flatten()
        };
        let nodes = self.scenario.nodes();
        let find_delay_ms = |node: NodeId| {
            let peers = nodes.difference(node.into()).iter();
            let delay = peers
                .filter_map(|peer| find_min_delay([node, peer]))
                .max()?;
            Some((node, to_milliseconds(*delay)))
        };
        nodes.iter().filter_map(find_delay_ms).collect()
    }

    /// Returns a model of each link of the hosts of `log` that a fault limits at some time.
    pub(super) fn create_link_models(
        &self,
        round: RoundId,
        log: LogId,
    ) -> BTreeMap<NodeId, LinkModel> {
        let create_model = |node| {
            let machine = self.scenario.get_machine(HostId::new(log, node));
            let rates =
                (self.scenario.faults.iter()).filter_map(|scheduled| match scheduled.fault {
                    Fault::LimitedBandwidth {
                        nodes,
                        bytes_per_second,
                        ..
                    } if nodes.contains(node) && scheduled.hits_machine(machine.index) => {
                        Some(bytes_per_second)
                    }
                    _ => None,
                });
            Some((node, self.create_link_model(round, machine, rates.min()?)))
        };
        self.scenario
            .nodes()
            .iter()
            .filter_map(create_model)
            .collect()
    }

    fn create_link_model(
        &self,
        round: RoundId,
        machine: MachineId,
        bytes_per_second: u64,
    ) -> LinkModel {
        let mut max_delay_ms = 0;
        let queues = self.upload_queues.get(&machine).into_iter().flatten();
        let delays_ms = queues.map(|(time, delay)| {
            let time_ms = self.to_history_time(round, *time);
            max_delay_ms = max_delay_ms.max(to_milliseconds(*delay) + time_ms.min(0));
            (time_ms, max_delay_ms)
        });
        LinkModel {
            grace_ms: self.scenario.grace_ms.into(),
            transfer_ends_ms: self.list_transfer_ends(round, machine.index, bytes_per_second),
            queue_delays_ms: delays_ms.collect(),
        }
    }

    /// Returns for each bid when a link of `bytes_per_second` can have carried all bids of a machine, or when a quorum
    /// had it if that is earlier. So the nodes' own queues never make it later.
    fn list_transfer_ends(
        &self,
        round: RoundId,
        machine_index: u8,
        bytes_per_second: u64,
    ) -> BTreeMap<ItemId, i64> {
        let items = self.get_round(round).items.iter();
        let mut bids = Vec::from_iter(items.filter(|(_, facts)| {
            facts.kind == ItemKind::Bid
                && self.scenario.get_machine_index(facts.log) == machine_index
        }));
        bids.sort_by_key(|(_, facts)| facts.created_at);
        let link_end = bids.iter().fold(Duration::ZERO, |end, (_, facts)| {
            let byte_count = facts.content.item.bytes.len() as f64 * LINK_OVERHEAD;
            end.max(facts.created_at)
                + Duration::from_secs_f64(byte_count / bytes_per_second as f64)
        });
        let get_end_ms = |id: &ItemId, log: LogId| {
            let time = self.replication_times.get(&(log, *id)).unwrap_or(&link_end);
            (*id, self.to_history_time(round, link_end.min(*time)))
        };
        bids.iter()
            .map(|(id, facts)| get_end_ms(id, facts.log))
            .collect()
    }
}
