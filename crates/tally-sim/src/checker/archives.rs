//! Assembles each honest firm's archive from its logs' disks, and audits it.

use std::sync::Arc;

use tally_history::LogId;
use tally_protocol::{Checkpoint, Claim, NodeId, NodeSet, RoundId};
use tally_replica::{ArchivePlan, Batch, BatchId, BatchSource, PlanDeclarations, StoredOutcomes};

use super::public_archive::check_public_archive;
use super::{Checker, require};
use crate::disk::{Disk, RoundFiles};
use crate::fixture::get_round_id;
use crate::topology::{HostId, Hosts};
use crate::{Fault, Promise, Report, Violation};

/// One host's files of an ended round, with their final plan.
struct FinalFiles<'a> {
    node: NodeId,
    files: &'a RoundFiles,
    plan: Arc<ArchivePlan>,
}

impl<'a> FinalFiles<'a> {
    fn load(hosts: &'a Hosts, id: HostId, checkpoint: &Checkpoint) -> Option<Self> {
        let files = hosts[id].disk.get_files(checkpoint.round)?;
        let plan = Arc::new(
            files
                .read_archive_plan()
                .filter(|plan| plan.is_final(checkpoint))?,
        );
        Some(Self {
            node: id.node,
            files,
            plan,
        })
    }
}

/// Counts what `disk` lacks of the receipts of the round that `checkpoint` ends, before backfill restores them.
pub(crate) fn count_lost_outcomes(disk: &Disk, checkpoint: &Checkpoint, report: &mut Report) {
    if let Some(files) = disk.get_files(checkpoint.round)
        && let Some(plan) = files.read_whole_plan(checkpoint).filter(has_receipts)
    {
        match StoredOutcomes::load(files, &plan) {
            Some(outcomes) => {
                report.lost_certificate_count +=
                    u64::from(!outcomes.has_every_certificate(&[files]))
            }
            None => report.lost_outcome_count += 1,
        }
    }
}

/// Returns whether the log of `plan` has ordered the submissions of a round with a result.
fn has_receipts(plan: &ArchivePlan) -> bool {
    let has_one_log =
        (plan.round.as_ref()).is_some_and(|round| round.manifest.shard_count.get() == 1);
    plan.result.is_some() && (has_one_log || plan.shard.is_some())
}

/// The files of every log of a round, the control log first.
struct FirmFiles<'a>(Vec<FinalFiles<'a>>);

impl BatchSource for FirmFiles<'_> {
    fn read_batch(&self, id: &BatchId) -> Option<Arc<Batch>> {
        self.0.iter().find_map(|log| log.files.read_batch(id))
    }
}

impl Checker<'_> {
    /// Checks that every honest host has each round's archive and receipts. Call it once backfill has had
    /// time without a fault.
    pub(crate) fn check_restored_rounds(&self, hosts: &Hosts) -> Result<(), Violation> {
        for round in (0..self.scenario.rounds.len()).map(get_round_id) {
            let record = self.get_round(round);
            let checkpoint = &record
                .checkpoint
                .as_ref()
                .expect("the round has ended")
                .statement;
            let mut logs = LogId::list_all(self.scenario.get_shard_count(round));
            // The archive of a cancelled round has no submissions.
            logs.retain(|log| *log == LogId::Control || !record.model.is_cancelled);
            for node in self.scenario.get_honest_nodes().iter() {
                for id in logs.iter().map(|log| HostId::new(*log, node)) {
                    let files = hosts[id].disk.get_files(round);
                    let stored =
                        files.zip(files.and_then(|files| files.read_whole_plan(checkpoint)));
                    require!(
                        Promise::P4,
                        stored.is_some(),
                        "host {id} has not restored the archive of round {round}"
                    );
                    require!(
                        Promise::P4,
                        stored.is_none_or(|(files, plan)| !has_receipts(&plan)
                            || StoredOutcomes::load(files, &plan).is_some()),
                        "host {id} has not restored the receipts of round {round}"
                    );
                }
            }
        }
        Ok(())
    }

    /// Returns the files of the shard `id`. If a lasting fault has kept it from restoring them, it returns
    /// those of an honest peer whose plan verifies.
    fn find_shard_files<'h>(
        &self,
        hosts: &'h Hosts,
        id: HostId,
        checkpoint: &Checkpoint,
        report: &mut Report,
    ) -> Result<FinalFiles<'h>, Violation> {
        let LogId::Shard(shard) = id.log else {
            unreachable!("id is the host of a shard");
        };
        let own = FinalFiles::load(hosts, id, checkpoint);
        report.skipped_round_count += u64::from(own.is_none());
        let peers = self.scenario.get_honest_nodes().iter();
        let peers = Vec::from_iter(
            peers.filter_map(|peer| FinalFiles::load(hosts, id.with_node(peer), checkpoint)),
        );
        let contents = Vec::from_iter(peers.iter().map(|peer| peer.plan.hash_content()));
        let certified = peers.into_iter().find(|peer| {
            let content = peer.plan.hash_content();
            let witness_count = contents.iter().filter(|other| **other == content).count();
            (peer
                .plan
                .verify_shard(&self.committee, shard, checkpoint, witness_count))
            .is_ok()
        });
        let certified = certified.ok_or_else(|| Violation {
            promise: Promise::P4,
            message: format!("no honest node has a plan of {} that verifies", id.log),
        })?;
        if (certified.plan.shard.as_ref()).is_some_and(|shard| shard.certificate.is_none()) {
            *report
                .case_counts
                .entry("shard_plan_lacks_a_certificate")
                .or_default() += 1;
        }
        Ok(own.unwrap_or(certified))
    }

    fn was_corrupted(&self, nodes: NodeSet) -> bool {
        let mut faults = self.scenario.faults.iter();
        faults.any(|scheduled| matches!(scheduled.fault, Fault::CorruptBatches(node) if nodes.contains(node)))
    }

    /// Audits each distinct archive of the honest firms, and returns the accepted claims.
    pub(super) fn audit_archives(
        &self,
        round: RoundId,
        hosts: &Hosts,
        report: &mut Report,
    ) -> Result<Vec<Claim>, Violation> {
        let record = self.get_round(round);
        let checkpoint = record.checkpoint.as_ref().expect("the round has ended");
        let (mut archives, mut claims) = (Vec::new(), Vec::new());
        for node in self.scenario.get_honest_nodes().iter() {
            let Some(control) =
                FinalFiles::load(hosts, HostId::coordinator(node), &checkpoint.statement)
            else {
                report.skipped_round_count += 1;
                continue;
            };
            let mut logs = LogId::list_all(self.scenario.get_shard_count(round)).split_off(1);
            // The archive of a cancelled round has no submissions.
            logs.retain(|_| !record.model.is_cancelled);
            let mut source = FirmFiles(vec![control]);
            for log in logs {
                source.0.push(self.find_shard_files(
                    hosts,
                    HostId::new(log, node),
                    &checkpoint.statement,
                    report,
                )?);
            }
            let shard_plans = Vec::from_iter(source.0[1..].iter().map(|shard| shard.plan.clone()));
            let (plan, mut archive) = (source.0[0].plan.with_shards(&shard_plans), Vec::new());
            if let Err(error) =
                plan.write_archive(Some(checkpoint), &source as &dyn BatchSource, &mut archive)
            {
                require!(
                    Promise::P4,
                    self.was_corrupted(source.0.iter().map(|log| log.node).collect()),
                    "node {node} cannot write its archive: {error}"
                );
                continue;
            }
            if archives.contains(&archive) {
                continue;
            }
            let audit =
                tally_audit::audit_archive(&self.committee, &archive[..], 1).map_err(|error| {
                    Violation {
                        promise: Promise::P4,
                        message: format!("the archive of node {node} fails the audit: {error}"),
                    }
                })?;
            let is_same_set = audit.bids.len() == record.model.counted_bids.len()
                && (audit.bids.iter()).all(|bid| record.model.is_counted(&bid.id));
            require!(
                Promise::P4,
                is_same_set || record.model.is_cancelled,
                "the archive of node {node} has other bids than the log"
            );
            require!(
                Promise::P4,
                (plan.declarations.iter()).all(PlanDeclarations::is_consistent)
                    && plan.declarations.as_ref().map(|stored| stored.summary)
                        == audit.declarations.as_ref().map(|(summary, _)| *summary),
                "node {node} serves other declarations than its archive has"
            );
            report.checked_archive_count +=
                u64::from(audit.result.is_some() && !audit.has_lane_shares);
            if archives.is_empty() {
                report.held_close_count += audit.holds.len() as u64;
                record.check_awards(&audit)?;
                check_public_archive(&plan, &source, &audit)?;
            }
            claims = audit.claims;
            archives.push(archive);
        }
        require!(
            Promise::P4,
            !archives.is_empty(),
            "no honest node has the archive of round {round}"
        );
        Ok(claims)
    }
}
