//! Decides who may read the documents that say who bid where (protocol.md 10.3).
//!
//! A handler asks before it looks at any bid, so a refusal is the same whatever a carrier did.

use std::sync::Arc;

use axum::extract::Query;
use axum::http::{HeaderValue, Uri, header};
use axum::response::{IntoResponse, Response};
use tally_protocol::api::ErrorCode;
use tally_protocol::{BidderList, PublicKey, ReadRequest, ReadToken, RoundId, Statement};

use super::Api;
use crate::clock::get_wall_time;
use crate::http::{HttpError, HttpResult};

/// Who may read a document of a round whose bidder list is private.
#[derive(Clone, Copy)]
pub(super) enum Reader {
    Carrier(PublicKey),
    Exchange,
    ExchangeOrNode,
}

impl Reader {
    fn description(self) -> &'static str {
        match self {
            Self::Carrier(_) => "the carrier",
            Self::Exchange => "the exchange",
            Self::ExchangeOrNode => "the exchange or a node of the committee",
        }
    }
}

/// A response that no cache may keep.
pub(super) struct Confidential<T>(pub T);

impl<T: IntoResponse> IntoResponse for Confidential<T> {
    fn into_response(self) -> Response {
        let policy = HeaderValue::from_static("private, no-store");
        ([(header::CACHE_CONTROL, policy)], self.0).into_response()
    }
}

impl Api {
    /// Fails unless `reader` signed the request for `uri`, or the bidder list of `round` is public.
    pub(super) async fn authorize(
        self: &Arc<Self>,
        round: RoundId,
        uri: &Uri,
        reader: Reader,
    ) -> HttpResult<()> {
        let Err(cause) = self.check_token(round, uri, reader) else {
            return Ok(());
        };
        if self.get_round(round).await?.0.manifest().bidder_list == BidderList::Public {
            return Ok(());
        }
        let reader = reader.description();
        let message = format!(
            "the bidder list of round {round} is private, so {reader} must sign the request: {cause}"
        );
        Err(HttpError::new(ErrorCode::BadSignature, message))
    }

    /// Fails unless the exchange signed the request for `uri`, even if the bidder list is public.
    pub(super) fn authorize_exchange(&self, round: RoundId, uri: &Uri) -> HttpResult<()> {
        self.check_token(round, uri, Reader::Exchange)
            .map_err(|cause| {
                let message = format!("the exchange must sign the request: {cause}");
                HttpError::new(ErrorCode::BadSignature, message)
            })
    }

    fn check_token(&self, round: RoundId, uri: &Uri, reader: Reader) -> Result<(), String> {
        let Ok(Query(token)) = Query::<ReadToken>::try_from_uri(uri) else {
            return Err("signer, expiry or signature is missing or malformed".to_owned());
        };
        let (file, signer) = (self.committee.file(), token.signer);
        let chain = self.storage.get_chain();
        let round_file = chain.get_round_committee(round).file();
        let is_node = || file.members.iter().any(|node| node.public_key == signer);
        let is_permitted = match reader {
            Reader::Carrier(key) => signer == key,
            // Only the key that the round had can decrypt its declarations.
            Reader::Exchange => signer == round_file.exchange_key,
            Reader::ExchangeOrNode => signer == file.exchange_key || is_node(),
        };
        let request = ReadRequest {
            round,
            node: self.role.get_public_key(),
            path: uri.path(),
            expiry: token.expiry,
        };
        // A client's committee file may lack the earlier committees.
        let is_signed_for =
            |committee| signer.verify(&request.get_digest(committee), &token.signature);
        let (expiry, now) = (token.expiry.0, get_wall_time().0);
        if !is_permitted {
            Err(format!("the signer is {signer}"))
        } else if expiry <= now {
            Err(format!(
                "expiry is {expiry}, and the node's time {now}; check your clock"
            ))
        } else if !is_signed_for(&chain) && !is_signed_for(&chain.without_chain()) {
            Err("the signature is not for this committee, node, path and expiry".to_owned())
        } else {
            Ok(())
        }
    }
}
