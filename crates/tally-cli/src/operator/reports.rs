//! Queries every node through its public API, and judges whether the committee can finish a round.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use serde::Serialize;
use tally_client::Client;
use tally_protocol::api::{NodeStatus, Phase};
use tally_protocol::{Committee, Manifest, NodeId};

use super::checks::{Check, NodeReport, Severity, list_alarms};
use super::connectivity::Group;
use super::machines::MachineReports;
use crate::output::format_nodes;

/// A clock offset that uses a quarter of the usual grace period.
const CLOCK_WARNING_MS: u64 = Manifest::DEFAULT_GRACE_MS as u64 / 4;

/// The answers of all nodes. They are unsigned, so this is a diagnosis and no evidence.
#[derive(Debug, Serialize)]
pub struct NodeReports {
    pub nodes: Vec<NodeReport>,
    #[serde(flatten)]
    pub further: MachineReports,
}

impl NodeReports {
    pub async fn collect(committee: &Committee) -> anyhow::Result<Self> {
        let client = &Client::new(committee.clone())?;
        let queries = (committee.nodes().iter()).map(|node| NodeReport::query(client, node));
        let mut reports = Self {
            nodes: join_all(queries).await,
            further: MachineReports::default(),
        };
        let answering = reports.statuses().map(|status| status.node);
        reports.further =
            MachineReports::collect(client, answering, reports.get_median_status()).await;
        Ok(reports)
    }

    /// Returns the answers of the coordinators, and then of the further machines.
    fn list_processes(&self) -> impl Iterator<Item = &NodeReport> {
        let machines = self.further.machines.iter();
        self.nodes
            .iter()
            .chain(machines.map(|machine| &machine.report))
    }

    fn list_process_statuses(&self) -> impl Iterator<Item = &NodeStatus> {
        self.list_processes()
            .filter_map(|report| report.status.as_ref())
    }

    pub fn statuses(&self) -> impl Iterator<Item = &NodeStatus> {
        self.nodes
            .iter()
            .filter_map(|report| report.status.as_ref())
    }

    /// The status of the node whose progress is the median, which a minority cannot move far.
    pub fn get_median_status(&self) -> Option<&NodeStatus> {
        let mut statuses: Vec<_> = self.statuses().collect();
        statuses.sort_by_key(|status| (status.round, status.phase, status.height));
        statuses.get(statuses.len() / 2).copied()
    }

    /// The median of the nodes' clocks minus this machine's.
    pub fn get_median_clock_offset(&self) -> Option<i64> {
        let mut offsets: Vec<_> = self
            .nodes
            .iter()
            .filter_map(|report| report.clock_offset_ms)
            .collect();
        offsets.sort_unstable();
        offsets.get(offsets.len() / 2).copied()
    }

    /// Judges this machine's clock against the committee's.
    pub fn check_local_clock(&self) -> Check {
        let Some(offset_ms) = self.get_median_clock_offset() else {
            return Check::new("local clock", Severity::Warning, "no node answered");
        };
        let severity = match offset_ms.unsigned_abs() {
            ms if ms >= Manifest::DEFAULT_GRACE_MS.into() => Severity::Failure,
            ms if ms >= CLOCK_WARNING_MS => Severity::Warning,
            _ => Severity::Ok,
        };
        Check::new(
            "local clock",
            severity,
            format!("{:+} ms from the median node", offset_ms.saturating_neg()),
        )
    }

    fn check_clocks(&self) -> Check {
        let median_offset = self.get_median_clock_offset().unwrap_or(0);
        let skewed = self.list_processes().filter(|report| {
            report
                .clock_offset_ms
                .is_some_and(|offset| offset.abs_diff(median_offset) >= CLOCK_WARNING_MS)
        });
        Check::warn_about(
            "clocks",
            BTreeSet::from_iter(skewed.map(|report| report.node)),
            &format!("{CLOCK_WARNING_MS} ms or more from the median"),
            &format!("all within {CLOCK_WARNING_MS} ms of the median"),
        )
    }

    fn check_versions(&self) -> Check {
        let versions: BTreeSet<_> = self
            .list_process_statuses()
            .map(|status| status.version.as_str())
            .collect();
        let severity = if versions.len() == 1 {
            Severity::Ok
        } else {
            Severity::Warning
        };
        Check::new("versions", severity, Vec::from_iter(versions).join(", "))
    }

    /// Explains why `committee` cannot certify a successor, if too many nodes have lost their key for it.
    pub fn find_signer_shortage(&self, committee: &Committee) -> Option<String> {
        let (lacking, threshold) = (
            self.list_nodes_without_succession_key(),
            committee.threshold(),
        );
        let count = committee.node_count() - lacking.len();
        let nodes = format_nodes(lacking).filter(|_| count < threshold)?;
        Some(format!(
            "at most {count} nodes can sign a successor, and {threshold} are needed, so every firm and client \
             must install its file; the succession key is lost on: {nodes}"
        ))
    }

    fn list_nodes_without_succession_key(&self) -> Vec<NodeId> {
        let lacking = self.statuses().filter(|status| status.lacks_succession_key);
        lacking.map(|status| status.node).collect()
    }

    fn check_succession_keys(&self, committee: &Committee, median: &NodeStatus) -> Check {
        // Before a manifest, only a successor can have been adopted.
        let has_successor = median.phase == Phase::AwaitingManifest
            && median.proposals.iter().any(|proposal| proposal.is_adopted);
        let lacking = format_nodes(self.list_nodes_without_succession_key());
        let (severity, detail) = match (self.find_signer_shortage(committee), lacking) {
            (Some(detail), _) if has_successor => (Severity::Failure, detail),
            (Some(detail), _) => (Severity::Warning, detail),
            (None, Some(nodes)) => (Severity::Ok, format!("enough are left; lost on: {nodes}")),
            (None, None) => (
                Severity::Ok,
                "no answering node has lost its key".to_owned(),
            ),
        };
        Check::new("succession keys", severity, detail)
    }

    pub fn run_checks(&self, committee: &Committee) -> Vec<Check> {
        let Some(median) = self.get_median_status() else {
            return vec![Check::judge_margin("ready nodes", 0, committee)];
        };
        let is_ready = |status: &NodeStatus| {
            !status.is_recovering && !status.is_disk_stalled && status.round >= median.round
        };
        let ready = || self.statuses().filter(|status| is_ready(status));
        let group = Group::find(ready());
        let mut checks = vec![Check::judge_margin(
            "ready nodes",
            group.connected_count,
            committee,
        )];
        if (Phase::Bidding..=Phase::Decrypting).contains(&median.phase) {
            let holders = ready()
                .filter(|status| status.has_key_share && group.members.contains(status.node));
            let holder_count = holders.count().min(group.connected_count);
            checks.push(Check::judge_margin("key shares", holder_count, committee));
        }
        checks.extend(self.further.run_checks(committee, &self.nodes, is_ready));

        let stalled = self
            .list_process_statuses()
            .filter(|status| status.is_disk_stalled);
        checks.push(Check::warn_about(
            "disks",
            BTreeSet::from_iter(stalled.map(|status| status.node)),
            "a write or a read has stalled on",
            "no write or read has stalled",
        ));
        checks.push(self.check_succession_keys(committee, median));
        let restoring = self
            .statuses()
            .filter(|status| status.is_resuming || !status.missing_archives.is_empty());
        checks.push(Check::warn_about(
            "stored data",
            restoring.map(|status| status.node),
            "bids or archives are not restored on",
            "the answering nodes have all bids and archives",
        ));
        let without_awards = (self.statuses()).filter(|status| !status.missing_awards.is_empty());
        checks.push(Check::warn_about(
            "awards",
            without_awards.map(|status| status.node),
            "published awards are missing on",
            "the answering nodes have all published awards",
        ));

        let silent = self.nodes.iter().filter(|report| report.status.is_none());
        checks.push(Check::warn_about(
            "APIs",
            silent.map(|report| report.node),
            "no answer from",
            "all answer",
        ));
        let answering: BTreeSet<_> = self.statuses().map(|status| status.node).collect();
        let isolated = self.statuses().filter(|status| {
            status
                .peers
                .iter()
                .any(|peer| !peer.is_live && answering.contains(&peer.node))
        });
        checks.push(Check::warn_about(
            "peer links",
            isolated.map(|status| status.node),
            "a running peer is not heard by",
            "the answering nodes all hear each other",
        ));

        checks.push(self.check_clocks());
        checks.push(self.check_versions());
        // Only the nodes that received both of two conflicting votes know of them.
        let faulty = BTreeSet::from_iter(
            self.list_process_statuses()
                .flat_map(|status| status.faulty_nodes.clone()),
        );
        checks.push(Check::warn_about(
            "misbehaviour",
            faulty,
            "reported in this round",
            "none in this round",
        ));
        checks.extend(list_alarms(self.list_process_statuses()));
        checks
    }
}
