//! The layers between TLS and a TCP socket, which save system calls and TCP acknowledgements.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, OwnedFd};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio::net::TcpStream;
use tokio::runtime::Handle;

/// rustls asks the socket for only a few kilobytes at a time. See `journal/transport.md`.
const SOCKET_BUFFER_SIZE: usize = 128 << 10;

/// The receive window that a connection for batches starts with: 25 MB/s at a round trip of 80 ms.
#[cfg(target_os = "linux")]
const BULK_WINDOW_SIZE: i32 = 2_000_000;

/// A connection to a peer.
pub(crate) type Stream = tokio_rustls::TlsStream<BufReader<DelayedAckSocket>>;

pub(super) fn wrap_socket(socket: TcpStream) -> BufReader<DelayedAckSocket> {
    BufReader::with_capacity(SOCKET_BUFFER_SIZE, DelayedAckSocket(socket))
}

/// Registers the socket of `stream` with `runtime`, so that its packets no longer wake the listener's thread.
pub(crate) fn move_to_runtime(stream: &mut Stream, runtime: &Handle) -> io::Result<()> {
    let (_runtime_guard, DelayedAckSocket(socket)) =
        (runtime.enter(), stream.get_mut().0.get_mut());
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

/// Linux acknowledges a small segment as soon as it is read, unless the connection carries replies.
/// Clearing `TCP_QUICKACK` lets two messages share an acknowledgement. The kernel sets the option
/// again by itself, so it is cleared before each read. See `journal/host-costs.md`.
pub(crate) struct DelayedAckSocket(TcpStream);

/// A second descriptor of a connection, through which another thread sees its send queue. It keeps the
/// connection open.
pub(super) struct SendProbe(#[cfg_attr(not(target_os = "linux"), expect(dead_code))] OwnedFd);

impl SendProbe {
    /// Returns whether the kernel holds bytes that the congestion or the receive window keeps back.
    /// Flow control by credit rarely fills the socket's buffer, so a blocked write would show too little.
    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "neither socket2 nor rustix wraps this request")]
    pub fn has_unsent_bytes(&self) -> bool {
        use std::os::fd::AsRawFd;
        let mut count: libc::c_int = 0;
        // SAFETY: the descriptor is open, and the request writes one `int` to `count`.
        let status =
            unsafe { libc::ioctl(self.0.as_raw_fd(), libc::SIOCOUTQNSD as _, &raw mut count) };
        status == 0 && count > 0
    }

    #[cfg(not(target_os = "linux"))]
    pub fn has_unsent_bytes(&self) -> bool {
        false
    }
}

impl DelayedAckSocket {
    pub(super) fn create_probe(&self) -> io::Result<SendProbe> {
        self.0.as_fd().try_clone_to_owned().map(SendProbe)
    }

    /// Linux starts the receive buffer at 128 KiB and widens it only after it has limited the sender, so
    /// a burst from idle would queue for seconds. Raising `SO_RCVLOWAT` widens it at once, and it stays
    /// wide when that option is reset. `SO_RCVBUF` would end autotuning, and `net.core.rmem_max` often
    /// caps it at 208 KiB. See `journal/closing-burst.md`.
    pub fn widen_receive_window(&self) -> io::Result<()> {
        #[cfg(target_os = "linux")]
        if self.set_low_watermark(BULK_WINDOW_SIZE).is_ok() {
            return self.set_low_watermark(1);
        }
        Ok(())
    }

    #[cfg(target_os = "linux")]
    #[allow(unsafe_code, reason = "neither socket2 nor rustix wraps this option")]
    fn set_low_watermark(&self, size: libc::c_int) -> io::Result<()> {
        use std::os::fd::AsRawFd;
        let (value, length) = (
            (&raw const size).cast(),
            size_of_val(&size) as libc::socklen_t,
        );
        // SAFETY: the descriptor is open, and `value` points to `length` readable bytes.
        let status = unsafe {
            libc::setsockopt(
                self.0.as_raw_fd(),
                libc::SOL_SOCKET,
                libc::SO_RCVLOWAT,
                value,
                length,
            )
        };
        match status {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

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

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn probe_sees_bytes_that_the_peer_does_not_take() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let connection = TcpStream::connect(listener.local_addr().unwrap()).await;
        let socket = DelayedAckSocket(connection.unwrap());
        let probe = socket.create_probe().unwrap();
        socket.0.writable().await.unwrap();
        assert!(!probe.has_unsent_bytes());
        while socket.0.try_write(&[0; 1 << 16]).is_ok() {}
        assert!(probe.has_unsent_bytes());
    }

    #[tokio::test]
    async fn widened_socket_has_a_larger_buffer_and_still_reads_one_byte() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let mut socket = DelayedAckSocket(listener.accept().await.unwrap().0);
        let get_size =
            |socket: &TcpStream| socket2::SockRef::from(socket).recv_buffer_size().unwrap();
        let initial_size = get_size(&socket.0);
        socket.widen_receive_window().unwrap();
        assert!(get_size(&socket.0) > initial_size);
        sender.write_u8(7).await.unwrap();
        assert_eq!(socket.read_u8().await.unwrap(), 7);
    }
}
