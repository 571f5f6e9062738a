//! Restores the checkpoint, manifest, result, declarations and ending of a round without its archive.

use anyhow::{Context, Result, bail, ensure};
use tally_protocol::{Certificate, Checkpoint, NodeId, RoundId, Timestamp, VerifiedRound};
use tally_replica::ArchivePlan;

use crate::Store;
use crate::attempts::Part;
use crate::client::Client;
use crate::inspection::RoundState;
use crate::protocol::{Query, Reply};
use crate::reports::Reports;

impl<S: Store> Client<S> {
    pub async fn backfill_documents(&self, round: RoundId, state: &RoundState, reports: &Reports) {
        let own = state.summary;
        let manifest_holders =
            reports.select_by_summary(|other| other.has_manifest && !own.has_manifest);
        let holders = reports.select_by_summary(|other| other.has_documents && !own.has_documents);
        let ending_holders = reports.select_by_summary(|other| other.has_ending && !own.has_ending);
        // `backfill_abandonment` has just failed to fetch what these offer.
        let abandoned_holders = reports.select_peers(|report| {
            self.inventory.storage.is_abandoned(round)
                && report.abandonment.documents > state.abandoned_documents
        });
        let offers = (
            reports,
            (manifest_holders.union(holders)).union(ending_holders.union(abandoned_holders)),
        );
        self.attempt_part(round, Part::Documents, offers, async || {
            self.restore_block_count(round, reports).await?;
            let try_sources = async |sources, requires_manifest| {
                self.try_sources(round, "documents", sources, async |peer| {
                    self.restore_documents(round, peer, requires_manifest, reports.end_time)
                        .await
                })
                .await
            };
            let other_sources = holders.difference(manifest_holders);
            let has_new_documents = try_sources(manifest_holders, true).await
                || try_sources(other_sources, false).await;
            let restore_ending = async |peer| self.restore_ending(round, peer).await;
            Ok(self
                .try_sources(round, "ending", ending_holders, restore_ending)
                .await
                || has_new_documents)
        })
        .await;
    }

    pub fn verify_manifest_and_result(
        &self,
        id: RoundId,
        plan: &ArchivePlan,
    ) -> Result<VerifiedRound> {
        let certified = plan.round.clone().context("the plan lacks the manifest")?;
        let round = VerifiedRound::new(&self.inventory.storage.get_chain(), certified)?;
        ensure!(
            round.id() == id && !round.manifest().carriers.listed().is_empty(),
            "the plan lacks the roster of round {id}"
        );
        if let Some(result) = &plan.result {
            result.verify(&round)?;
        }
        Ok(round)
    }

    /// Checks what [`Self::fetch_plan`] does not of the documents in `plan`.
    pub fn verify_documents(&self, id: RoundId, plan: &ArchivePlan) -> Result<()> {
        let round = self.verify_manifest_and_result(id, plan)?;
        ensure!(
            plan.claims.is_empty() || plan.result.is_some() && round.has_public_claims(),
            "the plan has version 1 claims that its checkpoint does not certify"
        );
        Ok(())
    }

    /// Stores the certified documents as a plan without records.
    async fn restore_documents(
        &self,
        id: RoundId,
        peer: NodeId,
        requires_manifest: bool,
        end_time: Timestamp,
    ) -> Result<()> {
        let fetched = self.fetch_plan(id, peer, Query::Documents).await?;
        self.store_documents(fetched, requires_manifest, end_time)
    }

    /// Verifies and stores the documents in a result of [`Self::fetch_plan`].
    pub fn store_documents(
        &self,
        (plan, checkpoint): (ArchivePlan, Certificate<Checkpoint>),
        requires_manifest: bool,
        end_time: Timestamp,
    ) -> Result<()> {
        let (storage, id) = (&self.inventory.storage, checkpoint.statement.round);
        let plan = select_documents(plan);
        if requires_manifest || plan != ArchivePlan::default() {
            self.verify_documents(id, &plan)?;
        }
        // After a failed inspection, the disk may have the plan of the whole archive.
        match storage.read_documents(id)? {
            Some((stored, _)) if stored != ArchivePlan::default() => Ok(()),
            _ => storage.store_final_plan(&plan, checkpoint, end_time),
        }
    }

    async fn restore_ending(&self, round: RoundId, peer: NodeId) -> Result<()> {
        let Reply::Ending(ending) = self.fetch_part(peer, round, Query::Ending).await? else {
            bail!("the peer no longer has the ending");
        };
        let storage = &self.inventory.storage;
        ending.verify(&storage.get_chain(), round)?;
        storage.store_ending(&ending)
    }
}

/// Returns the parts of `plan` that can be verified without the round's batches.
pub(crate) fn select_documents(plan: ArchivePlan) -> ArchivePlan {
    ArchivePlan {
        round: plan.round,
        result: plan.result,
        claims: plan.claims,
        declarations: plan.declarations,
        ..ArchivePlan::default()
    }
}
