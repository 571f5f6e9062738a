//! Sends all queued submissions in one request when the deadline is near (journal/pipelined-uploads.md).
//!
//! The window takes several acknowledgements to open, and a saturated node is slow to give each. One
//! request needs none, and keeps its submissions in order on a slow uplink too. It is the upload of the
//! last submission. The others stay queued until it is acknowledged, or leaves the window. In the second
//! case they ask another node, so only those that have not arrived are uploaded again.

use std::collections::VecDeque;
use std::time::Duration;

use tally_protocol::NodeId;
use tally_protocol::api::MAX_PRECEDING_COUNT;

use super::submission::Delivery;
use super::transfer::Context;
use crate::RequestId;

/// A request takes no further submission at this size. Proxies must pass 48 MiB.
const FULL_REQUEST_SIZE: usize = 32 << 20;
/// How long a node may still admit items after the deadline that the client has estimated.
const CLOCK_MARGIN: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub(super) struct Pipeline {
    pub id: RequestId,
    node: NodeId,
    sent_at: Duration,
    /// The index of the delivery that owns the request.
    pub last_index: usize,
}

impl Pipeline {
    /// Uploads the `queued` deliveries unless the window has room for them, and dequeues the last one.
    pub fn start_upload(
        context: &mut Context,
        deliveries: &mut [Delivery],
        queued: &mut VecDeque<usize>,
    ) -> Option<Self> {
        let (mut preceding, mut size) = (Vec::new(), 0);
        let max_count = MAX_PRECEDING_COUNT.min(queued.len().checked_sub(1)?);
        while preceding.len() < max_count && size < FULL_REQUEST_SIZE {
            let submission = deliveries[queued[preceding.len()]].submission();
            size += submission.bytes().len();
            preceding.push(submission.clone());
        }
        if context.state.is_closing || context.state.uplink.has_room_after(size) {
            return None;
        }
        let node = deliveries[queued[preceding.len()]].select_entry_node(context)?;
        let last_index = queued.remove(preceding.len())?;
        for index in queued.range(..preceding.len()) {
            deliveries[*index].record_upload(context, node);
            deliveries[*index].is_pipelined = true;
        }
        Some(Self {
            id: deliveries[last_index].start_upload(context, node, preceding),
            node,
            sent_at: context.now,
            last_index,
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
