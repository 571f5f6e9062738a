//! The interface between the client's state machines and a driver, which supplies HTTP and timers.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::NodeId;

use crate::{Call, NodeHealth, Request, Response};

/// Identifies a request within one [`Operation`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u32);

/// What an [`Operation`] asks of its driver.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(clippy::large_enum_variant, reason = "most commands are the large one")]
pub enum Command {
    /// Starts a request. The order of the commands is the order on the wire.
    Send(RequestId, Request),
    /// Abandons a request. Nothing more is reported about it.
    Cancel(RequestId),
}

/// A task that makes requests, without I/O.
///
/// Times are on any monotonic clock that all operations of one [`NodeHealth`] share. The driver:
/// 1. calls [`Self::poll_commands`] at the start, after each event and at [`Self::next_wakeup`];
/// 2. passes each event first to the method of the same name of [`NodeHealth`], and then to this;
/// 3. when `next_wakeup` is `None`, cancels the pending requests.
pub trait Operation {
    /// Returns what to do now.
    fn poll_commands(&mut self, now: Duration, health: &NodeHealth) -> Vec<Command>;

    /// Records that the headers of a successful response and `received_size` bytes of its body have
    /// arrived.
    fn handle_progress(
        &mut self,
        now: Duration,
        health: &NodeHealth,
        id: RequestId,
        received_size: usize,
    );

    /// Records how a request ended.
    fn handle_response(
        &mut self,
        now: Duration,
        health: &NodeHealth,
        id: RequestId,
        response: Response,
    );

    /// When to call [`Self::poll_commands`] if no event comes, or `None` once finished.
    fn next_wakeup(&self) -> Option<Duration>;
}

/// The pending requests of an operation, each with a `T`.
#[derive(Debug)]
pub(crate) struct RequestTable<T> {
    pub pending: BTreeMap<RequestId, T>,
    request_count: u32,
    commands: Vec<Command>,
}

impl<T> RequestTable<T> {
    pub fn new() -> Self {
        Self {
            pending: BTreeMap::new(),
            request_count: 0,
            commands: Vec::new(),
        }
    }

    pub fn send_request(
        &mut self,
        sent_at: Duration,
        node: NodeId,
        call: Call,
        value: T,
    ) -> RequestId {
        self.request_count = self.request_count.wrapping_add(1);
        let id = RequestId(self.request_count);
        self.pending.insert(id, value);
        self.commands.push(Command::Send(
            id,
            Request {
                node,
                call,
                sent_at,
            },
        ));
        id
    }

    pub fn cancel_request(&mut self, id: RequestId) {
        if self.pending.remove(&id).is_some() {
            self.commands.push(Command::Cancel(id));
        }
    }

    pub fn cancel_requests(&mut self, is_obsolete: impl Fn(&T) -> bool) {
        let obsolete = self.pending.extract_if(.., |_, value| is_obsolete(value));
        self.commands
            .extend(obsolete.map(|(id, _)| Command::Cancel(id)));
    }

    pub fn take_commands(&mut self) -> Vec<Command> {
        std::mem::take(&mut self.commands)
    }
}
