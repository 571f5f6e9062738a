//! The node's status. Clients use it as a liveness probe, so it never waits behind submissions.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::Deserialize;
use tally_protocol::api::{ApiError, NodeStatus};
use tokio::sync::watch;

use super::Api;
use super::representation::{accepts_gzip, compress, describe_encoding};
use super::requests::{WaitParameters, WaitQuery, get_max_wait};
use crate::http::{HttpError, HttpResult};
use crate::inbox::Priority;

/// How long one snapshot is served. It bounds what any number of clients cost the replica's thread.
const MAX_AGE: Duration = Duration::from_millis(25);
/// How often the state is compared while clients wait for it to change.
const WATCH_INTERVAL: Duration = Duration::from_millis(50);

struct Snapshot {
    time: Instant,
    status: NodeStatus,
    json: Bytes,
    compressed_json: OnceLock<Bytes>,
}

#[derive(Default)]
pub(super) struct StatusCache {
    snapshot: tokio::sync::Mutex<Option<Arc<Snapshot>>>,
    /// [`NodeStatus::get_state_tag`] of the latest snapshot.
    state_tag: watch::Sender<String>,
}

impl Api {
    async fn get_snapshot(&self) -> Result<Arc<Snapshot>, ApiError> {
        let mut cache = self.status.snapshot.lock().await;
        if let Some(snapshot) = cache
            .as_ref()
            .filter(|snapshot| snapshot.time.elapsed() < MAX_AGE)
        {
            return Ok(snapshot.clone());
        }
        let call = self
            .inbox
            .call(Priority::High, |current| current.replica.get_status());
        let mut status = call.await?;
        status.missing_archives = self.inventory.list_missing();
        status.missing_awards = self.inventory.list_missing_awards();
        status.alarms.extend(self.metrics.alarms.list_active());
        let tag = status.get_state_tag();
        (self.status.state_tag)
            .send_if_modified(|latest| std::mem::replace(latest, tag) != *latest);
        let json = serde_json::to_vec(&status).expect("a status has a JSON representation");
        let snapshot = Snapshot {
            time: Instant::now(),
            status,
            json: json.into(),
            compressed_json: OnceLock::new(),
        };
        Ok(cache.insert(Arc::new(snapshot)).clone())
    }

    /// Returns a status that is at most [`MAX_AGE`] old.
    pub async fn get_status(&self) -> Result<NodeStatus, ApiError> {
        Ok(self.get_snapshot().await?.status.clone())
    }

    /// Takes snapshots, for ever, whenever a client waits for the state to change.
    pub async fn watch_state(self: Arc<Self>) {
        loop {
            tokio::time::sleep(WATCH_INTERVAL).await;
            if self.status.state_tag.receiver_count() > 0 {
                drop(self.get_snapshot().await);
            }
        }
    }
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct PollParameters {
    /// Wait for `wait_ms`, or until `round.phase.close_time.claim_deadline` differs from this text.
    /// A time that is not set is written as 0.
    since: Option<String>,
}

/// Get this node's unsigned view of itself and of the current round.
#[utoipa::path(
    get, path = "/v1/status", params(PollParameters, WaitParameters),
    responses((status = 200, description = "The status", body = NodeStatus)),
)]
pub(super) async fn get_status(
    State(api): State<Arc<Api>>,
    poll: Result<Query<PollParameters>, QueryRejection>,
    wait: WaitQuery,
    headers: HeaderMap,
) -> HttpResult<Response> {
    let Query(poll) = poll.map_err(|_| HttpError::malformed("since must appear once"))?;
    let is_gzip = accepts_gzip(&headers);
    if let Some(since) = poll.since {
        api.get_snapshot().await?;
        let mut tags = api.status.state_tag.subscribe();
        drop(tokio::time::timeout(get_max_wait(wait)?, tags.wait_for(|tag| *tag != since)).await);
    }
    let snapshot = api.get_snapshot().await?;
    let body = if is_gzip {
        snapshot
            .compressed_json
            .get_or_init(|| compress(&snapshot.json))
    } else {
        &snapshot.json
    };
    let headers = [
        (header::CONTENT_TYPE, "application/json"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    let mut response = (headers, body.clone()).into_response();
    describe_encoding(&mut response, is_gzip);
    Ok(response)
}
