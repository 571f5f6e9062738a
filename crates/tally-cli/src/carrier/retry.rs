//! Repeats the steps of a command that runs unattended.

use std::ops::Range;
use std::time::{Duration, Instant};

use tally_client::ClientError;
use tally_protocol::Committee;

use crate::exit::ExitStatus;
use crate::output::Output;

/// The limits of the interval between the attempts of a command.
const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_secs(4);

/// Returns a quarter of the time since `started_at`, within `limits`. Jitter shortens it by up to half.
pub fn draw_retry_interval(started_at: Instant, limits: Range<Duration>) -> Duration {
    let jitter = f64::from(getrandom::u32().unwrap_or(0)) / f64::from(u32::MAX);
    let interval = (started_at.elapsed() / 4).clamp(limits.start, limits.end);
    interval.mul_f64(1.0 - jitter / 2.0)
}

/// Returns whether a retry can succeed. One node's error is never final, whatever its code.
pub fn is_transient(error: &anyhow::Error, committee: &Committee) -> bool {
    match ExitStatus::find_cause::<ClientError>(error) {
        Some(cause) => !cause.is_final(committee),
        None => ExitStatus::from_error(error) == ExitStatus::Unavailable,
    }
}

/// When to try again, and for how long.
pub struct Retry {
    committee: Committee,
    started_at: Instant,
    timeout: Duration,
    output: Output,
}

impl Retry {
    /// With a `timeout` of zero, every step runs once.
    pub fn new(committee: Committee, timeout: Duration, output: &Output) -> Self {
        Self {
            committee,
            started_at: Instant::now(),
            timeout,
            output: *output,
        }
    }

    pub fn get_remaining_time(&self) -> Duration {
        self.timeout.saturating_sub(self.started_at.elapsed())
    }

    /// Repeats `step` after each transient error, while there is time and `is_useful` holds.
    pub fn run_step<T>(
        &self,
        is_useful: impl Fn() -> bool,
        mut step: impl FnMut() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let (started_at, mut last_message) = (Instant::now(), String::new());
        loop {
            let message = match step() {
                Err(error)
                    if is_transient(&error, &self.committee)
                        && !self.get_remaining_time().is_zero()
                        && is_useful() =>
                {
                    format!("Trying again: {error:#}.")
                }
                result => return result,
            };
            if message != last_message {
                self.output.print_message(&message);
                last_message = message;
            }
            let interval = draw_retry_interval(started_at, MIN_INTERVAL..MAX_INTERVAL);
            std::thread::sleep(interval.min(self.get_remaining_time()));
        }
    }
}
