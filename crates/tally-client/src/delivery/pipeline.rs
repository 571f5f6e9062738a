//! Sends the waiting submissions in a few requests when the deadline is near (journal/pipelined-uploads.md).
//!
//! The window takes several acknowledgements to open, and a saturated node is slow to give each. A
//! pipelined request needs none, and keeps its submissions in order on a slow uplink too. It is the upload
//! of its last submission. If it leaves the window unacknowledged, the others ask another node, so only those
//! that have not arrived are uploaded again. On a direct connection, they otherwise make no request while the
//! last one only waits, so a carrier costs a busy node one request at a time.
//!
//! On a direct connection one request takes everything, so the deadline cuts off one submission. A proxy
//! may limit the rate of each request, or lose all of one that is cut off. Behind one there are several,
//! and while the node replies without delay they take only what keeps the uplink busy.

use std::time::Duration;

use tally_protocol::api::MAX_PRECEDING_COUNT;
use tally_protocol::{NodeId, NodeSet};

use super::context::Context;
use super::submission::Delivery;
use crate::{RequestId, SUBMISSION_SIZE};

/// The requests take no further submission at this total size. Proxies must pass 48 MiB.
const FULL_SIZE: usize = 32 << 20;
/// How long a node may still admit items after the deadline that the client has estimated.
const CLOCK_MARGIN: Duration = Duration::from_secs(1);
/// The default flow control window of HTTP/2. A proxy may pass only this much of a request in a round trip.
const STREAM_WINDOW: f64 = 65_535.0;
const MAX_STREAM_COUNT: usize = 32;
/// After a submission that took this long, there are only `MIN_STREAM_COUNT` until a rate is known.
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
/// With fewer, an upload that seems to fit awaits no further one.
const MIN_STAGING_ROUND_TRIP_COUNT: u32 = 16;
/// The requests in flight allow for this multiple of the rate that ends the upload at the deadline.
const RATE_MARGIN: f64 = 1.3;

#[derive(Debug)]
pub(super) struct Pipeline {
    pub id: RequestId,
    pub node: NodeId,
    sent_at: Duration,
    /// The index of the delivery that owns the request, and those of the others in it.
    pub last_index: usize,
    pub preceding_indices: Vec<usize>,
}

impl Pipeline {
    /// Uploads the first of the deliveries with these `indices`, unless the window has room for them.
    /// They are dealt to enough requests to pass a proxy in at most half of the time that is left, if the
    /// uplink is fast enough for those. `request_count` pipelined requests are in flight.
    pub fn start_uploads(
        context: &mut Context,
        deliveries: &mut [Delivery],
        indices: &[usize],
        request_count: usize,
    ) -> Vec<Self> {
        if indices.is_empty() {
            return Vec::new();
        }
        let Some(limits) = Limits::compute(context, request_count) else {
            return Vec::new();
        };
        let get_size = |position: usize| deliveries[indices[position]].submission.bytes().len();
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

    /// Uploads the deliveries with these `indices` in one request, if the window would let them all start
    /// now and the connection is direct.
    pub fn start_whole_upload(
        context: &mut Context,
        deliveries: &mut [Delivery],
        indices: Vec<usize>,
    ) -> Option<Self> {
        let (last, preceding) = indices.split_last().filter(|(_, rest)| !rest.is_empty())?;
        let sizes = (preceding.iter()).map(|index| deliveries[*index].submission.bytes().len());
        if !context.state.uplink.has_room_after(sizes.sum()) {
            return None;
        }
        let choose_node = || context.health.choose_node(context.now, NodeSet::default());
        let node = deliveries[*last].target.or_else(choose_node)?;
        let record = context.health.get_record(node);
        if !(record.is_direct && record.is_suitable(context.now)) {
            return None;
        }
        Self::start_upload(context, deliveries, node, indices)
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
            preceding.push(deliveries[*index].submission.clone());
        }
        Some(Self {
            id: deliveries[last_index].start_upload(context, node, preceding),
            node,
            sent_at: context.now,
            last_index,
            preceding_indices: indices,
        })
    }

    /// Returns whether it went to `node`, which has sent nothing since.
    pub fn is_unread_at(&self, context: &Context, node: NodeId) -> bool {
        self.node == node && context.health.get_record(node).heard_at <= Some(self.sent_at)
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
        let is_direct = context.state.uplink.is_direct(context.health);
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
            None => MAX_STREAM_COUNT,
        };
        let stream_count =
            (max_count.clamp(MIN_STREAM_COUNT, MAX_STREAM_COUNT)).saturating_sub(request_count);
        // A busy node needs some of the time left to read the requests.
        let mut duration = time_left / if is_prompt { 2 } else { 3 };
        let is_worth_staging = uplink.queued_size > INITIAL_SIZE
            && time_left > round_trip * MIN_STAGING_ROUND_TRIP_COUNT;
        let size = match uplink.estimated_rate {
            _ if is_direct && request_count == 0 => FULL_SIZE,
            Some(_) if can_finish && !is_worth_staging => FULL_SIZE,
            Some(_) if is_prompt => {
                let window_duration = uplink.get_window_duration();
                duration = duration.min(window_duration / 2);
                // A shaper's burst overstates the rate, and a rate above the needed one gains nothing.
                let needed_rate = uplink.get_remaining_size() as f64 / time_left.as_secs_f64();
                let rate = (uplink.recent_rate * margin as f64).min(RATE_MARGIN * needed_rate);
                let target_size = (rate * window_duration.as_secs_f64()) as usize;
                // A submission that shared the uplink with a request has shown only half of its rate.
                let is_full = flight_size as f64 / 2.0 > rate * time_left.as_secs_f64();
                match target_size.saturating_sub(flight_size) {
                    _ if request_count > 0 && is_full => 0,
                    size if size >= target_size / 2 => size,
                    _ if request_count < MIN_STREAM_COUNT => target_size / 2,
                    _ => 0,
                }
            }
            None if is_prompt && time_left > round_trip * MIN_ROUND_TRIP_COUNT => {
                INITIAL_SIZE * usize::from(request_count == 0)
            }
            _ => FULL_SIZE,
        };
        let max_size = FULL_SIZE.saturating_sub(flight_size);
        let (size, stream_size) = match is_direct && size > 0 {
            true => (max_size, FULL_SIZE),
            false => (size.min(max_size), get_proxy_size(duration)),
        };
        (size > 0 && stream_count > 0).then_some(Self {
            size,
            stream_size,
            stream_count,
        })
    }
}
