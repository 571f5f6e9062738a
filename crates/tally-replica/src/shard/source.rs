//! Answers the coordinator's questions from a shard's execution.

use std::sync::Arc;

use tally_protocol::{Claim, ItemKind};

use super::Shard;
use crate::AcceptedItems;
use crate::execution::{ClosedBids, Totals};
use crate::seam::{BuildSet, ShardSource};

impl ShardSource for Shard {
    fn get_accepted_bid_count(&self) -> usize {
        self.execution.outcomes.bids.count()
    }

    fn is_idle(&self) -> bool {
        self.execution.is_idle()
    }

    fn is_complete(&self, kind: ItemKind) -> bool {
        self.execution.is_complete(kind)
    }

    fn has_every_receipt(&self) -> bool {
        self.execution.has_every_receipt()
    }

    fn get_accepted_set(&self) -> Option<(BuildSet, Arc<Totals>)> {
        let (build_set, totals) = self.execution.get_accepted_set()?;
        Some((Box::new(build_set), totals))
    }

    fn get_closed_bids(&self) -> Option<Arc<ClosedBids>> {
        self.execution.get_closed_bids()
    }

    fn list_accepted_batches(&self, kind: ItemKind) -> Vec<AcceptedItems> {
        match kind {
            ItemKind::Bid => self.execution.outcomes.bids.get_batches(),
            ItemKind::Claim => self.execution.outcomes.claims.get_batches(),
        }
    }

    fn list_claims(&self) -> Vec<Claim> {
        self.execution.outcomes.get_sorted_claims()
    }
}
