//! The requests about declarations and awards.

use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryStreamExt, stream};
use tally_protocol::encoding::encode_versioned;
use tally_protocol::{
    Checkpoint, ExchangeSigned, LaneAward, LaneIndex, LaneOpenings, LaneSummary, NodeId, NodeSet,
    Notice, PublicKey, PublishedDeclarations, PublishedStanding, PublishedTotals, RoundId,
    SigningKey, VerifiedRound, draw_awards,
};
use tokio::time::{Instant, timeout_at};

use super::body::HttpResponse;
use super::driver::Driver;
use super::{Client, ClientError, check_response};
use crate::{
    CarrierAwards, Document, Download, Failure, KnownSummaries, Publication, RecordedItems,
    decode_claims, decode_declarations, decode_excerpt, decode_notice, decode_openings,
    decode_standing, decode_totals, get_excerpt_resource,
};

/// A request takes no further notice once it has this many bytes.
const UPLOAD_SIZE: usize = 512 << 10;
/// The requests in flight to one node. One alone leaves a link idle for most of each round trip.
const CONCURRENT_UPLOAD_COUNT: usize = 4;
/// A node builds every standing before it answers the first request.
pub(super) const UPLOAD_TIMEOUT: Duration = Duration::from_secs(120);
/// Once a quorum has the awards, the other nodes get as long again, and at least this long.
const MIN_STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);

fn encode_uploads(notices: &[ExchangeSigned<Notice>]) -> Vec<Bytes> {
    let mut size = 0;
    let groups = notices.chunk_by(|notice, _| {
        size += borsh::object_length(notice).unwrap_or(UPLOAD_SIZE);
        let has_room = size < UPLOAD_SIZE;
        size *= usize::from(has_room);
        has_room
    });
    groups
        .map(|group| encode_versioned(&group).into())
        .collect()
}

/// Gets the lists of a carrier's accepted items for a [`Recovery`](crate::Recovery).
pub struct RecordReader {
    driver: Driver<Download>,
    key: PublicKey,
}

impl RecordReader {
    /// Returns the list of a node that has not answered before.
    pub async fn read_copy(
        &mut self,
        round: &VerifiedRound,
        document: Document,
    ) -> Result<RecordedItems, ClientError> {
        let client = self.driver.client.clone();
        self.driver.operation.replace_document(document);
        self.driver.operation.request_next_copy(client.now());
        loop {
            self.driver.run_until(|_| false).await;
            let download = &mut self.driver.operation;
            let Some(body) = download.body() else {
                let subject = format!("the recorded bids of round {}", round.id());
                return Err(ClientError::from_failures(subject, download.failures()));
            };
            match RecordedItems::decode(round, &self.key, body) {
                Ok(items) => return Ok(items),
                Err(error) => {
                    download.reject_body(client.now(), &client.0.health, error.to_string())
                }
            }
        }
    }
}

impl Client {
    /// Returns the certified result of every lane, for a round of any version.
    pub async fn get_lane_summaries(
        &self,
        round: &VerifiedRound,
    ) -> Result<Vec<LaneSummary>, ClientError> {
        Ok(match round.has_result_overview() {
            false => self.get_result(round).await?.get_overview(),
            true => self.get_result_overview(round).await?,
        }
        .summaries
        .lanes)
    }

    /// Returns the certified result of at least `lanes`, from the smallest document that has them.
    pub async fn get_own_summaries(
        &self,
        round: &VerifiedRound,
        lanes: &[LaneIndex],
    ) -> Result<KnownSummaries, ClientError> {
        let Some(resource) = get_excerpt_resource(round, lanes) else {
            let summaries = self.get_lane_summaries(round).await?;
            return Ok((0..).map(LaneIndex).zip(summaries).collect());
        };
        let decode = |bytes: &[u8]| decode_excerpt(round, lanes, bytes);
        self.get_document(round.id(), &resource, None, decode).await
    }

    /// Returns the awards of an ended version 1 round.
    pub async fn get_public_awards(
        &self,
        round: &VerifiedRound,
    ) -> Result<Vec<LaneAward>, ClientError> {
        let result = self.get_result(round).await?;
        let decode = |bytes: &[u8]| decode_claims(round, &result, bytes);
        let published = self
            .get_document(round.id(), "claims", None, decode)
            .await?;
        Ok(draw_awards(round.manifest(), &result, &published.claims))
    }

    /// Adds to `awards` the documents that decide the outcomes of the carrier with `key`, for an
    /// ended round of any version. After an error, `awards` keeps those that were downloaded.
    pub async fn fetch_carrier_awards(
        &self,
        round: &VerifiedRound,
        key: &SigningKey,
        awards: &mut CarrierAwards,
    ) -> Result<(), ClientError> {
        if round.has_public_claims() {
            awards.public_awards = Some(self.get_public_awards(round).await?);
            return Ok(());
        }
        let standing = awards.standing.insert(self.get_standing(round, key).await?);
        if !standing.standing.lanes.is_empty() {
            awards.notice = Some(self.get_notice(round, key, standing).await?);
        }
        Ok(())
    }

    /// Returns the bound on the size of the declarations that follows from the certified result.
    async fn get_declarations_size(&self, round: &VerifiedRound) -> Result<u64, ClientError> {
        let summaries = self.get_lane_summaries(round).await?;
        Ok(PublishedDeclarations::get_max_size(
            round.manifest(),
            &summaries,
        ))
    }

    /// Returns the certified declarations of an ended round.
    pub async fn get_declarations(
        &self,
        round: &VerifiedRound,
        exchange_key: &SigningKey,
    ) -> Result<PublishedDeclarations, ClientError> {
        let document = (self.sign_document(round.id(), "declarations", exchange_key))
            .with_source_size(self.get_declarations_size(round).await?);
        let decode = |bytes: &[u8]| decode_declarations(round, bytes);
        self.download_document(document, None, decode).await
    }

    /// Returns the certified totals of an ended round, and the result of [`Self::find_openings`].
    pub async fn get_totals(
        &self,
        round: &VerifiedRound,
    ) -> Result<(PublishedTotals, Option<LaneOpenings>), ClientError> {
        let decode = |bytes: &[u8]| decode_totals(round, bytes);
        let document = Document::new(self.committee(), round.id(), "declarations/totals")
            .with_source_size(self.get_declarations_size(round).await?);
        let totals = self.download_document(document, None, decode).await?;
        let openings = (self.find_openings(round, &totals.checkpoint.statement)).await?;
        Ok((totals, openings))
    }

    /// Returns the exchange's public statement about the round that `checkpoint` ended.
    pub async fn get_openings(
        &self,
        round: &VerifiedRound,
        checkpoint: &Checkpoint,
    ) -> Result<ExchangeSigned<LaneOpenings>, ClientError> {
        let decode = |bytes: &[u8]| decode_openings(round, checkpoint, bytes);
        self.get_document(round.id(), "awards", None, decode).await
    }

    /// Names `resource` of the carrier with `key`, in a request that it signs.
    fn sign_carrier_document(&self, round: RoundId, resource: &str, key: &SigningKey) -> Document {
        let resource = format!("carriers/{}/{resource}", key.public_key());
        self.sign_document(round, &resource, key)
    }

    /// Returns the certified standing of the carrier with `key` in an ended round.
    pub async fn get_standing(
        &self,
        round: &VerifiedRound,
        key: &SigningKey,
    ) -> Result<PublishedStanding, ClientError> {
        let document = self.sign_carrier_document(round.id(), "standing", key);
        let decode = |bytes: &[u8]| decode_standing(round, &key.public_key(), bytes);
        self.download_document(document, None, decode).await
    }

    /// Returns the exchange's signed reply to `standing`, which is that of the carrier with `key`.
    pub async fn get_notice(
        &self,
        round: &VerifiedRound,
        key: &SigningKey,
        standing: &PublishedStanding,
    ) -> Result<ExchangeSigned<Notice>, ClientError> {
        let document = self.sign_carrier_document(round.id(), "notice", key);
        let decode = |bytes: &[u8]| decode_notice(round, standing, bytes);
        self.download_document(document, None, decode).await
    }

    /// Returns a reader of the accepted items of `key`, which has not asked any node yet. `document`
    /// is from [`Recovery::get_document`](crate::Recovery::get_document).
    pub fn create_record_reader(&self, key: &SigningKey, document: Document) -> RecordReader {
        // Each firm has its own retention.
        let download = Download::new(document, self.now(), None).with_every_node();
        RecordReader {
            driver: Driver::new(self, download),
            key: key.public_key(),
        }
    }

    pub(super) async fn post_body(
        &self,
        node: NodeId,
        round: RoundId,
        resource: &str,
        body: &Bytes,
    ) -> Result<HttpResponse, Failure> {
        let path = format!("/v1/rounds/{round}/{resource}");
        let target = (&*path, Some(("application/octet-stream", body.clone())));
        let response = self.send_request(node, hyper::Request::builder(), target, UPLOAD_TIMEOUT);
        check_response(response.await).await
    }

    /// Posts no notices to every node, which makes it build the standings of the ended `round`
    /// while the caller derives the awards. [`Self::publish_awards`] reports any failure.
    pub async fn prepare_nodes_for_awards(self, round: RoundId) {
        let body = encode_versioned(&Vec::<ExchangeSigned<Notice>>::new()).into();
        let nodes = self.committee().nodes();
        join_all(
            nodes
                .iter()
                .map(|node| self.post_body(node, round, "notices", &body)),
        )
        .await;
    }

    /// Posts `publication` to every node. Returns the nodes that have stored all of it, and the
    /// errors of the others. Posting it again is safe.
    pub async fn publish_awards(
        &self,
        round: RoundId,
        publication: &Publication,
    ) -> (NodeSet, Vec<ClientError>) {
        let notices = &encode_uploads(&publication.notices);
        let openings = &Bytes::from(encode_versioned(&publication.openings));
        let post_all = async |node| {
            let post = |resource, body| async move {
                let result = self.post_body(node, round, resource, body).await;
                (result.map(drop)).map_err(|failure| ClientError::from_failure(node, failure))
            };
            (stream::iter(notices).map(|body| post("notices", body)))
                .buffer_unordered(CONCURRENT_UPLOAD_COUNT)
                .try_collect::<()>()
                .await?;
            post("awards", openings).await.map(|()| node)
        };
        let mut uploads: FuturesUnordered<_> =
            self.committee().nodes().iter().map(post_all).collect();
        let (start, mut nodes, mut errors) = (Instant::now(), NodeSet::default(), Vec::new());
        let mut deadline = start + UPLOAD_TIMEOUT * (notices.len() as u32 + 1);
        while let Ok(Some(result)) = timeout_at(deadline, uploads.next()).await {
            match result {
                Ok(node) => _ = nodes.insert(node),
                Err(error) => errors.push(error),
            }
            if nodes.len() >= self.committee().threshold() {
                deadline =
                    deadline.min(Instant::now() + start.elapsed().max(MIN_STRAGGLER_TIMEOUT));
            }
        }
        (nodes, errors)
    }
}
