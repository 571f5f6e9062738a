//! Signed requests for documents that say who bid where (protocol.md 10.3).

use std::fmt;
use std::time::Duration;

use borsh::BorshSerialize;
use serde::Deserialize;

use crate::{Committee, PublicKey, RoundId, Signature, SigningKey, Statement, Timestamp};

/// A request for one path at one node, which can therefore not replay it to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct ReadRequest<'a> {
    /// The round of the document.
    pub round: RoundId,
    /// The identity of the node.
    pub node: PublicKey,
    /// The path from `/v1` on, without the query.
    pub path: &'a str,
    /// The time from which the node refuses the request.
    pub expiry: Timestamp,
}

impl Statement for ReadRequest<'_> {
    const DOMAIN: &'static str = "tally v3 read request";

    fn round(&self) -> Option<RoundId> {
        Some(self.round)
    }
}

impl ReadRequest<'_> {
    /// How far ahead a client sets `expiry`. A clock in the wrong time zone is at most 14 hours slow.
    pub const LIFETIME: Duration = Duration::from_secs(15 * 3600);

    /// Signs the request.
    pub fn sign(&self, committee: &Committee, key: &SigningKey) -> ReadToken {
        ReadToken {
            signer: key.public_key(),
            expiry: self.expiry,
            signature: key.sign(&self.get_digest(committee)),
        }
    }
}

/// The query parameters of a signed [`ReadRequest`]. It displays as that part of the query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
pub struct ReadToken {
    /// The reader's public key. The three parameters are optional if the bidder list is public.
    #[cfg_attr(feature = "openapi", param(value_type = Option<String>))]
    pub signer: PublicKey,
    /// The `expiry` of the `ReadRequest`, in milliseconds since the Unix epoch.
    #[cfg_attr(feature = "openapi", param(value_type = Option<u64>))]
    pub expiry: Timestamp,
    /// The reader's signature on the `ReadRequest`.
    #[cfg_attr(feature = "openapi", param(value_type = Option<String>))]
    pub signature: Signature,
}

impl fmt::Display for ReadToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (signer, expiry, signature) = (self.signer, self.expiry.0, self.signature);
        write!(
            formatter,
            "signer={signer}&expiry={expiry}&signature={signature}"
        )
    }
}
