//! A model of a 21-node committee on a simulated clock, which drives the production state machine.
//!
//! Round trips are 30 to 80 ms. A node that admits a submission broadcasts it at once, and its
//! verdict exists `commit_delay` later. `link` models handshakes and the uplink. Consensus, the
//! downlink and CPU time are not modelled.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use tally_client::*;
use tally_protocol::api::{
    ApiError, ErrorCode, HEARTBEAT_DURATION, HEARTBEAT_INTERVAL, Storage, StorageState,
    decode_base64,
};
use tally_protocol::{
    Answer, Answers, ArrivalCertificate, Committee, DelayCertificate, Digest, Item, ItemId,
    ItemKind, LaneIndex, NodeId, NodeSet, Reason, RefusalScope,
};

use crate::fixture::*;
use crate::link::{Link, Uplink, get_one_way_delay};

/// About the size of a bid with the default parameters.
pub const BID_SIZE: usize = 3_250;
/// The heartbeats that fit into a new connection's congestion window.
const UNACKNOWLEDGED_HEARTBEAT_COUNT: usize = 10;
/// The submissions that fit into the receive buffer of a socket that is not read.
const SOCKET_BUFFER_SUBMISSION_COUNT: usize = 4;

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

/// The time from the download of the round to time 0 of a [`Scenario`].
const EPOCH: Duration = ms(10_000);
/// How long a node is silent before its peers no longer count it as live.
const PEER_TIMEOUT: Duration = ms(500);
/// The time from the close to the closed set.
const SEAL_DELAY: Duration = ms(4_000);

/// The same while a certified submission is missing.
const MAX_SEAL_DELAY: Duration = ms(22_000);

/// How a node behaves from [`Scenario::fault_at`] on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// Its connections are reset and refused.
    Killed,
    /// It never answers.
    Paused,
    /// It answers clients, but reaches no peer, so it alone stores what it admits.
    Isolated,
    /// It is on one side of a partition, and the healthy nodes on the other. It stores submissions.
    Partitioned,
    /// It admits submissions, but says that it lags, and learns each verdict this much later.
    Lagging(Duration),
    /// It drops submissions, and says that a weak quorum has every one that it is asked about.
    Censoring,
    /// It censors, and shows a true arrival certificate with this many signatures.
    CensoringCertified(usize),
    /// It censors, and says that it has no quorum.
    DenyingQuorum,
    /// It censors, and shows a delay that only the faulty nodes have signed, or that is long over.
    ForgingDelay,
    /// It acknowledges requests and sends heartbeats, but never answers.
    CensoringSilently,
    /// It sends heartbeats, but neither acknowledges nor answers anything else.
    Unacknowledging,
    /// The path to it carries this many kbit/s.
    SlowPath(u32),
    /// It leaves each request unread for this long, while its peers hear it.
    Busy(Duration),
    /// Its round trip is this much longer, and TCP starts slowly on it.
    Distant(Duration),
    /// It declines every submission with this code.
    Declining(ErrorCode),
    /// It signs that every item is late.
    RefusingItems,
    /// It signs that the carrier is unknown.
    RefusingSubmissions,
    /// It sends receipts that another committee has signed.
    ForgingReceipts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proxy {
    /// It changes nothing, but the client cannot know that.
    Streaming,
    /// It passes 64 KiB of each request in a round trip.
    FlowControlled,
    /// It forwards a request only when it has all of it.
    Buffering,
}

#[derive(Clone, Debug)]
pub struct Scenario {
    /// When each carrier starts to send.
    pub start_times: Vec<Duration>,
    pub bid_count: usize,
    pub uplink: Option<Uplink>,
    /// The first bytes of each client, which a traffic shaper does not slow down.
    pub burst_size: usize,
    /// What each client adds to the one-way delay to every node.
    pub added_delay: Duration,
    /// How long each node leaves a request unread.
    pub read_delay: Duration,
    /// From `fault_at` on, each node's network thread stops for this long in every period of twice that.
    pub stall_time: Duration,
    /// What a proxy between each client and the nodes does to a request.
    pub proxy: Option<Proxy>,
    /// The number of frames in which each submission is sent. Frames of parallel requests interleave.
    pub frame_count: usize,
    /// Whether the start of a cancelled request is in the client's send buffer, and still crosses the uplink.
    pub has_send_buffer: bool,
    /// How many submissions of each carrier an earlier transfer has delivered.
    pub delivered_count: usize,
    /// Whether one pooled client sends for all carriers. Otherwise each has its own, which has only
    /// downloaded the round from one node, and near the close has the connections of [`WARM_UP_LEAD`].
    pub is_client_shared: bool,
    /// The profile of that one client.
    pub shared_profile: Profile,
    /// The seed of the first client, which selects its order of the nodes.
    pub client_seed: u32,
    /// The first `faulty_count` nodes have `fault`.
    pub fault: Fault,
    pub faulty_count: u8,
    /// So many of the next nodes are [`Fault::Distant`] by 300 ms.
    pub slowed_count: u8,
    pub fault_at: Duration,
    pub commit_delay: Duration,
    /// What each submission that was admitted before adds to `commit_delay`.
    pub pacing_interval: Duration,
    /// Whether a node that is asked for another node's submission fetches it in time.
    pub is_fetching: bool,
    /// The time from an admission to its arrival certificate.
    pub arrival_delay: Duration,
    /// A node that is killed or paused loses what it has admitted within this time before.
    pub backlog: Duration,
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
            burst_size: 0,
            added_delay: Duration::ZERO,
            read_delay: Duration::ZERO,
            stall_time: Duration::ZERO,
            proxy: None,
            frame_count: 1,
            has_send_buffer: false,
            delivered_count: 0,
            is_client_shared: true,
            shared_profile: Profile::Pooled,
            client_seed: 0,
            fault: Fault::Killed,
            faulty_count: 0,
            slowed_count: 0,
            fault_at: Duration::ZERO,
            commit_delay: ms(300),
            pacing_interval: Duration::ZERO,
            is_fetching: true,
            arrival_delay: ms(200),
            backlog: Duration::ZERO,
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
            true => (1, self.shared_profile),
            false => (self.start_times.len(), Profile::Carrier),
        };
        let create_client = |seed| {
            let (health, mut link) = (
                NodeHealth::with_profile(&committee, seed + u64::from(self.client_seed), profile),
                Link::default(),
            );
            let node_count = if self.is_client_shared {
                committee.node_count()
            } else if self.start_times[seed as usize] + WARM_UP_LEAD > self.close {
                WARM_NODE_COUNT
            } else {
                1
            };
            for node in health.rank_nodes(ms(0)).into_iter().take(node_count) {
                let request = Request {
                    node,
                    call: Call::Status,
                    sent_at: ms(0),
                };
                let time = 6 * (get_one_way_delay(node) + self.added_delay);
                let mut status = create_status(&committee, node);
                status.is_direct_connection = self.proxy.is_none();
                health.handle_progress(time, &request, 0);
                health.handle_response(time, &request, &Response::Status(status.into()));
                link.connections.insert(node, ms(0));
            }
            (link.uplink, link.added_delay) = (self.uplink, self.added_delay);
            link.burst_size = self.burst_size;
            (health, link)
        };
        let mut model = Model {
            clients: (0..client_count as u64).map(create_client).collect(),
            transfers: Vec::new(),
            pending: HashMap::new(),
            events: BTreeMap::new(),
            event_count: 0,
            arrival_times: HashMap::new(),
            decided_at: HashMap::new(),
            waits: Vec::new(),
            entry_nodes: HashMap::new(),
            uploaded_nodes: HashMap::new(),
            submissions: HashMap::new(),
            first_ids: HashMap::new(),
            certified_at: HashMap::new(),
            unreported: HashMap::new(),
            presented: HashSet::new(),
            run: Run::default(),
            committee,
            scenario: Self {
                start_times: self.start_times.iter().map(|time| EPOCH + *time).collect(),
                fault_at: EPOCH + self.fault_at,
                close: EPOCH + self.close,
                options: DeliveryOptions {
                    deadline: self.options.deadline.map(|time| EPOCH + time),
                    clock_offset_ms: Some(0),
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
    /// Those of the queries that ask a further node.
    pub first_query_count: usize,
    /// The uploads and queries that start before the close.
    pub timely_request_count: usize,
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
    /// The client starts to send the frame of a request that has this index.
    Departure(Request, usize),
    /// A submission arrives that precedes the last of its request. The id is that of its first item.
    Preceding(Request, ItemId),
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
    arrival_times: HashMap<RequestKey, Duration>,
    /// When the verdict on a submission exists, by its first item.
    decided_at: HashMap<ItemId, Duration>,
    /// The times from each admission to its verdict.
    waits: Vec<std::ops::Range<Duration>>,
    /// The nodes that have admitted it.
    entry_nodes: HashMap<ItemId, NodeSet>,
    /// The nodes that each transfer has uploaded to.
    uploaded_nodes: HashMap<usize, NodeSet>,
    /// The transfer and the id of each submission, by its first item.
    submissions: HashMap<ItemId, (usize, Digest)>,
    /// The first item of each item's submission. A query names only the items without a verdict.
    first_ids: HashMap<ItemId, ItemId>,
    /// When an entry node has a submission's arrival certificate.
    certified_at: HashMap<(ItemId, NodeId), Duration>,
    /// The submissions of a transfer at a node whose certificates no answer has had.
    unreported: HashMap<(usize, NodeId), Vec<ItemId>>,
    /// The submissions whose valid certificates a node has been shown.
    presented: HashSet<(ItemId, NodeId)>,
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
        let ids = submissions
            .iter()
            .map(|submission| (submission.header().item_ids[0], (index, submission.id())));
        self.submissions.extend(ids);
        for ids in submissions
            .iter()
            .map(|submission| &submission.header().item_ids)
        {
            self.first_ids.extend(ids.iter().map(|id| (*id, ids[0])));
        }
        for submission in &submissions[..self.scenario.delivered_count] {
            let ids = submission.header().item_ids.iter();
            self.decided_at.extend(ids.map(|id| (*id, time)));
        }
        let mut transfer = Transfer::new(&self.committee, submissions, time, self.scenario.options);
        if self.scenario.delivered_count > 0 {
            transfer.mark_resent();
        }
        self.transfers.push(transfer);
        self.schedule(time, (index, RequestId(0)), None);
    }

    fn run_events(&mut self) {
        for (index, time) in self.scenario.start_times.clone().into_iter().enumerate() {
            self.start_transfer(index, time);
        }
        while let Some(((now, _), (key @ (index, id), event))) = self.events.pop_first() {
            if let Some(
                Event::Arrival(request)
                | Event::Preceding(request, _)
                | Event::Check(request)
                | Event::Heartbeat(request, _),
            ) = &event
                && let Some(time) = self.find_stall_end(now, request.node)
            {
                self.schedule(time, key, event);
                continue;
            }
            let (health, transfer) = (
                &self.clients[index % self.clients.len()].0,
                &mut self.transfers[index],
            );
            match event {
                None if transfer.next_wakeup() == Some(now) => self.poll_transfer(now, index),
                None => {}
                Some(Event::Arrival(request)) => self.serve_request(now, key, request, true),
                Some(Event::Departure(request, part_index)) => {
                    self.send_part(now, key, request, part_index)
                }
                Some(Event::Preceding(request, id)) => match self.get_fault(now, request.node) {
                    Some(Fault::Killed | Fault::Declining(_)) => {
                        self.serve_request(now, key, request, true)
                    }
                    _ => {
                        if let Some(error) = self.admit_submission(now, request.node, id) {
                            self.schedule(
                                now + get_one_way_delay(request.node),
                                key,
                                Event::Response(error),
                            );
                        }
                    }
                },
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
                    // A driver reports the bytes of a body before its end.
                    if matches!(response, Response::Answers(_)) {
                        transfer.handle_progress(now, health, id, 500);
                    }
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
                    if let Call::Outcomes { is_first: true, .. } = request.call {
                        let entry_nodes = self.uploaded_nodes.get(&index);
                        self.run.first_query_count += usize::from(
                            entry_nodes.is_none_or(|nodes| !nodes.contains(request.node)),
                        );
                    } else if let Call::Submit { .. } = request.call {
                        self.uploaded_nodes
                            .entry(index)
                            .or_default()
                            .insert(request.node);
                    }
                    self.run.timely_request_count +=
                        usize::from(request.call != Call::Heartbeats && now < self.scenario.close);
                    self.pending.insert((index, id), request.clone());
                    self.send_part(now, (index, id), request, 0);
                }
            }
        }
        if let Some(time) = self.transfers[index].next_wakeup() {
            assert!(time > now, "a wakeup at {time:?} would spin");
            self.schedule(time, (index, RequestId(0)), None);
        }
    }

    /// Sends one frame of a request. Its end, or a paused node's full socket, stops the rest.
    fn send_part(&mut self, now: Duration, key: RequestKey, request: Request, frame_index: usize) {
        let frame_count = match request.call {
            Call::Submit { .. } => self.scenario.frame_count,
            _ => 1,
        };
        let part_index = frame_index / frame_count;
        let (node, client_index) = (request.node, key.0 % self.clients.len());
        let is_blocked = part_index >= SOCKET_BUFFER_SUBMISSION_COUNT
            && self.get_fault(now, node) == Some(Fault::Paused);
        let is_buffered =
            self.scenario.has_send_buffer && part_index < SOCKET_BUFFER_SUBMISSION_COUNT;
        if is_blocked || !(is_buffered || self.pending.contains_key(&key)) {
            return;
        }
        let (part, size) = match &request.call {
            Call::Submit {
                preceding,
                submission,
                ..
            } => {
                let part = preceding.get(part_index);
                (part, part.unwrap_or(submission).bytes().len())
            }
            _ => (None, request.get_body().map_or(0, |(_, body)| body.len())),
        };
        let size = size.div_ceil(frame_count);
        let mut arrival_time = self.clients[client_index].1.send_request(now, node, size);
        if let Some(Fault::SlowPath(kbit_per_second)) = self.get_fault(now, node) {
            arrival_time += self.clients[client_index]
                .1
                .delay_connection(node, ms(8 * size as u64) / kbit_per_second);
        }
        let read_delay = match self.get_fault(now, node) {
            Some(Fault::Busy(delay)) => delay,
            Some(Fault::Distant(delay)) => {
                let link = &mut self.clients[client_index].1;
                let round_trip = delay + 2 * get_one_way_delay(node);
                let start_time = link.get_slow_start_time(now, node, size, round_trip);
                arrival_time = arrival_time.max(start_time + get_one_way_delay(node));
                self.scenario.read_delay + delay
            }
            _ => self.scenario.read_delay,
        };
        if self.scenario.proxy == Some(Proxy::FlowControlled) {
            let delay = get_one_way_delay(node) + self.scenario.added_delay;
            arrival_time = arrival_time.max(now + delay + 2 * delay * size as u32 / 65_536);
        }
        let is_last_frame = (frame_index + 1).is_multiple_of(frame_count);
        if part.is_some() || !is_last_frame {
            let sent_at = arrival_time - get_one_way_delay(node) - self.scenario.added_delay;
            self.schedule(
                sent_at,
                key,
                Event::Departure(request.clone(), frame_index + 1),
            );
        }
        if !is_last_frame {
            return;
        }
        let is_buffering = self.scenario.proxy == Some(Proxy::Buffering);
        if let (Call::Submit { preceding, .. }, None, true) = (&request.call, part, is_buffering) {
            for submission in preceding {
                let event = Event::Preceding(request.clone(), submission.header().item_ids[0]);
                self.schedule(arrival_time + read_delay, key, event);
            }
        }
        let event = match part.map(|submission| submission.header().item_ids[0]) {
            Some(id) => {
                if is_buffering {
                    return;
                }
                Event::Preceding(request, id)
            }
            None => Event::Arrival(request),
        };
        self.schedule(arrival_time + read_delay, key, event);
    }

    fn send_heartbeat(&mut self, now: Duration, key: RequestKey, request: Request, number: usize) {
        let arrival_time = now + get_one_way_delay(request.node) + self.scenario.added_delay;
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
            if (number + 1).is_multiple_of(UNACKNOWLEDGED_HEARTBEAT_COUNT) {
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
        let slowed = Fault::Distant(ms(300));
        (node.0 <= faulty_count + self.scenario.slowed_count && now >= fault_at).then_some(
            if node.0 <= faulty_count {
                fault
            } else {
                slowed
            },
        )
    }

    /// Returns when the network thread of `node` runs again, if it is stopped at `now`.
    fn find_stall_end(&self, now: Duration, node: NodeId) -> Option<Duration> {
        let stall_time = self.scenario.stall_time;
        let time = now + stall_time * u32::from(node.0) * 8 / 21;
        let elapsed = time.as_nanos().checked_rem(2 * stall_time.as_nanos())?;
        let time_left = stall_time.checked_sub(Duration::from_nanos(elapsed as u64))?;
        (now >= self.scenario.fault_at && !time_left.is_zero()).then(|| now + time_left)
    }

    /// Returns whether the healthy nodes count `node` as live.
    fn is_heard(&self, now: Duration, node: NodeId) -> bool {
        !matches!(
            self.get_fault(now - PEER_TIMEOUT, node),
            Some(Fault::Killed | Fault::Paused | Fault::Isolated | Fault::Partitioned)
        )
    }

    fn serve_request(&mut self, now: Duration, key: RequestKey, request: Request, is_new: bool) {
        let (node, fault) = (request.node, self.get_fault(now, request.node));
        let is_acknowledged = !matches!(
            request.call,
            Call::Outcomes {
                is_first: false,
                ..
            }
        );
        let response = match (&request.call, fault) {
            (_, Some(Fault::Paused)) => {
                let timeout = match is_new || !is_acknowledged {
                    true => request.sent_at + request.timeout(),
                    false => now + Request::IDLE_TIMEOUT,
                };
                let response = Response::Failed("timeout".to_owned());
                return self.schedule(now.max(timeout), key, Event::Response(response));
            }
            (_, Some(Fault::Killed)) => Some(Response::Failed("connection refused".to_owned())),
            (Call::Heartbeats, _) => return self.send_heartbeat(now, key, request, 0),
            (Call::Status | Call::StatusChange { .. } | Call::Document(_), _) => {
                unreachable!("a transfer makes no such request")
            }
            (Call::Submit { .. }, Some(Fault::Declining(code))) => {
                Some(Response::Error(ApiError::new(code, "no")))
            }
            (Call::Submit { submission, .. }, Some(Fault::RefusingSubmissions)) => {
                let scope = RefusalScope::Submission(submission.id(), Reason::UnknownCarrier);
                Some(Response::Answers(Answers {
                    refusal: Some(sign_refusal(&self.committee, node, scope)),
                    ..Answers::default()
                }))
            }
            (
                Call::Submit {
                    submission, wait, ..
                },
                _,
            ) => {
                let ids = &submission.header().item_ids;
                let error = is_new.then(|| self.admit_submission(now, node, ids[0]));
                (error.flatten()).or_else(|| self.get_answers(now, key, &request, ids, *wait))
            }
            (Call::Outcomes { query, wait, .. }, _) => {
                if let Some(text) = query.arrival.as_ref().filter(|_| is_new) {
                    let certificate: ArrivalCertificate =
                        decode_base64(text).expect("the client encodes it");
                    assert!(certificate.verify(&self.committee));
                    self.presented.insert((query.ids[0], node));
                }
                self.get_answers(now, key, &request, &query.ids, *wait)
            }
        };
        let arrival_time = now + get_one_way_delay(node) + self.scenario.added_delay;
        if is_new
            && is_acknowledged
            && fault != Some(Fault::Unacknowledging)
            && !matches!(response, Some(Response::Failed(_) | Response::Error(_)))
        {
            self.schedule(arrival_time, key, Event::Progress(0));
        }
        match response {
            Some(response) => self.schedule(arrival_time, key, Event::Response(response)),
            None if self.pending.contains_key(&key) => {
                self.schedule(now + ms(20), key, Event::Check(request))
            }
            None => {}
        }
    }

    /// Returns what `node` says about the submission that starts with item `id`.
    fn get_storage(&self, now: Duration, node: NodeId, id: ItemId) -> Storage {
        let is_cut_off = |node| {
            matches!(
                self.get_fault(now, node),
                Some(Fault::Isolated | Fault::Partitioned)
            )
        };
        let fault = self.get_fault(now, node);
        let mut entry_nodes = self
            .entry_nodes
            .get(&id)
            .copied()
            .unwrap_or_default()
            .iter();
        let is_alone = fault == Some(Fault::Isolated) || !self.scenario.is_fetching;
        let state = match fault {
            Some(
                Fault::Censoring
                | Fault::CensoringCertified(_)
                | Fault::DenyingQuorum
                | Fault::ForgingDelay,
            ) => StorageState::Replicated,
            None if !self.decided_at.contains_key(&id)
                && self.certified_at.contains_key(&(id, node)) =>
            {
                StorageState::Stored
            }
            _ if is_alone && entry_nodes.any(|entry| entry == node) => StorageState::Stored,
            _ if is_alone => StorageState::Missing,
            _ if entry_nodes.any(|entry| is_cut_off(entry) == is_cut_off(node)) => {
                StorageState::Replicated
            }
            _ => StorageState::Missing,
        };
        let cut_off_count = self
            .committee
            .nodes()
            .iter()
            .filter(|node| is_cut_off(*node))
            .count();
        Storage {
            state,
            batch: (state != StorageState::Missing || self.was_announced(id))
                .then_some(tally_protocol::Digest(id.0)),
            is_admitting: self.is_admitting(now, node, id),
            has_quorum: !is_cut_off(node)
                && cut_off_count <= 7
                && fault != Some(Fault::DenyingQuorum),
            is_lagging: matches!(fault, Some(Fault::Isolated | Fault::Lagging(_))),
        }
    }

    /// Returns when the set closes, as far as it concerns the submission that starts with item `id`.
    fn get_seal_time(&self, id: ItemId) -> Duration {
        let is_certified = self.committee.nodes().iter().any(|node| {
            let time = self.certified_at.get(&(id, node));
            time.is_some_and(|time| self.count_arrival_signers(*time, node) >= 14)
        });
        self.scenario.close
            + if is_certified {
                MAX_SEAL_DELAY
            } else {
                SEAL_DELAY
            }
    }

    /// Returns whether a node that has stopped had announced the submission that starts with item `id`.
    fn was_announced(&self, id: ItemId) -> bool {
        let fault_at = self.scenario.fault_at;
        let is_certified =
            |node| (self.certified_at.get(&(id, node))).is_some_and(|time| *time <= fault_at);
        (1..=self.scenario.faulty_count)
            .map(NodeId)
            .any(is_certified)
    }

    fn is_admitting(&self, now: Duration, node: NodeId, id: ItemId) -> bool {
        now < self.scenario.close
            || (self.presented.contains(&(id, node)) || self.was_announced(id))
                && now < self.get_seal_time(id)
    }

    /// Returns how many nodes sign the announcements of `node`.
    fn count_arrival_signers(&self, now: Duration, node: NodeId) -> usize {
        let Scenario {
            fault,
            faulty_count,
            fault_at,
            ..
        } = self.scenario;
        match self.get_fault(now, node) {
            Some(Fault::CensoringCertified(count)) => count,
            Some(Fault::Partitioned) => faulty_count.into(),
            None if fault == Fault::Partitioned && now >= fault_at => {
                21 - usize::from(faulty_count)
            }
            None
            | Some(Fault::Lagging(_) | Fault::SlowPath(_) | Fault::Busy(_) | Fault::Distant(_)) => {
                14
            }
            _ => 0,
        }
    }

    /// Returns the arrival certificates in an answer of `node` about the submission that starts with `id`.
    fn take_arrivals(
        &mut self,
        now: Duration,
        node: NodeId,
        id: ItemId,
    ) -> Vec<ArrivalCertificate> {
        let is_ready =
            |id: &ItemId| (self.certified_at.get(&(*id, node))).is_some_and(|time| now >= *time);
        let Some(&(index, _)) = self.submissions.get(&id).filter(|_| is_ready(&id)) else {
            return Vec::new();
        };
        let signer_count = self.count_arrival_signers(now, node);
        let unreported = self.unreported.entry((index, node)).or_default();
        let others = unreported
            .extract_if(.., |id| is_ready(id))
            .filter(|other| *other != id);
        ([id].into_iter().chain(others))
            .map(|id| sign_arrival(&self.committee, node, self.submissions[&id].1, signer_count))
            .collect()
    }

    /// Returns the certificate that `node` relays. Nodes measure twice a second, and a heartbeat takes 200 ms.
    fn certify_delay(&self, now: Duration, node: NodeId) -> Option<DelayCertificate> {
        let time = ms((now.as_millis() as u64 - 200) / 500 * 500);
        let waits = self.waits.iter().filter(|wait| wait.contains(&time));
        let delay = time - waits.map(|wait| wait.start).min().unwrap_or(time);
        let (signer_count, time, delay) = match self.get_fault(now, node) {
            Some(Fault::Isolated) => return None,
            Some(Fault::ForgingDelay) if node.0.is_multiple_of(2) => (6, time, ms(60_000)),
            Some(Fault::ForgingDelay) => (7, ms(0), ms(8_000)),
            _ => (7, time, delay),
        };
        (delay >= ms(500)).then(|| sign_delay(&self.committee, signer_count, time, delay))
    }

    /// Returns the error, if the submission is neither admitted nor waited for.
    fn admit_submission(&mut self, now: Duration, node: NodeId, id: ItemId) -> Option<Response> {
        let fault = self.get_fault(now, node);
        let Scenario {
            close,
            commit_delay,
            fault_at,
            ..
        } = self.scenario;
        let is_admitting = self.is_admitting(now, node, id);
        if is_admitting
            && self.count_arrival_signers(now, node) >= 7
            && !self.certified_at.contains_key(&(id, node))
        {
            (self.certified_at).insert((id, node), now + self.scenario.arrival_delay);
            (self
                .unreported
                .entry((self.submissions[&id].0, node))
                .or_default())
            .push(id);
        }
        if (now..now + self.scenario.backlog).contains(&fault_at)
            && matches!(
                self.get_fault(fault_at, node),
                Some(Fault::Killed | Fault::Paused)
            )
        {
            return None;
        }
        if matches!(
            fault,
            None | Some(
                Fault::Lagging(_)
                    | Fault::Partitioned
                    | Fault::SlowPath(_)
                    | Fault::Busy(_)
                    | Fault::Distant(_)
            )
        ) && is_admitting
        {
            let delay = commit_delay + self.scenario.pacing_interval * self.decided_at.len() as u32;
            self.decided_at.entry(id).or_insert_with(|| {
                self.waits.push(now..now + delay);
                now + delay
            });
        }
        if is_admitting && (fault == Some(Fault::Isolated) || self.decided_at.contains_key(&id)) {
            self.entry_nodes.entry(id).or_default().insert(node);
        }
        let is_closing = !is_admitting
            && (close..self.get_seal_time(id)).contains(&now)
            && !self.decided_at.contains_key(&id);
        is_closing.then(|| Response::Error(ApiError::new(ErrorCode::Closing, "closing")))
    }

    fn get_answers(
        &mut self,
        now: Duration,
        key: RequestKey,
        request: &Request,
        ids: &[ItemId],
        wait: Duration,
    ) -> Option<Response> {
        let first_id = *self.first_ids.get(&ids[0]).unwrap_or(&ids[0]);
        let (committee, decided_at) = (&self.committee, self.decided_at.get(&first_id));
        let is_closed = now >= self.get_seal_time(first_id);
        let storage = self.get_storage(now, request.node, first_id);
        let entry_node = match &request.call {
            Call::Outcomes { query, .. } => query.entry_node,
            _ => None,
        };
        let needs_upload = storage.state == StorageState::Missing
            && storage.is_admitting
            && !entry_node.is_some_and(|node| self.is_heard(now, node));
        let arrived_at = *self.arrival_times.entry(key).or_insert(now);
        let reports_lag = storage.is_lagging && request.get_path().contains("report_lag=true");
        let is_newly_certified = arrived_at + ms(5_000) > self.scenario.close
            && self.count_arrival_signers(now, request.node) >= 14
            && (self.certified_at.get(&(first_id, request.node)))
                .is_some_and(|time| arrived_at < *time && *time <= now)
            && self.certify_delay(now, request.node).is_some();
        let answers = match self.get_fault(now, request.node) {
            Some(Fault::RefusingItems) => refuse_items(committee, request.node, ids, Reason::Late),
            Some(Fault::ForgingReceipts) => {
                accept_items(&create_committee(15, vec![String::new(); 21]), ids)
            }
            None
            | Some(Fault::Partitioned | Fault::SlowPath(_) | Fault::Busy(_) | Fault::Distant(_))
                if decided_at.is_some_and(|time| now >= *time) =>
            {
                accept_items(committee, ids)
            }
            Some(Fault::Lagging(lag)) if decided_at.is_some_and(|time| now >= *time + lag) => {
                accept_items(committee, ids)
            }
            None if decided_at.is_none() && is_closed => {
                refuse_items(committee, request.node, ids, Reason::Late)
            }
            Some(Fault::CensoringSilently | Fault::Unacknowledging) => return None,
            _ if now < arrived_at + wait
                && !(needs_upload || is_newly_certified || reports_lag) =>
            {
                return None;
            }
            _ => Answers {
                items: ids.iter().map(|id| (*id, Answer::Unknown)).collect(),
                refusal: None,
                storage: Some(storage),
                delay: self.certify_delay(now, request.node),
                arrivals: match wait.is_zero() {
                    true => Vec::new(),
                    false => self.take_arrivals(now, request.node, first_id),
                },
            },
        };
        Some(Response::Answers(answers))
    }
}
