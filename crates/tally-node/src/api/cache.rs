//! Keeps recently used values, and at most one copy of any value that is still in use.

use std::collections::{HashMap, HashSet, VecDeque};
use std::hash::Hash;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::http::{Connection, HttpResult};

/// How often a request that may not load a value checks whether another has loaded it.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

type Slot<V> = Arc<tokio::sync::Mutex<Weak<V>>>;

pub(super) struct Cache<K, V> {
    capacity: usize,
    slots: Mutex<HashMap<K, Slot<V>>>,
    /// Keeps values alive, the most recently used first.
    recent: Mutex<Arc<Mutex<VecDeque<Arc<V>>>>>,
    /// The keys that have ever been loaded, if clients pay for loads.
    loaded_keys: Option<Arc<Mutex<HashSet<K>>>>,
}

fn mark_used<V>(recent: &Mutex<VecDeque<Arc<V>>>, value: &Arc<V>, capacity: usize) {
    let mut recent = recent.lock();
    recent.retain(|other| !Arc::ptr_eq(other, value));
    recent.push_front(value.clone());
    recent.truncate(capacity);
}

impl<K: Copy + Eq + Hash + Send + 'static, V: Send + Sync + 'static> Cache<K, V> {
    /// With `charges_loads`, an address pays for each load that fails or is not the key's first.
    pub fn new(capacity: usize, charges_loads: bool) -> Self {
        Self {
            capacity,
            slots: Mutex::default(),
            recent: Mutex::default(),
            loaded_keys: charges_loads.then(Arc::default),
        }
    }

    /// Forgets every value, also one that is in use or still being loaded.
    pub fn clear(&self) {
        let mut recent = self.recent.lock();
        self.slots.lock().clear();
        *recent = Arc::default();
    }

    fn get_slot(&self, key: K) -> Slot<V> {
        let mut slots = self.slots.lock();
        if !slots.contains_key(&key) {
            slots.retain(|_, slot| {
                Arc::get_mut(slot).is_none_or(|slot| slot.get_mut().strong_count() > 0)
            });
        }
        slots.entry(key).or_default().clone()
    }

    /// Returns the value of `key`. Concurrent callers share one run of `load`, which finishes
    /// even if they have all gone. Errors are not cached.
    pub async fn get_or_load(
        &self,
        key: K,
        load: impl Future<Output = HttpResult<V>> + Send + 'static,
    ) -> HttpResult<Arc<V>> {
        let (account, capacity) = (
            Connection::get_current().zip(self.loaded_keys.clone()),
            self.capacity,
        );
        let (mut slot, recent) = loop {
            let (slot, recent) = {
                let recent = self.recent.lock();
                (self.get_slot(key), recent.clone())
            };
            let slot = slot.lock_owned().await;
            if let Some(value) = slot.upgrade() {
                mark_used(&recent, &value, capacity);
                return Ok(value);
            }
            let pause = (account.as_ref()).map_or(Duration::ZERO, |(connection, _)| {
                connection.charge_load(Duration::ZERO)
            });
            if pause.is_zero() {
                break (slot, recent);
            }
            // Other addresses must not wait for this one.
            drop((slot, recent));
            sleep(pause.min(POLL_INTERVAL)).await;
        };
        crate::network::join_task(tokio::spawn(async move {
            let (start, result) = (Instant::now(), load.await);
            if let Some((connection, loaded_keys)) = account
                && (result.is_err() || !loaded_keys.lock().insert(key))
            {
                connection.charge_load(start.elapsed());
            }
            let value = Arc::new(result?);
            *slot = Arc::downgrade(&value);
            mark_used(&recent, &value, capacity);
            Ok(value)
        }))
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn evicted_value_is_loaded_again_only_when_nobody_uses_it() {
        let cache = Cache::new(1, false);
        let get = async |key, value: u8| {
            cache
                .get_or_load(key, async move { Ok(value) })
                .await
                .ok()
                .unwrap()
        };
        let first = get("a", 1).await;
        assert_eq!((*get("b", 2).await, *get("b", 3).await), (2, 2));
        assert_eq!(*get("a", 4).await, 1);
        drop(first);
        assert_eq!((*get("b", 5).await, *get("a", 6).await), (5, 6));
    }

    #[tokio::test(start_paused = true)]
    async fn repeated_loads_of_one_address_take_a_tenth_of_the_time() {
        let (cache, start) = (Cache::new(1, true), Instant::now());
        let load_key = async |key: u8| {
            let load = async {
                sleep(Duration::from_secs(1)).await;
                Ok(())
            };
            assert!(cache.get_or_load(key, load).await.is_ok());
            start.elapsed().as_secs()
        };
        let handler = async {
            let mut end_times = Vec::new();
            for key in [0, 1, 2, 0, 1, 2, 0, 0] {
                end_times.push(load_key(key).await);
            }
            end_times
        };
        let end_times = Connection::with_budget(0).run_task(handler).await;
        assert_eq!(end_times, [1, 2, 3, 4, 5, 15, 25, 25]);
        assert_eq!(load_key(1).await, 26);
    }

    #[tokio::test]
    async fn value_that_is_loaded_across_a_clear_is_not_kept() {
        let cache = Arc::new(Cache::new(1, false));
        let cleared = cache.clone();
        let load = async move {
            cleared.clear();
            Ok(1)
        };
        let stale = cache.get_or_load("a", load).await.ok().unwrap();
        assert_eq!(Arc::strong_count(&stale), 1);
        let value = cache.get_or_load("a", async { Ok(2) }).await;
        assert_eq!(*value.ok().unwrap(), 2);
    }
}
