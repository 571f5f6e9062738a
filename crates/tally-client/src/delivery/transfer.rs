//! Delivers all of a carrier's submissions, in order, over one uplink.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{
    ArrivalCertificate, CarrierIndex, Committee, NodeId, NodeSet, Reason, ShardIndex, Submission,
    VerifiedRound,
};

use super::attempt::Attempt;
use super::context::{Context, FINAL_PERIOD, Pending, SharedState};
use super::downlink::{Downlink, MAX_UNPROVEN_TIME};
use super::items::ItemReport;
use super::pipeline::Pipeline;
use super::rate_probe::RateProbe;
use super::report::Report;
use super::submission::Delivery;
use super::uplink::Uplink;
use crate::health::{HealthTable, Ticket};
use crate::operation::RequestTable;
use crate::{Command, NodeHealth, Operation, Profile, RequestId, Response};

/// The submissions, oldest first, that ask other nodes because a verdict is late, or that collect
/// refusals. A node fetches what it is asked for at once, which a bulk upload must not use to skip the queue.
const MAX_ASKING_COUNT: usize = 8;
/// How often a transfer checks whether the earlier ones still need the uplink.
const YIELD_INTERVAL: Duration = Duration::from_millis(50);

/// The parameters of a [`Transfer`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeliveryOptions {
    /// How long to try before reporting the remaining items as unknown.
    pub timeout: Duration,
    /// When nodes stop admitting these items, on the caller's monotonic clock. It only shortens
    /// timeouts, and the deadline that a [`Watch`](crate::Watch) of the same client knows replaces it.
    pub deadline: Option<Duration>,
    /// The Unix time in milliseconds minus the caller's monotonic time. Without it, or a `Watch`, the
    /// transfer cannot tell whether a proof of overload is current, and ignores it.
    pub clock_offset_ms: Option<i64>,
    /// The node to try first, instead of the client's preferred one.
    pub first_node: Option<NodeId>,
}

impl Default for DeliveryOptions {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(120),
            deadline: None,
            clock_offset_ms: None,
            first_node: None,
        }
    }
}

/// Gets a verdict on every item of several submissions of one carrier, round and kind.
#[derive(Debug)]
pub struct Transfer {
    options: DeliveryOptions,
    deliveries: Vec<Delivery>,
    queued: VecDeque<usize>,
    active: Vec<usize>,
    /// The pipelined requests in flight. Their preceding deliveries are neither queued nor active.
    pipelines: Vec<Pipeline>,
    /// The acknowledged ones whose preceding deliveries still wait, each with the time of its acknowledgement.
    admitted_pipelines: Vec<(Pipeline, Duration)>,
    /// Whether one has failed at a node that is still connected. No further one is started then.
    has_pipeline_failed: bool,
    rate_probe: RateProbe,
    state: SharedState,
    /// The indices of the submission and the item of each verdict that the caller has not taken.
    new_verdicts: Vec<(usize, usize)>,
    /// The same for `late`, whose reason an entry node can correct until the delivery ends.
    late_verdicts: Vec<(usize, usize)>,
    ends_at: Duration,
    /// Its position among the transfers of a [`Profile::Carrier`].
    ticket: Option<Ticket>,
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
        let create_delivery = |(index, submission)| {
            let mut delivery = Delivery::new(index, submission);
            delivery.target = (options.first_node).filter(|node| committee.nodes().contains(*node));
            delivery
        };
        Self {
            options,
            queued: (0..submissions.len()).collect(),
            deliveries: submissions
                .into_iter()
                .enumerate()
                .map(create_delivery)
                .collect(),
            active: Vec::new(),
            pipelines: Vec::new(),
            admitted_pipelines: Vec::new(),
            has_pipeline_failed: false,
            rate_probe: RateProbe::default(),
            state: SharedState {
                committee: committee.clone(),
                shard: None,
                requests: RequestTable::new(),
                uplink: Uplink::new(),
                downlink: Downlink::default(),
                measurement: None,
                proven_delay: Duration::ZERO,
                is_closing: false,
                has_urgent_upload: false,
                suspected_nodes: NodeSet::default(),
                created_at: now,
                deadline: options.deadline,
                clock_offset_ms: options.clock_offset_ms,
                next_wakeup: Some(now),
            },
            new_verdicts: Vec::new(),
            late_verdicts: Vec::new(),
            ends_at: now.saturating_add(options.timeout),
            ticket: None,
        }
    }

    /// Lets the transfer check for itself a bid that its entry node refuses as invalid or as a
    /// duplicate. Otherwise it uploads such a bid until a weak quorum has refused it. It includes
    /// [`Self::set_shard`].
    pub fn set_round(&mut self, round: &Arc<VerifiedRound>) {
        self.set_shard(round);
        for delivery in &mut self.deliveries {
            let is_matching = round.id() == delivery.submission.header().round;
            delivery.tracker.round = is_matching.then(|| Arc::clone(round));
        }
    }

    /// Makes the transfer check answers against the committee of the carrier's shard. Without this
    /// call, no answer in a `round` with several shards is valid.
    pub fn set_shard(&mut self, round: &VerifiedRound) {
        let header = (self.deliveries.first()).map(|first| first.submission.header());
        self.state.shard = (header.filter(|header| header.round == round.id()))
            .and_then(|header| crate::find_shard(round, &header.carrier))
            .map(|shard| (shard, round.get_shard_committee(shard).clone()));
    }

    /// The shard to which a driver sends the requests, in a round with several.
    pub fn shard(&self) -> Option<ShardIndex> {
        self.state.shard.as_ref().map(|(shard, _)| *shard)
    }

    /// Lets the transfer check a refused duplicate without a round that has the roster. `index` is the
    /// carrier's, from a verified roster entry.
    pub fn set_carrier_index(&mut self, index: CarrierIndex) {
        for delivery in &mut self.deliveries {
            delivery.tracker.carrier_index = Some(index);
        }
    }

    /// Notes that an earlier transfer has sent some of these items, to nodes that are not known. Only
    /// what a node lacks is then uploaded, and all nodes are asked before an item is reported as `late`.
    pub fn mark_resent(&mut self) {
        for delivery in &mut self.deliveries {
            delivery.mark_resent(self.state.committee.nodes());
        }
    }

    /// Returns what is known so far about the items of the submission with this `index`.
    pub fn get_items(&self, index: usize) -> &[ItemReport] {
        self.deliveries[index].tracker.items()
    }

    /// Returns the items that got their final verdict since the last call, each with the index of its
    /// submission and its index in that.
    pub fn take_verdicts(&mut self) -> impl Iterator<Item = (usize, usize, &ItemReport)> {
        let deliveries = &self.deliveries;
        let add_report = move |(index, item_index): (usize, usize)| {
            (
                index,
                item_index,
                &deliveries[index].tracker.items()[item_index],
            )
        };
        self.new_verdicts.drain(..).map(add_report)
    }

    /// Ends the transfer, and returns one report per submission.
    pub fn into_reports(self) -> Vec<Report> {
        Vec::from_iter(self.deliveries.into_iter().map(Delivery::into_report))
    }

    /// Takes the deadline of a watch, which follows extensions and the committee's clocks.
    fn update_deadline(&mut self, health: &HealthTable) {
        let header = self
            .deliveries
            .first()
            .map(|first| first.submission.header());
        if let Some(((round, kind, time), header)) = health.deadline.zip(header)
            && (round, kind) == (header.round, header.kind)
        {
            self.state.deadline = Some(time);
        }
    }

    /// Returns the indices of the deliveries that wait for the window, in order.
    fn list_unsent(&self) -> Vec<usize> {
        let indices = self.active.iter().chain(&self.queued).copied();
        Vec::from_iter(indices.filter(|index| self.deliveries[*index].is_unsent()))
    }

    fn update_queued_size(&mut self) {
        let sizes = (self.list_unsent().into_iter())
            .map(|index| self.deliveries[index].submission.bytes().len());
        self.state.uplink.queued_size = sizes.sum();
    }

    /// Closes the window while an earlier transfer of the carrier needs the uplink, until the deadline.
    fn yield_uplink(&mut self, now: Duration, health: &mut HealthTable) {
        if health.profile == Profile::Carrier {
            let (queue, state) = (&mut health.upload_queue, &mut self.state);
            let ticket = *self.ticket.get_or_insert_with(|| queue.create_ticket());
            state.uplink.is_yielding = state.uplink.queued_size > 0
                && state.deadline.is_none_or(|deadline| now < deadline)
                && queue.has_earlier_lease(now, ticket);
            if state.uplink.is_yielding {
                state.next_wakeup = Some(now + YIELD_INTERVAL);
                self.ends_at = now.saturating_add(self.options.timeout);
            }
        }
    }

    /// Leaves a slow entry node, cancels useless pipelines, and resumes the
    /// deliveries that an acknowledged one has carried.
    fn check_nodes(&mut self, now: Duration, health: &mut HealthTable) {
        let state = &mut self.state;
        let context = &mut Context { now, health, state };
        if let Some((slow_node, node)) = self.rate_probe.find_faster_node(context) {
            context.health.penalize_node(now, slow_node);
            context.health.prefer_node(node);
            for delivery in &mut self.deliveries {
                delivery.move_upload(context, slow_node, node);
            }
        }
        for pipeline in &self.pipelines {
            pipeline.cancel_if_useless(context, &mut self.deliveries);
        }
        self.admitted_pipelines.retain(|(pipeline, admitted_at)| {
            let is_waiting = context.health.get_record(pipeline.node).is_direct
                && self.deliveries[pipeline.last_index].is_waiting_at(context, pipeline.node);
            for index in pipeline.preceding_indices.iter().filter(|_| !is_waiting) {
                self.deliveries[*index].request_answers(context, pipeline.node, now - *admitted_at);
                self.active.push(*index);
            }
            is_waiting
        });
    }

    /// Moves the uploads behind delivery `index` from `silent_node` to `target`, which has said that it
    /// lacks that one. None of them needs a query of its own.
    fn leave_silent_node(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        index: usize,
        (silent_node, target): (NodeId, NodeId),
    ) {
        let state = &mut self.state;
        let context = &mut Context { now, health, state };
        self.pipelines.retain(|pipeline| {
            if let ([preceding_index], true) = (
                &pipeline.preceding_indices[..],
                pipeline.last_index == index,
            ) {
                self.deliveries[*preceding_index].target = Some(target);
            }
            if pipeline.last_index <= index || !pipeline.is_unread_at(context, silent_node) {
                return true;
            }
            self.active.retain(|other| *other != pipeline.last_index);
            for other in pipeline
                .preceding_indices
                .iter()
                .chain([&pipeline.last_index])
            {
                self.deliveries[*other].reset_upload(context);
                self.queued.push_back(*other);
            }
            false
        });
        self.queued.make_contiguous().sort_unstable();
        for delivery in &mut self.deliveries[index + 1..] {
            delivery.redirect_upload(silent_node, target);
        }
    }

    /// Gives each of the `certificates` to its delivery, up to the first that is invalid.
    fn add_arrivals(&mut self, certificates: Vec<ArrivalCertificate>) {
        for certificate in certificates {
            let delivery = (self.deliveries.iter_mut())
                .find(|delivery| delivery.submission.id() == certificate.arrival.submission);
            if delivery.is_some_and(|delivery| !delivery.add_arrival(&self.state, certificate)) {
                return;
            }
        }
    }

    fn requeue_failed_pipelines(&mut self, now: Duration, health: &HealthTable) {
        self.pipelines.retain(|pipeline| {
            let is_in_flight = self.state.uplink.has_flight(pipeline.id);
            if !is_in_flight {
                let last = &mut self.deliveries[pipeline.last_index];
                // A node that has stopped says nothing about the path to the next one.
                self.has_pipeline_failed |= health.is_connected(now, pipeline.node);
                last.waits_for_window = !last.attempts.iter().any(Attempt::is_upload);
                self.queued.extend(&pipeline.preceding_indices);
                self.queued.make_contiguous().sort_unstable();
            }
            is_in_flight
        });
    }

    /// Pipelines the unsent deliveries, unless the window keeps the uplink to a proxy full. One that buffers
    /// requests would then lose all of a request that the deadline cuts off. A long upload needs an earlier
    /// submission by which its node `is_tested` meanwhile.
    fn start_pipelines(&mut self, now: Duration, health: &mut HealthTable, is_tested: bool) {
        let uplink = &self.state.uplink;
        if self.has_pipeline_failed || !uplink.is_direct(health) && uplink.is_saturated(now) {
            return;
        }
        let (indices, state) = (self.list_unsent(), &mut self.state);
        let context = &mut Context { now, health, state };
        let (deliveries, request_count) = (&mut self.deliveries, self.pipelines.len());
        let pipelines = match is_tested {
            true => Pipeline::start_uploads(context, deliveries, &indices, request_count),
            false => Vec::from_iter(Pipeline::start_whole_upload(context, deliveries, indices)),
        };
        for pipeline in pipelines {
            let is_outside = |index: &usize| {
                *index != pipeline.last_index && !pipeline.preceding_indices.contains(index)
            };
            self.queued.retain(is_outside);
            self.active.retain(is_outside);
            self.active.push(pipeline.last_index);
            self.pipelines.push(pipeline);
        }
    }
}

impl Operation for Transfer {
    fn poll_commands(&mut self, now: Duration, health: &NodeHealth) -> Vec<Command> {
        let health = &mut *health.lock();
        self.update_deadline(health);
        self.state.next_wakeup = Some(Duration::MAX);
        self.state.suspected_nodes = NodeSet::default();
        self.update_queued_size();
        self.yield_uplink(now, health);
        self.check_nodes(now, health);
        self.requeue_failed_pipelines(now, health);
        self.state.has_urgent_upload = (self.active.iter().chain(&self.queued))
            .any(|index| self.deliveries[*index].is_urgent());
        let state = &mut self.state;
        let context = &mut Context { now, health, state };
        let has_timed_out = context.poll_deadline(self.ends_at);
        if has_timed_out {
            self.queued.clear();
        }
        let is_final = (context.state.deadline).is_some_and(|deadline| {
            context.poll_deadline(deadline.saturating_sub(FINAL_PERIOD)) && now < deadline
        });
        // A delivery that only waits for the reason of a late item takes no other's turn.
        let (mut position, mut rank) = (0, 0);
        loop {
            if position == self.active.len() && !has_timed_out {
                self.requeue_failed_pipelines(now, health);
                if is_final && !self.state.is_closing && !self.state.uplink.is_yielding {
                    self.start_pipelines(now, health, rank > 0);
                }
            }
            let state = &mut self.state;
            let context = &mut Context { now, health, state };
            // A delivery without a request waits for the budget, and later ones must not overtake it.
            let has_room = || match context.state.is_closing {
                true => rank < MAX_ASKING_COUNT,
                false => {
                    let last = self.active.last().map(|index| &self.deliveries[*index]);
                    let resuming =
                        (self.active.iter()).filter(|index| self.deliveries[**index].is_resuming);
                    context.state.uplink.has_room_after(0)
                        && (self.pipelines.is_empty() || self.has_pipeline_failed || !is_final)
                        && resuming.count() < MAX_ASKING_COUNT
                        && last.is_none_or(|last| last.has_started)
                }
            };
            if position == self.active.len() && has_room() {
                self.active.extend(self.queued.pop_front());
            }
            let Some(&index) = self.active.get(position) else {
                break;
            };
            // A question can lead to a copy, which would delay the submissions that no node has yet.
            let may_ask = rank == 0
                || self.queued.is_empty()
                    && self.pipelines.is_empty()
                    && (is_final || rank < MAX_ASKING_COUNT);
            let delivery = &mut self.deliveries[index];
            // The receipts of an earlier transfer are fetched one submission at a time.
            let may_ask =
                may_ask && (rank == 0 || is_final || !delivery.was_delivered_earlier(context));
            if !has_timed_out && delivery.send_requests(context, may_ask) {
                if let Some(node) = delivery.find_suspected_node(context) {
                    context.state.suspected_nodes.insert(node);
                }
                position += 1;
                rank += usize::from(!delivery.tracker.is_complete());
            } else {
                delivery.cancel_attempts(context, |_| true);
                self.active.remove(position);
                let verdicts = self.late_verdicts.extract_if(.., |late| late.0 == index);
                self.new_verdicts.extend(verdicts);
            }
        }

        let state = &mut self.state;
        let context = &mut Context { now, health, state };
        let attempts = (self.active.iter()).flat_map(|index| &self.deliveries[*index].attempts);
        let (mut uploading, mut moving) = (NodeSet::default(), NodeSet::default());
        for attempt in attempts.filter(|attempt| attempt.is_upload()) {
            uploading.insert(attempt.node);
            // A stream that has failed is not requested again until the node is heard.
            if !attempt.is_stalled(context) && context.health.is_connected(now, attempt.node) {
                moving.insert(attempt.node);
            }
        }
        moving
            .iter()
            .for_each(|node| context.request_heartbeats(node));
        self.state.requests.cancel_requests(
            |pending| matches!(pending, Pending::Heartbeats(node, _) if !uploading.contains(*node)),
        );
        let is_finished =
            self.active.is_empty() && (has_timed_out || !self.state.uplink.is_yielding);
        if let Some(ticket) = self.ticket {
            self.update_queued_size();
            let needs_uplink = !is_finished && self.state.uplink.is_needed();
            health.upload_queue.update_lease(now, ticket, needs_uplink);
        }
        self.state.next_wakeup.take_if(|_| is_finished);
        self.state.requests.take_commands()
    }

    fn handle_progress(&mut self, now: Duration, health: &NodeHealth, id: RequestId, size: usize) {
        let (health, state) = (&mut *health.lock(), &mut self.state);
        match state.requests.pending.get(&id) {
            Some(&Pending::Delivery(index)) => {
                let context = &mut Context { now, health, state };
                let max_wait = context.limit_wait(MAX_UNPROVEN_TIME);
                (context.state.downlink).handle_progress(now, id, size, max_wait);
                if self.deliveries[index].handle_acknowledgement(context, id) {
                    self.ends_at = now.saturating_add(self.options.timeout);
                }
                for pipeline in self.pipelines.extract_if(.., |pipeline| pipeline.id == id) {
                    for index in &pipeline.preceding_indices {
                        self.deliveries[*index].record_admission(context, pipeline.node);
                    }
                    self.admitted_pipelines.push((pipeline, now));
                }
            }
            Some(Pending::RateProbe) => {
                let submission = &self.deliveries[0].submission;
                (self.rate_probe).handle_progress(&mut Context { now, health, state }, submission)
            }
            Some(&Pending::Heartbeats(node, sent_at)) => {
                if let Some((_, count)) = state.measurement.take_if(|(other, _)| *other == id) {
                    state
                        .uplink
                        .set_reply_time(now.saturating_sub(sent_at) / count);
                }
                state.uplink.handle_heartbeat(now, health, node)
            }
            None => {}
        }
    }

    fn handle_response(
        &mut self,
        now: Duration,
        health: &NodeHealth,
        id: RequestId,
        mut response: Response,
    ) {
        // A stream that has ended stays pending, so that a node cannot make the client spin on it.
        let Some(&Pending::Delivery(index)) = self.state.requests.pending.get(&id) else {
            return;
        };
        self.state.requests.pending.remove(&id);
        if let Response::Answers(answers) = &mut response {
            self.add_arrivals(std::mem::take(&mut answers.arrivals));
        }
        let (delivery, state) = (&mut self.deliveries[index], &mut self.state);
        let items = delivery.tracker.items().iter().enumerate();
        let unknown =
            Vec::from_iter(items.filter_map(|(i, item)| item.latency.is_none().then_some(i)));
        let body_time = state.downlink.end_body(now, id);
        let (was_resuming, had_target) = (delivery.is_resuming, delivery.target.is_some());
        let Some((attempt, reply)) = delivery.verify_response(now, state, id, response) else {
            return;
        };
        let health = &mut *health.lock();
        delivery.handle_reply(&mut Context { now, health, state }, attempt, reply);
        if delivery.tracker.get_unknown_ids().len() < unknown.len() {
            (state.downlink).handle_verdict(now, body_time, health.upload_delay);
        }
        for item_index in unknown {
            let item = &delivery.tracker.items()[item_index];
            match item.verdict.reason() {
                _ if item.latency.is_none() => {}
                Some(Reason::Late) => self.late_verdicts.push((index, item_index)),
                _ => self.new_verdicts.push((index, item_index)),
            }
        }
        let Some(target) = delivery.target else {
            return;
        };
        if let Some(silent_node) = attempt.entry_node.filter(|_| !had_target) {
            self.leave_silent_node(now, health, index, (silent_node, target));
        }
        // The earlier transfer went in order, so it is unlikely to have sent those after a missing one.
        if was_resuming {
            (self.deliveries[index..].iter_mut()).for_each(Delivery::skip_resume_query);
        }
    }

    fn next_wakeup(&self) -> Option<Duration> {
        self.state.next_wakeup
    }
}
