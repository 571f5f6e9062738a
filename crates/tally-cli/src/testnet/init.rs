//! `tally testnet init`.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use tally_testnet::deployment::{ConfigOverride, Deployment, NodeAddresses};

use crate::exit::ExitStatus;
use crate::output::Output;

/// Write the files of a test committee whose nodes run on other machines.
///
/// The directory gets committee.toml, exchange.key and node-N/ with node.toml and an identity. Copy
/// it to every machine. One directory holds every key: use it for tests.
#[derive(Args)]
#[command(after_help = "Examples:
  tally testnet init committee --hosts alpha,bravo,charlie,delta
  tally node --config committee/node-2/node.toml      # on bravo
  tally testnet init committee --hosts alpha+echo,bravo+foxtrot,charlie,delta
  tally node --config committee/node-2.2/node.toml    # on foxtrot")]
pub struct Arguments {
    /// The directory to write. It must be empty or absent.
    directory: PathBuf,
    /// The host name or IPv4 address of each node, in order. A host can appear several times.
    /// `a+b+c` gives one node three machines, with the directories node-N, node-N.2 and node-N.3.
    #[arg(long, required = true, value_delimiter = ',', num_args = 1..)]
    hosts: Vec<String>,
    /// The quorum and decryption threshold [default: two thirds of the nodes, 14 of 21].
    #[arg(long)]
    threshold: Option<u8>,
    /// The first port on each host. A process takes three: peers, API and admin.
    #[arg(long, default_value_t = 7_400)]
    base_port: u16,
    /// The address on which the nodes listen for peers and clients.
    #[arg(long, default_value_t = Ipv4Addr::UNSPECIFIED.into())]
    listen: IpAddr,
    /// Serve the API over TLS, with certificates that the committee file pins.
    #[arg(long = "tls")]
    uses_tls: bool,
    /// A setting for every node.toml, such as worker_count=2. Repeatable.
    #[arg(long = "node-config", value_name = "KEY=VALUE")]
    overrides: Vec<ConfigOverride>,
}

pub(super) fn run(arguments: &Arguments, output: &Output) -> Result<ExitStatus> {
    let mut nodes = Vec::new();
    let mut process_counts = BTreeMap::<&str, usize>::new();
    for hosts in &arguments.hosts {
        let mut machines = Vec::new();
        for host in hosts.split('+') {
            ensure!(
                !host.is_empty(),
                "--hosts has an empty host name in {hosts:?}"
            );
            let process_count = process_counts.entry(host).or_default();
            *process_count += 1;
            let admin_port =
                u16::try_from(usize::from(arguments.base_port) + 3 * *process_count - 1);
            let admin_port =
                admin_port.with_context(|| format!("base_port is too high for {host}"))?;
            let (peer_port, api_port) = (admin_port - 2, admin_port - 1);
            machines.push(NodeAddresses {
                peer_listen: SocketAddr::new(arguments.listen, peer_port),
                api_listen: SocketAddr::new(arguments.listen, api_port),
                admin_listen: SocketAddr::from((Ipv4Addr::LOCALHOST, admin_port)),
                peer_address: format!("{host}:{peer_port}"),
                api_address: format!("{host}:{api_port}"),
                peer_overrides: BTreeMap::new(),
            });
        }
        nodes.push(machines);
    }
    let deployment = Deployment::create(
        &arguments.directory,
        &nodes,
        arguments.threshold,
        arguments.uses_tls,
        &arguments.overrides,
    )?;
    let (node_count, threshold) = (nodes.len(), deployment.committee.threshold());
    let value = serde_json::json!({
        "directory": arguments.directory.display().to_string(),
        "node_count": node_count,
        "threshold": threshold,
        "fingerprint": deployment.committee.id(),
    });
    let directory = arguments.directory.display();
    output.print_result(&value, || {
        format!("Wrote {node_count} nodes with threshold {threshold} to {directory}")
    });
    Ok(ExitStatus::Success)
}
