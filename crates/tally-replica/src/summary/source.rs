//! What decryption and the checkpoint read of the round's items. A shard on the control log answers from
//! its execution, and shards with logs of their own through their [summaries](super::ShardSummaries).

use std::sync::Arc;

use tally_crypto::PointBatch;
use tally_protocol::{ClosedSet, ItemKind, LaneIndex, VerifiedRound};

use super::claims::ClaimPart;
use crate::context::Context;
use crate::execution::TotalError;
use crate::{AcceptedItems, BatchId, BatchSource};

/// The accepted bids of the whole round. Every method belongs in a job.
pub(crate) trait AcceptedSet: Send + Sync {
    /// Returns the set without withdrawn lanes, or `None` if an uncertified summary is malformed.
    fn build_set(&self, round: &VerifiedRound) -> Option<ClosedSet>;

    /// Returns the `R` of the total of each of `lanes`. They are meaningless if an uncertified summary is
    /// malformed.
    fn sum_bases(
        &self,
        round: &VerifiedRound,
        lanes: &[LaneIndex],
        source: &dyn BatchSource,
    ) -> Result<PointBatch, TotalError>;

    /// Returns the other points of those totals, lane by lane. [`Self::sum_bases`] must have succeeded for
    /// `lanes`, and there must have been a [`ShardSource::get_element_version`].
    fn sum_elements(&self, round: &VerifiedRound, lanes: &[LaneIndex]) -> PointBatch;
}

/// Reads the declarations of the whole round in a job. It fails with the id of an unreadable batch.
pub(crate) type ReadClaims =
    Box<dyn FnOnce(&dyn BatchSource) -> Result<Vec<ClaimPart>, BatchId> + Send>;

/// What decryption and the checkpoint ask the shards for.
pub(crate) trait ShardSource {
    /// Returns a number that changes whenever the set or the bases of [`Self::get_accepted_set`] do.
    fn get_bid_version(&self) -> usize;

    /// Returns a number that changes whenever only its elements do, unless a shard has not sent them yet.
    fn get_element_version(&self) -> Option<usize>;

    /// Returns whether the accepted bids are unlikely to change, so that a draft of the shares is useful.
    fn poll_settled(&self, context: &mut Context) -> bool;

    /// Returns whether the set of `kind` is closed, and either this node or a quorum has verified all of it.
    fn is_complete(&self, kind: ItemKind) -> bool;

    /// Returns whether no receipt depends on the control log any longer.
    fn has_every_receipt(&self) -> bool;

    /// Returns the bids accepted so far, unless a total is missing. They are final only once
    /// [`Self::is_complete`].
    fn get_accepted_set(&self) -> Option<Arc<dyn AcceptedSet>>;

    /// Returns the reader of the declarations, once the claims are complete and no batch is missing.
    fn get_claim_reader(&self) -> Option<ReadClaims>;

    /// Returns the control log's batches with an accepted item of `kind`, in log order.
    fn list_accepted_batches(&self, kind: ItemKind) -> Vec<AcceptedItems>;
}
