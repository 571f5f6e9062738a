//! The failover state machine of one submission.
//!
//! A *holder* is a node that may have admitted the submission: it got an upload and has not failed
//! or declined since. This module tracks the holders and the verdicts; `rules` chooses the requests.

mod items;
mod late;
mod own_check;
mod rules;
mod transfer;

use std::sync::Arc;
use std::time::Duration;

use tally_protocol::api::ErrorCode;
use tally_protocol::{Committee, NodeId, NodeSet, Submission, VerifiedRound};

pub use self::items::ItemReport;
use self::items::{ItemTracker, Refused};
use self::late::LateCheck;
use self::rules::DEADLINE_MARGIN;
pub use self::transfer::Transfer;
use crate::health::{HealthTable, PROBE_INTERVAL};
use crate::{Call, NodeHealth, Request, Response};

/// Which uploads a delivery may start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum UploadPolicy {
    /// None, because the nodes no longer admit the items. Queries get their refusals.
    Never,
    /// Only if no working node has the submission, because the uplink is full.
    Necessary,
    /// Also in case a working node has lost or dropped it.
    Speculative,
}

#[derive(Clone, Copy, Debug)]
struct Holder {
    node: NodeId,
    sent_at: Duration,
    /// When the upload was acknowledged, or else is due to have arrived.
    arrived_at: Duration,
}

/// One upload of a submission. Its times count from the creation of the [`Delivery`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Upload {
    /// The node.
    pub node: NodeId,
    /// When the request was started.
    pub sent_after: Duration,
    /// When the node confirmed that it has every byte, if it was asked to and did.
    pub acknowledged_after: Option<Duration>,
    /// When the node's answers or error arrived, unless the request failed or was cancelled.
    pub answered_after: Option<Duration>,
}

/// The parameters of a [`Delivery`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DeliveryOptions {
    /// How long to try before reporting the remaining items as unknown.
    pub timeout: Duration,
    /// When nodes stop admitting these items, on the caller's monotonic clock. It is only used
    /// until the nodes' statuses give the deadline on their own clocks.
    pub deadline: Option<Duration>,
    /// The node to try first, instead of the client's preferred one.
    pub first_node: Option<NodeId>,
}

impl Default for DeliveryOptions {
    fn default() -> Self {
        Self {
            timeout: Duration::from_secs(120),
            deadline: None,
            first_node: None,
        }
    }
}

/// How a [`Delivery`] ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// One entry per item, in the order of the submission.
    pub items: Vec<ItemReport>,
    /// The uploads of the submission, in order.
    pub uploads: Vec<Upload>,
    /// The last error that a node or its connection gave, as a hint about unknown items.
    pub last_error: Option<String>,
}

/// Gets a verdict on every item of one submission, without I/O.
///
/// Times are on any monotonic clock that all deliveries of one [`NodeHealth`] share. The driver:
/// 1. calls [`Self::poll_requests`] at the start, after each response and at [`Self::next_wakeup`],
///    and sends all requests concurrently;
/// 2. passes each response to [`NodeHealth::handle_response`] and then to [`Self::handle_response`];
/// 3. when `next_wakeup` is `None`, cancels pending requests other than [`Call::Status`], and calls
///    [`Self::into_report`].
#[derive(Debug)]
pub struct Delivery {
    committee: Committee,
    submission: Submission,
    options: DeliveryOptions,
    created_at: Duration,
    /// When it left the queue of its [`Transfer`], and when it gives up.
    started_at: Duration,
    ends_at: Duration,
    tracker: ItemTracker,
    late_check: LateCheck,
    holders: Vec<Holder>,
    /// The nodes with a pending upload, and those with a pending outcome query. A query can wait
    /// for seconds, so it does not keep a node from getting an upload.
    uploading: NodeSet,
    querying: NodeSet,
    /// The nodes that failed, declined or lied since every node was last tried.
    failed: NodeSet,
    /// The nodes that answered with a final error.
    rejecting: NodeSet,
    /// Whether a node has said that the deadline has passed.
    is_closing: bool,
    /// The nodes whose refusal is of the whole submission.
    refusing_submission: NodeSet,
    /// The nodes asked for outcomes since `next_poll_at` last passed.
    polled: NodeSet,
    /// The nodes that have answered a query without the last verdict.
    queried: NodeSet,
    /// The number of uploads that failed, and of those that a working node declined.
    failure_count: u32,
    decline_count: u32,
    /// The declines that were about the carrier, not about a node.
    quota_decline_count: u32,
    stall_count: u32,
    next_upload_at: Duration,
    next_poll_at: Duration,
    is_deadline_hedged: bool,
    /// Whether it is part of a transfer so large that nodes let others overtake it.
    is_paced: bool,
    next_wakeup: Option<Duration>,
    uploads: Vec<Upload>,
    last_error: Option<String>,
}

impl Delivery {
    /// Starts to deliver `submission`.
    pub fn new(
        committee: &Committee,
        submission: Submission,
        now: Duration,
        options: DeliveryOptions,
    ) -> Self {
        Self {
            committee: committee.clone(),
            tracker: ItemTracker::new(&submission),
            submission,
            options,
            created_at: now,
            started_at: now,
            ends_at: now.saturating_add(options.timeout),
            late_check: LateCheck::default(),
            holders: Vec::new(),
            uploading: NodeSet::default(),
            querying: NodeSet::default(),
            failed: NodeSet::default(),
            rejecting: NodeSet::default(),
            is_closing: false,
            refusing_submission: NodeSet::default(),
            polled: NodeSet::default(),
            queried: NodeSet::default(),
            failure_count: 0,
            decline_count: 0,
            quota_decline_count: 0,
            stall_count: 0,
            next_upload_at: now,
            next_poll_at: now,
            is_deadline_hedged: false,
            is_paced: false,
            next_wakeup: Some(now),
            uploads: Vec::new(),
            last_error: None,
        }
    }

    /// Lets the delivery check for itself a bid that its entry node refuses as invalid or as a
    /// duplicate. Otherwise it uploads such a bid until a weak quorum has refused it.
    pub fn set_round(&mut self, round: Arc<VerifiedRound>) {
        self.tracker.round = (round.id() == self.submission.header().round).then_some(round);
    }

    /// When to call [`Self::poll_requests`] if no response comes, or `None` once finished.
    pub fn next_wakeup(&self) -> Option<Duration> {
        self.next_wakeup
    }

    /// What is known so far.
    pub fn items(&self) -> &[ItemReport] {
        self.tracker.items()
    }

    /// Ends the delivery.
    pub fn into_report(self) -> Report {
        Report {
            items: self.tracker.into_items(),
            uploads: self.uploads,
            last_error: self.last_error,
        }
    }

    /// Records the `response` to a `request` from [`Self::poll_requests`].
    pub fn handle_response(
        &mut self,
        now: Duration,
        health: &NodeHealth,
        request: &Request,
        response: Response,
    ) {
        let node = request.node;
        if self.next_wakeup.is_none() {
            return;
        }
        self.next_wakeup = Some(now);
        if request.call == Call::Status {
            return;
        }
        if matches!(request.call, Call::Outcomes { .. }) {
            self.querying.remove(node);
            self.queried.insert(node);
        } else {
            self.uploading.remove(node);
            if !matches!(response, Response::Failed(_))
                && let Some(upload) = self.uploads.iter_mut().rfind(|upload| upload.node == node)
            {
                upload.answered_after = Some(now.saturating_sub(self.created_at));
            }
        }
        self.late_check.handle_response(now, request, &response);
        let mut is_declined = false;
        let error = match response {
            Response::Answers(answers) => {
                let latency = now.saturating_sub(self.created_at);
                let (committee, submission) = (&self.committee, &self.submission);
                let entry_nodes = self.late_check.get_entry_nodes();
                match self.tracker.add_answers(
                    committee,
                    submission,
                    node,
                    entry_nodes,
                    answers,
                    latency,
                ) {
                    Ok(_) if self.tracker.is_complete() => {
                        self.next_wakeup = self.needs_late_check().then_some(now);
                        let mut health = health.lock();
                        if self.stall_count > 0 {
                            health.prefer_node(node);
                        }
                        return health.record_completion(self.started_at);
                    }
                    Ok(refused) => return self.handle_refusal(node, refused),
                    Err(error) => {
                        health.lock().penalize_node(now, node);
                        error.to_string()
                    }
                }
            }
            Response::Error(error) => {
                if !error.code.is_retryable() {
                    self.rejecting.insert(node);
                }
                self.is_closing |= error.code == ErrorCode::Closing;
                self.quota_decline_count += u32::from(error.code == ErrorCode::QuotaExceeded);
                is_declined = error.code != ErrorCode::Recovering;
                error.message
            }
            response => response.into_failure().to_string(),
        };
        self.last_error = Some(format!("node {node}: {error}"));
        // A holder that declines a query still has the submission, unless it has restarted.
        if is_declined && matches!(request.call, Call::Outcomes { .. }) {
            return;
        }
        if self.remove_holder(node) {
            self.failure_count += 1;
            self.decline_count += u32::from(is_declined);
            self.next_upload_at = now + self.get_backoff(now, &mut health.lock());
        }
    }

    fn handle_refusal(&mut self, node: NodeId, refused: Refused) {
        if refused == Refused::Submission {
            self.refusing_submission.insert(node);
        }
        if refused != Refused::Nothing {
            self.remove_holder(node);
        }
    }

    /// Records that `node` does not hold the submission, and returns whether it was a holder.
    fn remove_holder(&mut self, node: NodeId) -> bool {
        self.failed.insert(node);
        self.holders
            .extract_if(.., |holder| holder.node == node)
            .count()
            > 0
    }

    /// Returns the last instant at which an upload arrives in time.
    fn get_deadline(&self, health: &HealthTable) -> Option<Duration> {
        let header = self.submission.header();
        let hint = self
            .options
            .deadline
            .map(|deadline| deadline.saturating_sub(health.round_trip() / 2));
        health.get_deadline(header.round, header.kind).or(hint)
    }

    fn get_pending(&self) -> NodeSet {
        self.uploading.union(self.querying)
    }

    fn get_holders(&self) -> NodeSet {
        self.holders.iter().map(|holder| holder.node).collect()
    }

    fn set_arrival_time(&mut self, node: NodeId, time: Duration) {
        for holder in self.holders.iter_mut().filter(|holder| holder.node == node) {
            holder.arrived_at = time;
        }
    }

    /// Records that `node` has the whole submission, and returns whether it is the first.
    fn record_acknowledgement(&mut self, now: Duration, node: NodeId) -> bool {
        self.set_arrival_time(node, now);
        let is_first = self
            .uploads
            .iter()
            .all(|upload| upload.acknowledged_after.is_none());
        if let Some(upload) = self.uploads.iter_mut().rfind(|upload| upload.node == node) {
            upload.acknowledged_after = Some(now.saturating_sub(self.created_at));
        }
        is_first
    }

    /// Returns the requests to send now.
    pub fn poll_requests(&mut self, now: Duration, health: &NodeHealth) -> Vec<Request> {
        self.poll_with_policy(now, &mut health.lock(), UploadPolicy::Speculative)
    }

    fn poll_with_policy(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        policy: UploadPolicy,
    ) -> Vec<Request> {
        // A final error is unsigned, so it ends the delivery but proves no verdict.
        if self.next_wakeup.is_none()
            || now >= self.ends_at
            || self.rejecting.len() >= self.committee.weak_quorum()
        {
            self.next_wakeup = None;
            return Vec::new();
        }
        if self.tracker.is_complete() {
            return self.poll_late_check(now);
        }
        let mut requests = Vec::new();
        let (deadline, age) = (
            self.get_deadline(health),
            now.saturating_sub(self.started_at),
        );
        let refusing = self.tracker.get_refusing_nodes();

        match policy {
            UploadPolicy::Never => self.is_closing = true,
            _ => self.replace_holders(now, health, refusing, &mut requests),
        }
        if policy == UploadPolicy::Speculative {
            if let Some(deadline) = deadline {
                self.hedge_deadline(now, deadline, health, refusing, &mut requests);
            }
            self.resend_stalled(now, deadline, health, refusing, &mut requests);
        }
        self.poll_outcomes(now, health, refusing, &mut requests);
        let probes = health.take_due_probes(
            now,
            self.get_holders().union(self.get_pending()),
            age,
            self.get_probe_scope(now, health),
        );
        requests.extend(probes.iter().map(|node| Request {
            node,
            call: Call::Status,
            sent_at: now,
        }));

        // Other deliveries change `health` without waking this one, so it also wakes periodically,
        // and less often with age, which bounds the cost of a long backlog.
        let period = (age / 8).clamp(PROBE_INTERVAL, Duration::from_secs(1));
        let silences = self
            .holders
            .iter()
            .filter_map(|holder| health.get_silence_deadline(holder.node));
        let last_upload_time = deadline.map(|deadline| deadline.saturating_sub(DEADLINE_MARGIN));
        let timers = silences
            .chain(last_upload_time)
            .chain([self.next_upload_at, self.ends_at]);
        self.next_wakeup = timers
            .filter(|time| *time > now)
            .chain([now + period])
            .min();
        requests
    }
}
