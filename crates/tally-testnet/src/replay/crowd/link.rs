//! One carrier's access link: it counts the bytes of all its sockets, and limits their upload rate.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tally_client::{Socket, SocketLayer};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep_until};

use crate::lock_mutex;

use crate::run::Traffic;

/// One write occupies the link for about this long, unless that is less than a TCP segment.
const WRITE_DURATION: Duration = Duration::from_millis(10);
const SEGMENT_SIZE: usize = 1_460;
/// A timer fires up to this much late. The next write is backdated, so that the rate is kept.
const TIMER_SLACK: Duration = Duration::from_millis(2);

#[derive(Debug)]
pub(super) struct Link {
    bytes_per_second: Option<f64>,
    /// When the last reserved byte has left.
    idle_at: Mutex<Instant>,
    traffic: Mutex<Traffic>,
}

impl Link {
    pub fn new(bytes_per_second: Option<f64>) -> Arc<Self> {
        Arc::new(Self {
            bytes_per_second,
            idle_at: Mutex::new(Instant::now()),
            traffic: Mutex::default(),
        })
    }

    pub fn get_traffic(&self) -> Traffic {
        *lock_mutex(&self.traffic)
    }

    /// Reserves the link for up to `size` bytes, and returns their number and departure time.
    fn reserve_bytes(&self, size: usize, bytes_per_second: f64) -> (usize, Instant) {
        let max_size = (bytes_per_second * WRITE_DURATION.as_secs_f64()) as usize;
        let size = size.min(max_size.max(SEGMENT_SIZE));
        let mut idle_at = lock_mutex(&self.idle_at);
        *idle_at = (*idle_at).max(Instant::now() - TIMER_SLACK)
            + Duration::from_secs_f64(size as f64 / bytes_per_second);
        (size, *idle_at)
    }
}

impl SocketLayer for Link {
    fn wrap_socket(self: Arc<Self>, socket: Box<dyn Socket>) -> Box<dyn Socket> {
        lock_mutex(&self.traffic).connection_count += 1;
        Box::new(LinkSocket {
            socket,
            link: self,
            reserved_size: 0,
            departure: Box::pin(sleep_until(Instant::now())),
        })
    }
}

struct LinkSocket {
    socket: Box<dyn Socket>,
    link: Arc<Link>,
    /// The bytes that may be written at `departure`.
    reserved_size: usize,
    departure: Pin<Box<Sleep>>,
}

impl AsyncRead for LinkSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let old_size = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        lock_mutex(&self.link.traffic).received_bytes += (buffer.filled().len() - old_size) as u64;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for LinkSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        mut bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if let Some(bytes_per_second) = self.link.bytes_per_second {
            if self.reserved_size == 0 {
                let (size, time) = self.link.reserve_bytes(bytes.len(), bytes_per_second);
                self.reserved_size = size;
                self.departure.as_mut().reset(time);
            }
            ready!(self.departure.as_mut().poll(context));
            bytes = &bytes[..bytes.len().min(self.reserved_size)];
        }
        let size = ready!(Pin::new(&mut self.socket).poll_write(context, bytes))?;
        self.reserved_size = self.reserved_size.saturating_sub(size);
        lock_mutex(&self.link.traffic).sent_bytes += size as u64;
        Poll::Ready(Ok(size))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncWriteExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn sockets_share_the_upload_rate() {
        let (link, started_at) = (Link::new(Some(100_000.0)), Instant::now());
        let upload = || async {
            let mut socket = link.clone().wrap_socket(Box::new(tokio::io::empty()));
            socket.write_all(&[0; 100_000]).await.unwrap();
        };
        tokio::join!(upload(), upload());
        assert!((1_995..=2_005).contains(&started_at.elapsed().as_millis()));
        let traffic = link.get_traffic();
        assert_eq!((traffic.sent_bytes, traffic.connection_count), (200_000, 2));
    }
}
