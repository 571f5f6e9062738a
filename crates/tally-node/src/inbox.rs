//! The queue in front of one log's replica thread.
//!
//! It has no bound of its own. Each input from outside carries a permit of its sender's allowance,
//! which is returned when the replica has handled the input.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tally_protocol::api::{ApiError, ErrorCode};
use tally_protocol::{RoundId, ShardIndex};
use tally_replica::{Authentication, Event, Request};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::current_round::CurrentRound;
use crate::responder::Responder;

/// The number of inputs of each lower priority between two polls of the replica.
const MAX_LOW_PRIORITY_INPUTS: usize = 512;

#[derive(Clone, Copy)]
pub(crate) enum Priority {
    /// Votes, syncs, finished jobs and status queries.
    High,
    /// Clients' requests, which never wait behind batches.
    Client,
    /// Batches.
    Low,
}

/// The fields of an [`Event::Request`], and the channel for its response.
pub(crate) struct ClientRequest {
    pub request: Request,
    pub max_wait: Duration,
    pub reports_lag: bool,
    /// The monotonic time at which its last byte was read.
    pub read_at: Duration,
    pub read_delay: Duration,
    pub authentication: Option<Authentication>,
    pub responder: Responder,
}

pub(crate) enum Input {
    /// An event from the transport.
    Peer(Event, Option<OwnedSemaphorePermit>),
    /// An event that only the replica of this round may get.
    Local(RoundId, Event),
    Request(ClientRequest),
    /// The [`Firm`](crate::firm::Firm) has a new report of the coordinator, or a new plan.
    ControlChanged,
    /// It has a new report of this shard.
    ShardChanged(ShardIndex),
    /// A function to run on the replica's thread.
    Call(Box<dyn FnOnce(&mut CurrentRound) + Send>),
    /// Stops the node, cleanly or with an error.
    Stop(anyhow::Result<()>),
}

#[derive(Default)]
pub(crate) struct Inbox {
    /// Indexed by [`Priority`].
    queues: Mutex<[VecDeque<Input>; 3]>,
    has_inputs: Condvar,
}

impl Inbox {
    pub fn push(&self, priority: Priority, input: Input) {
        self.push_deferred(priority, input);
        self.wake_replica();
    }

    /// Adds `input`, which the replica may not see before [`wake_replica`](Self::wake_replica).
    pub fn push_deferred(&self, priority: Priority, input: Input) {
        self.queues.lock()[priority as usize].push_back(input);
    }

    pub fn wake_replica(&self) {
        self.has_inputs.notify_one();
    }

    pub fn push_local(&self, round: RoundId, event: Event) {
        self.push(Priority::High, Input::Local(round, event));
    }

    pub fn stop_node(&self, result: anyhow::Result<()>) {
        self.queues.lock()[Priority::High as usize].push_front(Input::Stop(result));
        self.has_inputs.notify_one();
    }

    /// Waits up to `timeout` for an input, then moves all of high priority and some of each other
    /// to `inputs`.
    pub fn take_inputs(&self, timeout: Duration, inputs: &mut Vec<Input>) {
        let mut queues = self.queues.lock();
        if queues.iter().all(VecDeque::is_empty) {
            self.has_inputs.wait_for(&mut queues, timeout);
        }
        let [high, others @ ..] = &mut *queues;
        inputs.extend(high.drain(..));
        for queue in others {
            inputs.extend(queue.drain(..queue.len().min(MAX_LOW_PRIORITY_INPUTS)));
        }
    }

    /// Runs `function` on the replica's thread, unless the caller has gone by then.
    pub async fn call<T: Send + 'static>(
        &self,
        priority: Priority,
        function: impl FnOnce(&mut CurrentRound) -> T + Send + 'static,
    ) -> Result<T, ApiError> {
        let (sender, receiver) = oneshot::channel();
        let call = move |round: &mut CurrentRound| {
            if !sender.is_closed() {
                drop(sender.send(function(round)));
            }
        };
        self.push(priority, Input::Call(Box::new(call)));
        receiver.await.map_err(|_| {
            ApiError::new(
                ErrorCode::NotAvailable,
                "the node is stopping, or the shard has no open round",
            )
        })
    }
}
