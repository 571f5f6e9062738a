//! Sends all waiting submissions in a few requests when the deadline is near (journal/pipelined-uploads.md).
//!
//! The window takes several acknowledgements to open, and a saturated node is slow to give each. A
//! pipelined request needs none, and keeps its submissions in order on a slow uplink too. It is the upload
//! of its last submission. The others wait until it is acknowledged, or leaves the window. In the second
//! case they ask another node, so only those that have not arrived are uploaded again.

use std::time::Duration;

use tally_protocol::NodeId;
use tally_protocol::api::MAX_PRECEDING_COUNT;

use super::submission::Delivery;
use super::transfer::Context;
use crate::RequestId;

/// The requests take no further submission at this total size. Proxies must pass 48 MiB.
const FULL_SIZE: usize = 32 << 20;
/// How long a node may still admit items after the deadline that the client has estimated.
const CLOCK_MARGIN: Duration = Duration::from_secs(1);
/// The default flow control window of HTTP/2. A proxy may pass only this much of a request in a round trip.
const STREAM_WINDOW: f64 = 65_535.0;
const MAX_STREAM_COUNT: usize = 32;
const SLOW_SUBMISSION_TIME: Duration = Duration::from_secs(1);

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
    /// They are dealt to enough requests to pass a proxy in half of the time that is left.
    pub fn start_uploads(
        context: &mut Context,
        deliveries: &mut [Delivery],
        indices: &[usize],
    ) -> Vec<Self> {
        let (mut preceding_count, mut size) = (0, 0);
        while preceding_count < MAX_PRECEDING_COUNT.min(indices.len().saturating_sub(1))
            && size < FULL_SIZE
        {
            size += deliveries[indices[preceding_count]]
                .submission()
                .bytes()
                .len();
            preceding_count += 1;
        }
        if indices.is_empty()
            || context.state.is_closing
            || context.state.uplink.has_room_after(size)
        {
            return Vec::new();
        }
        let Some(node) = deliveries[indices[preceding_count]].select_entry_node(context) else {
            return Vec::new();
        };
        let round_trip = context.health.get_round_trip(node);
        let round_trip_count =
            (context.get_time_left().unwrap_or_default() / 2).div_duration_f64(round_trip);
        let stream_count = ((size as f64 / STREAM_WINDOW / round_trip_count).ceil() as usize)
            .clamp(1, MAX_STREAM_COUNT.min(preceding_count / 2 + 1));
        // On a slow uplink, further streams would only delay each other.
        let stream_count = if context.health.upload_delay > SLOW_SUBMISSION_TIME {
            1
        } else {
            stream_count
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
