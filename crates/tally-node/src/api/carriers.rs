//! One carrier's part of a round: its roster entry and its accepted items.

use std::io;
use std::sync::Arc;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::{Uri, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tally_protocol::api::ErrorCode;
use tally_protocol::encoding::{encode, encode_versioned};
use tally_protocol::{
    CarrierIndex, PublicKey, ReadToken, RecordQuery, RosterEntry, RoundId, VerifiedRound,
};
use tally_replica::{AcceptedItems, read_accepted_items};

use super::access::{Confidential, Reader};
use super::openapi::Binary;
use super::routing::Target;
use super::shard_batches::Batches;
use super::sources::create_unavailable_error;
use super::{Api, ApiPath};
use crate::http::{Connection, HttpError, HttpResult};
use crate::inbox::Priority;

/// A list of submissions takes no further batch into memory once it has this many bytes.
const MAX_BUFFERED_SIZE: usize = 256 << 10;

pub(super) fn find_carrier(round: &VerifiedRound, key: &PublicKey) -> HttpResult<CarrierIndex> {
    round.find_carrier(key).ok_or_else(|| {
        let message = format!("the key {key} is not on the roster of round {}", round.id());
        HttpError::new(ErrorCode::NotFound, message)
    })
}

/// Get a carrier's roster entry, with the proof that it belongs to the round's terms.
#[utoipa::path(
    get, path = "/v1/rounds/{round}/carriers/{key}",
    params(("round" = u64, Path, description = "The round"), ("key" = String, Path, description = "The carrier's public key")),
    responses((status = 200, description = "A `RosterEntry`", body = Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_roster_entry(
    State(api): State<Arc<Api>>,
    ApiPath((round, key)): ApiPath<(RoundId, PublicKey)>,
) -> HttpResult<Vec<u8>> {
    let (round, tree) = &*api.get_round(round).await?;
    let index = find_carrier(round, &key)?;
    Ok(encode_versioned(&RosterEntry {
        index,
        carrier: round.manifest().carriers[index.0 as usize].clone(),
        path: tree.get_path(index.0),
    }))
}

impl Api {
    /// Returns the batches with an accepted item of `carrier`, and where to read them.
    async fn list_carrier_batches(
        self: &Arc<Self>,
        round: RoundId,
        (key, carrier): (PublicKey, CarrierIndex),
        query: RecordQuery,
    ) -> HttpResult<Option<(Vec<AcceptedItems>, Batches)>> {
        let slot = self.find_slot(round, Target::Carrier(key)).await?;
        if slot.has_ended(round) {
            self.check_not_cancelled(round)?;
            let (outcomes, files, _) = &*self.get_ended_outcomes(&slot, round).await?;
            let list =
                (outcomes.has_every_accepted_item()).then(|| outcomes.list_batches(carrier, query));
            return Ok(list.zip(Some(files.clone() as Batches)));
        }
        let call = slot.inbox.call(Priority::Low, move |current| {
            let list = current.replica.list_carrier_batches(carrier, query);
            let batches: Batches = current.batches.clone();
            list.filter(|_| current.replica.round() == round)
                .zip(Some(batches))
        });
        Ok(call.await?)
    }
}

/// Get a carrier's accepted bids and claims, as the full archive will have them.
///
/// The list is not certified. Ask for the outcomes of its ids to get their receipts.
#[utoipa::path(
    get, path = "/v1/rounds/{round}/carriers/{key}/submissions",
    params(("round" = u64, Path, description = "The round"), ("key" = String, Path, description = "The carrier's public key"), ReadToken, RecordQuery),
    responses((status = 200, description = "A list of `ArchivedSubmission`", body = Binary, content_type = "application/octet-stream")),
)]
pub(super) async fn get_submissions(
    State(api): State<Arc<Api>>,
    Extension(connection): Extension<Arc<Connection>>,
    ApiPath((round, key)): ApiPath<(RoundId, PublicKey)>,
    uri: Uri,
) -> HttpResult<Confidential<Response>> {
    api.authorize(round, &uri, Reader::Carrier(key)).await?;
    let Query(query) = Query::<RecordQuery>::try_from_uri(&uri).map_err(|_| {
        HttpError::malformed(
            "known_bids and known_claims must be whole numbers, and require_closed true or false",
        )
    })?;
    let unavailable = || create_unavailable_error("submissions", round);
    let carrier = find_carrier(&api.get_round(round).await?.0, &key)?;
    let (list, batches) = api
        .list_carrier_batches(round, (key, carrier), query)
        .await?
        .ok_or_else(unavailable)?;
    let reader = SubmissionReader {
        api,
        connection,
        batches,
        round,
        key,
    };
    Ok(Confidential(reader.create_response(list).await?))
}

/// Reads the submissions of one carrier from the batches of a round.
#[derive(Clone)]
struct SubmissionReader {
    api: Arc<Api>,
    connection: Arc<Connection>,
    batches: Batches,
    round: RoundId,
    key: PublicKey,
}

impl SubmissionReader {
    /// Returns the number of the carrier's submissions in one batch, and their concatenated encodings.
    async fn read_batch(self, items: AcceptedItems) -> HttpResult<(u32, Bytes)> {
        let (api, round) = (self.api.clone(), self.round);
        self.connection.wait_until_resumed().await;
        let read = api.read_disk(move || {
            read_accepted_items(&items, &*self.batches).map(|mut submissions| {
                submissions.retain(|submission| submission.header.carrier == self.key);
                let encodings = Bytes::from(encode(&submissions)).slice(size_of::<u32>()..);
                (submissions.len() as u32, encodings)
            })
        });
        (read.await).map_err(|_| create_unavailable_error("submissions", round))
    }

    /// The list starts with its length, so every batch is read before the response starts. Those
    /// beyond [`MAX_BUFFERED_SIZE`] are read again as the client receives them.
    async fn create_response(self, list: Vec<AcceptedItems>) -> HttpResult<Response> {
        let (mut total_count, mut buffer, mut unbuffered) = (0, Vec::new(), Vec::new());
        let mut reservation = self.connection.reserve(0)?;
        for items in list {
            let (count, encodings) = self.clone().read_batch(items.clone()).await?;
            total_count += count;
            if buffer.len() < MAX_BUFFERED_SIZE {
                reservation.grow(encodings.len())?;
                buffer.extend_from_slice(&encodings);
            } else {
                unbuffered.push(items);
            }
        }
        let head = Bytes::from([encode_versioned(&total_count), buffer].concat());
        let tail = stream::iter(unbuffered)
            .then(move |items| self.clone().read_batch(items))
            .map_ok(|(_, encodings)| encodings)
            .map_err(|_| io::Error::other("a batch has become unreadable"));
        let body = Body::from_stream(stream::iter([Ok(head)]).chain(tail));
        Ok(([(header::CONTENT_TYPE, "application/octet-stream")], body).into_response())
    }
}
