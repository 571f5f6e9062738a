//! Queries the firms' further machines, and judges each shard's quorum.

use futures_util::future::join_all;
use serde::Serialize;
use tally_client::Client;
use tally_protocol::api::{NodeStatus, Phase};
use tally_protocol::{Committee, Machine, NodeId, Placements, ShardIndex};

use super::checks::{Check, NodeReport, Severity};
use super::connectivity::Group;

/// The answer of one machine other than a coordinator.
#[derive(Debug, Serialize)]
pub struct MachineReport {
    /// Its number within its firm, from 2.
    pub machine: usize,
    pub api_url: String,
    /// Its shards in the current round.
    pub shards: Vec<ShardIndex>,
    #[serde(flatten)]
    pub report: NodeReport,
}

impl MachineReport {
    /// Returns its name as `NODE.MACHINE`.
    pub fn get_label(&self) -> String {
        format!("{}.{}", self.report.node, self.machine)
    }
}

/// The firms' further machines, and the shards of the current round.
#[derive(Debug, Default, Serialize)]
pub struct MachineReports {
    /// The current round's shard count, once its keys are certified.
    pub shard_count: Option<u8>,
    pub machines: Vec<MachineReport>,
    #[serde(skip)]
    pub placements: Placements,
}

/// Returns a client whose requests for `node` go to `machine`. A fingerprint covers no address.
fn create_client(committee: &Committee, node: NodeId, machine: &Machine) -> anyhow::Result<Client> {
    let mut file = committee.file().clone();
    let member = &mut file.members[usize::from(node.0) - 1];
    (member.api_url, member.api_certificate) =
        (machine.api_url.clone(), machine.api_certificate.clone());
    Ok(Client::new(Committee::new(file)?)?)
}

impl MachineReports {
    /// `answering` are the coordinators that have answered, and `median` the status of the median one.
    pub async fn collect(
        client: &Client,
        answering: impl Iterator<Item = NodeId>,
        median: Option<&NodeStatus>,
    ) -> Self {
        let (committee, mut placements) = (client.committee(), Placements::default());
        let get_shard_count = async {
            let status = median.filter(|status| status.phase >= Phase::Bidding)?;
            Some(
                client
                    .get_terms(status.round)
                    .await
                    .ok()?
                    .shard_count()
                    .get(),
            )
        };
        let downloads = join_all(answering.map(|node| client.get_placements(node)));
        let (known, shard_count) = tokio::join!(downloads, get_shard_count);
        for signed in known.iter().flat_map(Placements::iter) {
            _ = placements.insert(committee, signed.clone());
        }
        let mut queries = Vec::new();
        for (node, member) in committee.nodes().iter().zip(&committee.file().members) {
            let Some(signed) = placements.get_signed(&member.public_key) else {
                continue;
            };
            for (machine, index) in signed.placement.machines.iter().zip(1..) {
                let shards = list_shards(shard_count)
                    .filter(move |shard| signed.placement.get_machine_index(*shard) == index);
                queries.push(async move {
                    let report = match create_client(committee, node, machine) {
                        Ok(client) => NodeReport::query(&client, node).await,
                        Err(error) => {
                            NodeReport::create_failed(committee, node, format!("{error:#}"))
                        }
                    };
                    MachineReport {
                        machine: index + 1,
                        api_url: machine.api_url.clone(),
                        shards: shards.collect(),
                        report,
                    }
                });
            }
        }
        Self {
            shard_count,
            machines: join_all(queries).await,
            placements,
        }
    }

    /// Returns the shards of the current round that the coordinator of `node` runs.
    pub fn list_coordinator_shards(&self, node: NodeId) -> Vec<ShardIndex> {
        let shards = list_shards(self.shard_count);
        shards
            .filter(|shard| self.find_machine(node, *shard).is_none())
            .collect()
    }

    fn find_machine(&self, node: NodeId, shard: ShardIndex) -> Option<&MachineReport> {
        (self.machines.iter())
            .find(|machine| machine.report.node == node && machine.shards.contains(&shard))
    }

    /// Judges the shard with the fewest ready replicas, and the machines' APIs.
    pub fn run_checks(
        &self,
        committee: &Committee,
        coordinators: &[NodeReport],
        is_ready: impl Fn(&NodeStatus) -> bool,
    ) -> Vec<Check> {
        let count_replicas = |shard| {
            let statuses = coordinators.iter().filter_map(|coordinator| {
                let machine = self.find_machine(coordinator.node, shard);
                machine
                    .map_or(coordinator, |machine| &machine.report)
                    .status
                    .as_ref()
            });
            (
                Group::find(statuses.filter(|status| is_ready(status))).connected_count,
                shard,
            )
        };
        let mut checks = Vec::new();
        if let Some((count, shard)) = list_shards(self.shard_count).map(count_replicas).min() {
            let mut check = Check::judge_margin("shard replicas", count, committee);
            check.detail = format!("shard {shard} has the fewest: {}", check.detail);
            checks.push(check);
        }
        if !self.machines.is_empty() {
            let silent = self
                .machines
                .iter()
                .filter(|machine| machine.report.status.is_none());
            checks.push(
                match &Vec::from_iter(silent.map(MachineReport::get_label))[..] {
                    [] => Check::new("machines", Severity::Ok, "all answer"),
                    labels => Check::new(
                        "machines",
                        Severity::Warning,
                        format!("no answer from: {}", labels.join(" ")),
                    ),
                },
            );
        }
        checks
    }
}

/// Returns the shards with a log of their own.
fn list_shards(shard_count: Option<u8>) -> impl Iterator<Item = ShardIndex> {
    (0..shard_count.filter(|count| *count > 1).unwrap_or(0)).map(ShardIndex)
}
