//! Delivers all of a carrier's submissions, in order, over one uplink.

use std::sync::Arc;
use std::time::Duration;

use tally_protocol::{
    CarrierIndex, Committee, NodeId, NodeSet, ShardIndex, Submission, VerifiedRound,
};

use super::context::{Context, FINAL_PERIOD, Pending, REPLY_MARGIN, SharedState};
use super::downlink::Downlink;
use super::items::ItemReport;
use super::rate_probe::RateProbe;
use super::replies::Finding;
use super::report::Report;
use super::submission::{Delivery, State};
use super::uplink::Uplink;
use crate::health::Ticket;
use crate::operation::RequestTable;
use crate::{Call, Command, NodeHealth, Operation, Profile, RequestId, Response};

/// The submissions, oldest first, that ask other nodes because a verdict is late, or that collect
/// refusals. A node fetches what it is asked for at once, which a bulk upload must not use to skip the queue.
const MAX_ASKING_COUNT: usize = 8;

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
    deliveries: Vec<Delivery>,
    uplink: Uplink,
    rate_probe: RateProbe,
    state: SharedState,
    timeout: Duration,
    /// When a submission last reached a node, or the transfer waited for an earlier one.
    progress_at: Duration,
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
        Self {
            deliveries: Vec::from_iter(submissions.into_iter().enumerate().map(Delivery::new)),
            uplink: Uplink::default(),
            rate_probe: RateProbe::default(),
            state: SharedState {
                committee: committee.clone(),
                shard: None,
                round: None,
                carrier_index: None,
                requests: RequestTable::new(),
                downlink: Downlink::default(),
                target: (options.first_node).filter(|node| committee.nodes().contains(*node)),
                proven_delay: Duration::ZERO,
                is_closing: false,
                is_extended: false,
                lagging_nodes: NodeSet::default(),
                is_uplink_free: false,
                created_at: now,
                deadline: options.deadline,
                clock_offset_ms: options.clock_offset_ms,
                next_wakeup: Some(now),
            },
            timeout: options.timeout,
            progress_at: now,
            ticket: None,
        }
    }

    /// Lets the transfer check for itself a bid that its entry node refuses as invalid or as a
    /// duplicate. Otherwise it uploads such a bid until a weak quorum has refused it. It includes
    /// [`Self::set_shard`].
    pub fn set_round(&mut self, round: &Arc<VerifiedRound>) {
        self.set_shard(round);
        self.state.round = Some(Arc::clone(round));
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
        self.state.carrier_index = Some(index);
    }

    /// Notes that an earlier transfer has sent some of these items, to nodes that are not known. Only
    /// what a node lacks is then uploaded, and all nodes are asked before an item is reported as `late`.
    pub fn mark_resent(&mut self) {
        for delivery in &mut self.deliveries {
            delivery.state = State::Unlocated;
            (delivery.nodes.entries).extend(self.state.committee.nodes().iter());
        }
    }

    /// Returns what is known so far about the items of the submission with this `index`.
    pub fn get_items(&self, index: usize) -> &[ItemReport] {
        self.deliveries[index].tracker.items()
    }

    /// Returns the items that got their final verdict since the last call, each with the index of its
    /// submission and its index in that.
    pub fn take_verdicts(&mut self) -> impl Iterator<Item = (usize, usize, &ItemReport)> {
        (self.deliveries.iter_mut().enumerate()).flat_map(|(index, delivery)| {
            let items = (delivery.tracker).take_verdicts(delivery.state == State::Finished);
            items.map(move |(item_index, item)| (index, item_index, item))
        })
    }

    /// Ends the transfer, and returns one report per submission.
    pub fn into_reports(self) -> Vec<Report> {
        let create_report = |delivery: Delivery| Report {
            items: delivery.tracker.into_items(),
            uploads: delivery.uploads,
            last_error: delivery.last_error,
        };
        Vec::from_iter(self.deliveries.into_iter().map(create_report))
    }
}

/// Lets each of the `deliveries` send the queries that are due, the oldest first.
fn send_queries(context: &mut Context, uplink: &Uplink, deliveries: &mut [Delivery]) {
    // A question can lead to a copy, which would delay the submissions that no node has yet.
    let is_uplink_free = !uplink.is_pipelining()
        && (deliveries.iter()).all(|delivery| delivery.state != State::Queued);
    context.state.is_uplink_free = is_uplink_free;
    let (mut rank, mut unlocated_count) = (0, 0);
    for index in 0..deliveries.len() {
        let is_uploaded = !deliveries[index].uploads.is_empty() || context.state.is_closing;
        let may_ask = rank == 0
            || is_uplink_free && (context.is_final() || rank < MAX_ASKING_COUNT && is_uploaded);
        if let State::Following(leader) = deliveries[index].state
            && let Ok([delivery, leader]) = deliveries.get_disjoint_mut([index, leader])
        {
            delivery.follow_leader(context, leader, may_ask);
        }
        let (delivery, is_closing) = (&mut deliveries[index], context.state.is_closing);
        let position = if is_closing { rank } else { unlocated_count };
        match delivery.state {
            State::Unlocated if position >= MAX_ASKING_COUNT && delivery.attempts.is_empty() => {}
            State::Uploading => {
                delivery.send_requests(context, uplink.get_oldest_leader() == Some(index))
            }
            _ => delivery.send_requests(context, may_ask),
        }
        unlocated_count += usize::from(delivery.state == State::Unlocated);
        rank += usize::from(matches!(
            delivery.state,
            State::Unlocated | State::Searching
        ));
    }
}

/// Keeps a heartbeat stream from each node that owes one of the `deliveries` the answer to an upload.
fn update_heartbeats(context: &mut Context, deliveries: &[Delivery]) {
    let attempts = deliveries.iter().flat_map(|delivery| &delivery.attempts);
    let mut nodes = NodeSet::default();
    for attempt in attempts.filter(|attempt| attempt.is_upload()) {
        nodes.insert(attempt.node);
        // A stream that has failed is not requested again until the node is heard.
        if !attempt.is_stalled(context) && context.health.is_connected(context.now, attempt.node) {
            context.request_heartbeats(attempt.node);
        }
    }
    (context.state.requests).cancel_requests(
        |pending| matches!(pending, Pending::Heartbeats(node, _) if !nodes.contains(*node)),
    );
}

impl Operation for Transfer {
    fn poll_commands(&mut self, now: Duration, health: &NodeHealth) -> Vec<Command> {
        let (health, state) = (&mut *health.lock(), &mut self.state);
        let (uplink, deliveries) = (&mut self.uplink, &mut self.deliveries[..]);
        // The deadline of a watch follows extensions and the committee's clocks.
        if let Some(((round, kind, time), first)) = health.deadline.zip(deliveries.first())
            && (round, kind)
                == (
                    first.submission.header().round,
                    first.submission.header().kind,
                )
        {
            state.deadline = Some(time);
        }
        state.next_wakeup = Some(Duration::MAX);
        let context = &mut Context { now, health, state };
        context
            .poll_time((context.state.deadline.unwrap_or_default()).saturating_sub(FINAL_PERIOD));
        // Until the deadline, it waits while earlier transfers of the carrier fill the uplink.
        let ticket =
            *(self.ticket).get_or_insert_with(|| context.health.upload_queue.create_ticket());
        let is_yielding = !context.has_expired()
            && (context.health.upload_queue).is_full(now, ticket, context.is_final())
            && (deliveries.iter()).any(|delivery| delivery.state == State::Queued);
        if is_yielding {
            self.progress_at = now;
            context.poll_time(now + REPLY_MARGIN);
        }
        if context.poll_time(self.progress_at.saturating_add(self.timeout)) {
            (deliveries.iter_mut())
                .for_each(|delivery| delivery.set_final_state(context, State::Finished));
        }
        if let Some(path) = uplink.find_slow_path(context, deliveries)
            && let Some(node) = self.rate_probe.find_faster_node(context, path)
        {
            context.health.penalize_node(now, path.node);
            context.health.prefer_node(node);
            context.state.target = Some(node);
            uplink.end_flights(context, deliveries, Some(path.node), true);
        }
        // Uploads go first, so that questions do not take the budget from them.
        let mut has_sent_queries = false;
        loop {
            uplink.end_flights(context, deliveries, None, false);
            (deliveries.iter_mut()).for_each(|delivery| delivery.update_state(context));
            if !is_yielding && uplink.start_upload(context, deliveries).is_some() {
                has_sent_queries = false;
            } else if std::mem::replace(&mut has_sent_queries, true) {
                break;
            } else {
                send_queries(context, uplink, deliveries);
            }
        }
        update_heartbeats(context, deliveries);
        let is_finished = (deliveries.iter()).all(|delivery| delivery.state == State::Finished);
        let needs_uplink = context.health.profile == Profile::Carrier
            && (is_yielding || uplink.get_oldest_leader().is_some());
        let size = usize::from(needs_uplink) * uplink.get_remaining_size(deliveries);
        (context.health.upload_queue).update_lease(now, ticket, size);
        self.state.next_wakeup.take_if(|_| is_finished);
        // On the wire, short requests go ahead of the uploads.
        let mut commands = self.state.requests.take_commands();
        commands.sort_by_key(|command| match command {
            Command::Send(_, request) => matches!(request.call, Call::Submit { .. }),
            Command::Cancel(_) => true,
        });
        commands
    }

    fn handle_progress(&mut self, now: Duration, health: &NodeHealth, id: RequestId, size: usize) {
        let (health, state) = (&mut *health.lock(), &mut self.state);
        let context = &mut Context { now, health, state };
        match context.state.requests.pending.get(&id) {
            Some(&Pending::Delivery(index)) => {
                let was_acknowledged = self.deliveries[index].was_acknowledged();
                self.deliveries[index].handle_progress(context, id, size);
                (self.uplink).handle_acknowledgement(context, &mut self.deliveries, id);
                if self.deliveries[index].was_acknowledged() != was_acknowledged {
                    self.progress_at = now;
                }
            }
            Some(Pending::RateProbe) => self
                .rate_probe
                .handle_progress(context, &self.deliveries[0].submission),
            Some(&Pending::Heartbeats(node, _)) => self.uplink.handle_heartbeat(context, node),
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
        let (deliveries, state) = (&mut self.deliveries[..], &mut self.state);
        // A stream that has ended stays pending, so that a node cannot make the client spin on it.
        let Some(&Pending::Delivery(index)) = state.requests.pending.get(&id) else {
            return;
        };
        state.requests.pending.remove(&id);
        if let Response::Answers(answers) = &mut response {
            // An invalid certificate ends the checks.
            _ = answers.arrivals.drain(..).all(|certificate| {
                (deliveries.iter_mut())
                    .find(|delivery| delivery.submission.id() == certificate.arrival.submission)
                    .is_none_or(|delivery| delivery.add_arrival(state, certificate))
            });
        }
        let delivery = &mut deliveries[index];
        let (old_state, open_count) = (delivery.state, delivery.tracker.count_unknown());
        let Some((attempt, reply)) = delivery.verify_response(now, state, id, response) else {
            return;
        };
        let health = &mut *health.lock();
        if delivery.tracker.count_unknown() < open_count {
            state.downlink.handle_verdict(now, health.upload_delay);
            self.progress_at = now;
        }
        let context = &mut Context { now, health, state };
        let finding = delivery.handle_reply(context, attempt, reply);
        // An earlier transfer went in order, so it is unlikely to have sent those after a missing one.
        // Those that were missing while no node admitted them are uploaded too.
        if delivery.nodes.target.is_some() {
            for (other_index, other) in deliveries.iter_mut().enumerate() {
                let is_missing = match other.state {
                    State::Unlocated => {
                        (old_state == State::Unlocated || other.uploads.is_empty())
                            && other_index > index
                            && other.attempts.is_empty()
                    }
                    State::Searching => other.uploads.is_empty() && other.nodes.holder.is_none(),
                    _ => false,
                };
                if is_missing {
                    other.state = State::Queued;
                }
            }
        }
        let Some(Finding::Unfit(node) | Finding::Dropped(node)) = finding else {
            return;
        };
        (self.uplink).end_flights(context, deliveries, Some(node), false);
        context.state.target.take_if(|target| *target == node);
        for (other_index, delivery) in deliveries.iter_mut().enumerate() {
            (delivery.nodes.target).take_if(|target| *target == node && other_index != index);
            if matches!(finding, Some(Finding::Dropped(_))) {
                delivery.leave_node(context, node);
            }
        }
    }

    fn next_wakeup(&self) -> Option<Duration> {
        self.state.next_wakeup
    }
}
