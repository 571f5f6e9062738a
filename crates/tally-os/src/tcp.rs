//! What the kernel knows about a TCP connection.

use std::time::Duration;

use tokio::net::TcpStream;

/// Returns how long ago, at least, the last data reached `socket`, whether or not it has been read. That is
/// zero where the kernel does not tell.
pub fn get_receive_age(socket: &TcpStream) -> Duration {
    #[cfg(target_os = "linux")]
    #[expect(unsafe_code, reason = "no dependency wraps TCP_INFO")]
    {
        /// The kernel counts in ticks of up to this length.
        const TICK: Duration = Duration::from_millis(10);

        let descriptor = std::os::fd::AsRawFd::as_raw_fd(socket);
        let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
        // SAFETY: `tcp_info` has only integers, and the kernel writes at most `size` bytes to it. A failure
        // leaves the zeros.
        let info = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (level, name) = (libc::IPPROTO_TCP, libc::TCP_INFO);
            libc::getsockopt(
                descriptor,
                level,
                name,
                (&raw mut info).cast(),
                &raw mut size,
            );
            info
        };
        Duration::from_millis(info.tcpi_last_data_recv.into()).saturating_sub(TICK)
    }
    #[cfg(not(target_os = "linux"))]
    {
        let _ = socket;
        Duration::ZERO
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::io::Write;
    use std::time::Instant;

    use super::*;

    #[tokio::test]
    async fn age_runs_from_the_last_arrival_and_never_exceeds_the_true_one() {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, _) = listener.accept().await.unwrap();
        for _ in 0..2 {
            let sent_at = Instant::now();
            client.write_all(b"bid").unwrap();
            socket.peek(&mut [0; 3]).await.unwrap();
            std::thread::sleep(Duration::from_millis(200));
            assert_eq!(socket.try_read(&mut [0; 3]).unwrap(), 3);
            let age = get_receive_age(&socket);
            assert!(
                Duration::from_millis(150) < age && age <= sent_at.elapsed(),
                "{age:?}"
            );
        }
    }
}
