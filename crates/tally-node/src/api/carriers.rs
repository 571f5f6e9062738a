//! One carrier's part of a round: its roster entry and its accepted items.

use std::sync::Arc;

use axum::Extension;
use axum::extract::{Query, State};
use axum::http::Uri;
use tally_protocol::api::ErrorCode;
use tally_protocol::encoding::encode_versioned;
use tally_protocol::{
    CarrierIndex, PublicKey, ReadToken, RecordQuery, RosterEntry, RoundId, VerifiedRound,
};
use tally_replica::{AcceptedItems, read_accepted_items};

use super::access::{Confidential, Reader};
use super::archive::Batches;
use super::openapi::Binary;
use super::sources::create_unavailable_error;
use super::{Api, ApiPath};
use crate::http::{Connection, HttpError, HttpResult};
use crate::inbox::Priority;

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
        carrier: CarrierIndex,
        query: RecordQuery,
    ) -> HttpResult<Option<(Vec<AcceptedItems>, Batches)>> {
        if self.has_ended(round) {
            self.check_not_cancelled(round)?;
            let (outcomes, files, _) = &*self.get_ended_outcomes(round).await?;
            return Ok(Some((outcomes.list_batches(carrier, query), files.clone())));
        }
        let call = self.inbox.call(Priority::Low, move |current| {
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
) -> HttpResult<Confidential<Vec<u8>>> {
    api.authorize(round, &uri, Reader::Carrier(key)).await?;
    let Query(query) = Query::<RecordQuery>::try_from_uri(&uri).map_err(|_| {
        HttpError::malformed(
            "known_bids and known_claims must be whole numbers, and require_closed true or false",
        )
    })?;
    let unavailable = || create_unavailable_error("submissions", round);
    let carrier = find_carrier(&api.get_round(round).await?.0, &key)?;
    let (list, batches) = api
        .list_carrier_batches(round, carrier, query)
        .await?
        .ok_or_else(unavailable)?;
    let (mut submissions, mut reservation) = (Vec::new(), connection.reserve(0)?);
    for items in list {
        let batches = batches.clone();
        connection.wait_until_resumed().await;
        let read = api.read_disk(move || read_accepted_items(&items, &*batches));
        let mut own = read.await.map_err(|_| unavailable())?;
        own.retain(|submission| submission.header.carrier == key);
        reservation.grow(borsh::object_length(&own).unwrap_or(0))?;
        submissions.extend(own);
    }
    Ok(Confidential(encode_versioned(&submissions)))
}
