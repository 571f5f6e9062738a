//! A thread that forwards the bytes of many connections, each after its link's delay.
//!
//! The thread runs once per [`TICK`] and never blocks on a socket. A node's write therefore wakes
//! no thread, a message needs no timer, and one tick's messages share a read and a write.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::Shutdown;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use mio::net::TcpStream;
use mio::{Events, Interest, Poll, Token};

use super::{Bottleneck, LinkState, Route, TARGET_TIMEOUT};

/// The resolution of delays. `journal/testnet.md` compares values.
const TICK: Duration = Duration::from_millis(1);
/// The bytes in flight per direction, like a TCP window: 100 MB/s at a delay of 40 ms.
const WINDOW_SIZE: usize = 4 << 20;
const READ_SIZE: usize = 96 << 10;
/// What a connection queues at a bottleneck at once. It queues more when that has almost left, so
/// the connections with a backlog are served round-robin, and a new one waits for one cycle.
const QUANTUM_SIZE: usize = 16 << 10;
/// How long before its queued bytes have left a connection queues more, so that a link never idles.
const READ_AHEAD: Duration = Duration::from_millis(3);
const MAX_SLICES_PER_WRITE: usize = 32;
const MAX_EVENTS_PER_TICK: usize = 4_096;
/// How often a connection with due bytes checks whether its partition has healed.
const BLOCKED_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// A handle of the thread, which ends when every handle is dropped.
#[derive(Clone)]
pub(super) struct Relay(mpsc::Sender<Connection>);

impl Relay {
    pub(super) fn start() -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let table = ConnectionTable {
            poll: Poll::new()?,
            connections: Vec::new(),
            wakeups: Vec::new(),
        };
        thread::Builder::new()
            .name("proxy".to_owned())
            .spawn(move || table.run(&receiver))?;
        Ok(Self(sender))
    }

    /// Takes the non-blocking streams from the dialler and to the target.
    pub(super) fn add_connection(&self, streams: [std::net::TcpStream; 2], route: Route) {
        let _ = self.0.send(Connection {
            streams: streams.map(TcpStream::from_std),
            directions: Default::default(),
            route,
            deadline: None,
        });
    }
}

struct ConnectionTable {
    poll: Poll,
    /// The streams of entry `i` have the tokens `2i` and `2i + 1`.
    connections: Vec<Option<Connection>>,
    /// When each entry next has work. It is apart from `connections` because every tick scans it.
    wakeups: Vec<Option<Instant>>,
}

impl ConnectionTable {
    fn run(mut self, receiver: &Receiver<Connection>) {
        let mut events = Events::with_capacity(MAX_EVENTS_PER_TICK);
        let mut buffer = vec![0; READ_SIZE];
        let mut now = Instant::now();
        loop {
            thread::sleep(TICK.saturating_sub(now.elapsed()));
            loop {
                match receiver.try_recv() {
                    Ok(connection) => drop(self.insert_connection(connection)),
                    Err(TryRecvError::Empty) => break,
                    Err(TryRecvError::Disconnected) => return,
                }
            }
            // After an interruption, the next tick gets the events.
            let _ = self.poll.poll(&mut events, Some(Duration::ZERO));
            now = Instant::now();
            for event in &events {
                let (index, side) = (event.token().0 / 2, event.token().0 % 2);
                if let Some(connection) = &mut self.connections[index] {
                    let direction = &mut connection.directions[side];
                    direction.is_source_closed |= event.is_read_closed() || event.is_error();
                    direction.is_readable |= event.is_readable() || direction.is_source_closed;
                    self.wakeups[index] = Some(now);
                }
            }
            for (entry, wakeup) in self.connections.iter_mut().zip(&mut self.wakeups) {
                if wakeup.is_some_and(|time| time <= now)
                    && let Some(connection) = entry
                {
                    *wakeup = connection.forward_bytes(now, &mut buffer);
                    if connection.is_finished(now) {
                        (*entry, *wakeup) = (None, None);
                    }
                }
            }
        }
    }

    /// Registers `connection`, or closes it if that fails.
    fn insert_connection(&mut self, mut connection: Connection) -> io::Result<()> {
        let free_index = self.connections.iter().position(Option::is_none);
        let index = free_index.unwrap_or_else(|| {
            self.connections.push(None);
            self.wakeups.push(None);
            self.connections.len() - 1
        });
        for (stream, token) in connection.streams.iter_mut().zip(2 * index..) {
            let interest = Interest::READABLE | Interest::WRITABLE;
            (self.poll.registry()).register(stream, Token(token), interest)?;
        }
        self.connections[index] = Some(connection);
        Ok(())
    }
}

struct Connection {
    /// The dialler's stream, then the target's.
    streams: [TcpStream; 2],
    /// The bytes read from each of `streams`.
    directions: [Direction; 2],
    route: Route,
    /// When to stop waiting for the target, once the dialler's direction has ended.
    deadline: Option<Instant>,
}

impl Connection {
    /// Does all reads and writes that are due, and returns when to run again without an event.
    fn forward_bytes(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Instant> {
        let LinkState { delay, is_blocked } = *self.route.link.borrow();
        // Bytes wait half a tick on average to be read, and another half to be written.
        let transit_time = delay.saturating_sub(TICK);
        let wakeups = [0, 1].map(|side| {
            let direction = &mut self.directions[side];
            let (source, bottlenecks) = (&self.streams[side], &self.route.bottlenecks[side]);
            direction.read_chunks(source, bottlenecks, now, transit_time, buffer);
            if is_blocked {
                return (!direction.chunks.is_empty()).then_some(now + BLOCKED_POLL_INTERVAL);
            }
            direction.write_due_chunks(&self.streams[1 - side], now)
        });
        if self.directions[0].is_finished {
            self.deadline
                .get_or_insert(now + TARGET_TIMEOUT + 2 * delay);
        }
        wakeups.into_iter().chain([self.deadline]).flatten().min()
    }

    fn is_finished(&self, now: Instant) -> bool {
        self.deadline
            .is_some_and(|deadline| self.directions[1].is_finished || now >= deadline)
    }
}

/// The bytes in flight from one stream to the other.
#[derive(Default)]
struct Direction {
    /// The chunks with their delivery times. An empty chunk is the end of the stream.
    chunks: VecDeque<(Instant, Bytes)>,
    size: usize,
    /// When the bottlenecks allow the next read.
    next_read_time: Option<Instant>,
    /// Whether the source may have unread bytes. Events are edge-triggered.
    is_readable: bool,
    /// Whether the source has reported its end, which then gives no further event.
    is_source_closed: bool,
    has_read_end: bool,
    /// Whether the end was delivered, or a write failed.
    is_finished: bool,
}

impl Direction {
    fn can_read(&self) -> bool {
        self.is_readable && self.size < WINDOW_SIZE && !self.has_read_end && !self.is_finished
    }

    fn read_chunks(
        &mut self,
        mut source: &TcpStream,
        bottlenecks: &[Arc<Bottleneck>],
        now: Instant,
        transit_time: Duration,
        mut buffer: &mut [u8],
    ) {
        if !bottlenecks.is_empty() {
            buffer = &mut buffer[..QUANTUM_SIZE];
        }
        while self.can_read() && self.next_read_time <= Some(now) {
            let size = match source.read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.is_readable = false;
                    return;
                }
                // A reset arrives as the end of the stream, after the bytes that preceded it.
                result => result.unwrap_or(0),
            };
            let departures = bottlenecks
                .iter()
                .map(|queue| queue.enqueue_bytes(size, now));
            let departure = departures.max().unwrap_or(now);
            self.next_read_time = departure.checked_sub(READ_AHEAD);
            self.chunks.push_back((
                departure + transit_time,
                Bytes::copy_from_slice(&buffer[..size]),
            ));
            self.size += size;
            self.has_read_end = size == 0;
            self.is_readable = size == buffer.len() || self.is_source_closed;
        }
    }

    /// Writes until `destination` is full, and returns when to run again without an event.
    fn write_due_chunks(&mut self, mut destination: &TcpStream, now: Instant) -> Option<Instant> {
        let mut next_due_time = None;
        while let Some((due_time, chunk)) = self.chunks.front() {
            if *due_time > now {
                next_due_time = Some(*due_time);
                break;
            }
            if chunk.is_empty() {
                let _ = destination.shutdown(Shutdown::Write);
                self.finish();
                break;
            }
            let mut slices = [IoSlice::new(&[]); MAX_SLICES_PER_WRITE];
            let due_chunks = self.chunks.iter().take_while(|(time, _)| *time <= now);
            let slice_count = (slices.iter_mut().zip(due_chunks))
                .map(|(slice, (_, chunk))| *slice = IoSlice::new(chunk))
                .count();
            match destination.write_vectored(&slices[..slice_count]) {
                Ok(size) => self.remove_bytes(size),
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(_) => self.finish(),
            }
        }
        // The writes may have reopened the window.
        let read_time = self.can_read().then(|| self.next_read_time.unwrap_or(now));
        read_time.into_iter().chain(next_due_time).min()
    }

    fn remove_bytes(&mut self, mut count: usize) {
        self.size -= count;
        while let Some((_, chunk)) = self.chunks.front_mut().filter(|_| count > 0) {
            let size = count.min(chunk.len());
            chunk.advance(size);
            count -= size;
            if chunk.is_empty() {
                self.chunks.pop_front();
            }
        }
    }

    fn finish(&mut self) {
        *self = Self {
            is_finished: true,
            ..Self::default()
        };
    }
}
