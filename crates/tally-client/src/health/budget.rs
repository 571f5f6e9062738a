//! A budget for a client's attempts (`docs/clients.md`).
//!
//! Every request to a node that is not in use is an attempt: a first connection, or a return to a node
//! that has failed or declined. An upload is only repeated at another node, so the budget bounds
//! uploads too. A few attempts are free, and then the interval doubles until a node is of use.

use std::time::Duration;

/// Enough to reach a weak quorum, or a live node among 21 of which 14 are live.
const FREE_ATTEMPT_COUNT: u32 = 8;
pub(crate) const MIN_ATTEMPT_INTERVAL: Duration = Duration::from_millis(100);
/// The longest interval while someone waits, or while nodes refuse connections, which costs them nothing.
pub(crate) const SHORT_ATTEMPT_INTERVAL: Duration = Duration::from_secs(2);
pub(crate) const LONG_ATTEMPT_INTERVAL: Duration = Duration::from_secs(32);
const MAX_DEBT: u32 = FREE_ATTEMPT_COUNT + 9;

#[derive(Debug, Default)]
pub(crate) struct Budget {
    /// An attempt adds one, and a useful response halves it.
    debt: u32,
    last_attempt_at: Duration,
    /// Between 0.75 and 1, drawn for each attempt.
    jitter: f64,
}

impl Budget {
    /// Pays for an attempt, or returns when that is possible, at most `max_interval` after the last.
    pub fn charge_attempt(
        &mut self,
        now: Duration,
        max_interval: Duration,
        jitter: f64,
    ) -> Result<(), Duration> {
        if let Some(exponent) = self.debt.checked_sub(FREE_ATTEMPT_COUNT) {
            let interval = max_interval.min(MIN_ATTEMPT_INTERVAL * (1 << exponent));
            let time = self.last_attempt_at + interval.mul_f64(self.jitter);
            if now < time {
                return Err(time);
            }
        }
        (self.debt, self.last_attempt_at, self.jitter) = (MAX_DEBT.min(self.debt + 1), now, jitter);
        Ok(())
    }

    pub fn refund_attempt(&mut self) {
        self.debt = self.debt.saturating_sub(1);
    }

    pub fn record_success(&mut self) {
        self.debt /= 2;
    }
}
