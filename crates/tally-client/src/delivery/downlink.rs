//! Whether answers are filling the client's downlink (journal/bug-receipts-fill-a-slow-downlink.md).
//!
//! Heartbeats and acknowledgements then queue behind them. That is no fault of a node, and each further
//! node that is asked would send the same receipts again.

use std::time::Duration;

/// A body that arrives more slowly than this, in bytes per second, does not fill any link.
const MIN_DOWNLOAD_RATE: f64 = 4_000.0;
/// The longest time between two parts of a body: a TLS record at 128 kbit/s, with a margin.
const MAX_PART_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub(super) struct Downlink {
    /// When the credit for the received bytes ends.
    credit_end: Duration,
    /// When all credit ends unless a verdict comes, since a censor can send bytes too.
    limit: Option<Duration>,
}

impl Downlink {
    /// Returns until when no request counts as stalled, and no further node is asked.
    pub fn get_busy_time(&self) -> Duration {
        self.credit_end.min(self.limit.unwrap_or(Duration::MAX))
    }

    /// Notes `size` more bytes of an answer that takes time to arrive. A verdict is due within `max_wait`.
    pub fn add_part(&mut self, now: Duration, size: usize, max_wait: Duration) {
        let credit = Duration::from_secs_f64(size as f64 / MIN_DOWNLOAD_RATE);
        self.credit_end = (self.credit_end.max(now) + credit).min(now + MAX_PART_INTERVAL);
        self.limit.get_or_insert(now + max_wait);
    }

    /// Notes a verdict. If the downlink is busy, the next may take two uploads of `upload_time` each.
    pub fn handle_verdict(&mut self, now: Duration, upload_time: Duration) {
        if self.limit.take().is_some() {
            self.credit_end = self.credit_end.max(now + 2 * upload_time);
        }
    }
}
