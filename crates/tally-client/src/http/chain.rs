//! Asks the nodes which committees came before and after the client's.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::header::ACCEPT_ENCODING;
use tally_protocol::{Committee, NodeId};
use tokio::time::{Instant, timeout_at};

use super::body::{describe_error, read_body};
use super::{Client, ClientError, check_response};
use crate::Failure;

const TIMEOUT: Duration = Duration::from_secs(60);
/// Once a quorum has answered or failed, or one node has served a certified successor, the other nodes get this long.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);

impl Client {
    async fn get_chain(&self, node: NodeId) -> Result<Committee, Failure> {
        let builder = hyper::Request::builder().header(ACCEPT_ENCODING, "gzip");
        let request = self.send_request(node, builder, (Committee::API_PATH, None), TIMEOUT);
        let response = check_response(request.await).await?;
        let body = read_body(response, Committee::MAX_FILE_SIZE, |_| {}).await;
        let body = body.map_err(|error| Failure::Other(describe_error(error)))?;
        Committee::from_toml(&String::from_utf8_lossy(&body))
            .map_err(|error| Failure::Other(error.to_string()))
    }

    /// Returns the unverified chain of each node that answers, for [`Committee::adopt_successors`]
    /// and [`Committee::adopt_predecessors`].
    pub async fn get_chains(&self) -> Result<Vec<Committee>, ClientError> {
        let nodes = self.committee().nodes().iter();
        let mut requests: FuturesUnordered<_> =
            (nodes.map(async |node| (node, self.get_chain(node).await))).collect();
        let (mut chains, mut errors) = (Vec::new(), Vec::new());
        let mut deadline = Instant::now() + TIMEOUT;
        while let Ok(Some((node, result))) = timeout_at(deadline, requests.next()).await {
            let has_successor = result.as_ref().is_ok_and(|served| {
                (self.committee().adopt_successors(served))
                    .is_ok_and(|latest| latest.id() != self.committee().id())
            });
            match result {
                Ok(chain) => chains.push(chain),
                Err(failure) => errors.push(ClientError::from_failure(node, failure)),
            }
            let has_quorum = chains.len() + errors.len() >= self.committee().threshold();
            if has_successor || has_quorum && !chains.is_empty() {
                deadline = deadline.min(Instant::now() + STRAGGLER_TIMEOUT);
            }
        }
        if chains.is_empty() {
            let subject = "the chain of committees".to_owned();
            return Err(ClientError::Unavailable { subject, errors });
        }
        Ok(chains)
    }
}
