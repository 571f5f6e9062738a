//! How far links of limited bandwidth narrow the precondition of P7.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_history::{LinkEffect, SendRecord};
use tally_protocol::{ItemId, ItemKind, RoundId};

use super::Checker;
use crate::Fault;
use crate::fixture::to_milliseconds;

/// The bytes that a link may carry for each byte of a bid, with uploads, hints and votes.
const LINK_OVERHEAD: f64 = 1.5;
/// Batches that were requested before a wave of uploads stay ahead of it. They may add as much to the
/// queue as the uploads do, and at most this.
const MAX_BATCH_QUEUE: Duration = Duration::from_millis(500);
/// The time in which a node announces a bid, or repeats that on a link that has healed.
const ANNOUNCEMENT_TIMEOUT_MS: i64 = 500;
/// When the heartbeats were sent that are fresh at the close.
const CLOCK_READING_PERIOD_MS: std::ops::Range<i64> = -4_000..0;

pub(super) struct LinkModel {
    grace_ms: i64,
    transfer_ends_ms: BTreeMap<ItemId, i64>,
    /// For each time, the highest [`LinkEffect::queue_delay_ms`] of a message that was sent by then.
    queue_delays_ms: BTreeMap<i64, i64>,
}

impl LinkModel {
    /// Raises `effect` to that on `send`.
    pub(super) fn apply_to_send(&self, send: &SendRecord, effect: &mut LinkEffect) {
        effect.transfer_end_ms = *self.transfer_ends_ms.get(&send.id).unwrap_or(&0);
        let uploads = send.uploads.iter();
        for upload in uploads.filter(|upload| upload.is_admitted || upload.earliest_arrival_ms < 0)
        {
            let time_ms = upload.earliest_arrival_ms.max(-self.grace_ms) + ANNOUNCEMENT_TIMEOUT_MS;
            if let Some((_, delay_ms)) = self.queue_delays_ms.range(..=time_ms).next_back() {
                effect.queue_delay_ms = effect.queue_delay_ms.max(*delay_ms);
            }
        }
    }
}

impl Checker<'_> {
    /// Notes that a link delays every message by `delay`, and that uploads alone would give it a queue
    /// of `upload_backlog`.
    pub(crate) fn observe_link_queue(
        &mut self,
        now: Duration,
        delay: Duration,
        upload_backlog: Duration,
    ) {
        let peak = self.peak_queues.entry(now.as_secs()).or_default();
        *peak = delay.max(*peak);
        let excused_delay = delay.min(upload_backlog + upload_backlog.min(MAX_BATCH_QUEUE));
        if !excused_delay.is_zero() {
            self.upload_queues.push((now, excused_delay));
        }
    }

    /// Returns the longest queue of a link in the last seconds before the close of `round`.
    pub(super) fn find_max_queue_delay_ms(&self, round: RoundId) -> u32 {
        let peaks = self.peak_queues.iter().filter(|(second, _)| {
            CLOCK_READING_PERIOD_MS
                .contains(&self.to_history_time(round, Duration::from_secs(**second)))
        });
        peaks
            .map(|(_, delay)| delay.as_millis() as u32)
            .max()
            .unwrap_or(0)
    }

    pub(super) fn create_link_model(&self, round: RoundId) -> LinkModel {
        let mut max_delay_ms = 0;
        let delays_ms = self.upload_queues.iter().map(|(time, delay)| {
            let time_ms = self.to_history_time(round, *time);
            max_delay_ms = max_delay_ms.max(to_milliseconds(*delay) + time_ms.min(0));
            (time_ms, max_delay_ms)
        });
        LinkModel {
            grace_ms: self.scenario.grace_ms.into(),
            transfer_ends_ms: self.list_transfer_ends(round),
            queue_delays_ms: delays_ms.collect(),
        }
    }

    /// Returns for each bid when the slowest limited link can have carried all bids, or when a quorum
    /// had it if that is earlier. So the nodes' own queues never make it later.
    fn list_transfer_ends(&self, round: RoundId) -> BTreeMap<ItemId, i64> {
        let rates = (self.scenario.faults.iter()).filter_map(|scheduled| match scheduled.fault {
            Fault::LimitedBandwidth {
                bytes_per_second, ..
            } => Some(bytes_per_second),
            _ => None,
        });
        let Some(bytes_per_second) = rates.min() else {
            return BTreeMap::new();
        };
        let items = self.get_round(round).items.iter();
        let mut bids = Vec::from_iter(items.filter(|(_, facts)| facts.kind == ItemKind::Bid));
        bids.sort_by_key(|(_, facts)| facts.created_at);
        let link_end = bids.iter().fold(Duration::ZERO, |end, (_, facts)| {
            let byte_count = facts.content.item.bytes.len() as f64 * LINK_OVERHEAD;
            end.max(facts.created_at)
                + Duration::from_secs_f64(byte_count / bytes_per_second as f64)
        });
        let get_end_ms = |id: &ItemId| {
            let time = self.replication_times.get(id).unwrap_or(&link_end);
            (*id, self.to_history_time(round, link_end.min(*time)))
        };
        bids.iter().map(|(id, _)| get_end_ms(id)).collect()
    }
}
