//! The one thread that serves all peer connections of a log.
//!
//! A wake-up costs more than handling a vote, so the thread lets packets accumulate briefly between
//! two reads. It never delays a send. See `journal/host-costs.md`.

use std::cell::Cell;
use std::thread::{JoinHandle, Thread};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::runtime::Handle;
use tokio::sync::oneshot;

/// The shortest time between two wake-ups for received packets.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(4);

thread_local! {
    static LAST_WAKEUP: Cell<Instant> = Cell::new(Instant::now());
}

/// Dropping it closes the connections.
pub(crate) struct PeerThread {
    pub runtime: Handle,
    /// Unparking it ends the wait for [`MIN_READ_INTERVAL`].
    pub(super) thread: Thread,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl PeerThread {
    pub fn start() -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .thread_name("peer-decoder")
            .on_thread_park(|| {
                crate::memory::release_thread_memory();
                let elapsed = LAST_WAKEUP.get().elapsed();
                std::thread::park_timeout(MIN_READ_INTERVAL.saturating_sub(elapsed));
            })
            .on_thread_unpark(|| LAST_WAKEUP.set(Instant::now()))
            .enable_all()
            .build()
            .context("cannot create the peer thread's runtime")?;
        let (handle, (stop, stopped)) = (runtime.handle().clone(), oneshot::channel());
        let thread = std::thread::Builder::new()
            .name("peers".to_owned())
            .spawn(move || drop(runtime.block_on(stopped)))
            .context("cannot start the peer thread")?;
        Ok(Self {
            runtime: handle,
            thread: thread.thread().clone(),
            running: Some((stop, thread)),
        })
    }
}

impl Drop for PeerThread {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            // The runtime catches the panics of its tasks.
            let _ = thread.join();
        }
    }
}
