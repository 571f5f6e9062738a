//! The stream between TLS and the HTTP parser, which keeps the parser's read buffer small.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};

use super::Connection;
use super::frames::FrameCounter;
use super::socket::FIXED_BUFFER_SIZE;

pub(super) struct PlaintextStream<S> {
    pub stream: S,
    pub connection: Arc<Connection>,
    pub frames: FrameCounter,
    pub has_reached_end: bool,
}

impl<S: AsyncRead + Unpin> AsyncRead for PlaintextStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // HTTP/1 doubles its buffer whenever a read fills it, and keeps it while the connection waits.
        let mut part = (&mut self.stream).take(FIXED_BUFFER_SIZE as u64 - 1);
        let start = buffer.filled().len();
        ready!(Pin::new(&mut part).poll_read(context, buffer))?;
        let byte_count = buffer.filled().len() - start;
        // HTTP/1 drops the handler at the end of the input, so it first gets a turn to take its body.
        if byte_count == 0 && !std::mem::replace(&mut self.has_reached_end, true) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        (self.frames.charge_frames(&buffer.filled()[start..]))
            .map_err(|error| io::Error::other(error.0.message))?;
        let mut activity = self.connection.activity.lock();
        activity.unhandled_plaintext = activity.unhandled_plaintext.saturating_add(byte_count);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for PlaintextStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
