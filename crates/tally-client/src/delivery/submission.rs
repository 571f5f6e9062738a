//! The state of one submission's delivery, what else is known about it, and its pending requests.

use std::time::Duration;

use tally_protocol::api::{OutcomesRequest, Storage, encode_base64};
use tally_protocol::{ArrivalCertificate, Digest, NodeId, NodeSet, Submission};

use super::attempt::{Attempt, Purpose};
use super::context::{Context, Pending, SharedState, USUAL_DELAY};
use super::items::ItemTracker;
use super::report::Upload;
use super::schedule::Schedule;
use crate::health::{Budget, LONG_ATTEMPT_INTERVAL, MIN_ATTEMPT_INTERVAL, SHORT_ATTEMPT_INTERVAL};
use crate::{Call, RequestId};

/// How long a node that has declined gets no upload. Nodes send the same value as `Retry-After`.
pub(super) const DECLINE_DELAY: Duration = Duration::from_secs(1);

/// Trouble makes a delivery ask, and only an answer makes it upload again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum State {
    /// No node has it, or one has answered `missing`. It waits for the uplink.
    #[default]
    Queued,
    /// It is in a request that its node has not acknowledged.
    Uploading,
    /// A node has acknowledged it in the request of the delivery with this index. It makes no request
    /// while that one waits there, so a carrier costs a busy node one request at a time.
    Following(usize),
    /// An earlier transfer or a cancelled request may have delivered it. It asks when its turn comes.
    Unlocated,
    /// A node may hold it. It polls that one, and asks others when that stalls or the verdict is late.
    Searching,
    /// A weak quorum has answered with a final error. That is unsigned, so it proves no verdict.
    Rejected,
    /// Since this time every item has a verdict, but only its entry nodes know whether a `late` one was on
    /// time (replication.md, section 5.5).
    Explaining(Duration),
    Finished,
}

#[derive(Debug)]
pub(super) struct Delivery {
    index: usize,
    pub submission: Submission,
    pub state: State,
    pub tracker: ItemTracker,
    pub schedule: Schedule,
    pub nodes: Nodes,
    pub attempts: Vec<Attempt>,
    pub uploads: Vec<Upload>,
    /// The position of its last upload among those of the transfer, from 1.
    pub sequence_number: usize,
    pub batch: Option<Digest>,
    arrival: Option<String>,
    pub next_poll_at: Duration,
    pub poll_interval: Duration,
    pub last_error: Option<String>,
}

/// What the nodes have done with one submission.
#[derive(Debug, Default)]
pub(super) struct Nodes {
    /// The node that has answered `missing`, and gets the next upload.
    pub target: Option<NodeId>,
    /// The first that has said that it holds the submission, and has not lost it since.
    pub holder: Option<NodeId>,
    /// The last report of a node that holds it.
    pub storage: Option<Storage>,
    /// Whether one has said that enough nodes hold it to keep the set open.
    pub is_replicated: bool,
    /// Those that get a long poll.
    pub polled: NodeSet,
    /// Those that were asked, and those that got an upload, since every node last had its turn.
    pub asked: NodeSet,
    pub uploaded: NodeSet,
    /// One entry per upload that its node is not known to have declined.
    pub entries: Vec<NodeId>,
    /// Those that have answered with a final error, and whether one has deleted the round.
    pub rejecting: NodeSet,
    pub has_deleted_round: bool,
    /// Those that have answered `recovering` after the deadline, and have not admitted items since.
    pub recovering: NodeSet,
    pub isolated: NodeSet,
    /// Since the last useful reply, 1 after a failure, and 2 for each node that lags.
    pub failure_count: usize,
    pub is_over_quota: bool,
    /// Whether one has answered without a storage state, as it does for an ended round.
    pub may_have_ended: bool,
    budget: Budget,
}

impl Delivery {
    pub fn new((index, submission): (usize, Submission)) -> Self {
        let mut schedule = Schedule::default();
        schedule.jitter = f64::from(submission.id().0[0]) / 256.0;
        Self {
            index,
            tracker: ItemTracker::new(&submission),
            submission,
            state: State::Queued,
            schedule,
            nodes: Nodes::default(),
            attempts: Vec::new(),
            uploads: Vec::new(),
            sequence_number: 0,
            batch: None,
            arrival: None,
            next_poll_at: Duration::ZERO,
            poll_interval: Duration::ZERO,
            last_error: None,
        }
    }

    pub fn get_size(&self) -> usize {
        self.submission.bytes().len()
    }

    pub fn was_acknowledged(&self) -> bool {
        (self.uploads.iter()).any(|upload| upload.acknowledged_after.is_some())
    }

    /// Keeps `certificate` if it proves more than the last one. Returns `false` if it is invalid.
    pub fn add_arrival(&mut self, state: &SharedState, certificate: ArrivalCertificate) -> bool {
        let header = self.submission.header();
        let committee = state.get_signing_committee(header.round);
        let has_quorum = certificate.has_quorum(committee);
        if self.schedule.readmission_period.is_some() || self.arrival.is_some() && !has_quorum {
            return true;
        }
        let is_valid = certificate.is_about(header.round, header.kind, &self.submission.id())
            && certificate.verify(committee);
        if is_valid {
            let period = Duration::from_millis(certificate.statement.readmission_period_ms);
            self.schedule.readmission_period = has_quorum.then_some(period);
            self.batch = Some(certificate.arrival.batch);
            self.arrival = Some(encode_base64(&certificate.to_weak(committee)));
        }
        is_valid
    }

    pub fn cancel_attempts(&mut self, context: &mut Context, filter: impl Fn(&Attempt) -> bool) {
        for attempt in self.attempts.extract_if(.., |attempt| filter(attempt)) {
            context.state.requests.cancel_request(attempt.id);
        }
    }

    pub fn get_queried_nodes(&self) -> NodeSet {
        let queries = self.attempts.iter().filter(|attempt| !attempt.is_upload());
        queries.map(|attempt| attempt.node).collect()
    }

    /// Returns the next node for an upload or a query, once its `Retry-After` and the budget allow it.
    /// Each node gets one turn before any gets another.
    pub fn select_node(&mut self, context: &mut Context, is_upload: bool) -> Option<NodeId> {
        let (committee, queried) = (&context.health.committee, self.get_queried_nodes());
        let (all_nodes, nodes) = (committee.nodes(), &mut self.nodes);
        let mut excluded = self.tracker.get_refusing_nodes();
        // Other deliveries can renew a node's `retry_at` without end, so this one does not wait for it.
        let is_postponed = |node: &NodeId| context.health.get_record(*node).retry_at > context.now;
        let postponed: NodeSet = all_nodes.iter().filter(is_postponed).collect();
        let used = match is_upload {
            true => &mut nodes.uploaded,
            false => {
                excluded = excluded.union(nodes.polled).union(queried);
                &mut nodes.asked
            }
        };
        if used.union(excluded).union(postponed) == all_nodes {
            // Isolated nodes skip a turn if the others can be a quorum.
            let isolated = nodes.isolated;
            nodes.isolated = isolated.intersection(NodeSet::from_iter(nodes.holder));
            let can_skip = !is_upload && isolated.len() < committee.blocking_minority();
            *used = (nodes.rejecting).union(if can_skip { isolated } else { nodes.rejecting });
        }
        let node = (context.health).choose_node(context.now, used.union(excluded))?;
        if !context.poll_time(context.health.get_record(node).retry_at) {
            return None;
        }
        let max_interval = match nodes.is_over_quota {
            true => LONG_ATTEMPT_INTERVAL,
            false => (context.limit_wait(SHORT_ATTEMPT_INTERVAL)).max(MIN_ATTEMPT_INTERVAL),
        };
        (context.health)
            .reserve_delivery_node(context.now, node, max_interval, &mut nodes.budget)
            .map_err(|time| context.poll_time(time))
            .ok()?;
        Some(node)
    }

    /// Notes that a request to `node` has the submission.
    pub fn record_upload(&mut self, context: &Context, node: NodeId) {
        (self.state, self.nodes.target) = (State::Uploading, None);
        self.schedule.sent_at.get_or_insert(context.now);
        self.nodes.entries.push(node);
        self.uploads.push(Upload {
            node,
            sent_after: context.get_age(),
            acknowledged_after: None,
            answered_after: None,
        });
    }

    /// Notes that `node` has admitted the submission, and continues in `state`.
    pub fn record_admission(&mut self, context: &Context, node: NodeId, state: State) {
        if context.get_time_left().is_some() {
            self.tracker.timely_receivers.insert(node);
        }
        if let Some(upload) = self.uploads.iter_mut().rfind(|upload| upload.node == node) {
            upload.acknowledged_after.get_or_insert(context.get_age());
        }
        (self.schedule).postpone_question(context.now + context.limit_wait(USUAL_DELAY) * 3 / 4);
        if matches!(self.state, State::Queued | State::Uploading) {
            self.state = state;
        }
    }

    /// Sends a query. In place of an upload's response, its `purpose` is that upload's.
    pub fn send_query(
        &mut self,
        context: &mut Context,
        node: NodeId,
        purpose: Purpose,
        wait: Duration,
    ) {
        let mut ids = self.tracker.get_open_ids();
        // One id shows whether the node has the submission.
        if self.state == State::Unlocated && !(context.state.is_closing || context.has_expired()) {
            ids.truncate(1);
        }
        let header = self.submission.header();
        let query = OutcomesRequest {
            kind: header.kind,
            ids,
            submission: Some(self.submission.id()),
            batch: self.batch,
            entry_node: match purpose {
                Purpose::Question(node) => node,
                _ => None,
            },
            arrival: (self.arrival.clone())
                .filter(|_| self.nodes.holder != Some(node) && !self.tracker.is_complete()),
        };
        let call = Call::Outcomes {
            round: header.round,
            query,
            wait,
            is_first: purpose != Purpose::Poll,
        };
        self.send_request(context, node, call, purpose, wait);
    }

    pub fn send_request(
        &mut self,
        context: &mut Context,
        node: NodeId,
        call: Call,
        purpose: Purpose,
        wait: Duration,
    ) -> RequestId {
        let attempt = Attempt {
            id: context.send_request(node, call, Pending::Delivery(self.index)),
            node,
            purpose,
            wait,
            sent_at: context.now,
            due_at: context.get_first_byte_time(node),
            acknowledged_at: None,
            body: None,
        };
        context.poll_time(attempt.get_stall_time(context));
        if attempt.is_upload() {
            self.nodes.uploaded.insert(node);
        }
        self.nodes.asked.insert(node);
        self.attempts.push(attempt);
        attempt.id
    }
}
