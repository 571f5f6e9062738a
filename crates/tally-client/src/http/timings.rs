//! Downloads the timings that a node has recorded for a round.

use std::time::Duration;

use hyper::header::ACCEPT_ENCODING;
use tally_protocol::api::timings::RoundTimings;
use tally_protocol::{NodeId, RoundId};

use super::body::{describe_error, read_body};
use super::{Client, ClientError, check_response};
use crate::Failure;

const HEADER_TIMEOUT: Duration = Duration::from_secs(5);
const TOTAL_TIMEOUT: Duration = Duration::from_secs(20);
const MAX_RESPONSE_SIZE: usize = 4 * RoundTimings::MAX_MACHINE_SIZE;

impl Client {
    /// Returns one node's unsigned record of where its time went in `round`.
    pub async fn get_timings(
        &self,
        node: NodeId,
        round: RoundId,
    ) -> Result<RoundTimings, ClientError> {
        let download = async {
            let builder = hyper::Request::builder().header(ACCEPT_ENCODING, "gzip");
            let path = format!("/v1/rounds/{round}/timings");
            let request = self.send_request(node, builder, (&path, None), HEADER_TIMEOUT);
            let body = read_body(
                check_response(request.await).await?,
                MAX_RESPONSE_SIZE,
                |_| {},
            )
            .await;
            let body = body.map_err(|error| Failure::Other(describe_error(error)))?;
            serde_json::from_slice(&body)
                .map_err(|error| Failure::Other(format!("invalid timings: {error}")))
        };
        let result = tokio::time::timeout(TOTAL_TIMEOUT, download).await;
        let create_failure = || Failure::Other(format!("no timings within {TOTAL_TIMEOUT:?}"));
        (result.unwrap_or_else(|_| Err(create_failure())))
            .map_err(|failure| ClientError::from_failure(node, failure))
    }
}
