//! Delivers all of a carrier's submissions over one uplink, whose rate is unknown.
//!
//! Concurrent uploads share the uplink, so they would all end together, perhaps after the deadline.
//! Submissions therefore start in order, within a window of unacknowledged bytes, and speculative
//! copies wait for the first ones (journal/slow-uplinks.md).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::api::HEARTBEAT_DURATION;
use tally_protocol::{Committee, NodeId, NodeSet, Reason, Submission, VerifiedRound};

use super::rules::STALL_TIMEOUT;
use super::{Delivery, DeliveryOptions, Holder, ItemReport, Report, UploadPolicy};
use crate::health::{Condition, HealthTable, PROBE_INTERVAL};
use crate::operation::RequestTable;
use crate::{
    Call, Command, ITEMS_PER_SUBMISSION, NodeHealth, Operation, Profile, Request, RequestId,
    Response, SUBMISSION_SIZE,
};

/// One submission is on the wire while the acknowledgement of the previous one returns.
const MIN_WINDOW: usize = SUBMISSION_SIZE + SUBMISSION_SIZE / 2;
const MAX_WINDOW: usize = 8 << 20;
/// The window holds what the uplink carries in this time and two round trips. It exceeds the time to
/// a receipt, because a proxy that buffers responses delays acknowledgements until then.
const WINDOW_DURATION: Duration = Duration::from_millis(500);
/// The payload rate in bytes per second that a 128 kbit/s uplink always reaches.
const MIN_UPLOAD_RATE: f64 = 12_000.0;
/// The longest time between two acknowledgements of a node that counts as progress.
const MAX_ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_secs(25);
/// A transfer above this size uses a second node, so that one slow node cannot throttle it.
const SINGLE_NODE_SIZE: usize = 512 << 10;
/// While first copies wait, the payload divided by this bounds the bytes of speculative ones.
const RESEND_DIVISOR: usize = 32;
/// The most submissions that collect refusals at once, after the deadline.
const MAX_LATE_DELIVERIES: usize = 8;

#[derive(Debug)]
enum Pending {
    /// A request of the delivery with this index.
    Request(usize, Box<Request>),
    /// A heartbeat stream, and when it was requested.
    Heartbeats(NodeId, Duration),
}

/// An upload that its node has not acknowledged.
#[derive(Debug)]
struct Flight {
    index: usize,
    node: NodeId,
    size: usize,
    sent_at: Duration,
    /// When it has arrived even over the slowest uplink.
    due_at: Duration,
    /// [`Transfer::acknowledged_size`] at `sent_at`.
    acknowledged_size: usize,
}

/// Gets a verdict on every item of several submissions of one carrier.
#[derive(Debug)]
pub struct Transfer {
    deliveries: Vec<Delivery>,
    queued: VecDeque<usize>,
    active: Vec<usize>,
    requests: RequestTable<Pending>,
    flights: Vec<Flight>,
    window: usize,
    payload_size: usize,
    acknowledged_size: usize,
    resent_size: usize,
    /// The indices of the submission and the item of each verdict that the caller has not taken.
    new_verdicts: Vec<(usize, usize)>,
    /// The same for `late`, whose reason an entry node can correct until the delivery ends.
    late_verdicts: Vec<(usize, usize)>,
    ends_at: Duration,
    next_wakeup: Option<Duration>,
}

impl Transfer {
    /// Starts to deliver `submissions`, in order. The timeout of `options` restarts whenever one more
    /// of them has reached a node.
    pub fn new(
        committee: &Committee,
        submissions: Vec<Submission>,
        now: Duration,
        options: DeliveryOptions,
    ) -> Self {
        let item_count: usize = submissions
            .iter()
            .map(|submission| submission.items().len())
            .sum();
        let create_delivery = |submission| Delivery {
            is_paced: item_count > ITEMS_PER_SUBMISSION,
            ..Delivery::new(committee, submission, now, options)
        };
        Self {
            payload_size: submissions
                .iter()
                .map(|submission| submission.bytes().len())
                .sum(),
            queued: (0..submissions.len()).collect(),
            deliveries: submissions.into_iter().map(create_delivery).collect(),
            active: Vec::new(),
            requests: RequestTable::new(),
            flights: Vec::new(),
            window: MIN_WINDOW,
            acknowledged_size: 0,
            resent_size: 0,
            new_verdicts: Vec::new(),
            late_verdicts: Vec::new(),
            ends_at: now.saturating_add(options.timeout),
            next_wakeup: Some(now),
        }
    }

    /// Does what [`Delivery::set_round`] does, for every submission.
    pub fn set_round(&mut self, round: &Arc<VerifiedRound>) {
        for delivery in &mut self.deliveries {
            delivery.set_round(Arc::clone(round));
        }
    }

    /// Notes that an earlier transfer has sent some of these items, to nodes that are not known. All
    /// nodes are then asked before an item is reported as `late`.
    pub fn mark_resent(&mut self) {
        for delivery in &mut self.deliveries {
            for node in delivery.committee.nodes().iter() {
                delivery.late_check.add_upload(node);
            }
        }
    }

    /// Returns the items that got their final verdict since the last call, each with the index of its
    /// submission and its index in that.
    pub fn take_verdicts(&mut self) -> impl Iterator<Item = (usize, usize, &ItemReport)> {
        let deliveries = &self.deliveries;
        let add_report = move |(index, item_index): (usize, usize)| {
            (index, item_index, &deliveries[index].items()[item_index])
        };
        self.new_verdicts.drain(..).map(add_report)
    }

    /// Ends the transfer, and returns one report per submission.
    pub fn into_reports(self) -> Vec<Report> {
        self.deliveries
            .into_iter()
            .map(Delivery::into_report)
            .collect()
    }

    /// Returns the bytes that occupy the uplink. Those to a stalled or silent node do not.
    fn get_flight_size(&self, now: Duration, health: &HealthTable) -> usize {
        let is_moving =
            |flight: &&Flight| now < flight.due_at && !health.is_unreachable(now, flight.node);
        self.flights
            .iter()
            .filter(is_moving)
            .map(|flight| flight.size)
            .sum()
    }

    fn get_policy(&self, now: Duration, health: &HealthTable, index: usize) -> UploadPolicy {
        let header = self.deliveries[index].submission.header();
        if health.profile == Profile::Pooled {
            return UploadPolicy::Speculative;
        }
        if health.has_admission_ended(now, header.round, header.kind) {
            return UploadPolicy::Never;
        }
        let has_room = self.get_flight_size(now, health) < self.window;
        let can_speculate = if self.queued.is_empty() {
            has_room || health.upload_delay < PROBE_INTERVAL
        } else {
            has_room && self.resent_size <= self.payload_size / RESEND_DIVISOR
        };
        if can_speculate {
            UploadPolicy::Speculative
        } else {
            UploadPolicy::Necessary
        }
    }

    /// Returns the node of the previous submission while it works, since a node schedules by what it
    /// sees of a carrier. A large transfer alternates between two, unless one gives no verdicts.
    fn choose_first_node(
        &self,
        now: Duration,
        health: &HealthTable,
        index: usize,
    ) -> Option<NodeId> {
        if health.profile == Profile::Pooled || self.payload_size <= SINGLE_NODE_SIZE {
            let node = self.deliveries[index.checked_sub(1)?].uploads.last()?.node;
            return (health.get_condition(now, node) <= Condition::Unknown).then_some(node);
        }
        let holders = self
            .active
            .iter()
            .flat_map(|index| &self.deliveries[*index].holders);
        let stalled: NodeSet = holders
            .filter(|holder| now > holder.arrived_at + health.upload_delay + STALL_TIMEOUT)
            .map(|holder| holder.node)
            .collect();
        let count_flights = |node: &NodeId| {
            self.flights
                .iter()
                .filter(|flight| flight.node == *node)
                .count()
        };
        health
            .list_preferred_nodes(now, Condition::Unknown, health.committee.weak_quorum())
            .filter(|node| !stalled.contains(*node))
            .take(2)
            .min_by_key(count_flights)
    }

    /// Starts the next queued delivery if the window allows, and returns its index.
    fn start_delivery(&mut self, now: Duration, health: &HealthTable) -> Option<usize> {
        let index = *self.queued.front()?;
        let has_room = match self.get_policy(now, health, index) {
            UploadPolicy::Never => self.active.len() < MAX_LATE_DELIVERIES,
            _ => self.get_flight_size(now, health) < self.window,
        };
        if !has_room {
            return None;
        }
        let first_node = self.choose_first_node(now, health, index);
        let delivery = &mut self.deliveries[index];
        delivery.options.first_node = delivery.options.first_node.or(first_node);
        delivery.started_at = now;
        self.active.push(index);
        self.queued.pop_front()
    }

    /// Appends the requests of delivery `index` to `requests`, and counts its uploads as in flight.
    fn poll_delivery(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        index: usize,
        requests: &mut Vec<(usize, Request)>,
    ) {
        let policy = self.get_policy(now, health, index);
        let delivery = &mut self.deliveries[index];
        delivery.ends_at = self.ends_at;
        for request in delivery.poll_with_policy(now, health, policy) {
            if let (Call::Submit { submission, .. }, Profile::Carrier) =
                (&request.call, health.profile)
            {
                let size = submission.bytes().len();
                if self.deliveries[index].uploads.len() > 1 {
                    self.resent_size += size;
                }
                // Until the first heartbeat, which a proxy may hold back, only this reply is awaited.
                if self
                    .flights
                    .iter()
                    .all(|flight| flight.node != request.node)
                    && health.start_probe(now, request.node)
                {
                    requests.push((
                        index,
                        Request {
                            call: Call::Status,
                            ..request
                        },
                    ));
                }
                self.flights.push(Flight {
                    index,
                    node: request.node,
                    size,
                    sent_at: now,
                    due_at: Duration::MAX,
                    acknowledged_size: self.acknowledged_size,
                });
                self.postpone_flights(now, health, |flight| flight.sent_at == now);
            }
            requests.push((index, request));
        }
    }

    /// Restarts the stall timeouts at the node that alone held delivery `index`, which has ended. A node
    /// paces a large transfer, and a resend would only add to what it is waiting for.
    fn record_progress(&mut self, now: Duration, index: usize) {
        let [Holder { node, .. }] = self.deliveries[index].holders[..] else {
            return;
        };
        for other in &self.active {
            let holders = self.deliveries[*other].holders.iter_mut();
            for holder in holders.filter(|holder| holder.node == node) {
                holder.arrived_at = holder.arrived_at.max(now);
            }
        }
    }

    /// Gives the selected flights the time that all bytes in flight can take from `now`.
    fn postpone_flights(
        &mut self,
        now: Duration,
        health: &HealthTable,
        is_selected: impl Fn(&Flight) -> bool,
    ) {
        let duration =
            Duration::from_secs_f64(self.get_flight_size(now, health) as f64 / MIN_UPLOAD_RATE);
        let due_at = now
            + duration
                .max(2 * health.upload_delay)
                .min(MAX_ACKNOWLEDGEMENT_INTERVAL)
            + health.round_trip();
        for flight in self.flights.iter_mut().filter(|flight| is_selected(flight)) {
            flight.due_at = due_at;
            self.deliveries[flight.index].set_arrival_time(flight.node, due_at);
        }
    }

    /// Keeps a heartbeat stream open from each node to which an upload is in flight.
    fn update_heartbeats(&mut self, now: Duration, health: &mut HealthTable) {
        let mut requested_at = BTreeMap::new();
        for pending in self.requests.pending.values() {
            if let Pending::Heartbeats(node, time) = pending {
                requested_at.insert(*node, *time);
            }
        }
        let mut nodes = NodeSet::default();
        for flight in self.flights.iter().filter(|flight| now < flight.due_at) {
            nodes.insert(flight.node);
            health.set_upload_end(flight.node, flight.due_at);
            // The request for the next stream can queue behind a window of uploads.
            let is_due = match requested_at.get(&flight.node) {
                Some(time) => now >= *time + HEARTBEAT_DURATION * 2 / 3,
                None => flight.sent_at == now,
            };
            if is_due {
                requested_at.insert(flight.node, now);
                self.requests.send_request(
                    now,
                    flight.node,
                    Call::Heartbeats,
                    Pending::Heartbeats(flight.node, now),
                );
            }
        }
        for node in requested_at
            .into_keys()
            .filter(|node| !nodes.contains(*node))
        {
            health.stop_heartbeats(node);
        }
        self.requests.cancel_requests(
            |pending| matches!(pending, Pending::Heartbeats(node, _) if !nodes.contains(*node)),
        );
    }

    fn remove_flights(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        is_selected: impl Fn(&Flight) -> bool,
    ) -> Option<Flight> {
        let flights = self.flights.extract_if(.., |flight| is_selected(flight));
        flights
            .inspect(|flight| health.set_upload_end(flight.node, now))
            .last()
    }

    fn acknowledge_upload(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        index: usize,
        node: NodeId,
    ) {
        let Some(flight) = self.remove_flights(now, health, |flight| {
            (flight.index, flight.node) == (index, node)
        }) else {
            return;
        };
        let delivery = &mut self.deliveries[index];
        if delivery.record_acknowledgement(now, node) {
            self.ends_at = now.saturating_add(delivery.options.timeout);
        }
        self.acknowledged_size += flight.size;
        let elapsed = now
            .saturating_sub(flight.sent_at)
            .max(Duration::from_millis(1));
        let rate =
            (self.acknowledged_size - flight.acknowledged_size) as f64 / elapsed.as_secs_f64();
        let target = rate * (WINDOW_DURATION + 2 * health.round_trip()).as_secs_f64();
        // A traffic shaper lets a first burst pass at once, so the window at most doubles per flight.
        self.window = (target as usize)
            .min(self.window + flight.size)
            .clamp(MIN_WINDOW, MAX_WINDOW);
        health.upload_delay = elapsed
            .saturating_sub(health.get_reply_time(node))
            .min(Duration::from_secs_f64(flight.size as f64 / rate))
            .min(MAX_ACKNOWLEDGEMENT_INTERVAL / 2);
        self.postpone_flights(now, health, |flight| flight.node == node);
    }
}

impl Operation for Transfer {
    fn poll_commands(&mut self, now: Duration, health: &NodeHealth) -> Vec<Command> {
        let (health, mut requests) = (&mut *health.lock(), Vec::new());
        for flight in &self.flights {
            health.set_upload_end(flight.node, flight.due_at);
        }
        for index in self.active.clone() {
            if self.deliveries[index]
                .next_wakeup()
                .is_some_and(|time| time <= now)
            {
                self.poll_delivery(now, health, index, &mut requests);
            }
            if self.deliveries[index].next_wakeup().is_none() {
                self.active.retain(|other| *other != index);
                self.record_progress(now, index);
                let verdicts = self.late_verdicts.extract_if(.., |late| late.0 == index);
                self.new_verdicts.extend(verdicts);
                self.remove_flights(now, health, |flight| flight.index == index);
                self.requests.cancel_requests(|pending| {
                    matches!(pending, Pending::Request(owner, request) if *owner == index && request.call != Call::Status)
                });
            }
        }
        if now >= self.ends_at {
            self.queued.clear();
        }
        while let Some(index) = self.start_delivery(now, health) {
            self.poll_delivery(now, health, index, &mut requests);
        }

        // What shows that a node is live must leave before the uploads that would delay it.
        self.update_heartbeats(now, health);
        requests.sort_by_key(|(_, request)| request.call != Call::Status);
        for (index, request) in requests {
            let call = match request.call.clone() {
                Call::Submit { submission, wait } if health.profile == Profile::Carrier => {
                    Call::AcknowledgedSubmit { submission, wait }
                }
                call => call,
            };
            self.requests.send_request(
                now,
                request.node,
                call,
                Pending::Request(index, request.into()),
            );
        }
        let wakeups = self
            .active
            .iter()
            .map(|index| self.deliveries[*index].next_wakeup().unwrap_or(now));
        self.next_wakeup = wakeups.min();
        self.requests.take_commands()
    }

    fn handle_progress(&mut self, now: Duration, health: &NodeHealth, id: RequestId, _: usize) {
        if let Some(Pending::Request(index, request)) = self.requests.pending.get(&id)
            && matches!(request.call, Call::Submit { .. })
        {
            self.acknowledge_upload(now, &mut health.lock(), *index, request.node);
        }
    }

    fn handle_response(
        &mut self,
        now: Duration,
        health: &NodeHealth,
        id: RequestId,
        response: Response,
    ) {
        let (index, request) = match self.requests.pending.remove(&id) {
            Some(Pending::Request(index, request)) => (index, request),
            // If another stream is open, its next heartbeat renews the expectation.
            Some(Pending::Heartbeats(node, _)) => return health.lock().stop_heartbeats(node),
            None => return,
        };
        if request.call == Call::Status {
            // Every delivery relies on the probes of the others.
            for index in &self.active {
                let wakeup = &mut self.deliveries[*index].next_wakeup;
                *wakeup = wakeup.and(Some(now));
            }
            return;
        }
        if matches!(request.call, Call::Submit { .. }) {
            self.remove_flights(now, &mut health.lock(), |flight| {
                (flight.index, flight.node) == (index, request.node)
            });
        }
        let delivery = &mut self.deliveries[index];
        let is_unknown =
            |delivery: &Delivery, item_index: usize| delivery.items()[item_index].latency.is_none();
        let mut item_indices: Vec<_> = (0..delivery.items().len()).collect();
        item_indices.retain(|item_index| is_unknown(delivery, *item_index));
        delivery.handle_response(now, health, &request, response);
        item_indices.retain(|item_index| !is_unknown(delivery, *item_index));
        if !item_indices.is_empty() {
            // The node is working through the transfer, so the later submissions have not stalled.
            for later_index in self.active.iter().filter(|other| **other > index) {
                let holders = self.deliveries[*later_index].holders.iter_mut();
                for holder in holders.filter(|holder| holder.node == request.node) {
                    holder.arrived_at = holder.arrived_at.max(now);
                }
            }
        }
        for item_index in item_indices {
            match self.deliveries[index].items()[item_index].verdict.reason() {
                Some(Reason::Late) => self.late_verdicts.push((index, item_index)),
                _ => self.new_verdicts.push((index, item_index)),
            }
        }
    }

    fn next_wakeup(&self) -> Option<Duration> {
        self.next_wakeup
    }
}
