//! What a carrier asks of a node's list of its accepted items.

use std::fmt;

use serde::Deserialize;

/// The optional query parameters of `GET /v1/rounds/{round}/carriers/{key}/submissions`. It displays
/// as that part of the query.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
pub struct RecordQuery {
    /// The number of bids for which the carrier has receipts. Bids are listed only if there are more.
    #[cfg_attr(feature = "openapi", param(required = false))]
    pub known_bids: usize,
    /// The same for claims.
    #[cfg_attr(feature = "openapi", param(required = false))]
    pub known_claims: usize,
    /// Whether the node has to fail the request until it has the closed set of bids.
    #[cfg_attr(feature = "openapi", param(required = false))]
    pub require_closed: bool,
}

impl fmt::Display for RecordQuery {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "known_bids={}&known_claims={}&require_closed={}",
            self.known_bids, self.known_claims, self.require_closed
        )
    }
}
