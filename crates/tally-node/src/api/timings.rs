//! The timings that this node has recorded for a round.

use std::io::ErrorKind;
use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tally_protocol::RoundId;
use tally_protocol::api::ErrorCode;
use tally_protocol::api::timings::{MachineTimings, RoundTimings};

use super::representation::{accepts_gzip, compress, describe_encoding};
use super::{Api, ApiPath};
use crate::http::{Connection, HttpError, HttpResult};
use crate::network::run_blocking;
use crate::timings::{TimingStore, sum_machines};

/// `files` has the record of each further machine, unless it did not answer.
fn encode_timings(
    api: &Api,
    round: RoundId,
    files: &[Option<Vec<u8>>],
    is_gzip: bool,
) -> HttpResult<Bytes> {
    let mut spans = (api.timings.read_spans(round)).map_err(|error| match error.kind() {
        ErrorKind::NotFound => {
            let message = format!("this node has no timings of round {round}");
            HttpError::new(ErrorCode::NotFound, message)
        }
        _ => anyhow::Error::from(error)
            .context("cannot read the timings")
            .into(),
    })?;
    let records = files
        .iter()
        .map(|file| file.as_deref().map(TimingStore::parse_spans));
    sum_machines(&mut spans, &Vec::from_iter(records));
    let machines = vec![MachineTimings { machine: 0, spans }];
    let json = serde_json::to_vec(&RoundTimings { machines }).expect("timings are JSON");
    Ok(if is_gzip {
        compress(&json)
    } else {
        Bytes::copy_from_slice(&json)
    })
}

/// Get this node's unsigned record of where its time went in one of the last 100 rounds.
#[utoipa::path(
    get, path = "/v1/rounds/{round}/timings",
    params(("round" = u64, Path, description = "The round")),
    responses((status = 200, description = "The timings so far", body = RoundTimings)),
)]
pub(super) async fn get_timings(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    ApiPath(round): ApiPath<RoundId>,
    headers: HeaderMap,
) -> HttpResult<Response> {
    if !api.firm.is_coordinator() {
        let message = "only the coordinator serves its firm's timings";
        return Err(HttpError::new(ErrorCode::WrongShard, message));
    }
    // Each response reads and compresses a file, so all clients together get one thread.
    let reader_guard = api.timings.reader_lock.clone().lock_owned().await;
    let files = api.firm.fetch_timings(round).await;
    let is_gzip = accepts_gzip(&headers);
    let body = run_blocking(move || {
        let _reader_guard = reader_guard;
        connection.run_charged(|| encode_timings(&api, round, &files, is_gzip))
    });
    let headers = [
        (header::CONTENT_TYPE, "application/json"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    let mut response = (headers, body.await?).into_response();
    describe_encoding(&mut response, is_gzip);
    Ok(response)
}
