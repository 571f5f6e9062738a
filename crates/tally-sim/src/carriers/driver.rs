//! Runs the clients' operations, as the drivers of the command and the page do.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_client::{Call, Command, NodeHealth, Operation, Request, Response};
use tally_history::LogId;
use tally_replica::RequestId;

use super::api::Output;
use super::{CarrierTask, Carriers};
use crate::Violation;
use crate::simulation::{Simulation, Task};
use crate::topology::{HostId, MachineId};

/// The `Retry-After` that a node sends with every retryable error.
const RETRY_AFTER: &str = "1";

#[derive(Clone, Copy, Debug)]
pub(crate) enum OperationId {
    /// The watch of the carrier with this index.
    Watch(u32),
    /// An index into [`Carriers::uploads`].
    Transfer(usize),
}

pub(super) struct Driver<T: ?Sized> {
    poll_time: Option<Duration>,
    /// The requests that the operation waits for.
    request_ids: BTreeMap<tally_client::RequestId, RequestId>,
    pub operation: T,
}

impl<T> Driver<T> {
    pub fn new(operation: T) -> Self {
        Self {
            poll_time: None,
            request_ids: BTreeMap::new(),
            operation,
        }
    }
}

/// A request without a response or timeout. A node serves it even after a cancellation.
#[derive(Clone)]
pub(super) struct PendingRequest {
    pub carrier_index: u32,
    pub operation: OperationId,
    pub request: Request,
    /// The host of the carrier's shard at the node of `request`, and its machine.
    pub host: HostId,
    pub machine: MachineId,
    local_id: tally_client::RequestId,
    pub is_cancelled: bool,
    /// Whether the end of the response, or a reset, is on its way.
    pub is_answered: bool,
    /// When the last part of the response that the node has sent arrives.
    pub read_time: Duration,
    has_headers: bool,
    expires_at: Duration,
}

impl Carriers {
    fn get_carrier_index(&self, operation: OperationId) -> u32 {
        match operation {
            OperationId::Watch(carrier_index) => carrier_index,
            OperationId::Transfer(index) => self.uploads[index].carrier_index,
        }
    }

    fn get_driver(&mut self, operation: OperationId) -> (&mut Driver<dyn Operation>, &NodeHealth) {
        let carrier_index = self.get_carrier_index(operation);
        let client = (self.clients.get_mut(&carrier_index)).expect("an operation has a client");
        match operation {
            OperationId::Watch(_) => (&mut client.watch, &client.health),
            OperationId::Transfer(index) => (&mut self.uploads[index].transfer, &client.health),
        }
    }

    /// Notes which submissions of an upload are still being delivered at `now`.
    fn take_verdicts(&mut self, upload_index: usize, now: Duration) {
        let upload = &mut self.uploads[upload_index];
        let submissions = &mut self.submissions[upload.submission_indices.clone()];
        for sent in submissions.iter_mut() {
            if sent.undecided_count > 0 {
                sent.polled_at = now;
            }
        }
        for (index, ..) in upload.transfer.operation.take_verdicts() {
            submissions[index].undecided_count -= 1;
        }
    }
}

impl Simulation<'_> {
    pub(super) fn handle_wakeup(&mut self, operation: OperationId) {
        let now = self.now();
        let (driver, _) = self.carriers.get_driver(operation);
        if driver.poll_time.take_if(|time| *time == now).is_some() {
            self.poll_operation(operation);
        }
    }

    pub(super) fn poll_operation(&mut self, operation: OperationId) {
        let now = self.now();
        if let OperationId::Watch(carrier_index) = operation {
            self.update_watch(carrier_index);
        }
        let (driver, health) = self.carriers.get_driver(operation);
        if driver.operation.next_wakeup().is_none() {
            return;
        }
        let mut commands = driver.operation.poll_commands(now, health);
        match driver.operation.next_wakeup().map(|time| time.max(now)) {
            Some(time) if driver.poll_time.is_none_or(|poll_time| time < poll_time) => {
                driver.poll_time = Some(time);
                (self.queue).schedule_at(time, Task::Carrier(CarrierTask::Poll(operation)));
            }
            Some(_) => {}
            None => commands.extend(driver.request_ids.keys().copied().map(Command::Cancel)),
        }
        for command in commands {
            match command {
                Command::Send(local_id, request) => {
                    self.start_request(operation, local_id, request)
                }
                Command::Cancel(local_id) => {
                    let (driver, _) = self.carriers.get_driver(operation);
                    if let Some(id) = driver.request_ids.remove(&local_id)
                        && let Some(pending) = self.carriers.requests.get_mut(&id)
                    {
                        pending.is_cancelled = true;
                    }
                }
            }
        }
        match operation {
            OperationId::Watch(carrier_index) => self.record_status(carrier_index),
            OperationId::Transfer(index) => self.carriers.take_verdicts(index, now),
        }
    }

    /// Tells a watch what the page tells it.
    fn update_watch(&mut self, carrier_index: u32) {
        let now = self.now();
        let has_unsent_bids = self.carriers.unsent_counts[&carrier_index] > 0;
        let client = self.carriers.get_client(carrier_index);
        let watch = &mut client.watch.operation;
        watch.set_has_unsent_bids(has_unsent_bids);
        if let Some((round, status)) = client.round.as_ref().zip(watch.status())
            && round.id() == status.round
            && client.watched_round.replace(round.id()) != Some(round.id())
        {
            watch.add_round(now, round);
        }
    }

    fn record_status(&mut self, carrier_index: u32) {
        let now = self.now();
        let client = self.carriers.get_client(carrier_index);
        if let Some(status) = client.watch.operation.status()
            && client.status.replace(status) != Some(status)
        {
            tracing::debug!(?now, carrier_index, ?status, "status");
            self.report.add_status(status, now);
        }
    }

    fn start_request(
        &mut self,
        operation: OperationId,
        local_id: tally_client::RequestId,
        request: Request,
    ) {
        let timeout = request.timeout();
        let carrier_index = self.carriers.get_carrier_index(operation);
        let log = match (operation, &self.carriers.clients[&carrier_index].round) {
            (OperationId::Transfer(index), _) => self.carriers.uploads[index].log,
            (_, Some(round)) => self.scenario.get_carrier_log(round.id(), carrier_index),
            (_, None) => LogId::Control,
        };
        let host = HostId::new(log, request.node);
        let pending = PendingRequest {
            carrier_index,
            host,
            machine: self.scenario.get_machine(host),
            operation,
            request,
            local_id,
            is_cancelled: false,
            is_answered: false,
            read_time: Duration::ZERO,
            has_headers: false,
            expires_at: self.now() + timeout,
        };
        let id = self.add_request(pending);
        let (driver, _) = self.carriers.get_driver(operation);
        driver.request_ids.insert(local_id, id);
        self.send_request(id);
    }

    /// Moves each submission that precedes the last of upload `id` into a request whose response nobody
    /// reads, and returns those.
    pub(super) fn split_upload(&mut self, id: RequestId) -> Vec<RequestId> {
        let pending = (self.carriers.requests.get_mut(&id)).expect("the request is pending");
        let Call::Submit { preceding, .. } = &mut pending.request.call else {
            return Vec::new();
        };
        let submissions = std::mem::take(preceding);
        let add_request = |submission| {
            let mut part = self.carriers.requests[&id].clone();
            let (preceding, wait) = (Vec::new(), Duration::ZERO);
            part.request.call = Call::Submit {
                preceding,
                submission,
                wait,
            };
            part.is_cancelled = true;
            self.report.pipelined_count += 1;
            self.add_request(part)
        };
        submissions.into_iter().map(add_request).collect()
    }

    fn add_request(&mut self, pending: PendingRequest) -> RequestId {
        self.carriers.request_count += 1;
        let id = RequestId(self.carriers.request_count);
        self.schedule_timeout(id, pending.request.timeout());
        self.carriers.requests.insert(id, pending);
        id
    }

    /// The first byte of a response can shorten a request's timeout to the idle timeout.
    fn schedule_timeout(&mut self, id: RequestId, timeout: Duration) {
        self.schedule_carrier_task(timeout.min(Request::IDLE_TIMEOUT), CarrierTask::Timeout(id));
    }

    pub(super) fn handle_timeout(&mut self, id: RequestId) -> Result<(), Violation> {
        let now = self.now();
        self.checker.check_answered(id, now)?;
        match self.carriers.requests.get(&id) {
            Some(pending) if now < pending.expires_at => {
                self.schedule_timeout(id, pending.expires_at - now)
            }
            Some(_) => {
                self.drop_silent_connection(id);
                self.complete_request(id, Response::Failed("timeout".to_owned()));
            }
            None => {}
        }
        Ok(())
    }

    pub(super) fn read_output(&mut self, id: RequestId, output: Output) {
        if !matches!(output, Output::Response(Response::Failed(_))) {
            self.mark_connection_active(id);
        }
        if !matches!(
            output,
            Output::Response(Response::Failed(_) | Response::Error(_))
        ) {
            self.report_progress(id);
        }
        match (output, self.carriers.requests.get(&id)) {
            (Output::Response(response), _) => self.complete_request(id, response),
            (_, Some(pending)) if !pending.is_cancelled => self.poll_operation(pending.operation),
            _ => {}
        }
    }

    fn report_progress(&mut self, id: RequestId) {
        let now = self.now();
        let pending = self.carriers.requests.get_mut(&id);
        let Some(pending) = pending.filter(|pending| !pending.is_cancelled) else {
            return;
        };
        pending.expires_at = now + Request::IDLE_TIMEOUT;
        let received_size = usize::from(std::mem::replace(&mut pending.has_headers, true));
        let (operation, local_id) = (pending.operation, pending.local_id);
        let request = pending.request.clone();
        let (driver, health) = self.carriers.get_driver(operation);
        health.handle_progress(now, &request, received_size);
        (driver.operation).handle_progress(now, health, local_id, received_size);
    }

    fn complete_request(&mut self, id: RequestId, response: Response) {
        let Some(pending) = self.carriers.requests.remove(&id) else {
            return;
        };
        if pending.is_cancelled {
            return;
        }
        let (now, request, operation) = (self.now(), &pending.request, pending.operation);
        tracing::trace!(?now, ?operation, ?request, ?response, "response");
        let (driver, health) = self.carriers.get_driver(operation);
        driver.request_ids.remove(&pending.local_id);
        if !pending.has_headers && matches!(&response, Response::Error(error) if error.retryable) {
            health.handle_retry_after(now, request, RETRY_AFTER);
        }
        health.handle_response(now, request, &response);
        (driver.operation).handle_response(now, health, pending.local_id, response);
        self.poll_operation(operation);
    }
}
