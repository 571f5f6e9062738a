//! Whether answers are filling the client's downlink (journal/bug-receipts-fill-a-slow-downlink.md).
//!
//! Heartbeats and acknowledgements then queue behind them. That is no fault of a node, and each further
//! node that is asked would send the same receipts again.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::RequestId;

/// A body that arrives more slowly than this, in bytes per second, does not fill any link.
const MIN_DOWNLOAD_RATE: f64 = 4_000.0;
/// The longest time between two parts of a body: a TLS record at 128 kbit/s, with a margin.
const MAX_PART_INTERVAL: Duration = Duration::from_secs(2);
/// A body that ends within this time of its first part has left no queue.
const MIN_BODY_TIME: Duration = Duration::from_millis(50);
/// The longest time for which bodies count that yield no verdict.
pub(super) const MAX_UNPROVEN_TIME: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub(super) struct Downlink {
    /// For each answer that is arriving, the time of its first part and its bytes so far.
    bodies: BTreeMap<RequestId, (Duration, usize)>,
    /// When the credit for the received bytes ends.
    credit_end: Duration,
    /// The same for the bodies that have ended.
    ended_credit_end: Duration,
    /// When all credit ends unless a verdict comes, since a censor can send bytes too.
    limit: Option<Duration>,
    /// Whether a body since the last verdict has taken time and yielded none.
    has_waited: bool,
}

impl Downlink {
    /// Returns until when no request counts as stalled, and no further node is asked.
    pub fn get_busy_time(&self) -> Duration {
        self.credit_end.min(self.limit.unwrap_or(Duration::MAX))
    }

    /// Notes that `size` bytes of the answer to `id` have arrived. A verdict is due within `max_wait`.
    pub fn handle_progress(
        &mut self,
        now: Duration,
        id: RequestId,
        size: usize,
        max_wait: Duration,
    ) {
        // Line feeds precede the answer.
        if size < 64 {
            return;
        }
        let (_, known_size) = self.bodies.entry(id).or_insert((now, 0));
        let added_size = size.saturating_sub(std::mem::replace(known_size, size));
        let credit = Duration::from_secs_f64(added_size as f64 / MIN_DOWNLOAD_RATE);
        self.credit_end = (self.credit_end.max(now) + credit).min(now + MAX_PART_INTERVAL);
        self.limit.get_or_insert(now + max_wait);
    }

    /// Notes the end of the answer to `id`, before it is handled, so that its own bytes excuse no other
    /// request. Returns how long its body took, unless that was no time.
    pub fn end_body(&mut self, now: Duration, id: RequestId) -> Option<Duration> {
        let (start, _) = self.bodies.remove(&id)?;
        let body_time = Some(now.saturating_sub(start)).filter(|time| *time > MIN_BODY_TIME);
        self.has_waited |= body_time.is_some();
        if self.bodies.is_empty() {
            self.credit_end = self.ended_credit_end;
            self.limit.take_if(|_| !self.has_waited);
        }
        body_time
    }

    /// Notes that an answer had a verdict. If it had a `body_time`, the next may take as long as two
    /// uploads of `upload_time` each.
    pub fn handle_verdict(
        &mut self,
        now: Duration,
        body_time: Option<Duration>,
        upload_time: Duration,
    ) {
        (self.limit, self.has_waited) = (None, false);
        if let Some(body_time) = body_time {
            self.ended_credit_end = now + MAX_PART_INTERVAL.min(4 * body_time).max(2 * upload_time);
            self.credit_end = self.credit_end.max(self.ended_credit_end);
        }
    }
}
