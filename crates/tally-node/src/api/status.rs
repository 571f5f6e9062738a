//! The node's status. One task takes the snapshots, so any number of requests share one call to the
//! replica, and none waits for another.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, Version, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::Deserialize;
use tally_protocol::api::{ApiError, ErrorCode, NodeStatus, Phase};
use tally_protocol::{RoundId, RoundStatus};
use tokio::sync::{Notify, watch};

use super::Api;
use super::representation::{accepts_gzip, compress, describe_encoding};
use super::requests::{WaitParameters, WaitQuery, get_max_wait};
use crate::backfill::list_ended_rounds;
use crate::http::{HttpError, HttpResult};
use crate::inbox::Priority;
use crate::metrics::Metrics;

/// How long one snapshot is served. It bounds what any number of clients cost the replica's thread.
const MAX_AGE: Duration = Duration::from_millis(25);
/// How often the state is compared while clients wait for it to change.
const WATCH_INTERVAL: Duration = Duration::from_millis(50);
/// How long a poll for a certificate waits for the result instead of reporting that decryption has begun.
/// That report would cost a response for every page while the node decrypts.
const DECRYPTION_REPORT_DELAY: Duration = Duration::from_secs(5);
/// How long a request waits for a result that this node has announced and does not have yet. It is below
/// the time after which a client asks another node.
const ANNOUNCED_RESULT_TIMEOUT: Duration = Duration::from_millis(1_500);
const FORWARDING_HEADERS: [&str; 3] = ["forwarded", "via", "x-forwarded-for"];

struct Snapshot {
    time: Instant,
    status: NodeStatus,
    /// On a further machine, the coordinator's status, whose heights replace those of a shard's log in public.
    control_status: Option<NodeStatus>,
    /// The response bodies, indexed by [`NodeStatus::is_direct_connection`].
    bodies: [OnceLock<Body>; 2],
}

struct Body {
    json: Bytes,
    compressed_json: OnceLock<Bytes>,
}

/// A shard's height would show an observer which shard each new bid of the firm's count is in.
fn replace_heights(status: &mut NodeStatus, control: &NodeStatus) {
    (status.height, status.leader) = (control.height, control.leader);
    for peer in &mut status.peers {
        let coordinator = control.peers.iter().find(|other| other.node == peer.node);
        peer.height = coordinator.map_or(0, |coordinator| coordinator.height);
    }
}

impl Snapshot {
    fn get_body(&self, is_direct_connection: bool, is_gzip: bool) -> Bytes {
        let body = self.bodies[usize::from(is_direct_connection)].get_or_init(|| {
            let mut status = NodeStatus {
                is_direct_connection,
                ..self.status.clone()
            };
            if let Some(control) = &self.control_status {
                replace_heights(&mut status, control);
            }
            let json = serde_json::to_vec(&status).expect("a status has a JSON representation");
            Body {
                json: json.into(),
                compressed_json: OnceLock::new(),
            }
        });
        match is_gzip {
            true => (body.compressed_json.get_or_init(|| compress(&body.json))).clone(),
            false => body.json.clone(),
        }
    }
}

/// The text by which a long poll names a status.
#[derive(Clone, PartialEq)]
struct Tag {
    text: String,
    /// That of the previous status, if a poll with it waits for the next one.
    deferred_text: Option<String>,
    /// The round, if the status is in its claim period.
    result_round: Option<RoundId>,
}

impl Tag {
    fn from_own(status: RoundStatus) -> Self {
        Self {
            text: status.get_tag(),
            deferred_text: None,
            result_round: (status.phase == Phase::Claiming).then_some(status.round),
        }
    }

    fn from_certified(status: RoundStatus) -> Self {
        let closing = RoundStatus {
            phase: Phase::Closing,
            ..status
        };
        Self {
            text: status.get_certified_tag(),
            deferred_text: (status.phase == Phase::Decrypting).then(|| closing.get_certified_tag()),
            ..Self::from_own(status)
        }
    }
}

/// Returns when a poll with the tag `since` is to be answered.
async fn wait_for_change(mut tags: watch::Receiver<Option<Tag>>, since: &String) {
    let is_changed = |tag: &Option<Tag>| tag.as_ref().is_some_and(|tag| tag.text != *since);
    drop(tags.wait_for(is_changed).await);
    let is_due = |tag: &Option<Tag>| {
        tag.as_ref()
            .is_none_or(|tag| tag.deferred_text.as_ref() != Some(since))
    };
    drop(tokio::time::timeout(DECRYPTION_REPORT_DELAY, tags.wait_for(is_due)).await);
}

#[derive(Default)]
pub(super) struct StatusCache {
    snapshot: watch::Sender<Option<Arc<Snapshot>>>,
    is_outdated: Notify,
    /// The tags of the latest snapshot's status, and of the latest certified one.
    tags: [watch::Sender<Option<Tag>>; 2],
}

impl StatusCache {
    /// Waits briefly if this node relays that a weak quorum has the result of `round`, and lacks it itself.
    /// Its pages ask at once, and an error would make them all connect to other nodes.
    pub async fn wait_for_announced_result(&self, round: RoundId) {
        let has_result = |tag: &Option<Tag>| {
            tag.as_ref()
                .is_some_and(|tag| tag.result_round == Some(round))
        };
        let [own, certified] = &self.tags;
        if has_result(&certified.borrow()) && !has_result(&own.borrow()) {
            let mut tags = own.subscribe();
            drop(tokio::time::timeout(ANNOUNCED_RESULT_TIMEOUT, tags.wait_for(has_result)).await);
        }
    }
}

impl Api {
    async fn get_snapshot(&self) -> Result<Arc<Snapshot>, ApiError> {
        let mut snapshots = self.status.snapshot.subscribe();
        let latest = snapshots.borrow_and_update().clone();
        if let Some(snapshot) = latest.filter(|snapshot| snapshot.time.elapsed() < MAX_AGE) {
            return Ok(snapshot);
        }
        self.status.is_outdated.notify_one();
        drop(snapshots.changed().await);
        let latest = snapshots.borrow().clone();
        latest.ok_or_else(|| ApiError::new(ErrorCode::NotAvailable, "the node is stopping"))
    }

    /// Returns the metrics of each log of this process.
    pub fn list_log_metrics(&self) -> Vec<Metrics> {
        let slots = self
            .firm
            .list_logs()
            .into_iter()
            .map(|log| log.metrics.clone());
        slots.chain([self.metrics.clone()]).collect()
    }

    async fn take_snapshot(&self) -> Option<Arc<Snapshot>> {
        let call = async {
            let inbox = self.firm.find_status_inbox()?;
            let call = inbox.call(Priority::High, |current| current.replica.get_status());
            call.await.ok()
        };
        let mut status = match self.firm.is_coordinator() {
            true => call.await?,
            false => call.await.unwrap_or_else(|| {
                self.firm
                    .get_relayed_status(self.storage.get_current_round())
            }),
        };
        if self.firm.is_coordinator() {
            status.missing_archives = self.inventory.list_missing();
            status.missing_awards = self.inventory.list_missing_awards();
            status.ended_rounds = list_ended_rounds(&self.inventory);
            status.lacks_succession_key = self.storage.lacks_succession_key();
        } else {
            self.firm.hide_shard_progress(&mut status);
            if let Some(rounds) = self.firm.ended_rounds.lock().clone() {
                status.ended_rounds = rounds;
            }
        }
        status
            .ended_rounds
            .retain(|ended| ended.round < status.round);
        status.is_disk_stalled = self.list_log_metrics().iter().any(Metrics::is_disk_stalled);
        status.alarms.extend(self.metrics.alarms.list_active());
        let snapshot = Snapshot {
            time: Instant::now(),
            status,
            control_status: (!self.firm.is_coordinator())
                .then(|| (self.firm).get_relayed_status(self.storage.get_current_round())),
            bodies: Default::default(),
        };
        Some(Arc::new(snapshot))
    }

    /// Returns a status that is at most [`MAX_AGE`] old.
    pub async fn get_status(&self) -> Result<NodeStatus, ApiError> {
        Ok(self.get_snapshot().await?.status.clone())
    }

    /// Takes a snapshot whenever a client needs one or waits for the state to change.
    pub async fn watch_state(self: Arc<Self>) {
        let cache = &self.status;
        loop {
            let request = tokio::time::timeout(WATCH_INTERVAL, cache.is_outdated.notified());
            if request.await.is_err() && cache.tags.iter().all(watch::Sender::is_closed) {
                continue;
            }
            let snapshot = self.take_snapshot().await;
            cache.snapshot.send_replace(snapshot.clone());
            let Some(status) = snapshot.as_ref().map(|snapshot| &snapshot.status) else {
                continue;
            };
            let certified = status
                .get_certificate()
                .and_then(|signed| signed.get_status());
            let own = Tag::from_own(status.into());
            let tags = [Some(own), certified.map(Tag::from_certified)];
            for (sender, tag) in cache.tags.iter().zip(tags) {
                if tag.is_some() {
                    sender.send_if_modified(|latest| std::mem::replace(latest, tag) != *latest);
                }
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
    /// Like `since`, for the status in `certificate`, with a dot and its number of withdrawn lanes appended.
    certified_since: Option<String>,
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
    version: Version,
    headers: HeaderMap,
) -> HttpResult<Response> {
    let Query(poll) =
        poll.map_err(|_| HttpError::malformed("since and certified_since must appear once"))?;
    let is_gzip = accepts_gzip(&headers);
    let mut conditions = api
        .status
        .tags
        .iter()
        .zip([poll.since, poll.certified_since]);
    if let Some((tags, since)) = conditions.find_map(|(tags, since)| Some((tags, since?))) {
        api.get_snapshot().await?;
        let change = wait_for_change(tags.subscribe(), &since);
        _ = tokio::time::timeout(get_max_wait(wait)?, change).await;
    }
    // A proxy that terminates HTTP connects with HTTP/1.1, or adds one of these headers.
    let is_direct = !api.is_behind_proxy
        && version == Version::HTTP_2
        && !(FORWARDING_HEADERS.iter()).any(|name| headers.contains_key(*name));
    let body = api.get_snapshot().await?.get_body(is_direct, is_gzip);
    let headers = [
        (header::CONTENT_TYPE, "application/json"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    let mut response = (headers, body).into_response();
    describe_encoding(&mut response, is_gzip);
    Ok(response)
}

#[cfg(test)]
mod tests {
    use tally_protocol::Digest;

    use super::*;

    fn create_tag(phase: Phase) -> Tag {
        Tag::from_certified(RoundStatus {
            round: RoundId(1),
            phase,
            close_time: None,
            is_held: false,
            claim_deadline: None,
            withdrawn_lane_count: 0,
            withdrawn_lanes_digest: Digest([0; 32]),
        })
    }

    #[tokio::test(start_paused = true)]
    async fn request_waits_briefly_for_a_result_that_the_node_has_announced() {
        let cases = [
            (Phase::Decrypting, 700, 0),
            (Phase::Claiming, 700, 700),
            (Phase::Claiming, 9_000, 1_500),
        ];
        for (certified, result_time_ms, expected_ms) in cases {
            let (cache, start) = (StatusCache::default(), tokio::time::Instant::now());
            cache.tags[1].send_replace(Some(create_tag(certified)));
            let request = async {
                cache.wait_for_announced_result(RoundId(1)).await;
                start.elapsed().as_millis()
            };
            let get_result = async {
                tokio::time::sleep(Duration::from_millis(result_time_ms)).await;
                cache.tags[0].send_replace(Some(create_tag(Phase::Claiming)));
            };
            assert_eq!(tokio::join!(request, get_result).0, expected_ms);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn poll_from_the_close_skips_a_short_decryption() {
        // The set closes after 1 s.
        let cases = [
            (Phase::Bidding, 3, 0),
            (Phase::Closing, 3, 3),
            (Phase::Closing, 9, 6),
        ];
        for (known, result_time_s, expected_s) in cases {
            let tags = watch::Sender::new(Some(create_tag(Phase::Closing)));
            let (start, since) = (tokio::time::Instant::now(), create_tag(known).text);
            let poll = async {
                wait_for_change(tags.subscribe(), &since).await;
                start.elapsed().as_secs()
            };
            let run_round = async {
                for (time_s, phase) in [(1, Phase::Decrypting), (result_time_s, Phase::Claiming)] {
                    tokio::time::sleep_until(start + Duration::from_secs(time_s)).await;
                    tags.send_replace(Some(create_tag(phase)));
                }
            };
            assert_eq!(tokio::join!(poll, run_round).0, expected_s);
        }
    }
}
