//! Which deadline a node works to, and what it admits and collects until then (replication.md,
//! sections 5.1 and 5.5).

use std::time::Duration;

use tally_protocol::{ItemKind, Timestamp};

use super::Environment;
use super::meter::UptimeMeter;
use crate::Deadline;
use crate::clock::{get_interval, subtract_duration};
use crate::close_view::CloseView;
use crate::context::Context;
use crate::log::Log;
use crate::seam::Stage;

/// The end of the claims follows the measurements in steps of at least this size.
const CLAIM_RESOLUTION_MS: u64 = 100;

/// The times of one open set.
pub(super) struct Schedule {
    /// The deadline as the log has it, which every seal names.
    pub deadline: Deadline,
    /// The same for bids. For claims, time without a quorum moves it later.
    pub admission_end: Timestamp,
    /// `admission_end` by this shard's own measurements alone.
    pub measured_end: Timestamp,
    /// From `admission_end` to the expiry, by which the id of a batch must have arrived.
    pub grace: Duration,
}

impl Schedule {
    /// Returns the view, with the admission as it was `age` ago.
    pub fn get_view(&self, context: &Context, age: Duration) -> CloseView {
        let (time, end) = (context.get_time(), self.admission_end);
        // A clock that is slow by more than `grace` is of no harm until the true deadline.
        let limit = end.max(time + self.grace);
        let ceiling = context.clock.get_ceiling(context.committee(), context.now);
        let past_time = subtract_duration(time, age);
        CloseView {
            admission: (past_time < end)
                .then(|| (self.deadline.kind, get_interval(past_time, end))),
            is_clock_confirmed: ceiling.is_some_and(|ceiling| ceiling <= limit),
            may_be_past_deadline: past_time < end && ceiling > Some(end + age),
            ..create_collecting_view(context, self.deadline.kind, end + self.grace)
        }
    }

    /// Updates `meter`, and moves the end of the claims to when the node will have had a quorum for
    /// the claim period (replication.md, section 5.4), or to `min_end` if that is later.
    pub fn update_claim_period(
        &mut self,
        context: &mut Context,
        log: &Log,
        meter: &mut UptimeMeter,
        min_end: Timestamp,
    ) {
        let time = context.get_time();
        if !meter.has_started() {
            meter.uptime.resume_after_period(time, meter.period);
        }
        let was_running = !meter.is_period_over();
        meter.count_quorum_time(context, log);
        let end = subtract_duration(time + meter.period, meter.uptime.quorum_uptime());
        if was_running && meter.is_period_over() {
            meter.uptime.set_period_end(end);
        }
        if end.0.abs_diff(self.measured_end.0) >= CLAIM_RESOLUTION_MS {
            self.measured_end = end.max(self.deadline.time);
        }
        self.admission_end = self.measured_end.max(min_end);
        meter.write_uptime(context, !meter.is_period_over());
    }
}

/// Returns the ledger's deadline or, while the ledger is on its way there, the latest one that an
/// earlier run `stored`, a weak quorum reports or the control log has further on. So a restarted node
/// admits items without waiting for its log to be replayed.
pub(super) fn find_deadline(
    environment: &Environment,
    stored: Option<Deadline>,
) -> Option<Deadline> {
    let Environment {
        ledger,
        control,
        log,
    } = environment;
    let create_deadline = |time| Deadline {
        kind: ItemKind::Bid,
        time,
    };
    let round = control.round.as_ref().filter(|_| !log.is_ready());
    let earlier = round.map(|round| {
        let reported = (log.peers).find_reported_deadline(round.committee().weak_quorum());
        let extended = control.ordered_close_time.map(create_deadline);
        // A crash can keep the round and lose its first deadline. Extensions only move that later.
        (stored.max(reported).max(extended)).unwrap_or(create_deadline(round.manifest().close_time))
    });
    let is_usable = |earlier: &Deadline| !ledger.is_closed(earlier.kind);
    // A shard's own log gets an extension later than its coordinator, and never while it has no quorum. It
    // suspends the blocks after its seals, so a bid that is admitted meanwhile still counts.
    let directed = (control.terms.as_ref())
        .filter(|_| control.opened_at.is_some() && !ledger.is_closed(ItemKind::Bid))
        .map(|(_, close_time)| create_deadline(*close_time));
    (ledger.deadline().max(directed)).max(earlier.filter(is_usable))
}

/// Returns the expiry of the bids if peers have opened that set, and this node's ledger has not. A node
/// that still verifies the dealings can admit no bid, but can store its peers' batches.
pub(super) fn find_reported_expiry(
    context: &Context,
    environment: &Environment,
) -> Option<Timestamp> {
    let Environment {
        ledger,
        control,
        log,
    } = environment;
    let manifest = (control.manifest()).filter(|_| ledger.stage() == Stage::Preparing)?;
    let deadline = (log.peers).find_reported_deadline(context.committee().weak_quorum())?;
    (deadline.kind == ItemKind::Bid).then(|| deadline.time + manifest.grace())
}

/// Returns the view of a set of `kind` that admits no items, and collects batches until `expiry`.
pub(super) fn create_collecting_view(
    context: &Context,
    kind: ItemKind,
    expiry: Timestamp,
) -> CloseView {
    let (now, time) = (context.now.monotonic, context.get_time());
    CloseView {
        kind: Some(kind),
        expiry: (now.saturating_add(get_interval(time, expiry)))
            .saturating_sub(get_interval(expiry, time)),
        now,
        ..CloseView::default()
    }
}
