//! A socket that is mostly read, and that sends fewer TCP acknowledgements.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// Linux acknowledges a small segment as soon as it is read, unless the connection carries replies.
/// Clearing `TCP_QUICKACK` lets two messages share an acknowledgement. The kernel sets the option
/// again by itself, so it is cleared before each read. See `journal/host-costs.md`.
pub(super) struct DelayedAckSocket(pub TcpStream);

impl AsyncRead for DelayedAckSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        ready!(self.0.poll_read_ready(context))?;
        // A failure costs only packets.
        #[cfg(target_os = "linux")]
        let _ = self.0.set_quickack(false);
        Pin::new(&mut self.0).poll_read(context, buffer)
    }
}

impl AsyncWrite for DelayedAckSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
