//! Builds a node's public archive, and compares its audit with that of the full one.

use std::error::Error;
use std::sync::Arc;

use tally_audit::{Report, audit_archive};
use tally_protocol::VerifiedRound;
use tally_replica::{ArchivePlan, BatchSource, CiphertextIndexer, LocatedBids};

use super::require;
use crate::{Promise, Violation};

fn audit_public_archive(
    round: &Arc<VerifiedRound>,
    plan: &ArchivePlan,
    source: &dyn BatchSource,
    full: &Report,
) -> Result<Report, Box<dyn Error>> {
    let mut indexer = CiphertextIndexer::new(round.clone(), Arc::new(plan.clone()));
    for (index, items) in plan.bids.iter().enumerate() {
        indexer.add_batch(index, LocatedBids::read(round, items, source)?)?;
    }
    let mut archive = Vec::new();
    for piece in indexer.list_pieces(full.checkpoint.as_ref())? {
        archive.extend(piece.encode(source)?);
    }
    Ok(audit_archive(round.committee(), &archive[..], 1)?)
}

/// `full` is the report on the full archive of `plan`.
pub(super) fn check_public_archive(
    plan: &ArchivePlan,
    source: &dyn BatchSource,
    full: &Report,
) -> Result<(), Violation> {
    let Some(round) = full.round.as_ref().filter(|_| plan.has_private_bids()) else {
        return Ok(());
    };
    let public = audit_public_archive(round, plan, source, full);
    let is_equal = public.as_ref().is_ok_and(|public| {
        public.is_public()
            && (&public.result, &public.declared_totals) == (&full.result, &full.declared_totals)
    });
    require!(
        Promise::P4,
        is_equal,
        "the public archive differs from the full one: {:?}",
        public.err()
    );
    Ok(())
}
