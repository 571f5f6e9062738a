//! A machine's API thread. It does one thing at a time, so each handshake and request delays the others.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tally_client::{Call, Response};
use tally_protocol::Answers;
use tally_protocol::api::{ApiError, ErrorCode, HEARTBEAT_DURATION, HEARTBEAT_INTERVAL};
use tally_replica::{Event, Request, RequestId};

use super::CarrierTask;
use super::connections::Handshake;
use super::driver::OperationId;
use super::status::StatusPolls;
use crate::Violation;
use crate::checker::ObservedNode;
use crate::simulation::Simulation;
use crate::topology::{HostId, MachineId};

// The processor time of an unloaded node (journal/simulated-clients.md).
const HANDSHAKE_COST: Duration = Duration::from_micros(450);
const STATUS_COST: Duration = Duration::from_micros(85);
const QUERY_COST: Duration = Duration::from_micros(200);
/// An upload costs this on top of a query.
const UPLOAD_COST_PER_KIB: Duration = Duration::from_micros(2);

/// An answer that is ready within this time replaces the acknowledgement.
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(2);
/// The API is stalled once its listen queue has not been empty for this long.
const MAX_LISTEN_DELAY: Duration = Duration::from_millis(600);

/// A part of a response.
#[expect(clippy::large_enum_variant, reason = "most values are responses")]
pub(crate) enum Output {
    Acknowledgement,
    /// A heartbeat, and the time until the end of its stream.
    Heartbeat(Duration),
    Response(Response),
}

#[expect(clippy::large_enum_variant, reason = "most values are responses")]
enum Work {
    Handshake(Handshake),
    Request(RequestId),
    Write(RequestId, Output),
}

#[derive(Default)]
pub(super) struct Api {
    /// Each entry has its cost. It has at most one handshake, so a wave of them waits in `listen_queue`.
    run_queue: VecDeque<(Work, Duration)>,
    /// The first entry is also in `run_queue`.
    listen_queue: VecDeque<Handshake>,
    /// When `listen_queue` was last empty.
    idle_at: Duration,
    is_stalled: bool,
    is_running: bool,
    crash_count: u64,
    pub status_polls: BTreeMap<HostId, StatusPolls>,
}

impl Api {
    pub fn reset(&mut self) {
        *self = Self {
            crash_count: self.crash_count + 1,
            ..Self::default()
        };
    }
}

impl Simulation<'_> {
    pub(super) fn queue_handshake(&mut self, handshake: Handshake) {
        let (now, api) = (self.now(), self.carriers.get_api(handshake.machine));
        api.listen_queue.push_back(handshake);
        if api.listen_queue.len() == 1 {
            api.idle_at = now;
            self.queue_work(
                handshake.machine,
                Work::Handshake(handshake),
                HANDSHAKE_COST,
            );
        }
    }

    pub(super) fn receive_request(&mut self, id: RequestId) {
        let pending = self.carriers.requests.get(&id);
        let Some(pending) = pending.filter(|pending| !pending.is_answered) else {
            return;
        };
        let cost = match &pending.request.call {
            Call::Submit { submission, .. } => {
                QUERY_COST + UPLOAD_COST_PER_KIB * (submission.bytes().len() >> 10) as u32
            }
            Call::Outcomes { .. } => QUERY_COST,
            _ => STATUS_COST,
        };
        self.queue_work(pending.machine, Work::Request(id), cost);
    }

    /// A request's cost includes its response, which still waits for the thread.
    pub(super) fn queue_output(&mut self, id: RequestId, output: Output) {
        let pending = self.carriers.requests.get(&id);
        if let Some(pending) = pending.filter(|pending| !pending.is_answered) {
            self.queue_work(pending.machine, Work::Write(id, output), Duration::ZERO);
        }
    }

    fn queue_work(&mut self, machine: MachineId, work: Work, cost: Duration) {
        let cost = cost * self.scenario.api_cost_factor;
        self.carriers
            .get_api(machine)
            .run_queue
            .push_back((work, cost));
        self.resume_api(machine);
    }

    /// Starts the next work of the API thread of `machine`, unless the thread is running.
    pub(crate) fn resume_api(&mut self, machine: MachineId) {
        let api = self.carriers.get_api(machine);
        if let Some(&(_, cost)) = api.run_queue.front()
            && !std::mem::replace(&mut api.is_running, true)
        {
            let task = CarrierTask::FinishWork(machine, api.crash_count);
            self.schedule_carrier_task(cost, task);
        }
    }

    pub(super) fn finish_work(
        &mut self,
        machine: MachineId,
        crash_count: u64,
    ) -> Result<(), Violation> {
        // A malicious node can use uploads while its replica is paused.
        let (now, hosts) = (self.now(), self.scenario.list_machine_hosts(machine));
        let is_paused = self.is_paused(hosts[0]) && !self.hosts[hosts[0]].is_malicious;
        let api = self.carriers.get_api(machine);
        if api.crash_count != crash_count {
            return Ok(());
        }
        api.is_running = false;
        let Some((work, _)) = api.run_queue.pop_front_if(|_| !is_paused) else {
            return Ok(());
        };
        match work {
            Work::Handshake(handshake) => {
                api.listen_queue.pop_front();
                if let Some(&next) = api.listen_queue.front() {
                    self.queue_work(machine, Work::Handshake(next), HANDSHAKE_COST);
                }
                let delay = self.draw_network_delay();
                self.schedule_carrier_task(delay, CarrierTask::FinishHandshake(handshake));
            }
            Work::Request(id) => self.serve_request(id)?,
            Work::Write(id, output) => self.write_output(id, output),
        }
        let api = self.carriers.get_api(machine);
        let is_stalled = !api.listen_queue.is_empty() && now >= api.idle_at + MAX_LISTEN_DELAY;
        if is_stalled {
            self.checker.last_api_stall_time = Some(now);
        }
        if std::mem::replace(&mut api.is_stalled, is_stalled) != is_stalled {
            for host in hosts {
                self.queue_event(host, Event::ApiStalled(is_stalled));
            }
        }
        self.resume_api(machine);
        Ok(())
    }

    fn write_output(&mut self, id: RequestId, output: Output) {
        if let Output::Heartbeat(time_left) = output
            && (self.carriers.requests.get(&id)).is_some_and(|pending| !pending.is_cancelled)
        {
            let next = match time_left.checked_sub(HEARTBEAT_INTERVAL) {
                Some(time_left) => Output::Heartbeat(time_left),
                None => Output::Response(Response::Body(Bytes::new())),
            };
            self.schedule_carrier_task(HEARTBEAT_INTERVAL, CarrierTask::Write(id, next));
        }
        self.transmit_output(id, Duration::ZERO, output);
    }

    fn serve_request(&mut self, id: RequestId) -> Result<(), Violation> {
        let Some(pending) = self.carriers.requests.get(&id) else {
            return Ok(());
        };
        let (host, operation) = (pending.host, pending.operation);
        let (request, max_wait, is_acknowledged) = match pending.request.call.clone() {
            Call::Submit {
                submission, wait, ..
            } => (Request::Submit(submission), wait, true),
            Call::Outcomes {
                round,
                query,
                wait,
                is_first,
            } => (Request::Query { round, query }, wait, is_first),
            Call::Heartbeats => {
                self.write_output(id, Output::Heartbeat(HEARTBEAT_DURATION));
                return Ok(());
            }
            Call::Status => {
                self.serve_status(host, id, String::new(), Duration::ZERO);
                return Ok(());
            }
            Call::StatusChange { since, wait } => {
                self.serve_status(host, id, since, wait);
                return Ok(());
            }
            Call::Document(_) => unreachable!("no simulated client runs a Download"),
        };
        let OperationId::Transfer(upload_index) = operation else {
            unreachable!("a watch only requests statuses");
        };
        let mut indices = self.carriers.uploads[upload_index]
            .submission_indices
            .clone();
        let mut submission_index = indices.start;
        if let Request::Submit(submission) = &request {
            submission_index = indices
                .find(|index| self.carriers.submissions[*index].submission.id() == submission.id())
                .expect("a transfer uploads only its own submissions");
        }
        if is_acknowledged {
            let task = CarrierTask::Write(id, Output::Acknowledgement);
            self.schedule_carrier_task(ACKNOWLEDGEMENT_DELAY, task);
        }
        if self.hosts[host].is_malicious {
            let now = self.now();
            (self.checker).observe_malicious_upload(id, submission_index, host, &request, now);
        }
        if let Some(answers) = self.forge_answers(host, &request)? {
            self.queue_output(id, Output::Response(Response::Answers(answers)));
        }
        (self.checker).add_request(id, submission_index, host, request.clone(), max_wait);
        let event = Event::Request {
            id,
            request,
            max_wait,
            reports_lag: is_acknowledged,
            age: Duration::ZERO,
            read_delay: Duration::ZERO,
            authentication: None,
        };
        self.queue_event(host, event);
        Ok(())
    }

    pub(crate) fn respond_to_client(
        &mut self,
        host: HostId,
        id: RequestId,
        response: Result<Answers, ApiError>,
    ) -> Result<(), Violation> {
        if let Some(round) = self.carriers.misrouted_requests.remove(&id) {
            return self.check_misrouted_response(host, round, &response);
        }
        let observed = ObservedNode::new(&self.hosts, host, self.now());
        self.checker.observe_response(observed, id, &response)?;
        let has_certificate = response
            .as_ref()
            .is_ok_and(|answers| answers.delay.is_some());
        self.report.delay_certificate_count += u64::from(has_certificate);
        let response = response.map_or_else(Response::Error, Response::Answers);
        self.queue_output(id, Output::Response(response));
        Ok(())
    }

    /// Fails the requests that the replica of `host` has not answered before the end of its round.
    pub(crate) fn fail_requests(&mut self, host: HostId) {
        for id in self.checker.take_unanswered(host) {
            let error = ApiError::new(ErrorCode::NotAvailable, "the round ended");
            self.queue_output(id, Output::Response(Response::Error(error)));
        }
    }
}
