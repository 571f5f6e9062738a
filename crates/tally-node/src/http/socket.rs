//! A client's socket, which reports its progress, charges what waits in the read buffers above it,
//! and pauses when its address is throttled.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep, sleep_until};

use super::service::ServiceMonitor;
use super::{Connection, Reservation};

/// A smaller read or write may be only a ping or its reply, and does not keep a connection open.
const MIN_PROGRESS_SIZE: usize = 1 << 10;
/// The processor time of one read or write, apart from about 1 ns per byte.
const SYSTEM_CALL_COST: Duration = Duration::from_micros(10);
/// The bytes that fit in the read buffers that every connection has.
pub(super) const FIXED_BUFFER_SIZE: usize = 16 << 10;
/// The most that the buffers of an unfinished TLS handshake or request head can hold.
const MAX_BUFFER_SIZE: usize = 64 << 10;

pub(super) struct ClientSocket {
    socket: TcpStream,
    connection: Arc<Connection>,
    service: ServiceMonitor,
    pause: Option<Pin<Box<Sleep>>>,
    read_buffers: Reservation,
}

impl ClientSocket {
    pub fn new(socket: TcpStream, connection: Arc<Connection>, service: ServiceMonitor) -> Self {
        // Without this the kernel takes megabytes of an unread response, outside of any budget,
        // and a slow reader shows no progress until a third of them are sent.
        #[cfg(target_os = "linux")]
        let _ = socket2::SockRef::from(&socket).set_tcp_notsent_lowat(64 << 10);
        Self {
            socket,
            read_buffers: connection.create_empty_reservation(),
            connection,
            service,
            pause: None,
        }
    }

    fn poll_pause(&mut self, context: &mut Context<'_>) -> Poll<()> {
        let deadline = self.connection.activity.lock().paused_until;
        if deadline <= Instant::now() {
            return Poll::Ready(());
        }
        self.pause
            .insert(Box::pin(sleep_until(deadline)))
            .as_mut()
            .poll(context)
    }

    /// Reserves the memory of the bytes that have been read, but that no handler has charged yet.
    fn charge_read_buffers(&mut self) -> io::Result<()> {
        let (byte_count, keeps_buffer) = {
            let activity = self.connection.activity.lock();
            (activity.unhandled_bytes, activity.keeps_read_buffer)
        };
        // A buffer grows by doubling.
        let capacity = match byte_count {
            ..=FIXED_BUFFER_SIZE => 0,
            _ => 2 * byte_count.min(MAX_BUFFER_SIZE),
        };
        if !keeps_buffer {
            self.read_buffers.shrink_to(capacity);
        }
        (self.read_buffers.grow_to(capacity)).map_err(|error| io::Error::other(error.0.message))
    }

    fn charge_transfer(&self, byte_count: usize) {
        (self.connection).charge_work(SYSTEM_CALL_COST + Duration::from_nanos(byte_count as u64));
    }
}

impl AsyncRead for ClientSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.charge_read_buffers()?;
        ready!(self.poll_pause(context));
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        let byte_count = buffer.filled().len() - start;
        self.charge_transfer(byte_count);
        let age = tally_os::get_receive_age(&self.socket);
        {
            let (mut activity, now) = (self.connection.activity.lock(), Instant::now());
            (activity.arrival).record_read(now, age, || self.service.is_busy(now));
            activity.unhandled_bytes = activity.unhandled_bytes.saturating_add(byte_count);
            if byte_count >= MIN_PROGRESS_SIZE {
                activity.last_read = now;
            }
        }
        Poll::Ready(self.charge_read_buffers())
    }
}

impl AsyncWrite for ClientSocket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = match self.poll_pause(context) {
            Poll::Ready(()) => Pin::new(&mut self.socket).poll_write_vectored(context, slices)?,
            Poll::Pending => Poll::Pending,
        };
        let Poll::Ready(byte_count) = result else {
            self.connection
                .activity
                .lock()
                .blocked_bytes
                .get_or_insert(0);
            return Poll::Pending;
        };
        self.charge_transfer(byte_count);
        if byte_count >= MIN_PROGRESS_SIZE {
            self.connection.record_output();
        }
        Poll::Ready(Ok(byte_count))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// The layers above flush the socket only after they have written all that they had queued.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.connection.release_blocked_bytes();
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
