//! Measures, across restarts, whether this node could take bids before a deadline, and for how long
//! it has had a quorum (replication.md, sections 5.3 and 5.4).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::encoding::encode_versioned;
use tally_protocol::{ItemKind, Timestamp};

use crate::clock::{get_interval, subtract_duration};
use crate::context::Context;
use crate::{Deadline, DowntimeReport, UptimeReport, Write};

/// Downtime counts from this long before the close of bidding.
pub(super) const OUTAGE_WINDOW: Duration = Duration::from_secs(120);
/// This much weighted downtime within [`OUTAGE_WINDOW`] is an outage.
const OUTAGE_DOWNTIME: Duration = Duration::from_secs(10);
/// Clients have no time to make up for downtime in this last part of [`OUTAGE_WINDOW`].
pub(super) const FINAL_WINDOW: Duration = Duration::from_secs(10);
/// The weight of downtime within [`FINAL_WINDOW`], so that 2 s of it are an outage.
const FINAL_WEIGHT: u32 = 5;
/// An interruption of up to this length counts only within [`FINAL_WINDOW`], and is no outage by
/// itself even if it spans the deadline.
pub(super) const MAX_SHORT_INTERRUPTION: Duration = Duration::from_secs(1);
/// The shortest interval between two writes of the measurements. A crash loses as much of them.
pub(super) const MIN_WRITE_INTERVAL: Duration = Duration::from_secs(1);

/// The measurements for one deadline. They are stored in the data directory. A lost record makes
/// the node report more downtime and less time with a quorum, which can only delay its seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Uptime {
    pub deadline: Deadline,
    /// The latest time at which the node could take bids. For claims, the end of a period that is over.
    available_at: Timestamp,
    /// The weighted downtime.
    downtime_ms: u64,
    was_down_at_deadline: bool,
    /// The time with a quorum: for bids since the deadline, for claims since their set opened.
    quorum_uptime_us: u64,
}

impl Uptime {
    /// Starts to measure. The log did not have `deadline` yet at `start`.
    pub fn new(deadline: Deadline, start: Timestamp) -> Self {
        let mut uptime = Self {
            deadline,
            available_at: start,
            downtime_ms: 0,
            was_down_at_deadline: false,
            quorum_uptime_us: 0,
        };
        if start >= deadline.time {
            uptime.mark_outage();
        }
        uptime
    }

    pub fn write_record(&self, context: &mut Context) {
        context.write(Write::Uptime(encode_versioned(self).into()));
    }

    pub fn available_at(&self) -> Timestamp {
        self.available_at
    }

    /// Counts no time before `start` as downtime. It is for a node that has not been available in this run.
    pub fn raise_start(&mut self, start: Timestamp) {
        if start > self.available_at {
            self.available_at = start;
            if start >= self.deadline.time {
                self.mark_outage();
            }
        }
    }

    pub fn mark_outage(&mut self) {
        self.downtime_ms = OUTAGE_DOWNTIME.as_millis() as u64;
    }

    /// Notes that the node can take bids at `time`. `elapsed` is the monotonic time since the last
    /// call in this run, which tells a step of the clock from downtime. The first `tolerance` of the
    /// interval between two calls is not downtime.
    pub fn mark_available(
        &mut self,
        time: Timestamp,
        elapsed: Option<Duration>,
        tolerance: Duration,
    ) {
        let deadline = self.deadline.time;
        let gap = get_interval(self.available_at, time).min(elapsed.unwrap_or(Duration::MAX));
        // The tolerance covers the detection of the return, so it is taken from the gap's end.
        let (start, length) = (subtract_duration(time, gap), gap.saturating_sub(tolerance));
        let measure_overlap = |window| {
            let window_start = subtract_duration(deadline, window);
            get_interval(start.max(window_start), (start + length).min(deadline))
        };
        let mut downtime = measure_overlap(FINAL_WINDOW) * FINAL_WEIGHT;
        if length > MAX_SHORT_INTERRUPTION {
            downtime += measure_overlap(OUTAGE_WINDOW) - measure_overlap(FINAL_WINDOW);
            self.was_down_at_deadline |= start < deadline;
        }
        self.downtime_ms = self.downtime_ms.saturating_add(downtime.as_millis() as u64);
        self.was_down_at_deadline &= time >= deadline;
        self.available_at = time;
    }

    /// Takes back the last `duration` of availability.
    pub fn revoke_availability(&mut self, duration: Duration) {
        self.available_at = subtract_duration(self.available_at, duration);
    }

    /// Returns the downtime so far, within [`OUTAGE_WINDOW`] and before [`FINAL_WINDOW`].
    pub fn get_downtime_report(&self) -> Option<DowntimeReport> {
        let time_left = get_interval(self.available_at, self.deadline.time);
        (self.deadline.kind == ItemKind::Bid && (FINAL_WINDOW..OUTAGE_WINDOW).contains(&time_left))
            .then_some(DowntimeReport {
                close_time: self.deadline.time,
                measured_at: self.available_at,
                downtime_ms: self.downtime_ms,
            })
    }

    pub fn limit_downtime(&mut self, max_downtime_ms: u64) {
        self.downtime_ms = self.downtime_ms.min(max_downtime_ms);
    }

    pub fn has_outage(&self) -> bool {
        self.was_down_at_deadline || Duration::from_millis(self.downtime_ms) >= OUTAGE_DOWNTIME
    }

    pub fn quorum_uptime(&self) -> Duration {
        Duration::from_micros(self.quorum_uptime_us)
    }

    /// Adds `elapsed` to the time with a quorum, and raises the sum to at least `minimum`.
    pub fn add_quorum_uptime(&mut self, elapsed: Duration, minimum: Duration) {
        self.quorum_uptime_us = (self.quorum_uptime() + elapsed).max(minimum).as_micros() as u64;
    }

    pub fn set_period_end(&mut self, end: Timestamp) {
        self.available_at = end;
    }

    /// Counts all time since the end of a claim `period` that is over, so that a restart does not move it.
    pub fn resume_after_period(&mut self, time: Timestamp, period: Duration) {
        if !period.is_zero() && self.quorum_uptime() >= period {
            self.add_quorum_uptime(
                Duration::ZERO,
                period + get_interval(self.available_at, time),
            );
        }
    }

    pub fn get_report(&self) -> UptimeReport {
        UptimeReport {
            deadline: self.deadline,
            had_outage: (self.available_at >= self.deadline.time).then(|| self.has_outage()),
            quorum_uptime_ms: self.quorum_uptime_us / 1_000,
        }
    }
}
