//! Decides when the allocator should return its free pages (`journal/containers.md`).

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError};
use tally_protocol::Timestamp;
use tally_protocol::api::{NodeStatus, Phase};

use crate::api::Api;
use crate::clock::get_wall_time;
use crate::network::run_blocking;
use crate::prefault::is_burst_period;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// The ticks for which pressure lasts after its cause.
const RECOVERY_TICK_COUNT: u32 = 600;
/// The ticks between two checks for idleness.
const IDLE_TICK_COUNT: u64 = 200;
/// The ticks within which an idle node notices work.
const WAKE_TICK_COUNT: u64 = 10;
/// The most items that an idle node executes between two checks.
const MAX_IDLE_ITEM_COUNT: u64 = 1000;
/// A burst needs the free pages, since zeroing fresh ones can take half of its processor time.
const DEADLINE_MARGIN: Duration = Duration::from_secs(300);

/// How often a thread that waits for work looks whether the node is idle.
const THREAD_POLL_INTERVAL: Duration = Duration::from_secs(2);

/// Like the allocator, these belong to the process.
static HANDLER: OnceLock<fn(MemoryState)> = OnceLock::new();
/// The tick of the latest check if that found the node idle, and otherwise 0.
static IDLE_TICK: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static HANDLED_TICK: Cell<u64> = const { Cell::new(0) };
}

/// Calls the handler on this thread, once for each check that finds the node idle. Only the thread that
/// has allocated a page can return it.
pub(crate) fn release_thread_memory() {
    let tick = IDLE_TICK.load(Ordering::Relaxed);
    if HANDLED_TICK.replace(tick) != tick
        && tick != 0
        && let Some(handler) = HANDLER.get()
    {
        handler(MemoryState::Idle);
    }
}

/// Calls [`release_thread_memory`] on this thread and on each one of `pool`.
pub(crate) fn release_pool_memory(pool: &rayon::ThreadPool) {
    let earlier_tick = HANDLED_TICK.get();
    release_thread_memory();
    if ![0, earlier_tick].contains(&HANDLED_TICK.get()) {
        pool.spawn_broadcast(|_| release_thread_memory());
    }
}

/// Returns the messages of `receiver`, and calls [`release_thread_memory`] while there are none.
pub(crate) fn receive_messages<T>(receiver: &Receiver<T>) -> impl Iterator<Item = T> {
    std::iter::from_fn(|| {
        loop {
            match receiver.recv_timeout(THREAD_POLL_INTERVAL) {
                Err(RecvTimeoutError::Timeout) => release_thread_memory(),
                result => return result.ok(),
            }
        }
    })
}

/// What a node needs of its allocator's free pages.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryState {
    /// It will reuse them soon.
    Active,
    /// It has little work, and no deadline is near.
    Idle,
    /// In the last minute, clients held over half of `max_buffered_bytes`. Buffers of another size
    /// may not reuse the pages.
    UnderPressure,
}

/// The part of a status that idleness depends on.
#[derive(Clone, Copy)]
struct Activity {
    time: Timestamp,
    phase: Phase,
    /// The end of the phase, if it takes bids or claims.
    deadline: Option<Timestamp>,
    item_count: u64,
    backlog_count: u64,
}

impl Activity {
    fn from_status(status: &NodeStatus) -> Self {
        Self {
            time: status.time,
            phase: status.phase,
            deadline: status.claim_deadline.or(status.close_time),
            item_count: status.accepted_bid_count
                + status.accepted_claim_count
                + status.refused_count,
            backlog_count: status.verification_backlog,
        }
    }

    fn is_idle_since(self, previous: Self) -> bool {
        let is_deadline_near = match self.phase {
            Phase::Closing | Phase::Decrypting => true,
            Phase::Bidding | Phase::Claiming => {
                (self.deadline).is_none_or(|deadline| deadline < self.time + DEADLINE_MARGIN)
            }
            _ => false,
        };
        !is_deadline_near
            && self.phase == previous.phase
            && self.item_count.abs_diff(previous.item_count) + self.backlog_count
                <= MAX_IDLE_ITEM_COUNT
    }
}

/// Calls `handler` when pressure starts or ends, and with the result of each check for idleness.
pub(crate) async fn monitor_memory(
    api: Arc<Api>,
    max_buffered_bytes: usize,
    handler: fn(MemoryState),
) {
    HANDLER.get_or_init(|| handler);
    let threshold = (max_buffered_bytes / 2) as i64;
    let (mut remaining_count, mut previous) = (0_u32, None);
    for tick in 1_u64.. {
        tokio::time::sleep(TICK_INTERVAL).await;
        let had_pressure = remaining_count > 0;
        // An honest burst crosses the threshold too, and faulting its pages in again would lose bids.
        let close = *api.inventory.pending_close.lock();
        remaining_count = match api.metrics.http.buffered_bytes.get() > threshold {
            _ if close.is_some_and(|close| is_burst_period(get_wall_time(), close)) => 0,
            true => RECOVERY_TICK_COUNT,
            false => remaining_count.saturating_sub(1),
        };
        let is_check_due = tick.is_multiple_of(IDLE_TICK_COUNT);
        let was_idle = IDLE_TICK.load(Ordering::Relaxed) != 0;
        let state = match (had_pressure, remaining_count > 0) {
            (false, true) => MemoryState::UnderPressure,
            (true, false) => MemoryState::Active,
            (false, false) if is_check_due || was_idle && tick.is_multiple_of(WAKE_TICK_COUNT) => {
                // A busy replica must not delay the detection of pressure.
                let status = tokio::time::timeout(TICK_INTERVAL, api.get_status()).await;
                let status = status.ok().and_then(Result::ok);
                let activity = status.as_ref().map(Activity::from_status);
                let is_idle = (activity.zip(previous))
                    .is_some_and(|(now, previous)| now.is_idle_since(previous));
                if is_idle && !is_check_due {
                    continue;
                }
                previous = activity.filter(|_| is_check_due);
                if is_idle {
                    MemoryState::Idle
                } else {
                    MemoryState::Active
                }
            }
            _ => continue,
        };
        let idle_tick = if state == MemoryState::Idle { tick } else { 0 };
        IDLE_TICK.store(idle_tick, Ordering::Relaxed);
        run_blocking(move || handler(state)).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_is_idle_only_with_little_work_and_far_from_a_deadline() {
        let is_idle = |phase, deadline_s: u64, item_count, backlog_count| {
            let previous = Activity {
                time: Timestamp(0),
                phase,
                deadline: Some(Timestamp(deadline_s * 1000)),
                item_count: 0,
                backlog_count,
            };
            let current = Activity {
                item_count,
                ..previous
            };
            current.is_idle_since(previous)
        };
        assert!(is_idle(Phase::Bidding, 900, 20, 0) && is_idle(Phase::Claiming, 900, 0, 0));
        assert!(is_idle(Phase::AwaitingManifest, 0, 0, 0));
        assert!(!is_idle(Phase::Bidding, 299, 0, 0) && !is_idle(Phase::Claiming, 299, 0, 0));
        assert!(!is_idle(Phase::Bidding, 900, 5000, 0) && !is_idle(Phase::Bidding, 900, 0, 5000));
        assert!(!is_idle(Phase::Closing, 900, 0, 0) && !is_idle(Phase::Decrypting, 900, 0, 0));
    }
}
