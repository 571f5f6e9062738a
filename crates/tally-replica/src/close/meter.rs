//! Counts a node's time with a quorum for one deadline, and stores its [`Uptime`] (replication.md,
//! section 5.3). The outage hold and the claim period both run on that time.

use std::time::Duration;

use bytes::Bytes;
use tally_protocol::encoding::decode_versioned;
use tally_protocol::{ItemKind, Timestamp};

use super::uptime::{FINAL_WINDOW, MAX_SHORT_INTERRUPTION, MIN_WRITE_INTERVAL, Uptime};
use crate::clock::{find_nth_highest, get_interval};
use crate::context::Context;
use crate::log::Log;
use crate::{Deadline, UptimeReport};

/// Replaces [`MIN_WRITE_INTERVAL`] within [`FINAL_WINDOW`], where a lost second would be half an outage.
const FINAL_WRITE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_WRITES_PER_PERIOD: u32 = 1_000;

pub(crate) struct UptimeMeter {
    pub(super) uptime: Uptime,
    /// The time with a quorum that is waited for: the outage hold, or the claim period.
    pub period: Duration,
    /// Whether uploads that the node has yet to read could still show an outage.
    pub(super) is_report_deferred: bool,
    last_update: Option<Duration>,
    /// The time between the last two updates.
    interval: Duration,
    /// Whether there was a quorum at the last one. An interval counts only with one at both ends.
    had_quorum: bool,
    /// The monotonic time and the content of the last write.
    last_write: Option<(Duration, Uptime)>,
}

impl UptimeMeter {
    pub(super) fn new(uptime: Uptime, period: Duration) -> Self {
        Self {
            uptime,
            period,
            is_report_deferred: false,
            last_update: None,
            interval: Duration::ZERO,
            had_quorum: false,
            last_write: None,
        }
    }

    /// Returns a meter for the time with a quorum alone. It resumes from the stored `records`.
    pub fn load(records: &[Bytes], deadline: Deadline, period: Duration) -> Self {
        let mut uptimes =
            (records.iter()).filter_map(|bytes| decode_versioned::<Uptime>(bytes).ok());
        let stored = uptimes.rfind(|uptime| uptime.deadline == deadline);
        Self::new(
            stored.unwrap_or(Uptime::new(deadline, Timestamp(0))),
            period,
        )
    }

    pub fn get_report(&self) -> UptimeReport {
        let mut report = self.uptime.get_report();
        report.had_outage.take_if(|_| self.is_report_deferred);
        report
    }

    /// Whether it has been updated in this run.
    pub fn has_started(&self) -> bool {
        self.last_update.is_some()
    }

    pub fn is_period_over(&self) -> bool {
        self.uptime.quorum_uptime() >= self.period
    }

    /// The time between the last two calls of [`Self::count_quorum_time`].
    pub fn interval(&self) -> Duration {
        self.interval
    }

    /// Returns that interval if the node has run for all of it, and zero after a pause.
    pub fn get_running_time(&self, context: &Context) -> Duration {
        match self.interval <= MAX_SHORT_INTERRUPTION + context.limits().heartbeat_interval() {
            true => self.interval,
            false => Duration::ZERO,
        }
    }

    pub fn count_quorum_time(&mut self, context: &Context, log: &Log) {
        self.count_time(context, log, log.connectivity.has_quorum);
    }

    /// Like [`Self::count_quorum_time`], for a caller that decides whether the node `has_quorum`.
    pub fn count_time(&mut self, context: &Context, log: &Log, has_quorum: bool) {
        let now = context.now.monotonic;
        self.interval = now - self.last_update.replace(now).unwrap_or(now);
        let quorum_time = match std::mem::replace(&mut self.had_quorum, has_quorum) && has_quorum {
            true => self.get_running_time(context),
            false => Duration::ZERO,
        };
        let deadline = self.uptime.deadline;
        let counted = match deadline.kind {
            ItemKind::Bid => quorum_time.min(get_interval(deadline.time, context.get_time())),
            // A claim deadline that has passed stays where it is.
            ItemKind::Claim if self.is_period_over() => self.interval,
            ItemKind::Claim => quorum_time,
        };
        // A node that was away takes over what a weak quorum, and so an honest node, has counted.
        let reported_ms =
            (log.peers.iterate_reports(deadline)).map(|report| report.quorum_uptime_ms);
        let reported_ms = find_nth_highest(reported_ms, context.committee().weak_quorum());
        (self.uptime).add_quorum_uptime(counted, Duration::from_millis(reported_ms.unwrap_or(0)));
    }

    /// Stores a changed outcome at once and, while `is_measuring`, other changes at intervals.
    pub fn write_uptime(&mut self, context: &mut Context, is_measuring: bool) {
        let time_left = get_interval(context.get_time(), self.uptime.deadline.time);
        let interval = match self.uptime.quorum_uptime() {
            Duration::ZERO if time_left <= FINAL_WINDOW => FINAL_WRITE_INTERVAL,
            Duration::ZERO => MIN_WRITE_INTERVAL,
            _ => MIN_WRITE_INTERVAL.max(self.period / MAX_WRITES_PER_PERIOD),
        };
        let now = context.now.monotonic;
        let get_outcome = |uptime: Uptime| {
            (
                uptime.get_report().had_outage,
                uptime.quorum_uptime() >= self.period,
            )
        };
        let is_outdated = self.last_write.is_none_or(|(time, written)| {
            get_outcome(written) != get_outcome(self.uptime)
                || is_measuring && written != self.uptime && now >= time + interval
        });
        if is_outdated {
            self.last_write = Some((now, self.uptime));
            self.uptime.write_record(context);
        }
    }
}
