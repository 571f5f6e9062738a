//! The layers between TLS and a TCP socket, which save system calls and TCP acknowledgements.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;

/// rustls asks the socket for only a few kilobytes at a time. See `journal/transport.md`.
const SOCKET_BUFFER_SIZE: usize = 128 << 10;

/// A connection to a peer.
pub(super) type Stream = tokio_rustls::TlsStream<BufReader<DelayedAckSocket>>;

pub(super) fn wrap_socket(socket: TcpStream) -> BufReader<DelayedAckSocket> {
    BufReader::with_capacity(SOCKET_BUFFER_SIZE, DelayedAckSocket(socket))
}

/// Linux acknowledges a small segment as soon as it is read, unless the connection carries replies.
/// Clearing `TCP_QUICKACK` lets two messages share an acknowledgement. The kernel sets the option
/// again by itself, so it is cleared before each read. See `journal/host-costs.md`.
pub(super) struct DelayedAckSocket(TcpStream);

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
