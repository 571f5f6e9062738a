//! Asks the nodes how a round has ended.

use std::time::Duration;

use tally_client::{Client, ClientError, DocumentError, decode_ending};
use tally_protocol::api::{ErrorCode, NodeStatus, Phase};
use tally_protocol::{Cancellation, CancellationKind, Committee, RoundEnding, RoundId};

use crate::network::collect_statuses;
use crate::round::has_result;

/// How long the other nodes get for their statuses once a quorum has answered.
pub const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(250);

/// What the nodes say about the end of a round.
pub struct Ending {
    pub is_cancelled: bool,
    /// The certified ending, if the round has one and a node still keeps it.
    pub document: Option<Vec<u8>>,
}

impl Ending {
    /// Returns the predicate of a sentence about the cancelled `round`.
    pub fn describe(&self, committee: &Committee, round: RoundId) -> String {
        describe_saved_ending(
            committee,
            round,
            self.document.as_deref().unwrap_or_default(),
        )
    }
}

pub fn describe_saved_ending(committee: &Committee, round: RoundId, bytes: &[u8]) -> String {
    match decode_ending(committee, round, bytes) {
        Ok(RoundEnding::Cancelled { cancellation, .. }) => describe_kind(Some(&cancellation)),
        _ => describe_kind(None),
    }
}

/// Returns `was cancelled`, or how the round was voided and who may know its result.
pub fn describe_kind(cancellation: Option<&Cancellation>) -> String {
    let void = cancellation.filter(|cancellation| cancellation.kind != CancellationKind::Cancel);
    void.map_or("was cancelled".to_owned(), Cancellation::describe)
}

/// Verifies the certified ending in `bytes`, and returns whether the round was cancelled.
pub fn check_ending(
    committee: &Committee,
    round: RoundId,
    bytes: &[u8],
) -> Result<bool, DocumentError> {
    let ending = decode_ending(committee, round, bytes)?;
    Ok(!matches!(ending, RoundEnding::Completed { .. }))
}

/// Returns whether a weak quorum has answered `round_ended`. For an ending, and for any document of a round
/// with a result, that means that the round was abandoned.
pub fn is_abandonment(committee: &Committee, error: &ClientError) -> bool {
    let ClientError::Unavailable { errors, .. } = error else {
        return false;
    };
    let refusals = (errors.iter()).filter(|error| error.code() == Some(ErrorCode::RoundEnded));
    refusals.count() >= committee.weak_quorum()
}

/// Returns whether `round`, whose ending no node serves, was cancelled. A certified result excludes a
/// cancellation and a void, but not an abandonment.
fn infer_cancellation(
    committee: &Committee,
    round: RoundId,
    has_result: bool,
    statuses: &[NodeStatus],
) -> Option<bool> {
    let is_listed = |status: &NodeStatus, is_cancelled| {
        (status.ended_rounds.iter())
            .any(|ended| (ended.round, ended.is_cancelled) == (round, is_cancelled))
    };
    let is_confirmed = |is_cancelled| {
        let reports = (statuses.iter()).filter(|status| is_listed(status, is_cancelled));
        reports.count() >= committee.weak_quorum()
    };
    if is_confirmed(true) {
        return Some(true);
    }
    let is_undisputed = !statuses.is_empty()
        && (statuses.iter()).all(|status| status.round <= round || is_listed(status, false));
    (has_result && (is_undisputed || is_confirmed(false))).then_some(false)
}

/// Returns `None` if too few nodes answer.
pub async fn fetch_ending(client: &Client, round: RoundId) -> Option<Ending> {
    let status = client.get_current_round().await.ok();
    let is_cancelled = match status {
        Some(status) if status.round <= round => {
            (status.round, status.phase) == (round, Phase::Cancelled)
        }
        _ => {
            let decode = |bytes: &[u8]| {
                Ok(Ending {
                    is_cancelled: check_ending(client.committee(), round, bytes)?,
                    document: Some(bytes.to_vec()),
                })
            };
            match client.get_document(round, "ending", None, decode).await {
                Ok(ending) => return Some(ending),
                Err(error) if is_abandonment(client.committee(), &error) => {
                    return Some(Ending {
                        is_cancelled: true,
                        document: None,
                    });
                }
                Err(_) => {}
            }
            let (has_result, statuses) = tokio::join!(
                has_result(client, round),
                collect_statuses(client, STRAGGLER_TIMEOUT)
            );
            infer_cancellation(client.committee(), round, has_result, &statuses)?
        }
    };
    Some(Ending {
        is_cancelled,
        document: None,
    })
}
