//! The exchange's request for the counts of a running round.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tally_protocol::api::participation::{BidCounts, Participation};
use tally_protocol::{Manifest, NodeId, SigningKey, VerifiedRound};

use super::body::{describe_error, read_body};
use super::{Client, ClientError, check_response};
use crate::{Document, Failure};

/// The time for one node's whole response.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);
/// The bytes of a carrier's or a lane's two counts in JSON, with their commas.
const MAX_ENTRY_SIZE: usize = 22;
const MAX_OVERHEAD_SIZE: usize = 4 << 10;

impl Client {
    async fn read_participation(
        &self,
        node: NodeId,
        document: &Document,
        manifest: &Manifest,
    ) -> Result<Participation, Failure> {
        let path = document.get_path(node);
        let request = self.send_request(
            node,
            hyper::Request::builder(),
            (&path, None),
            RESPONSE_TIMEOUT,
        );
        let response = check_response(request.await).await?;
        let size_limit =
            MAX_OVERHEAD_SIZE + MAX_ENTRY_SIZE * (manifest.carriers.len() + manifest.lanes.len());
        let body = read_body(response, size_limit, |_| {}).await;
        let body = body.map_err(|error| Failure::Other(describe_error(error)))?;
        serde_json::from_slice(&body).map_err(|error| Failure::Other(error.to_string()))
    }

    /// Returns the counts that `select_counts` takes from each node's [`Participation`] in `round`. They
    /// are the medians of so many nodes that most of them are honest.
    pub async fn get_participation(
        &self,
        round: &VerifiedRound,
        exchange_key: &SigningKey,
        select_counts: impl Fn(Participation) -> Option<BidCounts>,
    ) -> Result<BidCounts, ClientError> {
        let document = &self.sign_document(round.id(), "participation", exchange_key);
        let (manifest, select_counts) = (round.manifest(), &select_counts);
        let read_counts = |node| async move {
            let read = self.read_participation(node, document, manifest);
            let participation =
                (tokio::time::timeout(RESPONSE_TIMEOUT, read).await).map_err(|_| {
                    Failure::Other(format!("no response within {RESPONSE_TIMEOUT:?}"))
                })??;
            (select_counts(participation).filter(|counts| counts.has_shape_of(manifest)))
                .ok_or_else(|| {
                    Failure::Other("its counts do not fit the round and its phase".to_owned())
                })
        };
        let nodes = self.committee().nodes().iter();
        let mut requests = FuturesUnordered::from_iter(
            nodes.map(|node| async move { (node, read_counts(node).await) }),
        );
        let (mut reports, mut failures) = (Vec::new(), BTreeMap::new());
        while reports.len() < 2 * self.committee().weak_quorum() - 1 {
            match requests.next().await {
                Some((_, Ok(counts))) => reports.push(counts),
                Some((node, Err(failure))) => _ = failures.insert(node, failure),
                None => {
                    return Err(ClientError::from_failures(
                        document.subject.clone(),
                        &failures,
                    ));
                }
            }
        }
        Ok(BidCounts::select_medians(&reports))
    }
}
