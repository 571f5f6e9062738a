//! The admin API, which listens apart from the public one.
//!
//! | Request | Response |
//! |---|---|
//! | `GET /health` | 200 while the replica's thread responds |
//! | `GET /ready` | 200 once the node hears a quorum, and has its bids, key shares and ended rounds |
//! | `GET /metrics` | OpenMetrics text |
//! | `GET /status` | [`AdminStatus`] |
//! | `GET /timings/{round}` | this process's own spans |
//! | `GET /proposals/{digest}` | the binary [`SignedProposal`] |
//! | `POST /commands` with a binary [`Signed<Command>`] | 200 once the command is applied |
//!
//! Nothing that can be read here is a key or a price, but the traffic of each shard is not public.
//! A command must be signed with the node's identity, so
//! reaching the port gives no control over the node.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tally_protocol::api::timings::Span;
use tally_protocol::api::{ErrorCode, NodeStatus, Phase};
use tally_protocol::encoding::{decode_versioned, encode_versioned};
use tally_protocol::{
    Candidate, Digest, NodeId, RecordBody, RoundId, Signed, SignedProposal, Statement,
};
use tally_replica::BatchSource;

use crate::api::Api;
use crate::backfill::list_stored_rounds;
use crate::http::{Connection, HttpError, HttpResult, refuse_unknown_route};
use crate::inbox::Priority;
pub use crate::machine_status::{MachineReport, MachineStatus, ShardStatus};
use crate::machine_status::{find_shard_obstacle, list_machines};
use crate::network::run_blocking;
pub use crate::storage::DiskStatus;
use crate::storage::{BatchIndex, get_available_bytes};

const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_COMMAND_SIZE: usize = 1 << 20;

/// What an operator tells the node. Repeating a command has no further effect.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Command {
    /// Approve the proposal with this digest, whatever the policy says.
    Approve(Digest),
    /// The archive of this round, which has ended, is exported and has passed the audit.
    MarkExported {
        /// The round.
        round: RoundId,
        /// Where the archive is, for the operator's records.
        location: String,
    },
    /// Approve this committee as the successor.
    ApproveSuccessor(Candidate),
}

impl Statement for Command {
    const DOMAIN: &'static str = "tally v1 operator command";
}

/// The reply to `GET /status`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdminStatus {
    /// What the public API also reports.
    pub node: NodeStatus,
    /// What only the operator sees.
    pub disk: DiskStatus,
    /// All of the firm's machines on its coordinator, and only this one elsewhere. A node of 0.4.0, which
    /// `node check` can meet during an upgrade, reports none.
    #[serde(default)]
    pub machines: Vec<MachineReport>,
    /// On a further machine, whether it is connected to its coordinator.
    pub is_coordinator_connected: Option<bool>,
}

pub(crate) struct Admin {
    pub api: Arc<Api>,
    pub node: NodeId,
    pub key_directory: PathBuf,
    pub data_directory: PathBuf,
}

impl Admin {
    pub fn into_router(self) -> Router {
        Router::new()
            .route("/health", get(check_health))
            .route("/ready", get(check_readiness))
            .route("/metrics", get(get_metrics))
            .route("/status", get(get_status))
            .route("/timings/{round}", get(get_timings))
            .route("/proposals/{digest}", get(get_proposal))
            .route("/commands", post(post_command))
            .fallback(refuse_unknown_route)
            .method_not_allowed_fallback(refuse_unknown_route)
            .with_state(Arc::new(self))
    }

    async fn get_node_status(&self) -> HttpResult<NodeStatus> {
        let status = tokio::time::timeout(TIMEOUT, self.api.get_status()).await;
        let message = || format!("the replica has not responded for {} s", TIMEOUT.as_secs());
        Ok(status.map_err(|_| HttpError::new(ErrorCode::NotAvailable, message()))??)
    }

    fn get_disk_status(&self) -> anyhow::Result<DiskStatus> {
        Ok(DiskStatus {
            key_available_bytes: get_available_bytes(&self.key_directory)?,
            data_available_bytes: get_available_bytes(&self.data_directory)?,
            stored_rounds: list_stored_rounds(&self.api.inventory)?,
        })
    }
}

async fn check_health(State(admin): State<Arc<Admin>>) -> HttpResult<&'static str> {
    admin.get_node_status().await.map(|_| "healthy\n")
}

async fn check_readiness(State(admin): State<Arc<Admin>>) -> HttpResult<&'static str> {
    let mut status = admin.get_node_status().await?;
    // A further machine does not need its coordinator's key shares.
    status.has_key_share |= !admin.api.firm.is_coordinator();
    let live_count = status.peers.iter().filter(|peer| peer.is_live).count() + 1;
    let threshold = admin.api.committee.threshold();
    if live_count < threshold {
        let message = format!("{live_count} nodes are live; the threshold is {threshold}");
        return Err(HttpError::new(ErrorCode::NotAvailable, message));
    }
    let api = admin.api.clone();
    let shard_obstacle = run_blocking(move || find_shard_obstacle(&api)).await;
    if let Some(message) = find_round_obstacle(&status).or(shard_obstacle) {
        return Err(HttpError::new(ErrorCode::Recovering, message));
    }
    match admin.api.find_pending_restoration().await {
        Some(part) => {
            let message = format!("the node is restoring {part}");
            Err(HttpError::new(ErrorCode::Recovering, message))
        }
        None => Ok("ready\n"),
    }
}

/// Returns why the node cannot do its part in the current round.
fn find_round_obstacle(status: &NodeStatus) -> Option<String> {
    let needs_share = (Phase::Bidding..=Phase::Decrypting).contains(&status.phase);
    if status.is_disk_stalled {
        Some("a write or a read has waited over 5 s for a disk".to_owned())
    } else if status.is_recovering {
        Some("the node is catching up".to_owned())
    } else if status.is_resuming {
        let count = status.verification_backlog;
        Some(format!(
            "the node is restoring the round's bids; {count} are queued"
        ))
    } else {
        (needs_share && !status.has_key_share).then(|| "the node has no key shares yet".to_owned())
    }
}

async fn get_status(State(admin): State<Arc<Admin>>) -> HttpResult<Json<AdminStatus>> {
    let node = admin.get_node_status().await?;
    let (firm, api) = (admin.api.firm.clone(), admin.api.clone());
    Ok(Json(AdminStatus {
        node,
        disk: run_blocking(move || admin.get_disk_status()).await?,
        machines: run_blocking(move || list_machines(&api)).await,
        is_coordinator_connected: (!firm.is_coordinator()).then(|| !firm.list_links().is_empty()),
    }))
}

async fn get_metrics(State(admin): State<Arc<Admin>>) -> HttpResult<impl IntoResponse> {
    let Json(status) = get_status(State(admin.clone())).await?;
    let text = admin
        .api
        .metrics
        .encode(&status, admin.api.committee.threshold());
    Ok((
        [(
            header::CONTENT_TYPE,
            "application/openmetrics-text; version=1.0.0; charset=utf-8",
        )],
        text,
    ))
}

async fn get_timings(
    State(admin): State<Arc<Admin>>,
    Path(round): Path<u64>,
) -> HttpResult<Json<Vec<Span>>> {
    let spans = run_blocking(move || admin.api.timings.read_spans(RoundId(round))).await;
    spans.map(Json).map_err(|error| {
        HttpError::new(
            ErrorCode::NotFound,
            format!("cannot read the timings of round {round}: {error}"),
        )
    })
}

fn find_proposal(admin: &Admin, batches: &BatchIndex, digest: Digest) -> Option<SignedProposal> {
    batches
        .list_ids()
        .iter()
        .filter(|id| id.kind.is_none())
        .find_map(
            |id| match &batches.read_batch(id)?.record()?.statement.body {
                RecordBody::Propose(proposal)
                    if proposal.verify(&admin.api.committee) == Some(digest) =>
                {
                    Some(proposal.clone())
                }
                _ => None,
            },
        )
}

async fn get_proposal(
    State(admin): State<Arc<Admin>>,
    Path(digest): Path<String>,
) -> HttpResult<Vec<u8>> {
    let digest: Digest = digest.parse().map_err(HttpError::malformed)?;
    let batches = admin
        .api
        .inbox
        .call(Priority::High, |current| current.batches.index.clone())
        .await?;
    let proposal = run_blocking(move || find_proposal(&admin, &batches, digest)).await;
    proposal.as_ref().map(encode_versioned).ok_or_else(|| {
        HttpError::new(
            ErrorCode::NotFound,
            format!("the current round has no proposal {digest}"),
        )
    })
}

async fn post_command(
    State(admin): State<Arc<Admin>>,
    axum::Extension(connection): axum::Extension<Arc<Connection>>,
    body: Body,
) -> HttpResult<()> {
    let (bytes, _reservation) = connection.read_body(body, MAX_COMMAND_SIZE).await?;
    let command: Signed<Command> = decode_versioned(&bytes).map_err(HttpError::malformed)?;
    if command.signer != admin.node || command.verify(&admin.api.committee).is_err() {
        let message = format!(
            "the command is not signed with the identity of node {}",
            admin.node
        );
        return Err(HttpError::new(ErrorCode::BadSignature, message));
    }
    match command.statement {
        Command::Approve(digest) => {
            admin
                .api
                .inbox
                .call(Priority::High, move |current| {
                    current.get_control()?.approve(digest)
                })
                .await??;
            tracing::info!(proposal = %digest, "the operator approved a proposal");
        }
        Command::ApproveSuccessor(candidate) => {
            let digest = *candidate.digest();
            let call = (admin.api.inbox).call(Priority::High, move |current| {
                current.get_control()?.approve_successor(candidate)
            });
            call.await??;
            tracing::info!(succession = %digest, "the operator approved a successor");
        }
        Command::MarkExported { round, location } => {
            let storage = admin.api.storage.clone();
            if round >= storage.get_current_round() {
                let message = format!("round {round} has not ended on this node");
                return Err(HttpError::new(ErrorCode::NotAvailable, message));
            }
            run_blocking(move || storage.mark_exported(round, &location)).await?;
            tracing::info!(%round, "the operator marked an archive as exported and audited");
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tally_replica::{Backend, Config, Limits, Now, Policy, Replica, StoredState};

    use super::*;
    use crate::test_support::{create_committee, create_key};

    #[test]
    fn node_is_not_ready_with_a_stalled_disk_or_without_a_needed_share() {
        let config = Config {
            has_machines: false,
            committee: create_committee(&[1, 2], 1),
            identity: create_key(1),
            policy: Policy::default(),
            limits: Limits::default(),
            worker_count: 1,
            backend: Backend::PORTABLE,
        };
        let rng = Box::new(crate::workers::SYSTEM_RNG);
        let mut status =
            Replica::new(config, StoredState::default(), rng, Now::default()).get_status();
        (status.is_recovering, status.is_resuming) = (false, false);
        for (phase, is_disk_stalled, is_ready) in [
            (Phase::Claiming, false, true),
            (Phase::Claiming, true, false),
            (Phase::Decrypting, false, false),
        ] {
            (status.phase, status.is_disk_stalled) = (phase, is_disk_stalled);
            assert_eq!(
                find_round_obstacle(&status).is_none(),
                is_ready,
                "{phase:?}"
            );
        }
    }
}
