//! Finds out whether a slow upload is slow because of its node (journal/bug-slow-entry-node.md).
//!
//! The client's own uplink may be the cause, and then a copy would make the upload late. So the client
//! times a query of 4 kB at another node, and moves only if that is much faster.

use std::time::Duration;

use tally_protocol::api::OutcomesRequest;
use tally_protocol::{ItemId, NodeId, NodeSet, Submission};

use super::context::{Context, Pending};
use crate::health::MIN_ATTEMPT_INTERVAL;
use crate::{Call, RequestId};

/// The ids of a probe, and about its bytes.
const PROBE_ID_COUNT: usize = 60;
const PROBE_SIZE: f64 = 4_096.0;
/// A shorter transfer time is within the jitter of a round trip.
const MIN_TRANSFER_TIME: Duration = Duration::from_millis(20);
/// How much longer than the slow node's another round trip can be. The rest is a queue on the uplink.
const MAX_ROUND_TRIP_DIFFERENCE: Duration = Duration::from_millis(100);
/// The time until the next node is tried, if this one has not answered and if it has.
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// For one slow node, the most nodes that are connected to, and the most that get a probe.
const MAX_NODE_COUNT: usize = 4;
const MAX_PROBE_COUNT: usize = 2;
/// An upload is at risk if the time to the deadline is less than this multiple of the time that it needs.
const RISK_FACTOR: f64 = 8.0;
/// The other node must be this many times faster, since unacknowledged uploads start over.
const RATE_FACTOR: f64 = 2.0;

#[derive(Clone, Copy, Debug)]
enum Stage {
    /// A heartbeat opens the connection and measures its round trip.
    Connecting,
    /// The probe was sent at this time.
    Sending(Duration),
}

#[derive(Debug, Default)]
pub(super) struct RateProbe {
    request: Option<(RequestId, NodeId, Stage)>,
    tried: NodeSet,
    probe_count: usize,
    next_probe_at: Duration,
    max_round_trip: Duration,
    /// The last node that has answered a probe, and its rate in bytes per second.
    result: Option<(NodeId, f64)>,
}

impl RateProbe {
    /// Probes another node if that is due. Returns the slow node and a faster one, once there is one.
    pub fn find_faster_node(&mut self, context: &mut Context) -> Option<(NodeId, NodeId)> {
        let (now, uplink) = (context.now, &context.state.uplink);
        let (slow_node, rate) = uplink.find_slow_node(now, context.health)?;
        let needed_time = uplink.get_remaining_size() as f64 / rate;
        if needed_time * RISK_FACTOR < context.get_time_left()?.as_secs_f64() {
            return None;
        }
        if let Some((node, probed_rate)) = self.result
            && node != slow_node
            && probed_rate > RATE_FACTOR * rate
        {
            self.cancel_request(context);
            *self = Self::default();
            return Some((slow_node, node));
        }
        let can_be_faster = PROBE_SIZE / MIN_TRANSFER_TIME.as_secs_f64() > RATE_FACTOR * rate;
        if can_be_faster
            && self.tried.len() < MAX_NODE_COUNT
            && self.probe_count < MAX_PROBE_COUNT
            && context.poll_deadline(self.next_probe_at)
        {
            let node = (context.health).choose_node(now, self.tried.union(slow_node.into()))?;
            (context
                .health
                .reserve_node(now, node, Some(MIN_ATTEMPT_INTERVAL)))
            .ok()?;
            self.tried.insert(node);
            self.max_round_trip =
                context.health.get_round_trip(slow_node) + MAX_ROUND_TRIP_DIFFERENCE;
            self.start_request(context, node, Call::Heartbeats, Stage::Connecting);
        }
        None
    }

    fn cancel_request(&mut self, context: &mut Context) -> Option<(NodeId, Stage)> {
        let (id, node, stage) = self.request.take()?;
        context.state.requests.cancel_request(id);
        Some((node, stage))
    }

    fn start_request(&mut self, context: &mut Context, node: NodeId, call: Call, stage: Stage) {
        self.cancel_request(context);
        self.request = Some((
            context.send_request(node, call, Pending::RateProbe),
            node,
            stage,
        ));
        self.next_probe_at = context.now + context.limit_wait(2 * PROBE_TIMEOUT) / 2;
    }

    /// Handles the start of the response to the pending request. `submission` is any of the transfer.
    pub fn handle_progress(&mut self, context: &mut Context, submission: &Submission) {
        match self.cancel_request(context) {
            Some((node, Stage::Connecting)) => {
                let call = Call::Outcomes {
                    round: submission.header().round,
                    query: OutcomesRequest {
                        kind: submission.header().kind,
                        ids: vec![ItemId([0; 32]); PROBE_ID_COUNT],
                        submission: None,
                        batch: None,
                        entry_node: None,
                        arrival: None,
                    },
                    wait: Duration::ZERO,
                    is_first: true,
                };
                self.probe_count += 1;
                self.start_request(context, node, call, Stage::Sending(context.now));
            }
            Some((node, Stage::Sending(sent_at))) => {
                let round_trip = context.health.get_round_trip(node).min(self.max_round_trip);
                let transfer_time = context.now.saturating_sub(sent_at + round_trip);
                let rate = PROBE_SIZE / transfer_time.max(MIN_TRANSFER_TIME).as_secs_f64();
                self.result = Some((node, rate));
                self.next_probe_at = context.now + PROBE_INTERVAL;
            }
            None => {}
        }
    }
}
