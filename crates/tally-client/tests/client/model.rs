//! A model of a 21-node committee on a simulated clock, which drives the production state machine.
//!
//! Round trips are 30 to 80 ms. A node that admits a submission broadcasts it at once, and its
//! verdict exists `commit_delay` later. `link` models handshakes and the uplink. Consensus, the
//! downlink and CPU time are not modelled.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tally_client::*;
use tally_protocol::api::{ApiError, ErrorCode, HEARTBEAT_DURATION, HEARTBEAT_INTERVAL, Phase};
use tally_protocol::{
    Answer, Answers, Committee, Item, ItemId, ItemKind, LaneIndex, NodeId, Reason, RefusalScope,
    Timestamp,
};

use crate::fixture::*;
use crate::link::{Link, Uplink, get_one_way_delay};

/// About the size of a bid with the default parameters.
pub const BID_SIZE: usize = 3_250;
/// The heartbeats that fit into a new connection's congestion window.
const UNACKNOWLEDGED_HEARTBEAT_COUNT: usize = 10;

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// The time from the download of the round to time 0 of a [`Scenario`].
const EPOCH: Duration = ms(10_000);
/// The time from the close to the closed set.
const SEAL_DELAY: Duration = ms(4_000);

/// How a node behaves from [`Scenario::fault_at`] on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Its connections are reset and refused.
    Killed,
    /// It never answers.
    Paused,
    /// It answers clients, but reaches no peer, and says so.
    Isolated,
    /// It is on one side of a partition, and the healthy nodes on the other. It stores submissions.
    Partitioned,
    /// It admits submissions, but reports a backlog and learns each verdict this much later.
    Lagging(Duration),
    /// It looks healthy, but drops submissions.
    Censoring,
    /// It drops submissions, and reports a backlog.
    CensoringWithBacklog,
    /// It drops submissions, and reports that receipts are late.
    CensoringWithDelay,
    /// It has no backlog and gives no verdict, because it is still fetching what it missed.
    Resuming,
    /// It declines every submission with this code.
    Declining(ErrorCode),
    /// It signs that every item is late.
    RefusingItems,
    /// It signs that the carrier is unknown.
    RefusingSubmissions,
    /// It sends receipts that another committee has signed.
    ForgingReceipts,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    /// When each carrier starts to send.
    pub start_times: Vec<Duration>,
    pub bid_count: usize,
    pub uplink: Option<Uplink>,
    /// Whether one pooled client sends for all carriers. Otherwise each has its own, which has only
    /// downloaded the round from one node, and near the close has the connections of [`WARM_UP_LEAD`].
    pub is_client_shared: bool,
    /// The first `faulty_count` nodes have `fault`.
    pub fault: Fault,
    pub faulty_count: u8,
    pub fault_at: Duration,
    pub commit_delay: Duration,
    /// What each submission that was admitted before adds to `commit_delay`.
    pub pacing_interval: Duration,
    /// Whether the nodes' statuses report a verification backlog.
    pub is_backlog_reported: bool,
    /// Whether they report `commit_delay` as their receipt delay.
    pub is_delay_reported: bool,
    pub close: Duration,
    pub options: DeliveryOptions,
}

impl Scenario {
    /// Returns `count` submissions, evenly spread over `duration`, to a healthy committee.
    pub fn new(count: u32, duration: Duration) -> Self {
        Self {
            start_times: (0..count).map(|index| duration * index / count).collect(),
            bid_count: 2,
            uplink: None,
            is_client_shared: true,
            fault: Fault::Killed,
            faulty_count: 0,
            fault_at: Duration::ZERO,
            commit_delay: ms(300),
            pacing_interval: Duration::ZERO,
            is_backlog_reported: false,
            is_delay_reported: false,
            close: ms(3_600_000),
            options: DeliveryOptions::default(),
        }
    }

    pub fn with_fault(self, fault: Fault, faulty_count: u8, fault_at: Duration) -> Self {
        Self {
            fault,
            faulty_count,
            fault_at,
            ..self
        }
    }

    pub fn run(self) -> Run {
        let committee = create_offline_committee();
        let (client_count, profile) = match self.is_client_shared {
            true => (1, Profile::Pooled),
            false => (self.start_times.len(), Profile::Carrier),
        };
        let create_client = |seed| {
            let (health, mut link) = (
                NodeHealth::with_profile(&committee, seed, profile),
                Link::default(),
            );
            let node_count = if self.is_client_shared {
                committee.node_count()
            } else if self.start_times[seed as usize] + WARM_UP_LEAD > self.close {
                ALTERNATIVE_NODE_COUNT
            } else {
                1
            };
            for node in health.rank_nodes(ms(0)).into_iter().take(node_count) {
                let call = Call::Document(Document::new(&committee, ROUND, "terms"));
                health.handle_progress(
                    2 * get_one_way_delay(node),
                    &Request {
                        node,
                        call,
                        sent_at: ms(0),
                    },
                    0,
                );
                link.connections.insert(node, ms(0));
            }
            link.uplink = self.uplink;
            (health, link)
        };
        let mut model = Model {
            clients: (0..client_count as u64).map(create_client).collect(),
            transfers: Vec::new(),
            pending: HashMap::new(),
            events: BTreeMap::new(),
            event_count: 0,
            decided_at: HashMap::new(),
            run: Run::default(),
            committee,
            scenario: Self {
                start_times: self.start_times.iter().map(|time| EPOCH + *time).collect(),
                fault_at: EPOCH + self.fault_at,
                close: EPOCH + self.close,
                options: DeliveryOptions {
                    deadline: self.options.deadline.map(|time| EPOCH + time),
                    ..self.options
                },
                ..self
            },
        };
        model.run_events();
        model.run
    }
}

/// What the client got, and what it cost.
#[derive(Debug, Default)]
pub struct Run {
    /// One per submission, in order.
    pub reports: Vec<Report>,
    pub query_count: usize,
    pub probe_count: usize,
    pub connection_count: usize,
    pub sent_size: usize,
}

impl Run {
    pub fn get_upload_count(&self) -> usize {
        self.reports.iter().map(|report| report.uploads.len()).sum()
    }

    /// Returns the number of submissions whose items all have this refusal, or are accepted.
    pub fn count_verdicts(&self, expected: Option<Reason>) -> usize {
        let is_expected = |report: &&Report| {
            report
                .items
                .iter()
                .all(|item| item.latency.is_some() && item.verdict.reason() == expected)
        };
        self.reports.iter().filter(is_expected).count()
    }

    /// Returns the number of items that have this refusal, or are accepted.
    pub fn count_items(&self, expected: Option<Reason>) -> usize {
        let items = self.reports.iter().flat_map(|report| &report.items);
        items
            .filter(|item| item.latency.is_some() && item.verdict.reason() == expected)
            .count()
    }

    /// Returns the simulated latencies in ascending order.
    pub fn get_latencies(&self) -> Vec<Duration> {
        let mut latencies: Vec<_> = self
            .reports
            .iter()
            .filter_map(|report| report.items[0].latency)
            .collect();
        latencies.sort_unstable();
        latencies
    }
}

enum Event {
    Arrival(Request),
    /// A node checks whether it can answer a waiting request.
    Check(Request),
    /// A node sends the heartbeat with this number.
    Heartbeat(Request, usize),
    Progress(usize),
    Response(Response),
}

/// The index of a transfer, and one of its requests.
type RequestKey = (usize, RequestId);

struct Model {
    scenario: Scenario,
    committee: Committee,
    clients: Vec<(NodeHealth, Link)>,
    transfers: Vec<Transfer>,
    pending: HashMap<RequestKey, Request>,
    /// An entry without an event wakes the transfer.
    events: BTreeMap<(Duration, u64), (RequestKey, Option<Event>)>,
    event_count: u64,
    /// When the verdict on a submission exists, by its first item.
    decided_at: HashMap<ItemId, Duration>,
    run: Run,
}

impl Model {
    fn schedule(&mut self, time: Duration, key: RequestKey, event: impl Into<Option<Event>>) {
        self.event_count += 1;
        self.events
            .insert((time, self.event_count), (key, event.into()));
    }

    fn start_transfer(&mut self, index: usize, time: Duration) {
        let bytes = bytes::Bytes::from(format!("{index:BID_SIZE$}"));
        let create_item = |lane| Item {
            lane: LaneIndex(lane),
            bytes: bytes.clone(),
        };
        let items: Vec<_> = (0..self.scenario.bid_count as u32)
            .map(create_item)
            .collect();
        let submissions = sign_submissions(
            &self.committee,
            &get_carrier_key(),
            ItemKind::Bid,
            ROUND,
            &items,
        );
        let submissions = submissions.expect("the items are small");
        self.transfers.push(Transfer::new(
            &self.committee,
            submissions,
            time,
            self.scenario.options,
        ));
        self.schedule(time, (index, RequestId(0)), None);
    }

    fn run_events(&mut self) {
        for (index, time) in self.scenario.start_times.clone().into_iter().enumerate() {
            self.start_transfer(index, time);
        }
        while let Some(((now, _), (key @ (index, id), event))) = self.events.pop_first() {
            let (health, transfer) = (
                &self.clients[index % self.clients.len()].0,
                &mut self.transfers[index],
            );
            match event {
                None if transfer.next_wakeup() == Some(now) => self.poll_transfer(now, index),
                None => {}
                Some(Event::Arrival(request)) => self.serve_request(now, key, request, true),
                Some(Event::Check(request)) => self.serve_request(now, key, request, false),
                Some(Event::Heartbeat(request, number)) => {
                    self.send_heartbeat(now, key, request, number)
                }
                Some(Event::Progress(size)) => {
                    let Some(request) = self.pending.get(&key) else {
                        continue;
                    };
                    health.handle_progress(now, request, size);
                    transfer.handle_progress(now, health, id, size);
                    self.poll_transfer(now, index);
                }
                Some(Event::Response(response)) => {
                    let Some(request) = self.pending.remove(&key) else {
                        continue;
                    };
                    health.handle_response(now, &request, &response);
                    transfer.handle_response(now, health, id, response);
                    self.poll_transfer(now, index);
                }
            }
        }
        self.run.reports = self
            .transfers
            .drain(..)
            .flat_map(Transfer::into_reports)
            .collect();
        for (_, link) in &self.clients {
            self.run.sent_size += link.sent_size;
            self.run.connection_count += link.connections.len();
        }
    }

    fn poll_transfer(&mut self, now: Duration, index: usize) {
        let client_index = index % self.clients.len();
        for command in self.transfers[index].poll_commands(now, &self.clients[client_index].0) {
            match command {
                Command::Cancel(id) => drop(self.pending.remove(&(index, id))),
                Command::Send(id, request) => {
                    self.run.query_count +=
                        usize::from(matches!(request.call, Call::Outcomes { .. }));
                    self.run.probe_count += usize::from(request.call == Call::Status);
                    let size = request.get_body().map_or(0, |(_, body)| body.len());
                    let arrival_time =
                        self.clients[client_index]
                            .1
                            .send_request(now, request.node, size);
                    self.pending.insert((index, id), request.clone());
                    self.schedule(arrival_time, (index, id), Event::Arrival(request));
                }
            }
        }
        if let Some(time) = self.transfers[index].next_wakeup() {
            assert!(time > now, "a wakeup at {time:?} would spin");
            self.schedule(time, (index, RequestId(0)), None);
        }
    }

    fn send_heartbeat(&mut self, now: Duration, key: RequestKey, request: Request, number: usize) {
        let arrival_time = now + get_one_way_delay(request.node);
        if matches!(
            self.get_fault(now, request.node),
            Some(Fault::Killed | Fault::Paused)
        ) {
            self.serve_request(now, key, request, false);
        } else if now >= request.sent_at + HEARTBEAT_DURATION {
            self.schedule(
                arrival_time,
                key,
                Event::Response(Response::Body(Default::default())),
            );
        } else if self.pending.contains_key(&key) {
            self.schedule(arrival_time, key, Event::Progress(number));
            let mut next_time = now + HEARTBEAT_INTERVAL;
            if number.is_multiple_of(UNACKNOWLEDGED_HEARTBEAT_COUNT) {
                next_time = self.clients[key.0 % self.clients.len()]
                    .1
                    .get_acknowledgement_time(next_time);
            }
            self.schedule(next_time, key, Event::Heartbeat(request, number + 1));
        }
    }

    fn get_fault(&self, now: Duration, node: NodeId) -> Option<Fault> {
        let Scenario {
            fault,
            faulty_count,
            fault_at,
            ..
        } = self.scenario;
        (node.0 <= faulty_count && now >= fault_at).then_some(fault)
    }

    fn serve_request(&mut self, now: Duration, key: RequestKey, request: Request, is_new: bool) {
        let (node, fault) = (request.node, self.get_fault(now, request.node));
        let response = match (&request.call, fault) {
            (_, Some(Fault::Paused)) => {
                let (time, response) = (
                    now.max(request.sent_at + request.timeout()),
                    Response::Failed("timeout".to_owned()),
                );
                return self.schedule(time, key, Event::Response(response));
            }
            (_, Some(Fault::Killed)) => Some(Response::Failed("connection refused".to_owned())),
            (Call::Status, _) => Some(self.create_status(now, node)),
            (Call::Heartbeats, _) => return self.send_heartbeat(now, key, request, 1),
            (Call::StatusChange { .. } | Call::Document(_), _) => {
                unreachable!("a transfer makes no such request")
            }
            (
                Call::Submit { .. } | Call::AcknowledgedSubmit { .. },
                Some(Fault::Declining(code)),
            ) => Some(Response::Error(ApiError::new(code, "no"))),
            (
                Call::Submit { submission, .. } | Call::AcknowledgedSubmit { submission, .. },
                Some(Fault::RefusingSubmissions),
            ) => {
                let scope = RefusalScope::Submission(submission.id(), Reason::UnknownCarrier);
                let refusal = Some(sign_refusal(&self.committee, node, scope));
                Some(Response::Answers(Answers {
                    items: Vec::new(),
                    refusal,
                }))
            }
            (
                Call::Submit { submission, wait } | Call::AcknowledgedSubmit { submission, wait },
                _,
            ) => {
                if is_new && matches!(request.call, Call::AcknowledgedSubmit { .. }) {
                    self.schedule(now + get_one_way_delay(node), key, Event::Progress(0));
                }
                let error = if is_new {
                    self.admit_submission(now, submission.header().item_ids[0], fault)
                } else {
                    None
                };
                error.or_else(|| {
                    self.get_answers(now, &request, &submission.header().item_ids, *wait)
                })
            }
            (Call::Outcomes { query, wait, .. }, _) => {
                self.get_answers(now, &request, &query.ids, *wait)
            }
        };
        match response {
            Some(response) => self.schedule(
                now + get_one_way_delay(node),
                key,
                Event::Response(response),
            ),
            None => self.schedule(now + ms(20), key, Event::Check(request)),
        }
    }

    fn create_status(&self, now: Duration, node: NodeId) -> Response {
        let is_connected = |node| {
            !matches!(
                self.get_fault(now, node),
                Some(Fault::Killed | Fault::Paused | Fault::Isolated)
            )
        };
        let mut status = create_connected_status(&self.committee, node, |peer| {
            let is_partitioned = |node| self.get_fault(now, node) == Some(Fault::Partitioned);
            is_connected(node) && is_connected(peer) && is_partitioned(node) == is_partitioned(peer)
        });
        if now >= self.scenario.close {
            status.phase = Phase::Closing;
        }
        (status.time, status.close_time) =
            (Timestamp(0) + now, Some(Timestamp(0) + self.scenario.close));
        status.verification_backlog = if self.scenario.is_backlog_reported
            || matches!(
                self.get_fault(now, node),
                Some(Fault::Lagging(_) | Fault::CensoringWithBacklog)
            ) {
            100_000
        } else {
            0
        };
        status.receipt_delay_ms = match self.get_fault(now, node) {
            Some(Fault::CensoringWithDelay) => u64::MAX,
            _ if self.scenario.is_delay_reported => self.scenario.commit_delay.as_millis() as u64,
            _ => 0,
        };
        status.is_resuming = self.get_fault(now, node) == Some(Fault::Resuming);
        Response::Status(Box::new(status))
    }

    /// Returns the error, if the submission is neither admitted nor waited for.
    fn admit_submission(
        &mut self,
        now: Duration,
        id: ItemId,
        fault: Option<Fault>,
    ) -> Option<Response> {
        let Scenario {
            close,
            commit_delay,
            ..
        } = self.scenario;
        if matches!(fault, None | Some(Fault::Lagging(_) | Fault::Partitioned)) && now < close {
            let delay = commit_delay + self.scenario.pacing_interval * self.decided_at.len() as u32;
            self.decided_at.entry(id).or_insert(now + delay);
        }
        let is_closing =
            (close..close + SEAL_DELAY).contains(&now) && !self.decided_at.contains_key(&id);
        is_closing.then(|| Response::Error(ApiError::new(ErrorCode::Closing, "closing")))
    }

    fn get_answers(
        &self,
        now: Duration,
        request: &Request,
        ids: &[ItemId],
        wait: Duration,
    ) -> Option<Response> {
        let (committee, decided_at) = (&self.committee, self.decided_at.get(&ids[0]));
        let is_closed = now >= self.scenario.close + SEAL_DELAY;
        let answers = match self.get_fault(now, request.node) {
            Some(Fault::RefusingItems) => refuse_items(committee, request.node, ids, Reason::Late),
            Some(Fault::ForgingReceipts) => {
                accept_items(&create_committee(15, vec![String::new(); 21]), ids)
            }
            None | Some(Fault::Partitioned) if decided_at.is_some_and(|time| now >= *time) => {
                accept_items(committee, ids)
            }
            Some(Fault::Lagging(lag)) if decided_at.is_some_and(|time| now >= *time + lag) => {
                accept_items(committee, ids)
            }
            None if decided_at.is_none() && is_closed => {
                refuse_items(committee, request.node, ids, Reason::Late)
            }
            _ if now < request.sent_at + wait => return None,
            _ => Answers {
                items: ids.iter().map(|id| (*id, Answer::Unknown)).collect(),
                refusal: None,
            },
        };
        Some(Response::Answers(answers))
    }
}
