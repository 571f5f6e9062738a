//! Links between nodes.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::RngExt;
use tally_protocol::{NodeId, NodeSet};
use tally_replica::{Envelope, Message};

use crate::checker::require;
use crate::host::HostTask;
use crate::simulation::{Simulation, Task};
use crate::topology::HostId;
use crate::{Fault, Promise, Violation};

/// The inbound link of one machine.
#[derive(Default)]
pub(crate) struct InboundLink {
    /// When it will have carried everything that has reached it.
    idle_time: Duration,
    /// The same if only clients used it.
    upload_idle_time: Duration,
}

/// What shares a machine's inbound link.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Traffic {
    Upload,
    Control,
    Bulk,
}

impl Simulation<'_> {
    /// Schedules the delivery of `envelope` to each recipient that no fault separates from `sender`.
    pub(crate) fn transmit(
        &mut self,
        sender: HostId,
        recipients: NodeSet,
        mut envelope: Envelope,
    ) -> Result<(), Violation> {
        tracing::trace!(now = ?self.now(), %sender, ?recipients, content = ?envelope.message, "send");
        self.report.message_count += recipients.len() as u64;
        if let Message::Arrival(tally_replica::ArrivalMessage::Readmit(batches)) = &envelope.message
        {
            self.report.readmission_count += batches.len() as u64;
        }
        self.trace.update(&self.now().as_nanos().to_le_bytes());
        self.trace.update(&tally_protocol::encoding::encode(&(
            sender.node,
            recipients,
        )));
        if self.random.random_bool(self.scenario.encoding_probability) {
            let bytes = envelope.encode().concat();
            self.trace.update(&bytes);
            let decoded = Envelope::decode(bytes.clone().into());
            require!(
                Promise::HostContract,
                decoded
                    .as_ref()
                    .is_ok_and(|decoded| decoded.encode().concat() == bytes),
                "{envelope:?} decodes as {decoded:?}"
            );
            envelope = decoded.unwrap_or(envelope);
        }
        self.checker
            .observe_transmission(self.queue.now(), &envelope);
        for recipient in recipients.iter().map(|node| sender.with_node(node)) {
            let (copy_count, extra_delay_ms) =
                self.draw_link_faults(sender, recipient.node, &envelope);
            if let Message::Heartbeat(heartbeat) = &mut envelope.message {
                heartbeat.is_bulk_down = self.has_fault(sender.log, |fault| {
                    matches!(fault, Fault::BulkDisconnection(..))
                        && fault.blocks_link(sender.node, recipient.node)
                });
            }
            for _ in 0..copy_count {
                let mut delay = self.draw_network_delay();
                if *extra_delay_ms.end() > 0 {
                    delay += self.draw_duration(&extra_delay_ms);
                }
                let task = if self.find_link_limits(recipient).is_some() {
                    HostTask::EnterLink(sender.node, envelope.clone())
                } else {
                    HostTask::Receive(sender.node, envelope.clone())
                };
                self.queue
                    .schedule_after(delay, Task::Host(recipient, task));
            }
        }
        Ok(())
    }

    /// Returns the bytes per second and the buffer depth of the inbound link of `id`, if limited.
    fn find_link_limits(&self, id: HostId) -> Option<(u64, Duration)> {
        let mut faults = self.faults.iterate_for_log(self.scenario, id.log);
        faults.find_map(|fault| match *fault {
            Fault::LimitedBandwidth {
                nodes,
                bytes_per_second,
                buffer_ms,
            } if nodes.contains(id.node) => {
                Some((bytes_per_second, Duration::from_millis(buffer_ms)))
            }
            _ => None,
        })
    }

    /// Adds `byte_count` bytes to the inbound link of `id`, and returns the time until they arrive.
    pub(crate) fn reserve_link(
        &mut self,
        id: HostId,
        byte_count: usize,
        traffic: Traffic,
    ) -> Duration {
        let Some((bytes_per_second, buffer)) = self.find_link_limits(id) else {
            return Duration::ZERO;
        };
        let now = self.now();
        let transfer_time = Duration::from_micros(byte_count as u64 * 1_000_000 / bytes_per_second);
        let machine = self.scenario.get_machine(id);
        let link = self.links.entry(machine).or_default();
        let backlog = link.idle_time.saturating_sub(now);
        link.idle_time = now + backlog + transfer_time;
        link.upload_idle_time = link.upload_idle_time.max(now);
        if traffic == Traffic::Upload {
            link.upload_idle_time += transfer_time;
        }
        let peer_backlog = link.idle_time - link.upload_idle_time;
        let upload_backlog = link.upload_idle_time - now;
        let delay = (backlog + transfer_time).min(buffer);
        self.checker
            .observe_link_queue(machine, now, delay, upload_backlog);
        tracing::trace!(?now, node = %id, byte_count, ?traffic, ?backlog, ?peer_backlog, "link");
        self.report.max_peer_backlog = self.report.max_peer_backlog.max(peer_backlog);
        self.report.max_link_backlog = self.report.max_link_backlog.max(backlog + transfer_time);
        transfer_time
            + if traffic == Traffic::Bulk {
                backlog
            } else {
                backlog.min(buffer)
            }
    }

    pub(crate) fn queue_on_link(&mut self, id: HostId, sender: NodeId, envelope: Envelope) {
        let byte_count = envelope.encode().iter().map(|part| part.len()).sum();
        let traffic = match envelope.is_bulk() {
            true => Traffic::Bulk,
            false => Traffic::Control,
        };
        let delay = self.reserve_link(id, byte_count, traffic);
        let task = HostTask::Receive(sender, envelope);
        self.queue.schedule_after(delay, Task::Host(id, task));
    }

    pub(crate) fn draw_network_delay(&mut self) -> Duration {
        self.draw_duration(&self.scenario.delay_ms)
    }

    /// Returns how many copies of a message arrive, and the range of what faults add to their delay.
    fn draw_link_faults(
        &mut self,
        HostId { log, node: sender }: HostId,
        recipient: NodeId,
        envelope: &Envelope,
    ) -> (u32, RangeInclusive<u64>) {
        let has_submissions =
            matches!(&envelope.message, Message::Batch(batch) if batch.id().kind.is_some());
        let (mut copy_count, mut min_extra_delay_ms, mut max_extra_delay_ms) = (1, 0, 0);
        for fault in self.faults.iterate_for_log(self.scenario, log) {
            let is_affected = match fault {
                Fault::BulkPartition(_) => has_submissions,
                Fault::BulkDisconnection(..) => envelope.is_bulk(),
                _ => true,
            };
            if is_affected && fault.blocks_link(sender, recipient) {
                return (0, 0..=0);
            }
            if let Fault::SlowBulkLinks(nodes, max_delay_ms) = *fault
                && has_submissions
                && nodes.contains(recipient)
            {
                min_extra_delay_ms += max_delay_ms / 2;
                max_extra_delay_ms += max_delay_ms;
            }
            if let Fault::AddedLatency(nodes, delay_ms) = *fault
                && nodes.contains(recipient)
            {
                min_extra_delay_ms += delay_ms;
                max_extra_delay_ms += delay_ms;
            }
            if let Fault::UnreliableLinks {
                nodes,
                probability,
                max_delay_ms,
            } = *fault
                && (nodes.contains(sender) || nodes.contains(recipient))
            {
                if self.random.random_bool(probability) {
                    return (0, 0..=0);
                }
                copy_count += u32::from(self.random.random_bool(probability));
                max_extra_delay_ms += max_delay_ms;
            }
        }
        (copy_count, min_extra_delay_ms..=max_extra_delay_ms)
    }
}
