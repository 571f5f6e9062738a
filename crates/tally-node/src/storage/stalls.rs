//! Detects a write that does not finish, which a histogram of finished ones never shows.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use tally_replica::Write;

use super::Store;

const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// When one directory's unsynced group of writes began. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct WriteTimer(Arc<Mutex<Option<Instant>>>);

struct TimedStore<S>(S, WriteTimer);

impl WriteTimer {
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
