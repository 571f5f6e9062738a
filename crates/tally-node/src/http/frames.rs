//! Charges the tables in which HTTP/2 keeps a connection's streams and unread frames. They never
//! shrink, so their peak stays charged until the connection closes.

use std::sync::Arc;

use tokio::time::Instant;

use super::{Connection, HttpResult, Reservation};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const FRAME_HEAD_SIZE: usize = 9;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
/// The sizes of the tables' entries, with the spare capacity of a table that has just doubled.
const STREAM_ENTRY_SIZE: usize = 2560;
const FRAME_ENTRY_SIZE: usize = 512;
/// The tables of an ordinary connection, which are outside the budget.
const FIXED_TABLE_SIZE: usize = 48 << 10;

/// The entries that the tables hold now.
#[derive(Clone, Copy, Default)]
pub(super) struct TableEntries {
    pub stream_count: usize,
    /// The frames of request bodies that no handler has read.
    pub frame_count: usize,
}

enum ParserState {
    /// This many bytes have matched the preface.
    Preface(usize),
    /// The part of a frame's head that has arrived.
    Head(Vec<u8>),
    /// This many bytes of a payload remain.
    Payload(usize),
    Http1,
}

/// Follows the frame boundaries of a client's plaintext.
pub(super) struct FrameCounter {
    connection: Arc<Connection>,
    state: ParserState,
    peak: TableEntries,
    /// When the unread frames were last taken to be discarded.
    reset_time: Instant,
    reservation: Reservation,
}

impl FrameCounter {
    pub fn new(connection: Arc<Connection>) -> Self {
        Self {
            reservation: connection.create_empty_reservation(),
            connection,
            state: ParserState::Preface(0),
            peak: TableEntries::default(),
            reset_time: Instant::now(),
        }
    }

    /// Charges the frames that start in `bytes`, which follow those of the previous call.
    pub fn charge_frames(&mut self, bytes: &[u8]) -> HttpResult<()> {
        let added = self.count_frames(bytes);
        {
            let entries = &mut self.connection.activity.lock().table_entries;
            // No handler reads the body of a refused request, and a proxy always has another stream.
            if self.reset_time.elapsed() > self.connection.timeout {
                (entries.frame_count, self.reset_time) = (0, Instant::now());
            }
            entries.stream_count += added.stream_count;
            entries.frame_count += added.frame_count;
            self.peak.stream_count = self.peak.stream_count.max(entries.stream_count);
            self.peak.frame_count = self.peak.frame_count.max(entries.frame_count);
        }
        let size =
            self.peak.stream_count * STREAM_ENTRY_SIZE + self.peak.frame_count * FRAME_ENTRY_SIZE;
        self.reservation
            .grow_to(size.saturating_sub(FIXED_TABLE_SIZE))
    }

    fn count_frames(&mut self, mut bytes: &[u8]) -> TableEntries {
        let mut added = TableEntries::default();
        while let [byte, rest @ ..] = bytes {
            match &mut self.state {
                ParserState::Http1 => break,
                ParserState::Preface(offset) => {
                    self.state = match *offset + 1 {
                        _ if *byte != PREFACE[*offset] => ParserState::Http1,
                        length if length == PREFACE.len() => ParserState::Payload(0),
                        length => ParserState::Preface(length),
                    };
                    bytes = rest;
                }
                ParserState::Payload(0) => {
                    self.state = ParserState::Head(Vec::with_capacity(FRAME_HEAD_SIZE));
                }
                ParserState::Payload(remaining_size) => {
                    let size = bytes.len().min(*remaining_size);
                    *remaining_size -= size;
                    bytes = &bytes[size..];
                }
                ParserState::Head(head) => {
                    head.push(*byte);
                    bytes = rest;
                    if head.len() == FRAME_HEAD_SIZE {
                        let size = u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize;
                        added.stream_count += usize::from(head[3] == HEADERS);
                        added.frame_count += usize::from(head[3] == DATA && size > 0);
                        self.state = ParserState::Payload(size);
                    }
                }
            }
        }
        added
    }
}

/// Counts a stream as closed when it is dropped, with the last frame of its response.
pub(super) struct OpenStream(pub Arc<Connection>);

impl Drop for OpenStream {
    fn drop(&mut self) {
        let mut activity = self.0.activity.lock();
        // While the socket is full, that frame and its stream stay in the tables.
        match activity.blocked_bytes {
            Some(_) => activity.blocked_stream_count += 1,
            None => activity.remove_streams(1),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_frame(kind: u8, size: u8) -> Vec<u8> {
        [vec![0, 0, size, kind, 0, 0, 0, 0, 1], vec![0; size.into()]].concat()
    }

    #[tokio::test(start_paused = true)]
    async fn discarded_frames_do_not_add_up_on_a_busy_connection() {
        let mut counter = FrameCounter::new(Connection::with_budget(0));
        assert!(counter.charge_frames(PREFACE).is_ok());
        for _ in 0..1_000 {
            assert!(counter.charge_frames(&encode_frame(DATA, 1)).is_ok());
            tokio::time::advance(std::time::Duration::from_secs(1)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn frames_are_counted_wherever_the_reads_end() {
        let frames = [(HEADERS, 20), (DATA, 1), (6, 8), (DATA, 0), (DATA, 200)];
        let frames = frames.map(|(kind, size)| encode_frame(kind, size)).concat();
        for (start, expected) in [(PREFACE, (1, 2)), (b"POST / HTTP/1.1\r\n\r\n", (0, 0))] {
            let bytes = [start, &frames].concat();
            for read_size in 1..=bytes.len() {
                let mut counter = FrameCounter::new(Connection::with_budget(0));
                for part in bytes.chunks(read_size) {
                    assert!(counter.charge_frames(part).is_ok());
                }
                let peak = counter.peak;
                assert_eq!((peak.stream_count, peak.frame_count), expected);
            }
        }
    }
}
