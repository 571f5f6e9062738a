//! Logs each change of the reason for a delay, and each stall of this node.

use std::time::{Duration, Instant};

use serde::Serialize;
use tally_protocol::api::NodeStatus;

use crate::metrics::Metrics;

/// A stall of the process, the replica or the API that is shorter is not logged.
pub(super) const MIN_STALL: Duration = Duration::from_secs(1);

/// The part of a node that makes no progress.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Stall {
    Process,
    Replica,
    Api,
    Disk,
}

impl Stall {
    pub const ALL: [Self; 4] = [Self::Process, Self::Replica, Self::Api, Self::Disk];

    fn get_description(self) -> &'static str {
        match self {
            Self::Process => "the process did not run",
            Self::Replica => "the replica's thread does not respond",
            Self::Api => "the API refuses connections, or accepts or reads them late",
            Self::Disk => "a write or a read has waited over 5 s for a disk",
        }
    }
}

/// Returns `delay_reason` without the shards, counts and advice that follow its first clause.
pub(super) fn get_delay_kind(status: &NodeStatus) -> Option<&str> {
    let clause = status.delay_reason.as_deref()?.split([':', ';']).next()?;
    clause.split(" of shard ").next()
}

pub(super) struct DelayLog {
    metrics: Metrics,
    /// The current kind of delay, and its start.
    delay: Option<(String, Instant)>,
    /// For each [`Stall`], how long it has lasted.
    stalls: [Duration; Stall::ALL.len()],
}

impl DelayLog {
    pub fn new(metrics: Metrics) -> Self {
        Self {
            metrics,
            delay: None,
            stalls: Default::default(),
        }
    }

    /// Logs a changed reason, as a warning if it `is_fault`.
    pub fn handle_status(&mut self, status: &NodeStatus, is_fault: bool) {
        let kind = get_delay_kind(status);
        if kind == self.delay.as_ref().map(|(kind, _)| kind.as_str()) {
            return;
        }
        let delay = kind.map(|kind| (kind.to_owned(), Instant::now()));
        let ended = std::mem::replace(&mut self.delay, delay);
        let previous_ms = ended.map(|(_, start)| start.elapsed().as_millis() as u64);
        let (round, phase) = (status.round.0, status.phase);
        match status.delay_reason.as_deref() {
            None => tracing::info!(round, ?phase, previous_ms, "the round is no longer delayed"),
            Some(reason) if is_fault => {
                tracing::warn!(round, ?phase, reason, previous_ms, "the round is delayed")
            }
            Some(reason) => {
                tracing::info!(round, ?phase, reason, previous_ms, "the round is waiting")
            }
        }
    }

    /// Notes whether `stall` held for the last `elapsed`, and logs its start and its end.
    pub fn update_stall(&mut self, stall: Stall, is_stalled: bool, elapsed: Duration) {
        let previous = self.stalls[stall as usize];
        let duration = if is_stalled {
            previous + elapsed
        } else {
            Duration::ZERO
        };
        self.stalls[stall as usize] = duration;
        let cause = stall.get_description();
        match (previous >= MIN_STALL, duration >= MIN_STALL) {
            (false, true) => {
                self.metrics.record_stall(stall);
                tracing::warn!(
                    cause,
                    duration_ms = duration.as_millis() as u64,
                    "this node has stalled"
                );
            }
            (true, false) => {
                tracing::info!(
                    cause,
                    duration_ms = previous.as_millis() as u64,
                    "the stall has ended"
                )
            }
            _ => {}
        }
    }
}
