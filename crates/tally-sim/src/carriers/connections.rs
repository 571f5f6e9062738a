//! The connections from clients to machines: at most one for each pair, as with HTTP/2.

use std::time::Duration;

use tally_client::{Call, Response};

use tally_replica::RequestId;

use super::api::Output;
use super::driver::{OperationId, PendingRequest};
use super::{CarrierTask, Carriers};
use crate::network::Traffic;
use crate::simulation::{Simulation, Task};
use crate::topology::MachineId;

/// A node closes a connection that has had no request for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(20);
/// A client replaces a connection on which a request times out after this long without a response.
const MAX_SILENCE: Duration = Duration::from_secs(10);

/// Identifies the opening of one connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Handshake {
    carrier_index: u32,
    pub(super) machine: MachineId,
    /// The request that started it, which it outlives.
    request_id: RequestId,
}

pub(super) struct Connection {
    /// `None` once the connection is open.
    handshake: Option<Handshake>,
    /// The requests that wait for the handshake.
    queued_ids: Vec<RequestId>,
    /// When the last request that was sent arrives. No later one overtakes it.
    arrival_time: Duration,
    /// When the client last received a byte.
    heard_at: Duration,
    /// When the first request since then was sent.
    silent_since: Option<Duration>,
}

impl Carriers {
    fn find_connection(&mut self, id: RequestId) -> Option<&mut Connection> {
        let pending = self.requests.get(&id)?;
        let client = self.clients.get_mut(&pending.carrier_index)?;
        client.connections.get_mut(&pending.machine)
    }

    /// Returns the connection that waits for `handshake`, unless it was reset.
    fn find_opening_connection(&mut self, handshake: Handshake) -> Option<&mut Connection> {
        let connections = &mut self.get_client(handshake.carrier_index).connections;
        (connections.get_mut(&handshake.machine)).filter(|open| open.handshake == Some(handshake))
    }
}

impl Simulation<'_> {
    /// Sends request `id` on the connection to its node, and opens one if there is none.
    pub(super) fn send_request(&mut self, id: RequestId) {
        let (now, pending) = (self.now(), &self.carriers.requests[&id]);
        let (carrier_index, machine) = (pending.carrier_index, pending.machine);
        if !self.hosts[pending.host].is_running || self.is_blocked(pending) {
            let delay = self.draw_network_delay();
            return self.fail_request(id, delay, "connection refused");
        }
        let connection = self.carriers.find_connection(id).filter(|connection| {
            connection.silent_since.is_some() || now < connection.heard_at + IDLE_TIMEOUT
        });
        match connection {
            Some(connection) if connection.handshake.is_some() => connection.queued_ids.push(id),
            Some(_) => self.transmit_request(id),
            None => {
                let handshake = Handshake {
                    carrier_index,
                    machine,
                    request_id: id,
                };
                let connection = Connection {
                    handshake: Some(handshake),
                    queued_ids: vec![id],
                    arrival_time: now,
                    heard_at: now,
                    silent_since: Some(now),
                };
                let connections = &mut self.carriers.get_client(carrier_index).connections;
                connections.insert(machine, connection);
                self.report.connection_count += 1;
                // TCP takes a round trip before the first TLS message.
                let delay = (0..3).map(|_| self.draw_network_delay()).sum();
                self.schedule_carrier_task(delay, CarrierTask::ArriveHandshake(handshake));
            }
        }
    }

    /// Returns whether `pending` is an upload that only another node may get.
    fn is_blocked(&self, pending: &PendingRequest) -> bool {
        let (OperationId::Transfer(index), Call::Submit { submission, .. }) =
            (pending.operation, &pending.request.call)
        else {
            return false;
        };
        let model = &self.checker.get_round(submission.header().round).model;
        let pinned_node = self.carriers.uploads[index].pinned_node;
        pinned_node.is_some_and(|node| node != pending.request.node)
            && !model.is_closed
            && !model.is_cancelled
    }

    pub(super) fn accept_connection(&mut self, handshake: Handshake) {
        if self.carriers.find_opening_connection(handshake).is_some() {
            self.queue_handshake(handshake);
        }
    }

    pub(super) fn finish_handshake(&mut self, handshake: Handshake) {
        let now = self.now();
        let Some(connection) = self.carriers.find_opening_connection(handshake) else {
            return;
        };
        (connection.handshake, connection.silent_since) = (None, None);
        connection.heard_at = now;
        for id in std::mem::take(&mut connection.queued_ids) {
            if (self.carriers.requests.get(&id)).is_some_and(|pending| !pending.is_cancelled) {
                self.transmit_request(id);
            }
        }
    }

    fn transmit_request(&mut self, id: RequestId) {
        for preceding_id in self.split_upload(id) {
            self.transmit_request(preceding_id);
        }
        let now = self.now();
        let mut time = now + self.draw_network_delay();
        let PendingRequest { request, host, .. } = &self.carriers.requests[&id];
        let byte_count = request.get_body().map_or(0, |(_, body)| body.len());
        self.report.sent_size += byte_count as u64;
        if matches!(request.call, Call::Submit { .. }) {
            self.report.uploaded_size += byte_count as u64;
            time += self.reserve_link(*host, byte_count, Traffic::Upload);
        }
        let connection = (self.carriers.find_connection(id)).expect("the connection is open");
        connection.silent_since.get_or_insert(now);
        connection.arrival_time = connection.arrival_time.max(time);
        let task = Task::Carrier(CarrierTask::Arrive(id));
        self.queue.schedule_at(connection.arrival_time, task);
    }

    /// Sends a part of the response to request `id`, after `delay` and the earlier parts.
    pub(super) fn transmit_output(&mut self, id: RequestId, delay: Duration, output: Output) {
        let time = self.now() + delay + self.draw_network_delay();
        let pending = self.carriers.requests.get_mut(&id);
        if let Some(pending) = pending.filter(|pending| !pending.is_answered) {
            pending.is_answered = matches!(output, Output::Response(_));
            pending.read_time = pending.read_time.max(time);
            let task = Task::Carrier(CarrierTask::Read(id, output));
            self.queue.schedule_at(pending.read_time, task);
        }
    }

    pub(super) fn fail_request(&mut self, id: RequestId, delay: Duration, message: &str) {
        let response = Response::Failed(message.to_owned());
        self.transmit_output(id, delay, Output::Response(response));
    }

    pub(super) fn mark_connection_active(&mut self, id: RequestId) {
        let now = self.now();
        let connection = self.carriers.find_connection(id);
        if let Some(connection) = connection.filter(|open| open.handshake.is_none()) {
            (connection.heard_at, connection.silent_since) = (now, None);
        }
    }

    /// Has the next request open another connection, if that of request `id` has been silent for long.
    pub(super) fn drop_silent_connection(&mut self, id: RequestId) {
        let (now, pending) = (self.now(), &self.carriers.requests[&id]);
        let (carrier_index, machine) = (pending.carrier_index, pending.machine);
        let is_awaited = !pending.is_cancelled;
        if let Some(connection) = self.carriers.find_connection(id)
            && is_awaited
            && connection.handshake.is_none()
            && (connection.silent_since).is_some_and(|time| now >= time + MAX_SILENCE)
        {
            let connections = &mut self.carriers.get_client(carrier_index).connections;
            connections.remove(&machine);
        }
    }

    /// Resets the connections of `machine`, which has crashed.
    pub(crate) fn reset_connections(&mut self, machine: MachineId) {
        for id in self.scenario.list_machine_hosts(machine) {
            self.checker.take_unanswered(id);
        }
        self.carriers.get_api(machine).reset();
        for client in self.carriers.clients.values_mut() {
            client.connections.remove(&machine);
        }
        let requests = self.carriers.requests.iter();
        let ids = requests.filter_map(|(id, pending)| (pending.machine == machine).then_some(*id));
        for id in Vec::from_iter(ids) {
            self.fail_request(id, Duration::ZERO, "connection reset");
        }
    }
}
