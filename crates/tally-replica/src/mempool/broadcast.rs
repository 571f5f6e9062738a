//! Gives up prompt receipts, to lose no bid, when the links are full near a deadline.
//!
//! Three things cross the links, with different time limits. A client's upload must arrive by the
//! deadline, a batch's id by the expiry one grace period later, and the batch itself only before the
//! freeze. The batches are 20 times the size of the uploads, so they are what has to give way.
//!
//! A node always stores its own batch at once, and its acknowledgement announces the id. While it is
//! congested, it:
//!
//! 1. sends its batches through a window that adapts to keep the queues on the links short;
//! 2. starts no verification. Thread priorities cannot do this, since most of the cost of receiving
//!    is outside the process.
//!
//! A verification backlog alone causes neither: it delays receipts, and makes no bid late. See
//! `journal/overload-at-close.md`.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::{Availability, Store};
use crate::close::{Cutoff, MIN_QUIET_PERIOD};
use crate::context::Context;
use crate::peers::Peers;
use crate::timer::Timer;
use crate::{Batch, BatchId, Message};

/// How long before the expiry these rules apply.
const NEAR_EXPIRY: Duration = Duration::from_secs(7);
/// How long batches wait on a congested link.
const CONGESTED_DELAY: Duration = Duration::from_millis(300);
/// Before the expiry, a batch that waits less than this widens the window, and any other narrows it.
const TARGET_DELAY: Duration = Duration::from_millis(200);
/// After the expiry no upload or id is urgent, and the freeze comes if batches stop arriving. So this
/// window is fixed, and a batch leaves it after half a grace period at the latest.
const WINDOW_AFTER_EXPIRY: usize = 4 << 20;
/// A batch that is not weakly certified this long after it was sent counts as lost.
const FLIGHT_TIMEOUT: Duration = Duration::from_secs(5);
/// A delayed batch is not sent again for this long. A link may have dropped it, so peers must be able
/// to fetch it before the freeze, also with the shortest grace period.
const RESEND_DELAY: Duration = MIN_QUIET_PERIOD;

/// An own batch that was sent and has fewer than 7 acknowledgements.
struct InFlight {
    id: BatchId,
    size: usize,
    sent_at: Duration,
    has_waited: bool,
}

/// The state of this node's links.
pub(super) struct Links<'a> {
    pub peers: &'a Peers,
    /// How long batches wait on the inbound links.
    pub inbound_delay: Duration,
}

#[derive(Default)]
pub(super) struct Broadcaster {
    /// The batches of other nodes that this node answers for, and has not sent.
    pub adopted: BTreeSet<BatchId>,
    is_congested: bool,
    /// Own batches that are stored and not sent.
    waiting: VecDeque<Arc<Batch>>,
    /// How many of the first of `waiting` the window has kept back.
    delayed_count: usize,
    in_flight: Vec<InFlight>,
    /// The bytes that may be in flight besides one batch, while the node is congested before the expiry.
    window: usize,
    last_delayed_send: Option<Duration>,
}

impl Broadcaster {
    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    /// When this node last sent a batch that had waited for the window.
    pub fn last_delayed_send(&self) -> Option<Duration> {
        self.last_delayed_send
    }

    /// Returns whether `id` is an own batch that waits for the window. Peers ask for it, since they
    /// know its id, and an answer would bypass the window.
    pub fn is_waiting(&self, id: &BatchId) -> bool {
        self.waiting.iter().any(|batch| batch.id() == *id)
    }

    /// Returns whether `id` has left the window so recently that a request for it crossed it.
    pub fn is_just_sent(&self, context: &Context, id: &BatchId) -> bool {
        self.in_flight.iter().any(|batch| {
            batch.has_waited
                && batch.id == *id
                && context.now.monotonic < batch.sent_at + RESEND_DELAY
        })
    }

    /// Queues an own batch, which is stored, for [`Self::advance`].
    pub fn queue_batch(&mut self, batch: Arc<Batch>) {
        self.waiting.push_back(batch);
    }

    /// Sends the batches that the window allows.
    pub fn advance(
        &mut self,
        context: &mut Context,
        store: &Store,
        availability: &Availability,
        &Links {
            peers,
            inbound_delay,
        }: &Links,
        cutoff: Cutoff,
    ) {
        let now = context.now.monotonic;
        let get_delay =
            |batch: &InFlight| now.saturating_sub(batch.sent_at + peers.quorum_round_trip());
        let has_left = |batch: &mut InFlight| {
            availability.is_settled(&batch.id)
                || availability.has_weak_certificate(context, &batch.id)
                || context.poll_deadline(Timer::BroadcastWindow, batch.sent_at + FLIGHT_TIMEOUT)
        };
        for batch in self.in_flight.extract_if(.., has_left) {
            self.window = if get_delay(&batch) < TARGET_DELAY {
                self.window + batch.size.div_ceil(2)
            } else {
                self.window.saturating_sub(batch.size.div_ceil(2))
            };
        }

        let (window, max_age) = match cutoff {
            Cutoff::ExpiresIn(time) if time <= NEAR_EXPIRY => (Some(self.window), FLIGHT_TIMEOUT),
            Cutoff::Expired { grace } => (Some(WINDOW_AFTER_EXPIRY), grace / 2),
            Cutoff::ExpiresIn(_) | Cutoff::None => (None, FLIGHT_TIMEOUT),
        };
        // Earlier, peers have time to fetch an adopted batch. Clients resend when links are full, so
        // sending it at once would multiply the load when it is highest.
        if window.is_some() {
            for id in std::mem::take(&mut self.adopted) {
                let lacking = peers.live().difference(availability.get_acknowledgers(&id));
                if !lacking.is_empty() && !availability.is_settled(&id) {
                    store.send_batch(context, lacking, &id);
                }
            }
        }
        let outbound_delay = self.in_flight.first().map_or(Duration::ZERO, get_delay);
        self.is_congested =
            window.is_some() && outbound_delay.max(inbound_delay) >= CONGESTED_DELAY;
        // The window ends the congestion, and sending all that waits would bring it back.
        let window = window.filter(|_| self.is_congested || self.delayed_count > 0);
        if window.is_none() {
            self.window = 0;
        }
        self.send_batches(context, peers, window.unwrap_or(usize::MAX), max_age);
    }

    /// Sends batches until those sent within `max_age` and still in flight exceed `window` bytes.
    fn send_batches(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        window: usize,
        max_age: Duration,
    ) {
        let now = context.now.monotonic;
        let recent = (self.in_flight.iter()).filter(|batch| {
            !context.poll_deadline(Timer::BroadcastWindow, batch.sent_at + max_age)
        });
        let mut in_flight_size: usize = recent.map(|batch| batch.size).sum();
        while in_flight_size <= window
            && let Some(batch) = self.waiting.pop_front()
        {
            let size = batch.bytes().len();
            in_flight_size += size;
            let has_waited = self.delayed_count > 0;
            if has_waited {
                self.delayed_count -= 1;
                self.last_delayed_send = Some(now);
            }
            self.in_flight.push(InFlight {
                id: batch.id(),
                size,
                sent_at: now,
                has_waited,
            });
            context.schedule(Timer::BroadcastWindow, max_age);
            broadcast_batch(context, peers, batch);
        }
        self.delayed_count = self.waiting.len();
    }
}

/// Sends `batch` to every peer, and its hints to those that do not decline them.
fn broadcast_batch(context: &mut Context, peers: &Peers, batch: Arc<Batch>) {
    let mut recipients = context.peers();
    let declining = peers.select(|heartbeat| heartbeat.declines_hints);
    if !declining.is_empty()
        && let Some(unhinted) = batch.remove_hints()
    {
        context.send(declining, Message::Batch(Arc::new(unhinted)));
        recipients = recipients.difference(declining);
    }
    context.send(recipients, Message::Batch(batch));
}

#[cfg(test)]
mod tests;
