//! What a firm's coordinator and its shard replicas tell each other if each shard has a log of its own
//! (replication.md, section 5.6).
//!
//! Each report is a whole state, so one that is lost, repeated or from before a restart does no harm.
//! A host passes a report on whenever it differs from the last one, and to each new receiver.

mod codec;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use tally_protocol::api::NodeStatus;
use tally_protocol::{
    Certificate, Checkpoint, Directive, ItemKind, Manifest, PublishedResult, RoundId, ShardIndex,
    StatusCertificate, Timestamp, VerifiedRound,
};

pub use self::codec::ReportError;
use crate::seam::{CloseReport, ShardStatus};
use crate::{Summary, SummaryStatement};

/// The counts in a report change at this interval. Everything else changes at once.
pub(crate) const REFRESH_INTERVAL: Duration = Duration::from_millis(100);

/// A large part of a report. It equals only its clones, so a comparison reads none of it.
pub(crate) struct Part<T>(pub Option<Arc<T>>);

impl<T> Part<T> {
    pub fn as_deref(&self) -> Option<&T> {
        self.0.as_deref()
    }
}

impl<T> Default for Part<T> {
    fn default() -> Self {
        Self(None)
    }
}

impl<T> Clone for Part<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> PartialEq for Part<T> {
    fn eq(&self, other: &Self) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == other.0.as_ref().map(Arc::as_ptr)
    }
}

/// What a coordinator tells its firm's shard replicas.
#[derive(Clone, Default, PartialEq)]
pub struct ControlReport {
    pub(crate) round_id: RoundId,
    /// The state of the control log.
    pub(crate) directive: Option<Directive>,
    /// From when a shard that cannot take bids has downtime.
    pub(crate) opened_at: Timestamp,
    /// The adopted manifest. It crosses a link during the key generation, and not again with `round`.
    pub(crate) manifest: Part<Manifest>,
    pub(crate) round: Part<VerifiedRound>,
    pub(crate) result: Part<PublishedResult>,
    pub(crate) status: Part<NodeStatus>,
    pub(crate) certificate: Part<StatusCertificate>,
    pub(crate) checkpoint: Part<Certificate<Checkpoint>>,
}

impl ControlReport {
    /// The coordinator's round.
    pub fn round_id(&self) -> RoundId {
        self.round_id
    }

    /// That round's manifest and keys, once they are certified.
    pub fn round(&self) -> Option<&Arc<VerifiedRound>> {
        self.round.0.as_ref()
    }

    /// That round's certified result.
    pub fn result(&self) -> Option<&Arc<PublishedResult>> {
        self.result.0.as_ref()
    }

    /// The coordinator's status, with the sums of its firm's counts.
    pub fn status(&self) -> Option<&NodeStatus> {
        self.status.as_deref()
    }

    /// The latest checkpoint that the coordinator knows of, which may be that of its own round.
    pub fn checkpoint(&self) -> Option<&Certificate<Checkpoint>> {
        self.checkpoint.as_deref()
    }

    /// Returns the round for which an idle host of `shard` has to create a
    /// [`ShardReplica`](crate::ShardReplica). `checkpoints` are those that it has stored, oldest first.
    pub fn find_shard_round(
        &self,
        shard: ShardIndex,
        checkpoints: &[Certificate<Checkpoint>],
    ) -> Option<&Arc<VerifiedRound>> {
        let has_ended = (checkpoints.last().into_iter().chain(self.checkpoint()))
            .any(|checkpoint| checkpoint.statement.round >= self.round_id);
        self.round().filter(|round| {
            let shard_count = round.shard_count().get();
            shard_count > 1 && shard.0 < shard_count && !has_ended
        })
    }
}

/// A shard's summary of one set, as far as its replica has it.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct SummaryReport {
    /// The replica's own summary, which may be a draft.
    pub summary: Part<Summary>,
    /// A quorum's signatures. A replica that lags has them before the summary.
    pub certificate: Part<Certificate<SummaryStatement>>,
}

/// What a shard replica tells its firm's coordinator.
#[derive(Clone, Default, PartialEq)]
pub struct ShardReport {
    pub(crate) round_id: RoundId,
    /// Counts the refreshes of `status`, so that the report of a running replica keeps changing.
    pub(crate) refresh_count: u64,
    /// Whether the replica has a quorum and about its peers' height, so that its counts follow the shard's.
    pub(crate) is_current: bool,
    pub(crate) close: Option<CloseReport>,
    pub(crate) status: ShardStatus,
    /// Indexed by [`ItemKind`].
    pub(crate) summaries: [SummaryReport; 2],
}

/// The kinds of sets, in the order of [`ShardReport::summaries`].
pub(crate) const KINDS: [ItemKind; 2] = [ItemKind::Bid, ItemKind::Claim];
