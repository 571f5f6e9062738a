//! Limits the rounds whose documents and archives slow downloads keep in memory.
//!
//! A response refers to its value through a [`Lease`]. While responses hold more than [`MAX_SLOW_ROUNDS`]
//! rounds, the leases of the slowest ones are revoked, which aborts those responses.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tally_protocol::RoundId;
use tally_protocol::api::ErrorCode;

use crate::http::{HttpError, HttpResult};

/// The latest round that is being downloaded does not count, and is never revoked.
const MAX_SLOW_ROUNDS: usize = 2;
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// A round whose downloads take this many bytes in one interval is not slow.
const FAST_BYTE_COUNT: usize = 10 << 20;

/// One value, for all of its responses.
struct Holder {
    round: RoundId,
    value: Mutex<Option<Arc<dyn Any + Send + Sync>>>,
    /// The bytes sent since the last check.
    byte_count: AtomicUsize,
    /// It has not had a whole interval at the next check.
    is_new: AtomicBool,
}

pub(super) struct Lease<V> {
    holder: Arc<Holder>,
    value: Weak<V>,
}

impl<V> Clone for Lease<V> {
    fn clone(&self) -> Self {
        Self {
            holder: self.holder.clone(),
            value: self.value.clone(),
        }
    }
}

impl<V> Lease<V> {
    /// Fails once the lease is revoked.
    pub fn get_value(&self) -> HttpResult<Arc<V>> {
        let is_held = self.holder.value.lock().is_some();
        self.value.upgrade().filter(|_| is_held).ok_or_else(|| {
            let message = "this node has slow downloads of too many rounds";
            HttpError::new(ErrorCode::Overloaded, message)
        })
    }

    pub fn record_progress(&self, byte_count: usize) {
        (self.holder.byte_count).fetch_add(byte_count, Ordering::Relaxed);
    }
}

/// A task checks the holders for as long as this list is not empty.
#[derive(Default)]
pub(super) struct Leases(Mutex<Vec<Weak<Holder>>>);

impl Leases {
    /// Keeps `value`, which is of `round`, until the lease is dropped or revoked.
    pub fn create_lease<V: Send + Sync + 'static>(
        self: &Arc<Self>,
        round: RoundId,
        value: &Arc<V>,
    ) -> Lease<V> {
        let mut holders = self.0.lock();
        if holders.is_empty() {
            let leases = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep(CHECK_INTERVAL).await;
                while leases.revoke_slow_rounds() {
                    tokio::time::sleep(CHECK_INTERVAL).await;
                }
            });
        }
        holders.retain(|holder| holder.strong_count() > 0);
        let has_value = |holder: &Arc<Holder>| {
            let held = holder.value.lock();
            (held.iter()).any(|held| std::ptr::addr_eq(Arc::as_ptr(held), Arc::as_ptr(value)))
        };
        let found = holders.iter().filter_map(Weak::upgrade).find(has_value);
        let holder = found.unwrap_or_else(|| {
            let holder = Arc::new(Holder {
                round,
                value: Mutex::new(Some(value.clone())),
                byte_count: AtomicUsize::new(0),
                is_new: AtomicBool::new(true),
            });
            holders.push(Arc::downgrade(&holder));
            holder
        });
        let value = Arc::downgrade(value);
        Lease { holder, value }
    }

    /// Returns whether any holder is left.
    fn revoke_slow_rounds(&self) -> bool {
        let (mut all_holders, mut rounds) = (self.0.lock(), BTreeMap::<_, (usize, Vec<_>)>::new());
        all_holders.retain(|holder| {
            holder
                .upgrade()
                .is_some_and(|held| held.value.lock().is_some())
        });
        for holder in all_holders.iter().filter_map(Weak::upgrade) {
            let (byte_count, holders) = rounds.entry(holder.round).or_default();
            *byte_count += holder.byte_count.swap(0, Ordering::Relaxed);
            holders.extend((!holder.is_new.swap(false, Ordering::Relaxed)).then_some(holder));
        }
        rounds.pop_last();
        let mut slow = Vec::from_iter(
            rounds
                .into_values()
                .filter(|round| round.0 < FAST_BYTE_COUNT),
        );
        slow.sort_by_key(|(byte_count, _)| *byte_count);
        slow.truncate(slow.len().saturating_sub(MAX_SLOW_ROUNDS));
        for holder in slow.into_iter().flat_map(|(_, holders)| holders) {
            holder.value.lock().take();
        }
        !all_holders.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_downloads_keep_only_the_latest_round_and_the_fastest_two() {
        let leases = Arc::new(Leases::default());
        let create_lease = |round| leases.create_lease(RoundId(round), &Arc::new(round));
        let downloads = Vec::from_iter((0..13).map(create_lease));
        tokio::time::sleep(CHECK_INTERVAL / 2).await;
        for expected in [Vec::from_iter(0..13), vec![0, 4, 5, 12]] {
            for (index, byte_count) in [(0, FAST_BYTE_COUNT), (3, 1), (4, 2), (5, 3)] {
                downloads[index].record_progress(byte_count);
            }
            tokio::time::sleep(CHECK_INTERVAL).await;
            let values = downloads.iter().filter_map(|lease| lease.value.upgrade());
            assert_eq!(Vec::from_iter(values.map(|round| *round)), expected);
        }
        assert!(downloads[3].get_value().is_err() && downloads[4].get_value().is_ok());
    }
}
