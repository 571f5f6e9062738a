//! Runs an [`Operation`] on tokio. Each of its commands and events is a `tracing` event at level `DEBUG`.

use std::collections::HashMap;

use futures_util::future::{AbortHandle, BoxFuture, abortable};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tally_protocol::ShardIndex;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::sleep_until;
use tracing::debug;

use super::Client;
use crate::{Command, Operation, Request, RequestId, Response};

/// The requests run in the driver's own task, which keeps their order on the wire.
type Exchanges = FuturesUnordered<BoxFuture<'static, Option<(RequestId, Response)>>>;

pub(super) struct Driver<T> {
    pub operation: T,
    pub client: Client,
    /// [`Transfer::shard`](crate::Transfer::shard), if the operation is a transfer.
    pub shard: Option<ShardIndex>,
    calls: Exchanges,
    abort_handles: HashMap<RequestId, AbortHandle>,
    progress_sender: UnboundedSender<(RequestId, usize)>,
    progress_receiver: UnboundedReceiver<(RequestId, usize)>,
}

impl<T: Operation> Driver<T> {
    pub fn new(client: &Client, operation: T) -> Self {
        let (progress_sender, progress_receiver) = unbounded_channel();
        Self {
            operation,
            client: client.clone(),
            shard: None,
            calls: Exchanges::new(),
            abort_handles: HashMap::new(),
            progress_sender,
            progress_receiver,
        }
    }

    fn start_request(&mut self, id: RequestId, request: Request) {
        debug!("#{} to node {}: {}", id.0, request.node, request.call);
        let (client, sender) = (self.client.clone(), self.progress_sender.clone());
        let shard = self.shard;
        let (exchange, handle) = abortable(async move {
            let on_progress = |size| sender.send((id, size)).unwrap_or_default();
            (id, client.execute(&request, shard, on_progress).await)
        });
        self.calls.push(exchange.map(Result::ok).boxed());
        self.abort_handles.insert(id, handle);
    }

    /// Runs until the operation finishes, or `is_done`, which is called after every event, holds.
    /// It can be cancelled and called again.
    pub async fn run_until(&mut self, mut is_done: impl FnMut(&mut T) -> bool) {
        let client = self.client.clone();
        loop {
            let health = client.get_health(self.shard);
            for command in self.operation.poll_commands(client.now(), health) {
                match command {
                    Command::Send(id, request) => self.start_request(id, request),
                    Command::Cancel(id) => {
                        debug!("#{} cancelled", id.0);
                        (self.abort_handles.remove(&id).iter()).for_each(AbortHandle::abort);
                    }
                }
            }
            let is_done = is_done(&mut self.operation);
            let Some(wakeup) = self.operation.next_wakeup().filter(|_| !is_done) else {
                return;
            };
            let (mut progress, mut ended) = (None, None);
            tokio::select! {
                biased;
                Some(event) = self.calls.next() => ended = event,
                event = self.progress_receiver.recv() => progress = event,
                () = sleep_until(client.0.created_at + wakeup) => {}
            }
            while let Some((id, size)) = progress
                .take()
                .or_else(|| self.progress_receiver.try_recv().ok())
            {
                debug!("#{} has {size} bytes", id.0);
                self.operation
                    .handle_progress(client.now(), health, id, size);
            }
            if let Some((id, response)) = ended {
                debug!("#{} ended: {response}", id.0);
                self.abort_handles.remove(&id);
                self.operation
                    .handle_response(client.now(), health, id, response);
            }
        }
    }
}
