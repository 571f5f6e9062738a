//! A model of a 21-node committee on a simulated clock, which drives the production state machine.
//!
//! Round trips are 30 to 80 ms. A node that admits a submission broadcasts it at once, and its
//! verdict exists `commit_delay` later. Consensus, bandwidth and CPU time are not modelled.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tally_client::{Call, Delivery, DeliveryOptions, NodeHealth, Report, Request, Response};
use tally_protocol::api::{ApiError, ErrorCode, PeerStatus};
use tally_protocol::{Answer, Answers, Committee, ItemId, NodeId, Reason, RefusalScope, Timestamp};

use crate::fixture::*;

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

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
    /// It admits submissions, but reports a backlog and learns each verdict this much later.
    Lagging(Duration),
    /// It looks healthy, but drops submissions.
    Censoring,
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
    /// When each submission starts.
    pub start_times: Vec<Duration>,
    /// Whether the submissions share one [`NodeHealth`], or each comes from a new client.
    pub is_client_shared: bool,
    /// The first `faulty_count` nodes have `fault`.
    pub fault: Fault,
    pub faulty_count: u8,
    pub fault_at: Duration,
    pub commit_delay: Duration,
    /// Whether the nodes' statuses report a verification backlog.
    pub is_backlog_reported: bool,
    pub close: Duration,
    pub options: DeliveryOptions,
}

impl Scenario {
    /// Returns `count` submissions, evenly spread over `duration`, to a healthy committee.
    pub fn new(count: u32, duration: Duration) -> Self {
        Self {
            start_times: (0..count).map(|index| duration * index / count).collect(),
            is_client_shared: true,
            fault: Fault::Killed,
            faulty_count: 0,
            fault_at: Duration::ZERO,
            commit_delay: ms(300),
            is_backlog_reported: false,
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
        let client_count = if self.is_client_shared {
            1
        } else {
            self.start_times.len()
        };
        let mut model = Model {
            healths: (0..client_count as u64)
                .map(|seed| NodeHealth::new(&committee, seed))
                .collect(),
            deliveries: Vec::new(),
            events: BTreeMap::new(),
            event_count: 0,
            decided_at: HashMap::new(),
            run: Run::default(),
            committee,
            scenario: self,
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
    Wakeup,
    Arrival(Request),
    /// A node checks whether it can answer a waiting request.
    Check(Request),
    Response(Request, Response),
}

struct Model {
    scenario: Scenario,
    committee: Committee,
    healths: Vec<NodeHealth>,
    deliveries: Vec<Delivery>,
    events: BTreeMap<(Duration, u64), (usize, Event)>,
    event_count: u64,
    /// When the verdict on a submission exists, by its index.
    decided_at: HashMap<usize, Duration>,
    run: Run,
}

fn get_one_way_delay(node: NodeId) -> Duration {
    ms(15 + u64::from(node.0) * 11 % 26)
}

impl Model {
    fn schedule(&mut self, time: Duration, index: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (index, event));
    }

    fn run_events(&mut self) {
        for (index, time) in self.scenario.start_times.clone().into_iter().enumerate() {
            let submission = create_submission(&self.committee, index as u64);
            self.deliveries.push(Delivery::new(
                &self.committee,
                submission,
                time,
                self.scenario.options,
            ));
            self.schedule(time, index, Event::Wakeup);
        }
        while let Some(((now, _), (index, event))) = self.events.pop_first() {
            match event {
                Event::Wakeup if self.deliveries[index].next_wakeup() == Some(now) => {
                    self.poll_delivery(now, index)
                }
                Event::Wakeup => {}
                Event::Arrival(request) => self.serve_request(now, index, request, true),
                Event::Check(request) => self.serve_request(now, index, request, false),
                Event::Response(request, response) => {
                    let health = &self.healths[index % self.healths.len()];
                    health.handle_response(now, &request, &response);
                    self.deliveries[index].handle_response(now, health, &request, response);
                    self.poll_delivery(now, index);
                }
            }
        }
        self.run.reports = self
            .deliveries
            .drain(..)
            .map(Delivery::into_report)
            .collect();
    }

    fn poll_delivery(&mut self, now: Duration, index: usize) {
        for request in
            self.deliveries[index].poll_requests(now, &self.healths[index % self.healths.len()])
        {
            self.run.query_count += usize::from(matches!(request.call, Call::Outcomes { .. }));
            self.run.probe_count += usize::from(request.call == Call::Status);
            self.schedule(
                now + get_one_way_delay(request.node),
                index,
                Event::Arrival(request),
            );
        }
        if let Some(time) = self.deliveries[index].next_wakeup() {
            assert!(time > now, "a wakeup at {time:?} would spin");
            self.schedule(time, index, Event::Wakeup);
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

    fn serve_request(&mut self, now: Duration, index: usize, request: Request, is_new: bool) {
        let (node, fault) = (request.node, self.get_fault(now, request.node));
        let response = match (&request.call, fault) {
            (_, Some(Fault::Paused)) => {
                let (time, response) = (
                    request.sent_at + request.timeout(),
                    Response::Failed("timeout".to_owned()),
                );
                return self.schedule(time, index, Event::Response(request, response));
            }
            (_, Some(Fault::Killed)) => Some(Response::Failed("connection refused".to_owned())),
            (Call::Status, _) => Some(self.create_status(now, node)),
            (Call::Submit { .. }, Some(Fault::Declining(code))) => {
                Some(Response::Error(ApiError::new(code, "no")))
            }
            (Call::Submit { submission, .. }, Some(Fault::RefusingSubmissions)) => {
                let scope = RefusalScope::Submission(submission.id(), Reason::UnknownCarrier);
                let refusal = Some(sign_refusal(&self.committee, node, scope));
                Some(Response::Answers(Answers {
                    items: Vec::new(),
                    refusal,
                }))
            }
            (Call::Submit { submission, wait }, _) => {
                let error = if is_new {
                    self.admit_submission(now, index, fault)
                } else {
                    None
                };
                error.or_else(|| {
                    self.get_answers(now, index, &request, &submission.header().item_ids, *wait)
                })
            }
            (Call::Outcomes { query, wait, .. }, _) => {
                self.get_answers(now, index, &request, &query.ids, *wait)
            }
        };
        match response {
            Some(response) => self.schedule(
                now + get_one_way_delay(node),
                index,
                Event::Response(request, response),
            ),
            None => self.schedule(now + ms(20), index, Event::Check(request)),
        }
    }

    fn create_status(&self, now: Duration, node: NodeId) -> Response {
        let is_connected = |node| {
            !matches!(
                self.get_fault(now, node),
                Some(Fault::Killed | Fault::Paused | Fault::Isolated)
            )
        };
        let create_peer = |peer| PeerStatus {
            node: peer,
            is_live: is_connected(node) && is_connected(peer),
            has_key_share: true,
            round: ROUND,
            height: 0,
            round_trip_ms: Some(55),
            clock_offset_ms: None,
        };
        let mut status = create_status(&self.committee, node);
        status.peers = self
            .committee
            .nodes()
            .difference(node.into())
            .iter()
            .map(create_peer)
            .collect();
        (status.time, status.close_time) =
            (Timestamp(0) + now, Some(Timestamp(0) + self.scenario.close));
        status.verification_backlog = if self.scenario.is_backlog_reported
            || matches!(self.get_fault(now, node), Some(Fault::Lagging(_)))
        {
            100_000
        } else {
            0
        };
        Response::Status(Box::new(status))
    }

    /// Returns the error, if the submission is neither admitted nor waited for.
    fn admit_submission(
        &mut self,
        now: Duration,
        index: usize,
        fault: Option<Fault>,
    ) -> Option<Response> {
        let Scenario {
            close,
            commit_delay,
            ..
        } = self.scenario;
        if matches!(fault, None | Some(Fault::Lagging(_))) && now < close {
            self.decided_at.entry(index).or_insert(now + commit_delay);
        }
        let is_closing =
            (close..close + SEAL_DELAY).contains(&now) && !self.decided_at.contains_key(&index);
        is_closing.then(|| Response::Error(ApiError::new(ErrorCode::Closing, "closing")))
    }

    fn get_answers(
        &self,
        now: Duration,
        index: usize,
        request: &Request,
        ids: &[ItemId],
        wait: Duration,
    ) -> Option<Response> {
        let (committee, decided_at) = (&self.committee, self.decided_at.get(&index));
        let is_closed = now >= self.scenario.close + SEAL_DELAY;
        let answers = match self.get_fault(now, request.node) {
            Some(Fault::RefusingItems) => refuse_items(committee, request.node, ids, Reason::Late),
            Some(Fault::ForgingReceipts) => {
                accept_items(&create_committee(15, vec![String::new(); 21]), ids)
            }
            None if decided_at.is_some_and(|time| now >= *time) => accept_items(committee, ids),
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
