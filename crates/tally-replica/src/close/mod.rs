//! Closes a set without leaving out an item that an honest node admitted in time.
//!
//! 1. At the deadline, on its own clock, a node stops admitting items from clients.
//! 2. One grace period later, or when 7 peers say that theirs is over, it stops acknowledging
//!    batches that it has not heard of and that fewer than 7 nodes have acknowledged.
//! 3. Another grace period later, or later still while batches that it heard of in time keep
//!    arriving or its own delayed ones are in flight, it freezes the list of batches that it holds
//!    with 7 acknowledgements. It relays those acknowledgements until all of the batches are
//!    ordered, and only then publishes its seal.
//!
//! The 14th seal closes the set, so any 8 nodes can hold it open until their batches are in.

use std::time::Duration;

use tally_protocol::{ItemKind, RecordBody};

use crate::context::Context;
use crate::ledger::Ledger;
use crate::mempool::Mempool;
use crate::peers::Peers;
use crate::timer::Timer;
use crate::{BatchId, Deadline};

/// The most grace periods between the expiry and the freeze. It bounds how long a malicious node
/// can delay the close by naming batches in time and then sending them slowly.
const MAX_GRACE_PERIODS: u32 = 10;
const RELAY_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
enum State {
    #[default]
    InTime,
    /// The wait has not started while the node is recovering.
    Expired {
        wait_start: Option<Duration>,
    },
    Frozen {
        unordered: Vec<BatchId>,
        next_relay: Duration,
    },
    Sealed,
}

/// The next limit that a delayed batch can miss.
#[derive(Clone, Copy)]
pub(crate) enum Cutoff {
    /// Its id must arrive within this time.
    ExpiresIn(Duration),
    /// Its content must arrive before the freeze.
    Expired {
        grace: Duration,
    },
    None,
}

#[derive(Default)]
pub(crate) struct Close {
    deadline: Option<Deadline>,
    grace: Duration,
    state: State,
}

impl Close {
    /// The deadline, if its grace period is over.
    pub fn expired(&self) -> Option<Deadline> {
        self.deadline
            .filter(|_| !matches!(self.state, State::InTime))
    }

    /// The kind of items whose batches are still acknowledged on arrival.
    pub fn timely_kind(&self) -> Option<ItemKind> {
        self.deadline
            .filter(|_| matches!(self.state, State::InTime))
            .map(|deadline| deadline.kind)
    }

    pub fn get_cutoff(&self, context: &Context) -> Cutoff {
        match (self.deadline, &self.state) {
            (Some(deadline), State::InTime) => {
                Cutoff::ExpiresIn(self.get_time_to_expiry(context, deadline))
            }
            (Some(_), State::Expired { .. }) => Cutoff::Expired { grace: self.grace },
            _ => Cutoff::None,
        }
    }

    fn get_time_to_expiry(&self, context: &Context, deadline: Deadline) -> Duration {
        let expiry = deadline.time + self.grace;
        Duration::from_millis(expiry.0.saturating_sub(context.now.wall.0))
    }

    /// Follows the ledger's deadline and the clock. It runs before a batch or an acknowledgement is judged.
    pub fn update_deadline(&mut self, context: &mut Context, peers: &Peers, ledger: &Ledger) {
        if self.deadline != ledger.deadline() {
            let grace = ledger
                .terms
                .as_ref()
                .map(|terms| terms.manifest.grace())
                .unwrap_or_default();
            *self = Self {
                deadline: ledger.deadline(),
                grace,
                state: State::InTime,
            };
        }
        let (Some(deadline), State::InTime) = (self.deadline, &self.state) else {
            return;
        };
        let remaining = self.get_time_to_expiry(context, deadline);
        let expired_peers = peers.select(|heartbeat| heartbeat.expired == Some(deadline));
        if remaining.is_zero() || expired_peers.len() >= context.committee().weak_quorum() {
            self.state = State::Expired { wait_start: None };
        } else {
            context.schedule(Timer::CloseDeadline, remaining);
        }
    }

    /// `last_delayed_send` is when this node last sent a batch that congestion had delayed. That
    /// batch and its acknowledgements may each take a grace period, and the freeze needs both.
    pub fn advance(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        peers: &Peers,
        last_delayed_send: Option<Duration>,
    ) {
        let Some(deadline) = self.deadline else {
            return;
        };
        // After a restart or a pause this waits a whole grace period, in which the peers repeat
        // the acknowledgements that the node has lost or missed.
        if let State::Expired { wait_start } = &mut self.state
            && let start = *wait_start.get_or_insert(context.now.monotonic)
            && let arrival_time = last_delayed_send.map_or(start, |time| time + self.grace)
            && let quiet_time = start.max(mempool.last_timely_sync()).max(arrival_time) + self.grace
            && context.poll_deadline(
                Timer::Freeze,
                quiet_time.min(start + self.grace * MAX_GRACE_PERIODS),
            )
        {
            let unordered = mempool.find_weakly_certified(context, deadline.kind);
            self.state = State::Frozen {
                unordered,
                next_relay: Duration::ZERO,
            };
        }
        let State::Frozen {
            unordered,
            next_relay,
        } = &mut self.state
        else {
            return;
        };
        while unordered
            .pop_if(|id| mempool.availability.is_settled(id))
            .is_some()
        {}
        if unordered.is_empty() {
            self.state = State::Sealed;
            context.publish_record(RecordBody::Seal {
                kind: deadline.kind,
                deadline: deadline.time,
            });
        } else if context.poll_deadline(Timer::AcknowledgementRelay, *next_relay) {
            *next_relay = context.schedule(Timer::AcknowledgementRelay, RELAY_INTERVAL);
            mempool
                .availability
                .relay_acknowledgements(context, peers, unordered);
        }
    }
}

#[cfg(test)]
mod tests;
