//! Gets a document from any one node.
//!
//! The client's own link may be why a download is slow. So it is compared with a second one for a
//! moment, and the faster continues. It is abandoned only if it could not end in any useful time.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tally_protocol::api::ErrorCode;
use tally_protocol::{Committee, NodeId, NodeSet};

use crate::health::HealthTable;
use crate::operation::RequestTable;
use crate::{Call, Command, Document, Failure, NodeHealth, Operation, RequestId, Response};

/// How long a node may take to start a response before the next node is asked as well. One that is
/// connected gets longer, so that a crowd does not multiply its requests to busy nodes.
const HEDGE_DELAY: Duration = Duration::from_millis(300);
const CONNECTED_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// The time between requests while waiting for a document that does not exist yet.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// A comparison starts after this long without a byte, and lasts as long.
const TRIAL_DURATION: Duration = Duration::from_secs(3);
/// One also starts at this age of a download, and whenever the age has doubled.
const FIRST_TRIAL_AGE: Duration = Duration::from_secs(10);
/// The second download has to start over, so it must be this many times faster.
const TRIAL_FACTOR: usize = 4;
/// The first comparison starts at this age if less has arrived than half of what 128 kbit/s deliver.
const EARLY_TRIAL_AGE: Duration = Duration::from_secs(1);
const EARLY_TRIAL_SIZE: usize = 8_000;
/// From [`FIRST_TRIAL_AGE`] on, a response below this rate in bytes per second has failed.
const MIN_RATE: u64 = 500;
/// How long one node may take to send a document that a weak quorum does not have.
const DENIED_DOCUMENT_TIMEOUT: Duration = Duration::from_secs(40);

#[derive(Debug)]
struct Attempt {
    node: NodeId,
    received_size: usize,
}

/// The response whose body is being read.
#[derive(Clone, Copy, Debug)]
struct Source {
    id: RequestId,
    node: NodeId,
    opened_at: Duration,
    progress_at: Duration,
    next_trial_at: Duration,
    /// When the present comparison ends, and the bytes received before it.
    trial: Option<(Duration, usize)>,
}

/// Finishes with an unverified body, or when every node has failed or most time out.
#[derive(Debug)]
pub struct Download {
    document: Document,
    requests: RequestTable<Attempt>,
    source: Option<Source>,
    body: Option<(NodeId, Bytes)>,
    failures: BTreeMap<NodeId, Failure>,
    /// The nodes that are not asked again, and those that are only after all others.
    excluded: NodeSet,
    asked: NodeSet,
    last_invalid_source: Option<NodeId>,
    retry_until: Option<Duration>,
    next_request_at: Duration,
    next_wakeup: Option<Duration>,
    asks_every_node: bool,
}

impl Download {
    /// Starts to download `document`. Until `retry_until`, a node that fails is asked again. Without
    /// it, each node fails once.
    pub fn new(document: Document, now: Duration, retry_until: Option<Duration>) -> Self {
        Self {
            document,
            requests: RequestTable::new(),
            source: None,
            body: None,
            failures: BTreeMap::new(),
            excluded: NodeSet::default(),
            asked: NodeSet::default(),
            last_invalid_source: None,
            retry_until,
            next_request_at: now,
            next_wakeup: Some(now),
            asks_every_node: false,
        }
    }

    /// Charges no attempt for a node that answers `not_available`, so that the budget does not end the
    /// search for a document that only some nodes keep.
    pub fn with_every_node(self) -> Self {
        Self {
            asks_every_node: true,
            ..self
        }
    }

    /// The body, which the caller verifies.
    pub fn body(&self) -> Option<&Bytes> {
        self.body.as_ref().map(|(_, body)| body)
    }

    /// Records why the body is invalid, and continues with the other nodes.
    pub fn reject_body(&mut self, now: Duration, health: &NodeHealth, message: String) {
        if let Some((node, _)) = self.body {
            health.lock().penalize_node(now, node);
            self.last_invalid_source = Some(node);
            self.failures.insert(node, Failure::Other(message));
            self.request_next_copy(now);
        }
    }

    /// Discards the body, and continues with the other nodes. This is for a document that has no
    /// certificate.
    pub fn request_next_copy(&mut self, now: Duration) {
        if let Some((node, _)) = self.body.take() {
            self.excluded.insert(node);
            (self.next_request_at, self.next_wakeup) = (now, Some(now));
        }
    }

    /// Asks the remaining nodes for `document` instead.
    pub fn replace_document(&mut self, document: Document) {
        self.document = document;
    }

    /// The node whose body was rejected last.
    pub fn last_invalid_source(&self) -> Option<NodeId> {
        self.last_invalid_source
    }

    /// The last failure of each node.
    pub fn failures(&self) -> &BTreeMap<NodeId, Failure> {
        &self.failures
    }

    /// Returns whether a weak quorum says that the document does not exist.
    pub fn is_absent(&self, committee: &Committee) -> bool {
        let is_denial = |failure: &&Failure| matches!(failure, Failure::Api(error) if error.code == ErrorCode::NotFound);
        self.failures.values().filter(is_denial).count() >= committee.weak_quorum()
    }

    /// Asks one more node, and returns whether there was one and the budget allowed it.
    fn start_attempt(&mut self, now: Duration, health: &mut HealthTable) -> bool {
        let pending: NodeSet = self
            .requests
            .pending
            .values()
            .map(|attempt| attempt.node)
            .collect();
        let excluded = self.excluded.union(pending);
        let choice = health
            .choose_node(now, excluded.union(self.asked))
            .or_else(|| {
                self.asked = NodeSet::default();
                health.choose_node(now, excluded)
            });
        let Some(node) = choice.filter(|node| health.reserve_download_node(now, *node).is_ok())
        else {
            // A wait goes on to the nodes that are in use, which need no budget.
            if let Some(node) = choice.filter(|_| self.retry_until.is_some()) {
                self.asked.insert(node);
            }
            return false;
        };
        self.asked.insert(node);
        let attempt = Attempt {
            node,
            received_size: 0,
        };
        self.requests
            .send_request(now, node, Call::Document(self.document.clone()), attempt);
        let delay = if health.is_connected(now, node) {
            health.add_jitter(CONNECTED_HEDGE_DELAY)
        } else {
            HEDGE_DELAY
        };
        // The more nodes are slow to answer, the likelier it is that the crowd is the cause.
        self.next_request_at = now + delay * (1 << pending.len().min(4));
        true
    }

    /// Makes the nodes that were asked before the attempt `id` the last choice, and its `node` the first.
    fn demote_overtaken_nodes(
        &self,
        now: Duration,
        health: &mut HealthTable,
        id: RequestId,
        node: NodeId,
    ) {
        for (_, attempt) in self.requests.pending.range(..id) {
            health.demote_node(attempt.node, now);
            health.prefer_node(node);
        }
    }

    fn record_failure(&mut self, now: Duration, node: NodeId, failure: Failure) {
        self.source.take_if(|source| source.node == node);
        self.failures.insert(node, failure);
        if self.retry_until.is_some() {
            self.next_request_at = self.next_request_at.min(now + RETRY_INTERVAL);
        } else {
            self.excluded.insert(node);
            self.next_request_at = now;
        }
    }

    /// Returns whether a response of this `age` and `received_size` is given up without a faster one.
    fn is_too_slow(&self, committee: &Committee, age: Duration, received_size: usize) -> bool {
        let is_denial = |failure: &&Failure| matches!(failure, Failure::Api(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::NotAvailable));
        let is_denied = self.failures.len() + 1 >= committee.threshold()
            && self.failures.values().filter(is_denial).count() >= committee.weak_quorum();
        (age >= FIRST_TRIAL_AGE && (received_size as u64) < MIN_RATE * age.as_secs())
            || (age >= DENIED_DOCUMENT_TIMEOUT && is_denied)
    }

    /// Makes the attempt `id` the source, and cancels the others.
    fn select_source(
        &mut self,
        now: Duration,
        health: &mut HealthTable,
        id: RequestId,
        node: NodeId,
    ) {
        self.demote_overtaken_nodes(now, health, id, node);
        self.requests
            .cancel_requests(|attempt| attempt.node != node);
        let kept = self.source.filter(|source| source.id == id);
        let opened_at = kept.map_or(now, |source| source.opened_at);
        self.source = Some(Source {
            id,
            node,
            opened_at,
            progress_at: now,
            next_trial_at: now + FIRST_TRIAL_AGE.max(now.saturating_sub(opened_at)),
            trial: None,
        });
    }

    /// Starts or ends a comparison with `source`, and returns when to do so next.
    fn poll_trial(&mut self, now: Duration, health: &mut HealthTable, source: Source) -> Duration {
        let received_size = self.requests.pending[&source.id].received_size;
        let due_at = match source.trial {
            Some((end, _)) => end,
            None if received_size < EARLY_TRIAL_SIZE
                && source.next_trial_at == source.opened_at + FIRST_TRIAL_AGE =>
            {
                source.opened_at + EARLY_TRIAL_AGE
            }
            None => source
                .next_trial_at
                .min(source.progress_at + TRIAL_DURATION),
        };
        if now < due_at {
            // The next node takes the place of one that has failed or has not started its response.
            let has_rival = (self.requests.pending.iter())
                .any(|(id, attempt)| *id != source.id && attempt.received_size > 0);
            if source.trial.is_none()
                || has_rival
                || (now >= self.next_request_at && !self.start_attempt(now, health))
            {
                return due_at;
            }
            return due_at.min(self.next_request_at);
        }
        if let Some((_, initial_size)) = source.trial {
            let required_size = TRIAL_FACTOR * received_size.saturating_sub(initial_size);
            let mut others = self
                .requests
                .pending
                .iter()
                .filter(|(id, _)| **id != source.id);
            let faster = others.find(|(_, attempt)| attempt.received_size > required_size);
            let (id, node) = faster.map_or((source.id, source.node), |(id, attempt)| {
                (*id, attempt.node)
            });
            self.select_source(now, health, id, node);
            let age = now.saturating_sub(source.opened_at);
            if id == source.id && self.is_too_slow(&health.committee, age, received_size) {
                let message = format!(
                    "the response is too slow: {received_size} bytes in {} s",
                    age.as_secs()
                );
                self.requests.cancel_request(id);
                health.penalize_node(now, node);
                self.record_failure(now, node, Failure::Other(message));
            }
        } else {
            self.start_attempt(now, health);
            let trial = Some((now + TRIAL_DURATION, received_size));
            self.source = Some(Source { trial, ..source });
        }
        now + RETRY_INTERVAL
    }
}

impl Operation for Download {
    fn poll_commands(&mut self, now: Duration, health: &NodeHealth) -> Vec<Command> {
        let health = &mut *health.lock();
        self.next_wakeup = if let Some(source) = self.source {
            Some(self.poll_trial(now, health, source))
        } else if self.body.is_some()
            || self.is_absent(&health.committee)
            || self.retry_until.is_some_and(|end| now >= end)
        {
            self.requests.cancel_requests(|_| true);
            None
        } else if now < self.next_request_at {
            Some(self.next_request_at)
        } else if self.start_attempt(now, health) {
            // After several failures, doubling the requests finds the one node that has the document.
            if self.retry_until.is_none() && self.failures.len() > 1 {
                self.start_attempt(now, health);
            }
            Some(self.next_request_at)
        } else {
            let can_retry = self.retry_until.is_some() && self.excluded != health.committee.nodes();
            (can_retry || !self.requests.pending.is_empty()).then_some(now + HEDGE_DELAY)
        };
        self.requests.take_commands()
    }

    fn handle_progress(
        &mut self,
        now: Duration,
        health: &NodeHealth,
        id: RequestId,
        received_size: usize,
    ) {
        let Some(attempt) = self.requests.pending.get_mut(&id) else {
            return;
        };
        attempt.received_size = received_size;
        let node = attempt.node;
        match &mut self.source {
            None => self.select_source(now, &mut health.lock(), id, node),
            Some(source) if source.id == id => source.progress_at = now,
            Some(_) => {}
        }
    }

    fn handle_response(
        &mut self,
        now: Duration,
        health: &NodeHealth,
        id: RequestId,
        response: Response,
    ) {
        let Some(Attempt { node, .. }) = self.requests.pending.remove(&id) else {
            return;
        };
        if let Response::Body(body) = response {
            self.demote_overtaken_nodes(now, &mut health.lock(), id, node);
            (self.body, self.source) = (Some((node, body)), None);
            return self.requests.cancel_requests(|_| true);
        }
        let failure = response.into_failure();
        if self.asks_every_node
            && matches!(&failure, Failure::Api(error) if error.code == ErrorCode::NotAvailable)
        {
            health.lock().refund_download_attempt();
        }
        self.record_failure(now, node, failure);
    }

    fn next_wakeup(&self) -> Option<Duration> {
        self.next_wakeup
    }
}
