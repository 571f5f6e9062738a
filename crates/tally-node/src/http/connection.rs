//! One client's connection: its share of the server's [`Table`], and when it last made progress.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tally_protocol::api::ErrorCode;
use tokio::time::{Instant, sleep_until};

use super::table::{ConnectionId, Table};
use super::{HttpError, HttpResult};

pub(super) struct Activity {
    pub handler_count: usize,
    /// When a handler last finished, or a part of a response was last written.
    pub last_output: Instant,
    pub last_read: Instant,
    /// The socket is neither read nor written before this time.
    pub paused_until: Instant,
    /// While the socket is full: the bytes of finished streams, whose last frames may be queued.
    pub blocked_bytes: Option<usize>,
}

/// Handlers find this among a request's extensions.
pub(crate) struct Connection {
    table: Arc<Mutex<Table>>,
    id: ConnectionId,
    /// How long the client may make no progress.
    pub(super) timeout: Duration,
    pub(super) activity: Mutex<Activity>,
}

impl Connection {
    pub(super) fn new(table: Arc<Mutex<Table>>, id: ConnectionId, timeout: Duration) -> Arc<Self> {
        let now = Instant::now();
        let activity = Mutex::new(Activity {
            handler_count: 0,
            last_output: now,
            last_read: now,
            paused_until: now,
            blocked_bytes: None,
        });
        Arc::new(Self {
            table,
            id,
            timeout,
            activity,
        })
    }

    /// Ends the task that serves the connection.
    pub(super) fn close(&self) {
        self.table.lock().remove(self.id);
        self.release_blocked_bytes();
    }

    /// Charges `byte_count` to the server's memory budget until the result is dropped.
    pub fn reserve(self: &Arc<Self>, byte_count: usize) -> HttpResult<Reservation> {
        let mut reservation = Reservation {
            connection: self.clone(),
            byte_count: 0,
        };
        reservation.grow(byte_count).map(|()| reservation)
    }

    fn release(&self, byte_count: usize) {
        if byte_count > 0 {
            self.table
                .lock()
                .release(self.id, byte_count, Instant::now());
        }
    }

    pub(super) fn release_blocked_bytes(&self) {
        let byte_count = self.activity.lock().blocked_bytes.take();
        self.release(byte_count.unwrap_or(0));
    }

    /// Restarts the idle timeout, after a large write or while a handler runs whose response has started.
    pub fn record_output(&self) {
        self.activity.lock().last_output = Instant::now();
    }

    /// Charges the processor time `cost` to the client's address.
    pub fn charge_work(&self, cost: Duration) {
        let now = Instant::now();
        let pause = self.table.lock().charge_work(self.id, cost, now);
        if !pause.is_zero() {
            self.activity.lock().paused_until = now + pause;
        }
    }

    /// Returns once the client's address is within its share of processor time.
    pub async fn wait_until_resumed(&self) {
        self.wait_for_stall(Duration::ZERO, |activity| activity.paused_until)
            .await;
    }

    /// Returns once `period` has passed since the time that `get_last_progress` gives.
    pub(super) async fn wait_for_stall(
        &self,
        period: Duration,
        get_last_progress: impl Fn(&Activity) -> Instant,
    ) {
        loop {
            let deadline = get_last_progress(&self.activity.lock()) + period;
            if deadline <= Instant::now() {
                return;
            }
            sleep_until(deadline).await;
        }
    }
}

/// Bytes of the server's memory budget.
pub(crate) struct Reservation {
    connection: Arc<Connection>,
    byte_count: usize,
}

impl Reservation {
    pub fn grow(&mut self, byte_count: usize) -> HttpResult<()> {
        let Connection { table, id, .. } = &*self.connection;
        if !table.lock().reserve(*id, byte_count, Instant::now()) {
            let message = "this node is at its limit of buffered bytes";
            return Err(HttpError::new(ErrorCode::Overloaded, message));
        }
        self.byte_count += byte_count;
        Ok(())
    }

    /// Releases all but `byte_count` bytes.
    pub fn shrink_to(&mut self, byte_count: usize) {
        let excess = self.byte_count.saturating_sub(byte_count);
        self.byte_count -= excess;
        self.connection.release(excess);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if let Some(blocked_bytes) = &mut self.connection.activity.lock().blocked_bytes {
            let kept_count = self.byte_count.min(super::body::REQUEST_OVERHEAD);
            *blocked_bytes += kept_count;
            self.byte_count -= kept_count;
        }
        self.shrink_to(0);
    }
}

#[cfg(test)]
impl Connection {
    /// Returns the only connection of a server with a budget of `max_buffered_bytes`.
    pub fn with_budget(max_buffered_bytes: usize) -> Arc<Self> {
        let config = crate::ApiConfig {
            max_buffered_bytes,
            ..Default::default()
        };
        let mut table = Table::new(config, Default::default());
        let (id, _) = table
            .admit([127, 0, 0, 1].into(), true, Instant::now())
            .unwrap();
        Self::new(Arc::new(Mutex::new(table)), id, Duration::ZERO)
    }
}
