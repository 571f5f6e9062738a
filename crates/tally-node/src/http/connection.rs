//! One client's connection: its share of the server's [`Table`], and when it last made progress.

use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tally_protocol::api::ErrorCode;
use tokio::time::{Instant, sleep_until};

use super::arrival::{Arrival, ArrivalClock};
use super::frames::TableEntries;
use super::table::{ConnectionId, Table};
use super::{HttpError, HttpResult};
use crate::clock::get_thread_time;

/// On a busy machine, ordinary requests take up to this multiple of their estimated processor time.
const TASK_WORK_DIVISOR: u32 = 3;

tokio::task_local! {
    /// The connection that the task serves.
    static CURRENT_CONNECTION: Arc<Connection>;
}

pub(super) struct Activity {
    pub handler_count: usize,
    /// When a handler last finished, or a part of a response was last written.
    pub last_output: Instant,
    /// When a part of a request last arrived.
    pub last_read: Instant,
    pub arrival: ArrivalClock,
    /// The bytes read since a handler last got a head or a part of a body.
    pub unhandled_bytes: usize,
    /// Those of them that TLS has passed on to the HTTP parser.
    pub unhandled_plaintext: usize,
    /// Whether a large head has enlarged the read buffer of HTTP/1, which then stays charged.
    pub keeps_read_buffer: bool,
    /// The socket is neither read nor written before this time.
    pub paused_until: Instant,
    /// The processor time that the connection has been charged.
    pub charged_work: Duration,
    /// While the socket is full: the bytes of finished streams, whose last frames may be queued.
    pub blocked_bytes: Option<usize>,
    /// The number of those streams.
    pub blocked_stream_count: usize,
    pub table_entries: TableEntries,
}

impl Activity {
    pub fn remove_streams(&mut self, count: usize) {
        let entries = &mut self.table_entries;
        entries.stream_count = entries.stream_count.saturating_sub(count);
        // The frames that a handler did not read are dropped with its stream.
        if entries.stream_count == 0 {
            entries.frame_count = 0;
        }
    }
}

/// Handlers find this among a request's extensions.
pub(crate) struct Connection {
    table: Arc<Mutex<Table>>,
    id: ConnectionId,
    /// The client's address, if that has limits of its own.
    pub(super) limited_address: Option<IpAddr>,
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
            arrival: ArrivalClock::default(),
            unhandled_bytes: 0,
            unhandled_plaintext: 0,
            keeps_read_buffer: false,
            paused_until: now,
            charged_work: Duration::ZERO,
            blocked_bytes: None,
            blocked_stream_count: 0,
            table_entries: TableEntries::default(),
        });
        let limited_address = table.lock().get_limited_address(id);
        Arc::new(Self {
            table,
            id,
            limited_address,
            timeout,
            activity,
        })
    }

    /// Runs `task` with this as the result of [`Self::get_current`], and charges processor time
    /// that far exceeds the estimates, such as that of frames which reach no handler.
    pub async fn run_task<T>(self: Arc<Self>, task: impl Future<Output = T>) -> T {
        let mut task = pin!(CURRENT_CONNECTION.scope(self.clone(), task));
        poll_fn(|context| {
            let (poll, cost) = self.measure_work(TASK_WORK_DIVISOR, || task.as_mut().poll(context));
            // Only the next transfer starts a pause, or a paused connection's polls would prolong it.
            if !cost.is_zero() {
                self.table.lock().charge_work(self.id, cost, Instant::now());
            }
            poll
        })
        .await
    }

    /// Returns the arrival of all that has been read. A saturated node reads an upload late.
    pub fn get_arrival(&self) -> Arrival {
        self.activity.lock().arrival.get_arrival(Instant::now())
    }

    /// Returns the connection that pays for the work of this task. A spawned task has none.
    pub fn get_current() -> Option<Arc<Self>> {
        CURRENT_CONNECTION.try_with(Arc::clone).ok()
    }

    /// Ends the task that serves the connection.
    pub(super) fn close(&self) {
        self.table.lock().remove(self.id);
        self.release_blocked_bytes();
    }

    /// Charges `byte_count` to the server's memory budget until the result is dropped.
    pub fn reserve(self: &Arc<Self>, byte_count: usize) -> HttpResult<Reservation> {
        let mut reservation = self.create_empty_reservation();
        reservation.grow(byte_count).map(|()| reservation)
    }

    pub(super) fn create_empty_reservation(self: &Arc<Self>) -> Reservation {
        Reservation {
            connection: self.clone(),
            byte_count: 0,
        }
    }

    fn release(&self, byte_count: usize) {
        if byte_count > 0 {
            self.table
                .lock()
                .release(self.id, byte_count, Instant::now());
        }
    }

    pub(super) fn release_blocked_bytes(&self) {
        let byte_count = {
            let mut activity = self.activity.lock();
            let stream_count = std::mem::take(&mut activity.blocked_stream_count);
            activity.remove_streams(stream_count);
            activity.blocked_bytes.take()
        };
        self.release(byte_count.unwrap_or(0));
    }

    /// Restarts the idle timeout, after a large write or while a handler runs whose response has started.
    pub fn record_output(&self) {
        self.activity.lock().last_output = Instant::now();
    }

    /// Notes that a handler has got a request's head, or a part of its body.
    pub(super) fn record_input(&self) {
        let mut activity = self.activity.lock();
        activity.last_read = Instant::now();
        (activity.unhandled_bytes, activity.unhandled_plaintext) = (0, 0);
    }

    /// Charges a load that took `cost` to the client's address, and returns how long the address
    /// must wait before its next load.
    pub fn charge_load(&self, cost: Duration) -> Duration {
        self.table.lock().charge_load(self.id, cost, Instant::now())
    }

    /// Charges the processor time `cost` to the client's address.
    pub fn charge_work(&self, cost: Duration) {
        let now = Instant::now();
        let pause = self.table.lock().charge_work(self.id, cost, now);
        let mut activity = self.activity.lock();
        activity.charged_work += cost;
        if !pause.is_zero() {
            activity.paused_until = now + pause;
        }
    }

    /// Runs `work`, and charges its processor time. A wait for the disk or for a core costs nothing.
    pub fn run_charged<T>(&self, work: impl FnOnce() -> T) -> T {
        let (output, cost) = self.measure_work(1, work);
        self.charge_work(cost);
        output
    }

    /// Runs `work`, and returns its processor time over `divisor`, less what was charged meanwhile.
    fn measure_work<T>(&self, divisor: u32, work: impl FnOnce() -> T) -> (T, Duration) {
        if self.limited_address.is_none() {
            return (work(), Duration::ZERO);
        }
        let get_charged_work = || self.activity.lock().charged_work;
        let (start, earlier_work, output) = (get_thread_time(), get_charged_work(), work());
        let cost = get_thread_time().saturating_sub(start) / divisor;
        (
            output,
            cost.saturating_sub(get_charged_work() - earlier_work),
        )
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
    /// Returns the address that holds these bytes, if that has limits of its own.
    pub fn get_limited_address(&self) -> Option<IpAddr> {
        self.connection.limited_address
    }

    /// Grows the reservation to `byte_count` bytes, unless it has that many.
    pub(super) fn grow_to(&mut self, byte_count: usize) -> HttpResult<()> {
        match byte_count.saturating_sub(self.byte_count) {
            0 => Ok(()),
            missing_count => self.grow(missing_count),
        }
    }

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
            .admit([127, 0, 0, 2].into(), false, Instant::now())
            .unwrap();
        Self::new(Arc::new(Mutex::new(table)), id, Duration::ZERO)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    /// Uses more processor time than an address may run ahead, and charges none.
    pub fn exceed_work_share() {
        let end = get_thread_time() + TASK_WORK_DIVISOR * Duration::from_millis(300);
        while get_thread_time() < end {}
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_transfer_or_a_request_starts_a_pause() {
        let connection = Connection::with_budget(0);
        let is_paused = || connection.activity.lock().paused_until > Instant::now();
        let task = async { exceed_work_share() };
        connection.clone().run_task(task).await;
        assert!(!is_paused());
        connection.charge_work(Duration::ZERO);
        assert!(is_paused());
    }
}
