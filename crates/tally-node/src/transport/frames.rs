//! What is read and written on an authenticated connection.

use std::convert::Infallible;
use std::io::{self, IoSlice};

use bytes::BufMut;
use tally_replica::{Envelope, Event, Message};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep_until, timeout};

use super::link::Link;
use super::{BULK_RECONNECTION_TIMEOUT, Channel, KEEPALIVE_INTERVAL, SILENCE_TIMEOUT};
use crate::inbox::{Input, Priority};
use crate::network::run_sized_work;

/// What a message costs of its link's allowance beyond its size, which bounds the number of small
/// messages that one peer can put ahead of the others'.
const MESSAGE_OVERHEAD: usize = 8 << 10;

impl Link {
    /// Writes the opening frame, and then the queued ones.
    pub async fn write_frames(
        &self,
        mut writer: impl AsyncWrite + Unpin,
    ) -> io::Result<Infallible> {
        loop {
            // A frame of length 0 opens the connection, and is the keepalive afterwards.
            writer.write_all(&[0; 4]).await?;
            writer.flush().await?;
            while let Ok(frames) = timeout(KEEPALIVE_INTERVAL, self.queue.take_frames()).await {
                let mut slices: Vec<_> =
                    frames.iter().flat_map(|frame| frame.as_slices()).collect();
                let mut remaining = &mut slices[..];
                while !remaining.is_empty() {
                    let byte_count = writer.write_vectored(remaining).await?;
                    if byte_count == 0 {
                        return Err(io::ErrorKind::WriteZero.into());
                    }
                    IoSlice::advance_slices(&mut remaining, byte_count);
                    self.metrics.sent_bytes.inc_by(byte_count as u64);
                }
                writer.flush().await?;
            }
        }
    }

    /// Passes the frames after the opening one to the replica.
    pub async fn read_frames(&self, mut reader: impl AsyncRead + Unpin) -> io::Result<Infallible> {
        let invalid_data = |message: String| io::Error::new(io::ErrorKind::InvalidData, message);
        let (channel, max_size) = (self.channel, self.channel.max_message_size());
        loop {
            let size = timeout(SILENCE_TIMEOUT, reader.read_u32_le()).await?? as usize;
            if size == 0 {
                continue;
            }
            if size > max_size {
                return Err(invalid_data(format!(
                    "a frame has {size} bytes; the limit is {max_size}"
                )));
            }
            // While this waits, TCP flow control holds the peer back.
            let paused_until = *self.paused_until.lock();
            if paused_until > Instant::now() {
                sleep_until(paused_until).await;
            }
            let cost = (size + MESSAGE_OVERHEAD).min(channel.receive_allowance()) as u32;
            let permit = self
                .allowance
                .clone()
                .acquire_many_owned(cost)
                .await
                .map_err(io::Error::other)?;
            let mut buffer = Vec::with_capacity(size).limit(size);
            while buffer.has_remaining_mut() {
                if timeout(SILENCE_TIMEOUT, reader.read_buf(&mut buffer)).await?? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
            self.metrics.received_bytes.inc_by(size as u64 + 4);
            let bytes = buffer.into_inner().into();
            let envelope = run_sized_work(size, || Envelope::decode(bytes)).await;
            let mut envelope = envelope.map_err(|error| invalid_data(error.to_string()))?;
            // A peer that can get no batch from this node is of no use to its clients, but can still vote.
            if let Message::Heartbeat(heartbeat) = &mut envelope.message {
                heartbeat.is_bulk_down = (self.bulk_down_since.lock())
                    .is_some_and(|time| time.elapsed() >= BULK_RECONNECTION_TIMEOUT);
            }
            let priority = if channel == Channel::Control {
                Priority::High
            } else {
                Priority::Low
            };
            self.inbox.push_deferred(
                priority,
                Input::Peer(Event::Message(self.peer, envelope), Some(permit)),
            );
            self.has_messages.notify_one();
        }
    }

    /// Reports why the connection that brought the peer's messages has ended.
    pub fn report_disconnection(&self, error: &io::Error) {
        let (peer, channel) = (self.peer.0, self.channel.name());
        if error.kind() == io::ErrorKind::InvalidData {
            tracing::warn!(peer, channel, %error, "closed a connection on which a peer sent invalid data");
        }
        if self.channel == Channel::Control {
            self.inbox.push(
                Priority::High,
                Input::Peer(Event::Disconnected(self.peer), None),
            );
        }
    }
}

/// Reads the first frame of a direction, which has no content.
pub(super) async fn read_opening_frame(mut reader: impl AsyncRead + Unpin) -> io::Result<()> {
    match reader.read_u32_le().await? {
        0 => Ok(()),
        _ => Err(io::Error::other("the opening frame is not empty")),
    }
}
