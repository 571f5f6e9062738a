//! What the commands that talk to a committee have in common.

use std::time::Duration;

use tally_client::{Client, ClientError};
use tally_protocol::api::NodeStatus;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use crate::exit::ExitStatus;

/// Runs `future` to completion on this thread, and gives a [`ClientError`] its exit status.
pub fn block_on<T>(future: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    create_runtime()?.block_on(future).map_err(attach_status)
}

/// Does [`block_on`] for a `future` that computes for long between its requests. Another thread serves the
/// connections meanwhile, so that none is reused after a node has closed it as idle.
pub fn block_on_with_io_thread<T>(
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).enable_all().build()?;
    runtime.block_on(future).map_err(attach_status)
}

/// Returns a runtime on this thread. A [`Client`]'s connections end with the runtime that opened them.
pub fn create_runtime() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
}

/// Gives a [`ClientError`] the exit status that tells whether a retry can succeed.
pub fn attach_status(error: impl Into<anyhow::Error>) -> anyhow::Error {
    let error = error.into();
    let status = match error.downcast_ref::<ClientError>() {
        None | Some(ClientError::Configuration { .. } | ClientError::File { .. }) => return error,
        Some(cause) if cause.code().is_some_and(|code| !code.is_retryable()) => ExitStatus::Failed,
        Some(_) => ExitStatus::Unavailable,
    };
    status.attach(error)
}

/// Returns the statuses of the nodes that answer and have caught up, in order of node. Once a
/// quorum has answered, the others get a further `straggler_timeout`.
pub async fn collect_statuses(client: &Client, straggler_timeout: Duration) -> Vec<NodeStatus> {
    let mut requests = JoinSet::new();
    for node in client.committee().nodes().iter() {
        let client = client.clone();
        requests.spawn(async move {
            Some(NodeStatus {
                node,
                ..client.get_status(node).await.ok()?
            })
        });
    }
    let (mut statuses, mut deadline) = (Vec::new(), None);
    while let Some(response) = match deadline {
        Some(deadline) => timeout_at(deadline, requests.join_next())
            .await
            .ok()
            .flatten(),
        None => requests.join_next().await,
    } {
        statuses.extend(
            response
                .ok()
                .flatten()
                .filter(tally_client::is_status_usable),
        );
        if statuses.len() >= client.committee().threshold() {
            deadline.get_or_insert_with(|| Instant::now() + straggler_timeout);
        }
    }
    statuses.sort_by_key(|status| status.node);
    statuses
}
