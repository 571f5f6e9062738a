//! Finds out whether a slow upload is slow because of its node (journal/bug-slow-entry-node.md).
//!
//! The client's own uplink may be the cause, and then a copy would make the upload late. So the client
//! times a heartbeat and up to two padded queries at another node, and moves only if that is much faster.

use std::time::Duration;

use tally_protocol::api::OutcomesRequest;
use tally_protocol::{ItemId, NodeId, NodeSet, Submission};

use super::context::{Context, MIN_WAIT, Pending};
use crate::health::{MIN_ATTEMPT_INTERVAL, SHORT_ATTEMPT_INTERVAL};
use crate::{Call, RequestId};

/// The ids of each request of a probe. The last is sent only if the one before was too small to time.
const ID_COUNTS: [usize; 3] = [0, 60, Submission::MAX_ITEMS];
/// The bytes of an id in a query.
const ID_SIZE: f64 = 68.0;
/// A shorter transfer time is within the jitter of a round trip.
const MIN_TRANSFER_TIME: Duration = Duration::from_millis(20);
/// For one slow node, no further node is tried after this many requests.
const MAX_REQUEST_COUNT: usize = 4;
/// A node that was heard within this time is probed first.
const RECENT_PERIOD: Duration = Duration::from_secs(1);

/// The path to a node, with its rate in bytes per second.
#[derive(Clone, Copy, Debug)]
pub(super) struct Path {
    pub node: NodeId,
    pub rate: f64,
    pub round_trip: Duration,
}

#[derive(Debug, Default)]
pub(super) struct RateProbe {
    /// The pending request, its index in [`ID_COUNTS`], and when it was sent.
    request: Option<(RequestId, usize, Duration)>,
    /// What the last probe has shown so far.
    path: Option<Path>,
    tried: NodeSet,
    request_count: usize,
    next_probe_at: Duration,
    max_round_trip: Duration,
}

impl RateProbe {
    /// Probes another node if that is due. Returns one that is twice as fast as the `slow` path, since
    /// unacknowledged uploads start over.
    pub fn find_faster_node(&mut self, context: &mut Context, slow: Path) -> Option<NodeId> {
        if let Some(path) = self.path.filter(|path| path.node != slow.node)
            && (path.rate > 2.0 * slow.rate || path.round_trip < slow.round_trip / 2)
        {
            *self = Self {
                request: self.request,
                ..Self::default()
            };
            self.cancel_request(context);
            return Some(path.node);
        }
        let max_rate = ID_SIZE * ID_COUNTS[2] as f64 / MIN_TRANSFER_TIME.as_secs_f64();
        let (now, excluded) = (context.now, self.tried.union(slow.node.into()));
        let is_running = |node: &NodeId| {
            let record = context.health.get_record(*node);
            record.is_suitable(now)
                && record
                    .heard_at
                    .is_some_and(|time| now < time + RECENT_PERIOD)
        };
        let candidates = context.health.committee.nodes().difference(excluded);
        let running_node = candidates.iter().find(is_running);
        // The first request of all is pending, so its node may be paused.
        let can_replace = running_node.is_some() && self.request_count == 1;
        if (max_rate > 2.0 * slow.rate || !slow.round_trip.is_zero())
            && self.request_count < MAX_REQUEST_COUNT
            && (can_replace || context.poll_time(self.next_probe_at))
        {
            let health = &mut *context.health;
            let node = running_node.or_else(|| health.choose_node(now, excluded))?;
            (health.reserve_node(now, node, Some(MIN_ATTEMPT_INTERVAL))).ok()?;
            self.tried.insert(node);
            // The rest of a longer round trip is a queue on the uplink.
            self.max_round_trip = health.get_round_trip(slow.node) + MIN_WAIT / 2;
            self.path = Some(Path {
                node,
                rate: 0.0,
                round_trip: Duration::MAX,
            });
            self.send_request(context, node, Call::Heartbeats, 0);
        }
        None
    }

    fn cancel_request(&mut self, context: &mut Context) -> Option<(usize, Duration)> {
        let (id, stage, sent_at) = self.request.take()?;
        context.state.requests.cancel_request(id);
        Some((stage, sent_at))
    }

    fn send_request(&mut self, context: &mut Context, node: NodeId, call: Call, stage: usize) {
        self.cancel_request(context);
        self.request = Some((
            context.send_request(node, call, Pending::RateProbe),
            stage,
            context.now,
        ));
        self.request_count += 1;
        self.next_probe_at = context.now + context.limit_wait(SHORT_ATTEMPT_INTERVAL) / 2;
    }

    /// Handles the start of the response to the pending request. `submission` is any of the transfer.
    pub fn handle_progress(&mut self, context: &mut Context, submission: &Submission) {
        let (Some((stage, sent_at)), Some(path)) = (self.cancel_request(context), &mut self.path)
        else {
            return;
        };
        let (node, elapsed) = (path.node, context.now - sent_at);
        let round_trip = context.health.get_round_trip(node).min(self.max_round_trip);
        let duration = elapsed.saturating_sub(round_trip).max(MIN_TRANSFER_TIME);
        path.round_trip = path.round_trip.min(elapsed);
        path.rate = (path.rate).max(ID_SIZE * ID_COUNTS[stage] as f64 / duration.as_secs_f64());
        if stage == 0 || stage == 1 && duration == MIN_TRANSFER_TIME {
            let query = OutcomesRequest {
                kind: submission.header().kind,
                ids: vec![ItemId([0; 32]); ID_COUNTS[stage + 1]],
                submission: None,
                batch: None,
                entry_node: None,
                arrival: None,
            };
            let call = Call::Outcomes {
                round: submission.header().round,
                query,
                wait: Duration::ZERO,
                is_first: true,
            };
            self.send_request(context, node, call, stage + 1);
        }
    }
}
