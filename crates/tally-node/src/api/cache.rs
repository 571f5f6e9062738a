//! Keeps recently used values, and at most one copy of any value that is still in use.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::http::HttpResult;

type Slot<V> = Arc<tokio::sync::Mutex<Weak<V>>>;

pub(super) struct Cache<K, V> {
    capacity: usize,
    slots: Mutex<HashMap<K, Slot<V>>>,
    /// Keeps values alive, the most recently used first.
    recent: Mutex<Arc<Mutex<VecDeque<Arc<V>>>>>,
}

fn mark_used<V>(recent: &Mutex<VecDeque<Arc<V>>>, value: &Arc<V>, capacity: usize) {
    let mut recent = recent.lock();
    recent.retain(|other| !Arc::ptr_eq(other, value));
    recent.push_front(value.clone());
    recent.truncate(capacity);
}

impl<K: Eq + Hash, V: Send + Sync + 'static> Cache<K, V> {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            slots: Mutex::default(),
            recent: Mutex::default(),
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
        let (slot, recent) = {
            let recent = self.recent.lock();
            (self.get_slot(key), recent.clone())
        };
        let (mut slot, capacity) = (slot.lock_owned().await, self.capacity);
        if let Some(value) = slot.upgrade() {
            mark_used(&recent, &value, capacity);
            return Ok(value);
        }
        crate::network::join_task(tokio::spawn(async move {
            let value = Arc::new(load.await?);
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
        let cache = Cache::new(1);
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

    #[tokio::test]
    async fn value_that_is_loaded_across_a_clear_is_not_kept() {
        let cache = Arc::new(Cache::new(1));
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
