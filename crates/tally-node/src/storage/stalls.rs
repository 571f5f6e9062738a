//! Detects a write or a read that does not finish, which a histogram of finished ones never shows.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use tally_replica::Write;

use super::Store;

const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The replica applies the same limit to its writes.
const MAX_READ_TIME: Duration = Duration::from_secs(2);

/// When one directory's unsynced group of writes began. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct WriteTimer(Arc<Mutex<Option<Instant>>>);

struct TimedStore<S>(S, WriteTimer);

impl WriteTimer {
    pub fn is_busy(&self) -> bool {
        self.0.lock().is_some()
    }

    pub fn is_stalled(&self) -> bool {
        self.0
            .lock()
            .is_some_and(|start| start.elapsed() > STALL_TIMEOUT)
    }

    pub fn wrap_store<S: Store>(&self, store: S) -> impl Store + use<S> {
        TimedStore(store, self.clone())
    }
}

impl<S: Store> Store for TimedStore<S> {
    const MIN_GROUP_INTERVAL: Duration = S::MIN_GROUP_INTERVAL;

    fn apply(&mut self, write: Write) -> Result<()> {
        let Self(store, WriteTimer(start)) = self;
        start.lock().get_or_insert_with(Instant::now);
        store.apply(write)
    }

    fn sync(&mut self) -> Result<()> {
        let Self(store, WriteTimer(start)) = self;
        store.sync().map(|()| *start.lock() = None)
    }
}

/// The number of running reads, and when the first of them began or a read last finished. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct ReadTimer(Arc<Mutex<(usize, Option<Instant>)>>);

impl ReadTimer {
    pub fn time_read<T>(&self, read: impl FnOnce() -> T) -> T {
        {
            let (read_count, start) = &mut *self.0.lock();
            *read_count += 1;
            start.get_or_insert_with(Instant::now);
        }
        let result = read();
        let (read_count, start) = &mut *self.0.lock();
        *read_count -= 1;
        *start = (*read_count > 0).then(Instant::now);
        result
    }

    pub fn is_busy(&self) -> bool {
        self.0.lock().0 > 0
    }

    /// Returns whether the replica should count the data directory as stalled at `now`.
    pub fn is_overdue(&self, now: Instant) -> bool {
        (self.0.lock().1).is_some_and(|start| now > start + MAX_READ_TIME)
    }

    pub fn is_stalled(&self) -> bool {
        (self.0.lock().1).is_some_and(|start| start.elapsed() > STALL_TIMEOUT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_is_overdue_only_while_it_runs() {
        let timer = ReadTimer::default();
        let is_overdue_later = || timer.is_overdue(Instant::now() + 2 * MAX_READ_TIME);
        let start = Instant::now();
        assert!(!is_overdue_later());
        timer.time_read(|| {
            assert!(!timer.is_overdue(start + MAX_READ_TIME) && is_overdue_later());
            timer.time_read(|| ());
            assert!(is_overdue_later());
        });
        assert!(!is_overdue_later());
    }
}
