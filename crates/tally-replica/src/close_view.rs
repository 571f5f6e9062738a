//! What the close and the ingress tell each other and the mempool: which items are admitted, which batches
//! are timely, and whether clients are served. It is apart from [`crate::close`], which depends on the mempool.

use std::time::Duration;

use tally_protocol::ItemKind;

use crate::BatchId;

/// How long before the deadline the links start to drain.
const PACING_LEAD: Duration = Duration::from_secs(8);

/// How a node serves clients at one instant.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ServiceView {
    /// Whether it accepts new clients promptly, and has capacity for them.
    pub is_serving: bool,
    /// Whether it may not have read all the uploads that were sent a while ago.
    pub is_behind: bool,
    /// Whether its delay has made several carriers' uploads miss the deadline.
    pub is_overrun: bool,
}

/// The close at one instant. It depends on the clocks, so it is passed to a call and never stored.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct CloseView {
    /// The kind of items that are admitted from clients, and for how much longer.
    pub admission: Option<(ItemKind, Duration)>,
    /// Whether a weak quorum's clocks rule out that this node is admitting items after the deadline.
    pub is_clock_confirmed: bool,
    /// Whether those clocks may have passed the deadline, although this node's time has not.
    pub may_be_past_deadline: bool,
    /// The kind of the open set, and the monotonic time of its expiry.
    pub kind: Option<ItemKind>,
    pub expiry: Duration,
    /// The time after the expiry for which an arrival certificate counts.
    pub readmission_period: Duration,
    pub now: Duration,
    /// Whether a held round has been drained, so that no batch is in time any more.
    pub is_cut_off: bool,
}

impl CloseView {
    pub fn is_admitting(&self, kind: ItemKind) -> bool {
        self.admission.is_some_and(|(admitted, _)| admitted == kind)
    }

    /// Returns whether the set of `kind` is open, before or after its deadline.
    pub fn has_set(&self, kind: ItemKind) -> bool {
        self.kind == Some(kind)
    }

    /// Returns whether an arrival certificate makes a submission of `kind` timely.
    pub fn is_readmitting(&self, kind: ItemKind) -> bool {
        self.has_set(kind)
            && !self.is_cut_off
            && self.now < self.expiry.saturating_add(self.readmission_period)
    }

    pub fn admission_time_left(&self) -> Duration {
        self.admission.map_or(Duration::ZERO, |(_, time)| time)
    }

    /// Returns whether a queue of batches on a link could make an announcement miss the expiry.
    pub fn requires_pacing(&self) -> bool {
        self.now < self.expiry && self.admission_time_left() < PACING_LEAD
    }

    /// Returns whether batch `id` is still stored if it was announced in time.
    pub fn is_collecting(&self, id: &BatchId) -> bool {
        id.kind == self.kind && !self.is_cut_off
    }

    /// Returns whether batch `id` is timely if it arrives now. `announced_at` is the monotonic time
    /// of its first acknowledgement, which may have come before the node knew the deadline. A record
    /// is always timely.
    pub fn is_timely(&self, id: &BatchId, announced_at: Option<Duration>) -> bool {
        id.kind.is_none()
            || self.is_collecting(id) && announced_at.unwrap_or(self.now) < self.expiry
    }
}
