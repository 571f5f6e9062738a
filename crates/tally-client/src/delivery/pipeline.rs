//! Sends the waiting submissions in a few requests when the deadline is near (journal/pipelined-uploads.md).
//!
//! The window takes several acknowledgements to open, and a saturated node is slow to give each. A
//! pipelined request needs none, and keeps its submissions in order on a slow uplink too. It is the upload
//! of its last submission. The others wait until it is acknowledged, or leaves the window. In the second
//! case they ask another node, so only those that have not arrived are uploaded again.
//!
//! Submissions cannot be taken back from a request, and the right number and size of requests depend on
//! the uplink. So while the node replies without delay, requests take only what keeps the uplink busy.

use std::time::Duration;

use tally_protocol::NodeId;
use tally_protocol::api::MAX_PRECEDING_COUNT;

use super::submission::Delivery;
use super::transfer::Context;
use crate::{RequestId, SUBMISSION_SIZE};

/// The requests take no further submission at this total size. Proxies must pass 48 MiB.
const FULL_SIZE: usize = 32 << 20;
/// How long a node may still admit items after the deadline that the client has estimated.
const CLOCK_MARGIN: Duration = Duration::from_secs(1);
/// The default flow control window of HTTP/2. A proxy may pass only this much of a request in a round trip.
const STREAM_WINDOW: f64 = 65_535.0;
const MAX_STREAM_COUNT: usize = 32;
/// The same before the first acknowledgement, unless a submission is known to take `SLOW_SUBMISSION_TIME`.
const MAX_INITIAL_STREAM_COUNT: usize = 4;
const SLOW_SUBMISSION_TIME: Duration = Duration::from_millis(250);
/// The deadline cuts off one submission of each request. So there is at most one request for this many
/// bytes that the uplink can carry until then.
const MIN_STREAM_SIZE: usize = 8 * SUBMISSION_SIZE;
/// One request uses the uplink while the acknowledgement of another returns.
const MIN_STREAM_COUNT: usize = 2;
/// The size of the request that starts before the first acknowledgement, if the node replies without delay.
const INITIAL_SIZE: usize = 7 * SUBMISSION_SIZE;
/// With fewer round trips to the deadline, the first acknowledgement is not awaited.
const MIN_ROUND_TRIP_COUNT: u32 = 3;
/// The same at a busy node.
const MAX_REPLY_TIME: Duration = Duration::from_millis(1_500);

#[derive(Debug)]
pub(super) struct Pipeline {
    pub id: RequestId,
    node: NodeId,
    sent_at: Duration,
    /// The index of the delivery that owns the request, and those of the others in it.
    pub last_index: usize,
    pub preceding_indices: Vec<usize>,
}

impl Pipeline {
    /// Uploads the first of the deliveries with these `indices`, unless the window has room for them.
    /// They are dealt to enough requests to pass a proxy in half of the time that is left, if the
    /// uplink is fast enough for those. `request_count` pipelined requests are in flight.
    pub fn start_uploads(
        context: &mut Context,
        deliveries: &mut [Delivery],
        indices: &[usize],
        request_count: usize,
    ) -> Vec<Self> {
        if indices.is_empty() || context.state.is_closing {
            return Vec::new();
        }
        let Some(limits) = Limits::compute(context, request_count) else {
            return Vec::new();
        };
        let get_size = |position: usize| deliveries[indices[position]].submission().bytes().len();
        let (mut preceding_count, mut size) = (0, 0);
        while preceding_count < MAX_PRECEDING_COUNT.min(indices.len() - 1)
            && size + get_size(preceding_count) < limits.size
        {
            size += get_size(preceding_count);
            preceding_count += 1;
        }
        if request_count == 0 && context.state.uplink.has_room_after(size) {
            return Vec::new();
        }
        let stream_count = (size.div_ceil(limits.stream_size).min(limits.stream_count))
            .clamp(1, preceding_count / 2 + 1);
        let Some(node) = deliveries[indices[preceding_count]].select_entry_node(context) else {
            return Vec::new();
        };
        let start_stream = |first| {
            let indices = indices[first..=preceding_count]
                .iter()
                .step_by(stream_count);
            Self::start_upload(context, deliveries, node, indices.copied().collect())
        };
        (0..stream_count).filter_map(start_stream).collect()
    }

    fn start_upload(
        context: &mut Context,
        deliveries: &mut [Delivery],
        node: NodeId,
        mut indices: Vec<usize>,
    ) -> Option<Self> {
        let (last_index, mut preceding) = (indices.pop()?, Vec::new());
        for index in &indices {
            deliveries[*index].record_upload(context, node);
            deliveries[*index].waits_for_window = true;
            preceding.push(deliveries[*index].submission().clone());
        }
        Some(Self {
            id: deliveries[last_index].start_upload(context, node, preceding),
            node,
            sent_at: context.now,
            last_index,
            preceding_indices: indices,
        })
    }

    /// Frees the uplink after the deadline, or if an earlier submission has shown that the node lags,
    /// declines or censors.
    pub fn cancel_if_useless(&self, context: &mut Context, deliveries: &mut [Delivery]) {
        let has_expired = (context.state.deadline)
            .is_some_and(|deadline| context.poll_deadline(deadline + CLOCK_MARGIN));
        if has_expired || context.health.get_record(self.node).retry_at > self.sent_at {
            deliveries[self.last_index].cancel_attempts(context, |attempt| attempt.id == self.id);
        }
    }
}

/// What further pipelined requests may take.
struct Limits {
    /// The bytes of all of them.
    size: usize,
    /// The bytes of each that pass a proxy soon enough. A request takes more if `stream_count` requires it.
    stream_size: usize,
    stream_count: usize,
}

impl Limits {
    /// Returns `None` if the `request_count` requests in flight suffice.
    fn compute(context: &mut Context, request_count: usize) -> Option<Self> {
        let is_prompt = !context.poll_deadline(context.state.uplink.get_prompt_end(context.health));
        let (uplink, time_left) = (&context.state.uplink, context.get_time_left()?);
        let (flight_size, round_trip) = (uplink.get_flight_size(), uplink.round_trip);
        let get_proxy_size =
            |time: Duration| (STREAM_WINDOW * time.div_duration_f64(round_trip).max(1.0)) as usize;
        let capacity =
            (uplink.estimated_rate).map(|rate| (rate * time_left.as_secs_f64()) as usize);
        // If latency took most of a flight, the uplink may be much faster than it has shown.
        let margin = if uplink.is_latency_bound { 4 } else { 1 };
        let can_finish = Some(uplink.get_remaining_size() / margin) <= capacity;
        let max_count = match capacity {
            Some(_) if can_finish => MAX_STREAM_COUNT,
            Some(capacity) => capacity / MIN_STREAM_SIZE,
            None if context.health.upload_delay > SLOW_SUBMISSION_TIME => MIN_STREAM_COUNT,
            None => MAX_INITIAL_STREAM_COUNT,
        };
        let stream_count =
            (max_count.clamp(MIN_STREAM_COUNT, MAX_STREAM_COUNT)).saturating_sub(request_count);
        let mut duration = time_left;
        let size = match uplink.estimated_rate {
            // A submission that shared the uplink with a request has shown only half of its rate.
            Some(_) if is_prompt && request_count > 0 && Some(flight_size / 2) > capacity => 0,
            Some(_) if can_finish => FULL_SIZE,
            Some(rate) if is_prompt => {
                duration = duration.min(uplink.get_window_duration());
                let target_size = (rate * uplink.get_window_duration().as_secs_f64()) as usize;
                match target_size.saturating_sub(flight_size) {
                    size if size >= target_size / 2 => size,
                    _ if request_count < MIN_STREAM_COUNT => target_size / 2,
                    _ => 0,
                }
            }
            None if is_prompt && time_left > round_trip * MIN_ROUND_TRIP_COUNT => {
                INITIAL_SIZE * usize::from(request_count == 0)
            }
            // The rest goes into further requests, once an acknowledgement shows that the uplink has room.
            None if time_left > MAX_REPLY_TIME => {
                get_proxy_size(time_left).saturating_mul(stream_count)
            }
            _ => FULL_SIZE,
        };
        let size = size.min(FULL_SIZE.saturating_sub(flight_size));
        (size > 0 && stream_count > 0).then(|| Self {
            size,
            stream_size: get_proxy_size(duration / 2),
            stream_count,
        })
    }
}
