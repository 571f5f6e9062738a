//! Carriers' clients. Each submission runs the production failover state machine, [`Transfer`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use tally_client::{
    Call, Command, DeliveryOptions, NodeHealth, Operation, Response, Transfer, decode_round,
};
use tally_protocol::api::{ApiError, HEARTBEAT_INTERVAL};
use tally_protocol::encoding::encode_versioned;
use tally_protocol::{Answers, NodeId, RoundId, Submission};
use tally_replica::{Event, Request, RequestId};

use crate::checker::{ObservedNode, require};
use crate::fixture::get_round_id;
use crate::simulation::{Simulation, Task};
use crate::workload::Intent;
use crate::{Promise, Violation};

const ROUND_RETRY_DELAY: Duration = Duration::from_millis(40);

pub(crate) enum CarrierTask {
    /// Download the round from some node, then act.
    Start {
        round_index: usize,
        carrier_index: u32,
        intent: Intent,
    },
    /// Poll the client with this index.
    Poll(usize),
    /// The request arrives at its node.
    Arrive(RequestId),
    /// A part of the response arrives at the client.
    Progress(RequestId),
    /// The response arrives at the client, unless another one did.
    Complete(RequestId, Response),
    Timeout(RequestId),
}

/// The delivery of one submission.
pub(crate) struct Client {
    pub(crate) submission: Submission,
    pub(crate) delivery: Transfer,
    pub(crate) started_at: Duration,
    /// When the delivery was last active.
    pub(crate) polled_at: Duration,
    health: NodeHealth,
    /// The only node that gets uploads until the set is closed, so that failover hides no lost bid.
    pinned_node: Option<NodeId>,
    poll_time: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct Carriers {
    pub(crate) clients: Vec<Client>,
    request_count: u64,
    /// The requests that clients wait for, with the client's index.
    pending: BTreeMap<RequestId, (usize, tally_client::RequestId, tally_client::Request)>,
    /// Those of them that are not cancelled.
    request_ids: BTreeSet<(usize, tally_client::RequestId)>,
}

impl Carriers {
    pub(crate) fn is_idle(&self) -> bool {
        self.clients
            .iter()
            .all(|client| client.delivery.next_wakeup().is_none())
    }
}

impl Simulation<'_> {
    pub(crate) fn run_carrier_task(&mut self, task: CarrierTask) -> Result<(), Violation> {
        match task {
            CarrierTask::Start {
                round_index,
                carrier_index,
                intent,
            } => {
                self.start_intent(round_index, carrier_index, intent)?;
            }
            CarrierTask::Poll(index)
                if self.carriers.clients[index].poll_time == Some(self.now()) =>
            {
                self.poll_client(index)
            }
            CarrierTask::Poll(_) => {}
            CarrierTask::Arrive(id) => self.serve_request(id)?,
            CarrierTask::Progress(id) => self.report_progress(id),
            CarrierTask::Complete(id, response) => self.complete_request(id, response),
            CarrierTask::Timeout(id) => {
                self.checker.check_answered(id, self.now())?;
                self.complete_request(id, Response::Failed("timeout".to_owned()));
            }
        }
        Ok(())
    }

    fn start_intent(
        &mut self,
        round_index: usize,
        carrier_index: u32,
        intent: Intent,
    ) -> Result<(), Violation> {
        let round_id = get_round_id(round_index);
        let Some(round) = self.checker.get_round(round_id).round.clone() else {
            return Ok(());
        };
        let has_ended = self.checker.get_round(round_id).checkpoint.is_some();
        if has_ended {
            self.progress_time = self.progress_time.max(self.now());
        } else if !self.download_round(round_id)? {
            let task = CarrierTask::Start {
                round_index,
                carrier_index,
                intent,
            };
            self.queue
                .schedule_after(ROUND_RETRY_DELAY, Task::Carrier(task));
            return Ok(());
        }
        let Some(submission) = self.create_submission(&round, carrier_index, intent) else {
            return Ok(());
        };
        // Malicious nodes get more than their share of first uploads.
        let malicious_node = self
            .scenario
            .malicious
            .choose(&mut self.random)
            .map(|(node, _)| *node);
        let first_node = malicious_node
            .filter(|_| self.random.random_bool(0.3))
            .unwrap_or_else(|| self.choose_node());
        let is_pinned = round.authenticate(&submission).is_ok() && self.random.random_bool(0.4);
        let options = DeliveryOptions {
            timeout: Duration::from_secs(3_600),
            deadline: None,
            first_node: Some(first_node),
        };
        let mut delivery = Transfer::new(
            &self.committee,
            vec![submission.clone()],
            self.now(),
            options,
        );
        if self.carriers.clients.len().is_multiple_of(2) {
            delivery.set_round(&round);
        }
        self.carriers.clients.push(Client {
            delivery,
            submission,
            started_at: self.now(),
            polled_at: self.now(),
            health: NodeHealth::new(&self.committee, self.random.random()),
            pinned_node: is_pinned.then_some(first_node),
            poll_time: None,
        });
        self.poll_client(self.carriers.clients.len() - 1);
        Ok(())
    }

    /// Asks a random node for the round, and returns whether the client accepts the reply.
    fn download_round(&mut self, round_id: RoundId) -> Result<bool, Violation> {
        let node = self.choose_node();
        let served = self
            .host(node)
            .replica
            .as_ref()
            .and_then(|replica| replica.get_round());
        let Some(served) = served.filter(|round| round.id() == round_id) else {
            return Ok(false);
        };
        let Some(forged) = self.forge_round(node, served.certified())? else {
            return Ok(true);
        };
        let decoded = decode_round(&self.committee, round_id, &encode_versioned(&forged));
        require!(
            Promise::P6,
            decoded.is_err(),
            "a client accepts the keys that node {node} forged"
        );
        Ok(false)
    }

    fn poll_client(&mut self, index: usize) {
        let now = self.now();
        let client = &mut self.carriers.clients[index];
        if client.delivery.next_wakeup().is_some() {
            client.polled_at = now;
        }
        let commands = client.delivery.poll_commands(now, &client.health);
        let wakeup = client.delivery.next_wakeup();
        if let Some(time) = wakeup
            && client
                .poll_time
                .is_none_or(|poll_time| poll_time <= now || time < poll_time)
        {
            client.poll_time = Some(time);
            self.queue
                .schedule_at(time, Task::Carrier(CarrierTask::Poll(index)));
        }
        for command in commands {
            let (client_id, request) = match command {
                Command::Send(client_id, request) => (client_id, request),
                Command::Cancel(client_id) => {
                    self.carriers.request_ids.remove(&(index, client_id));
                    continue;
                }
            };
            self.carriers.request_count += 1;
            let id = RequestId(self.carriers.request_count);
            let mut delay = self.draw_network_delay();
            if let Call::Submit { submission, .. } = &request.call {
                delay += self.reserve_link(request.node, submission.bytes().len(), false);
            }
            self.queue
                .schedule_after(delay, Task::Carrier(CarrierTask::Arrive(id)));
            self.queue
                .schedule_after(request.timeout(), Task::Carrier(CarrierTask::Timeout(id)));
            self.carriers.request_ids.insert((index, client_id));
            self.carriers
                .pending
                .insert(id, (index, client_id, request));
        }
    }

    fn serve_request(&mut self, id: RequestId) -> Result<(), Violation> {
        let Some((index, client_id, tally_client::Request { node, call, .. })) =
            self.carriers.pending.get(&id).cloned()
        else {
            return Ok(());
        };
        let is_blocked = matches!(&call, Call::Submit { submission, .. } if self.is_collecting_bids(submission.header().round))
            && self.carriers.clients[index]
                .pinned_node
                .is_some_and(|pinned_node| pinned_node != node);
        if is_blocked || self.host(node).replica.is_none() {
            self.send_response(id, Response::Failed("connection refused".to_owned()));
            return Ok(());
        }
        let is_acknowledged = !matches!(
            call,
            Call::Outcomes {
                is_first: false,
                ..
            }
        );
        if is_acknowledged && !self.is_paused(node) {
            let delay = self.draw_network_delay();
            (self.queue).schedule_after(delay, Task::Carrier(CarrierTask::Progress(id)));
        }
        let (request, max_wait) = match call {
            Call::Heartbeats => {
                if self.carriers.request_ids.contains(&(index, client_id)) {
                    let task = Task::Carrier(CarrierTask::Arrive(id));
                    self.queue.schedule_after(HEARTBEAT_INTERVAL, task);
                }
                return Ok(());
            }
            Call::Submit { submission, wait } => (Request::Submit(submission), wait),
            Call::Outcomes {
                round, query, wait, ..
            } => (Request::Query { round, query }, wait),
            _ => unreachable!("a transfer only uploads and queries"),
        };
        if self.scenario.malicious.iter().any(|(id, _)| *id == node) {
            self.checker
                .observe_malicious_upload(id, index, node, &request, self.queue.now());
        }
        if let Some(answers) = self.forge_answers(node, &request)? {
            self.send_response(id, Response::Answers(answers));
        }
        self.checker
            .add_request(id, index, node, request.clone(), max_wait);
        self.queue_event(
            node,
            Event::Request {
                id,
                request,
                max_wait,
                reports_lag: is_acknowledged,
                age: Duration::ZERO,
            },
        );
        Ok(())
    }

    fn is_collecting_bids(&self, round: RoundId) -> bool {
        let model = &self.checker.get_round(round).model;
        !model.is_closed && !model.is_cancelled
    }

    pub(crate) fn respond_to_client(
        &mut self,
        node: NodeId,
        id: RequestId,
        response: Result<Answers, ApiError>,
    ) -> Result<(), Violation> {
        let observed = ObservedNode::new(&self.hosts, node, self.now());
        self.checker.observe_response(observed, id, &response)?;
        self.send_response(id, response.map_or_else(Response::Error, Response::Answers));
        Ok(())
    }

    /// Resets the connections of the requests that the stopped replica of `node` has not answered.
    pub(crate) fn fail_requests(&mut self, node: NodeId) {
        for id in self.checker.take_unanswered(node) {
            self.send_response(id, Response::Failed("connection reset".to_owned()));
        }
    }

    fn send_response(&mut self, id: RequestId, response: Response) {
        let delay = self.draw_network_delay();
        self.queue
            .schedule_after(delay, Task::Carrier(CarrierTask::Complete(id, response)));
    }

    fn report_progress(&mut self, id: RequestId) {
        if let Some((index, client_id, request)) = self.carriers.pending.get(&id)
            && self.carriers.request_ids.contains(&(*index, *client_id))
        {
            let (now, index) = (self.queue.now(), *index);
            let client = &mut self.carriers.clients[index];
            client.health.handle_progress(now, request, 0);
            (client.delivery).handle_progress(now, &client.health, *client_id, 0);
            self.poll_client(index);
        }
    }

    fn complete_request(&mut self, id: RequestId, response: Response) {
        let Some((index, client_id, request)) = self.carriers.pending.remove(&id) else {
            return;
        };
        if !self.carriers.request_ids.remove(&(index, client_id)) {
            return;
        }
        let now = self.now();
        tracing::trace!(?now, client = index, ?request, ?response, "response");
        let client = &mut self.carriers.clients[index];
        if client.delivery.next_wakeup().is_some() {
            client.polled_at = now;
        }
        client.health.handle_response(now, &request, &response);
        client
            .delivery
            .handle_response(now, &client.health, client_id, response);
        self.poll_client(index);
    }
}
