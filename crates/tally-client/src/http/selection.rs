//! What only a quorum can say about a round's awards: that they are not published, and which lanes
//! the exchange has selected for re-listing (awards.md, section 7.5).

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use hyper::Method;
use tally_protocol::api::ErrorCode;
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{
    Ballot, Checkpoint, Committee, ExchangeSigned, LaneIndex, LaneOpenings, NodeId, NodeSet,
    RoundId, SelectionRequest, SelectionState, SigningKey, Statement, VerifiedRound, get_wall_time,
};
use tokio::time::{Instant, sleep, timeout_at};

use super::awards::UPLOAD_TIMEOUT;
use super::body::{describe_error, read_body};
use super::{Client, ClientError};
use crate::{Call, Document, DocumentError, Failure, Request, Response, decode_openings};

/// The attempts that concurrent runs may preempt before this one fails.
const MAX_ATTEMPT_COUNT: usize = 16;
/// The longest wait between two of them.
const MAX_BACKOFF: Duration = Duration::from_secs(4);
/// How long a node may take to say whether it has the openings.
const PROBE_TIMEOUT: Duration = Duration::from_secs(5);

fn convert_document_error(error: impl Into<DocumentError>) -> Failure {
    Failure::Other(error.into().to_string())
}

/// The replies that [`Client::query_quorum`] has got, and the errors of other nodes.
struct Replies<T> {
    values: Vec<T>,
    errors: Vec<ClientError>,
    is_quorum: bool,
}

impl<T> Replies<T> {
    fn require_quorum(self, subject: String) -> Result<Vec<T>, ClientError> {
        let errors = self.errors;
        (self.is_quorum.then_some(self.values)).ok_or(ClientError::Unavailable { subject, errors })
    }
}

/// Lists the committees of the chain that may have stored awards for `round`, each with its members
/// that are in `committee`.
fn list_staying_members(
    committee: &Committee,
    round: RoundId,
) -> impl Iterator<Item = (&Committee, NodeSet)> {
    let first_round = committee.get_round_committee(round).file().first_round;
    (committee.list_chain())
        .filter(move |earlier| earlier.file().first_round >= first_round)
        .map(|earlier| (earlier, committee.select_members_of(earlier)))
}

/// Returns whether `nodes` are a quorum of `committee` that knows what any earlier quorum has stored for
/// `round`. New members may not have restored that. So of each earlier committee since the round's, `nodes`
/// must include a blocking minority, or else every member that has stayed.
fn is_informed_quorum(committee: &Committee, round: RoundId, nodes: NodeSet) -> bool {
    let has_enough_members = |(earlier, members): (&Committee, NodeSet)| {
        nodes.intersection(members).len() >= members.len().min(earlier.blocking_minority())
    };
    nodes.len() >= committee.threshold()
        && list_staying_members(committee, round).all(has_enough_members)
}

impl Client {
    /// Runs `query` for all nodes at once, until a quorum that knows `round` has replied or none can reply any more.
    async fn query_quorum<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        round: RoundId,
        query: impl Fn(NodeId) -> F,
    ) -> Replies<T> {
        let (committee, deadline) = (self.committee(), Instant::now() + UPLOAD_TIMEOUT);
        let query_node = |node| {
            let reply = query(node);
            async move { (node, reply.await) }
        };
        let mut requests: FuturesUnordered<_> = committee.nodes().iter().map(query_node).collect();
        let (mut values, mut errors) = (Vec::new(), Vec::new());
        let mut nodes = NodeSet::default();
        while !is_informed_quorum(committee, round, nodes)
            && let Ok(Some((node, result))) = timeout_at(deadline, requests.next()).await
        {
            match result {
                Ok(value) => {
                    nodes.insert(node);
                    values.push(value);
                }
                Err(failure) => errors.push(ClientError::from_failure(node, failure)),
            }
        }
        Replies {
            is_quorum: is_informed_quorum(committee, round, nodes),
            values,
            errors,
        }
    }

    /// Returns the exchange's public statement about the round that `checkpoint` ended, or `None`
    /// if a quorum says that it has none.
    pub async fn find_openings(
        &self,
        round: &VerifiedRound,
        checkpoint: &Checkpoint,
    ) -> Result<Option<LaneOpenings>, ClientError> {
        let document = &Document::new(self.committee(), round.id(), "awards");
        let has_copy = |node| async move {
            let (builder, path) = (
                hyper::Request::builder().method(Method::HEAD),
                document.get_path(node),
            );
            let response = self.send_request(node, builder, (&path, None), PROBE_TIMEOUT);
            let response =
                (response.await).map_err(|error| Failure::Other(describe_error(error)))?;
            Ok(response.status().is_success())
        };
        if self
            .query_quorum(round.id(), has_copy)
            .await
            .values
            .contains(&true)
            && let Ok(signed) = self.get_openings(round, checkpoint).await
        {
            return Ok(Some(signed.statement));
        }
        self.compare_openings(round, checkpoint).await
    }

    /// Does what [`Self::find_openings`] does, but downloads a quorum's copies, and returns the most
    /// common one.
    pub async fn compare_openings(
        &self,
        round: &VerifiedRound,
        checkpoint: &Checkpoint,
    ) -> Result<Option<LaneOpenings>, ClientError> {
        let document = &Document::new(self.committee(), round.id(), "awards");
        let query = |node| async move {
            let request = Request {
                node,
                call: Call::Document(document.clone()),
                sent_at: self.now(),
            };
            match self.execute(&request, None, |_| {}).await {
                Response::Body(body) => decode_openings(round, checkpoint, &body)
                    .map(Some)
                    .map_err(convert_document_error),
                Response::Error(error) if error.code == ErrorCode::NotAvailable => Ok(None),
                response => Err(response.into_failure()),
            }
        };
        let replies = self.query_quorum(round.id(), query).await;
        // The copies differ only if the exchange has signed two statements.
        let copies = replies.values.iter().flatten();
        let count_copies = |copy: &&ExchangeSigned<_>| {
            (copies
                .clone()
                .filter(|other| other.signature == copy.signature))
            .count()
        };
        match copies.clone().max_by_key(count_copies) {
            Some(copy) => Ok(Some(copy.statement.clone())),
            None => (replies.require_quorum(document.subject.clone())).map(|_| None),
        }
    }
}

/// The lanes that the exchange re-lists in one round, which a quorum stores before any notice is signed.
#[derive(Clone, Copy, Debug)]
pub struct SelectionRegister<'a> {
    /// The client of the committee that runs now.
    pub client: &'a Client,
    /// The round.
    pub round: &'a VerifiedRound,
    /// The round's certified end.
    pub checkpoint: &'a Checkpoint,
    /// The exchange's key in that round.
    pub exchange_key: &'a SigningKey,
}

impl SelectionRegister<'_> {
    /// Returns whether the nodes that have left the committee since the round include a quorum of an
    /// earlier committee. That may have stored a selection of which no present node knows.
    pub fn may_lack_final_selection(&self) -> bool {
        list_staying_members(self.client.committee(), self.round.id())
            .any(|(earlier, members)| members.len() < earlier.blocking_minority())
    }

    /// Returns the states of a quorum that has handled the request.
    async fn send_request(
        &self,
        ballot: Ballot,
        lanes: Option<Vec<LaneIndex>>,
    ) -> Result<Vec<SelectionState>, ClientError> {
        let (committee, id) = (self.round.committee(), self.round.id());
        let request = SelectionRequest {
            checkpoint: self.checkpoint.get_digest(committee),
            ballot,
            lanes,
        };
        let request = &ExchangeSigned::new(committee, self.exchange_key, request);
        let body = &Bytes::from(encode_versioned(request));
        let query = |node| async move {
            let response = match self.client.post_body(node, id, "selection", body).await {
                Err(Failure::Api(error)) if error.code == ErrorCode::NotFound => {
                    let message = "it cannot store a selection; its operator must upgrade it";
                    return Err(Failure::Other(message.to_owned()));
                }
                result => result?,
            };
            let reply = read_body(response, 2 * SelectionRequest::MAX_SIZE, |_| {}).await;
            let reply = reply.map_err(|error| Failure::Other(describe_error(error)))?;
            let state: SelectionState = decode_versioned(&reply).map_err(convert_document_error)?;
            (state.verify_reply(committee, request)).map_err(convert_document_error)?;
            Ok(state)
        };
        let subject = format!("a quorum's selection of re-listed lanes for round {id}");
        self.client
            .query_quorum(id, query)
            .await
            .require_quorum(subject)
    }

    /// Returns the selection that may be final already. This changes nothing on the nodes.
    pub async fn read_lanes(&self) -> Result<Option<Vec<LaneIndex>>, ClientError> {
        let states = self.send_request(Ballot::default(), None).await?;
        Ok(SelectionState::find_latest_lanes(&states))
    }

    /// Makes the lanes that `choose_lanes` returns final, and returns them. If that gets the
    /// selection of an earlier run, it must return that selection or fail.
    pub async fn commit_lanes<E: From<ClientError>>(
        &self,
        mut choose_lanes: impl FnMut(Option<Vec<LaneIndex>>) -> Result<Vec<LaneIndex>, E>,
    ) -> Result<Vec<LaneIndex>, E> {
        let find_highest_ballot = |states: &[SelectionState]| {
            let ballots = states.iter().map(SelectionState::get_highest_ballot);
            ballots.max().unwrap_or_default()
        };
        let mut ballot = Ballot {
            number: get_wall_time().0.max(1),
            nonce: RandomState::new().hash_one(()),
        };
        for attempt_count in 1..=MAX_ATTEMPT_COUNT {
            let start_time = Instant::now();
            let mut states = self.send_request(ballot, None).await?;
            if find_highest_ballot(&states) <= ballot {
                let lanes = choose_lanes(SelectionState::find_latest_lanes(&states))?;
                states = self.send_request(ballot, Some(lanes.clone())).await?;
                if find_highest_ballot(&states) <= ballot {
                    return Ok(lanes);
                }
            }
            // Runs that retry at once keep preempting each other.
            let jitter = f64::from(RandomState::new().hash_one(()) as u8) / f64::from(u8::MAX);
            let backoff = (start_time.elapsed() * (1 << attempt_count)).min(MAX_BACKOFF);
            sleep(backoff.mul_f64(jitter)).await;
            let next_number = find_highest_ballot(&states).number.saturating_add(1);
            ballot.number = next_number.max(get_wall_time().0);
        }
        Err(ClientError::Preempted.into())
    }
}
