//! A committee of node processes on this machine.

mod damage;
mod directories;
mod injector;
mod ports;
mod process;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tally_protocol::{Committee, Manifest, NodeId, NodeSet};
use tempfile::TempDir;

use crate::deployment::{ConfigOverride, Deployment, NodeAddresses, get_process_name};
use crate::network::{Endpoint, Network, RttRange};
use crate::workload::{Action, Fault, NodeAction, NodeName};
pub(crate) use injector::FaultInjector;
pub use ports::{ReservedPort, reserve_ports};
use process::{NodeProcess, ProcessOptions};
pub use process::{NodeUsage, execute_as_child};

/// The parameters of a local committee.
#[derive(Clone, Debug, clap::Parser)]
#[group(id = "local")]
pub struct LocalOptions {
    /// The number of nodes.
    #[arg(long = "nodes", default_value_t = 21)]
    #[arg(value_parser = clap::value_parser!(u8).range(2..=NodeSet::CAPACITY as i64))]
    pub node_count: u8,
    /// Spread each node's shards over this many processes. The first also has the coordinator.
    #[arg(long, default_value_t = 1, value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(Manifest::MAX_SHARDS)))]
    pub processes_per_node: u8,
    /// The quorum and decryption threshold [default: two thirds of the nodes, 14 of 21].
    #[arg(long)]
    pub threshold: Option<u8>,
    /// The round trip time of each link between two nodes or from clients to a node.
    #[arg(long = "rtt-ms", default_value = "30-80", value_name = "MIN-MAX")]
    pub rtt: RttRange,
    /// Each process's link capacity in each direction, for peers and clients [default: unlimited].
    #[arg(long, value_name = "MBIT", value_parser = clap::value_parser!(u32).range(1..))]
    pub node_mbit: Option<u32>,
    /// Serve the API over TLS, with certificates that the committee file pins.
    #[arg(long = "tls")]
    pub uses_tls: bool,
    /// The seed of the links' round trip times.
    #[arg(long, default_value_t = 1)]
    pub network_seed: u64,
    /// A setting for every node.toml, such as limits.max_cached_bytes=0. Repeatable.
    #[arg(long = "node-config", value_name = "KEY=VALUE")]
    pub overrides: Vec<ConfigOverride>,
    /// The tally program that runs the nodes [default: this one]. Repeat it to alternate programs.
    #[arg(long = "node-program", value_name = "FILE")]
    pub programs: Vec<PathBuf>,
    /// The libfaketime that clock faults preload [default: Debian's].
    #[arg(long, value_name = "FILE")]
    pub faketime_library: Option<PathBuf>,
}

impl Default for LocalOptions {
    fn default() -> Self {
        clap::Parser::parse_from(["local"])
    }
}

/// Where a local committee keeps its files.
#[derive(Debug)]
pub enum NodeStorage {
    /// In a new subdirectory of this one, which is removed afterwards.
    Temporary(PathBuf),
    /// In this directory, which must be empty or absent.
    Persistent(PathBuf),
}

/// The process with one index of each node. They have the same logs, and so talk to each other.
struct ProcessGroup {
    processes: Vec<NodeProcess>,
    network: Option<Network>,
}

/// Running node processes and their network. Dropping it kills and reaps every process.
pub struct LocalCommittee {
    // Fields are dropped in this order: the processes end before their files are removed.
    groups: Vec<ProcessGroup>,
    deployment: Deployment,
    direct_committee: Committee,
    _ports: Vec<ReservedPort>,
    _temporary_directory: Option<TempDir>,
}

impl LocalCommittee {
    /// Starts the nodes, prepared for `faults`. The current executable must be `tally`.
    pub fn start(
        options: &LocalOptions,
        faults: &[Fault],
        storage: NodeStorage,
        log_directory: &Path,
    ) -> Result<Self> {
        injector::validate_faults(faults, options)?;
        let clock_nodes = find_clock_nodes(faults, options.node_count);
        let faketime_library = (!clock_nodes.is_empty()).then(|| find_faketime_library(options));
        let faketime_library = faketime_library.transpose()?;
        raise_open_file_limit();

        let needs_network = options.rtt.max_ms > 0
            || options.node_mbit.is_some()
            || faults.iter().any(|fault| {
                matches!(
                    fault.action,
                    Action::Partition(_) | Action::Nodes(NodeAction::Slow(_), _)
                )
            });
        let create_network = || {
            Network::new(
                options.node_count,
                options.rtt,
                options.node_mbit,
                options.network_seed,
            )
        };
        let node_count = usize::from(options.node_count);
        let process_count = node_count * usize::from(options.processes_per_node);
        let ports = reserve_ports(3 * process_count)?;
        let (mut networks, mut addresses) = (Vec::new(), vec![Vec::new(); node_count]);
        for group_ports in ports.chunks(3 * node_count) {
            let network = needs_network.then(create_network).transpose()?;
            let group_addresses = create_addresses(group_ports, network.as_ref())
                .context("cannot open the proxies; the open file limit may be too low")?;
            for (machines, machine) in addresses.iter_mut().zip(group_addresses) {
                machines.push(machine);
            }
            networks.push(network);
        }

        let (directory, temporary_directory) = match storage {
            NodeStorage::Persistent(directory) => (directory, None),
            NodeStorage::Temporary(parent) => {
                let directory = tempfile::Builder::new()
                    .prefix("nodes-")
                    .tempdir_in(&parent);
                let directory = directory.with_context(|| {
                    format!("cannot create a directory in {}", parent.display())
                })?;
                (directory.path().to_owned(), Some(directory))
            }
        };
        let overrides = [
            get_thread_settings(process_count)?,
            options.overrides.clone(),
        ];
        let deployment = Deployment::create(
            &directory,
            &addresses,
            options.threshold,
            options.uses_tls,
            &overrides.concat(),
        )?;
        let mut direct_file = deployment.committee.file().clone();
        for (member, machines) in direct_file.members.iter_mut().zip(&addresses) {
            let node = &machines[0];
            member.api_url = member
                .api_url
                .replace(&node.api_address, &node.api_listen.to_string());
        }

        std::fs::create_dir_all(log_directory)?;
        let launcher = std::env::current_exe()?;
        let start_group = |(process_index, network)| {
            let mut programs = options.programs.iter().cycle();
            let start_process = |node| {
                let name = get_process_name(node, process_index);
                NodeProcess::start(ProcessOptions {
                    launcher: launcher.clone(),
                    program: programs.next().unwrap_or(&launcher).clone(),
                    directory: deployment.get_process_directory(node, process_index),
                    log_path: log_directory.join(format!("node-{name}.log")),
                    faketime_library: faketime_library
                        .clone()
                        .filter(|_| clock_nodes.contains(node)),
                    name,
                })
            };
            let processes = deployment.committee.nodes().iter().map(start_process);
            let processes = processes.collect::<Result<_>>()?;
            Ok(ProcessGroup { processes, network })
        };
        let groups = networks.into_iter().enumerate().map(start_group);
        Ok(Self {
            groups: groups.collect::<Result<_>>()?,
            direct_committee: Committee::new(direct_file)?,
            deployment,
            _ports: ports,
            _temporary_directory: temporary_directory,
        })
    }

    /// The committee's files. Its API addresses have the clients' latency.
    pub fn deployment(&self) -> &Deployment {
        &self.deployment
    }

    /// The same committee, with API addresses that bypass the proxies.
    pub fn direct_committee(&self) -> &Committee {
        &self.direct_committee
    }

    /// Returns what each process has used so far, ordered by process index and then by node.
    pub fn get_usage(&self) -> Vec<NodeUsage> {
        let processes = self.groups.iter().flat_map(|group| &group.processes);
        processes.map(NodeProcess::get_usage).collect()
    }

    /// Returns an error if a process has stopped without being killed.
    pub fn check_processes(&self) -> Result<()> {
        for usage in self.get_usage() {
            if let Some(failure) = usage.failure {
                bail!("node {}: {failure}", usage.name);
            }
        }
        Ok(())
    }

    /// Kills every process and returns what each one used.
    pub fn stop(&mut self) -> Vec<NodeUsage> {
        for stop_process in [NodeProcess::request_stop, NodeProcess::wait_for_exit] {
            let groups = self.groups.iter_mut();
            (groups.flat_map(|group| &mut group.processes)).for_each(stop_process);
        }
        self.get_usage()
    }
}

fn create_addresses(
    ports: &[ReservedPort],
    network: Option<&Network>,
) -> Result<Vec<NodeAddresses>> {
    let listeners = ports
        .chunks(3)
        .map(|ports| [0, 1, 2].map(|index| ports[index].address));
    let listeners: Vec<_> = (1..=u8::MAX).map(NodeId).zip(listeners).collect();
    let mut nodes = Vec::new();
    for &(node, [peer_listen, api_listen, admin_listen]) in &listeners {
        let (mut api_address, mut peer_overrides) = (api_listen, BTreeMap::new());
        if let Some(network) = network {
            api_address = network.add_proxy(Endpoint::Clients, node, api_listen)?;
            for &(peer, [target, ..]) in listeners.iter().filter(|(peer, _)| *peer != node) {
                let address = network.add_proxy(Endpoint::Node(node), peer, target)?;
                peer_overrides.insert(peer.0, address.to_string());
            }
        }
        nodes.push(NodeAddresses {
            peer_listen,
            api_listen,
            admin_listen,
            peer_address: peer_listen.to_string(),
            api_address: api_address.to_string(),
            peer_overrides,
        });
    }
    Ok(nodes)
}

/// Gives the committee two workers per core, so that no core idles when a third of it is down.
fn get_thread_settings(process_count: usize) -> Result<Vec<ConfigOverride>> {
    let core_count = crate::get_core_count();
    let worker_count = (2 * core_count).div_ceil(process_count);
    let network_thread_count = core_count.div_ceil(process_count).min(4);
    Ok(vec![
        format!("worker_count={worker_count}").parse()?,
        format!("network_thread_count={network_thread_count}").parse()?,
    ])
}

fn find_clock_nodes(faults: &[Fault], node_count: u8) -> NodeSet {
    let faults = faults
        .iter()
        .filter(|f| matches!(f.action, Action::Nodes(NodeAction::Clock(_), _)));
    let is_named = |node: &NodeId| {
        faults.clone().any(|fault| {
            fault.get_numbered_nodes().contains(*node)
                || fault.action.get_names().contains(&NodeName::Leader)
        })
    };
    (1..=node_count).map(NodeId).filter(is_named).collect()
}

fn find_faketime_library(options: &LocalOptions) -> Result<PathBuf> {
    let architecture = std::env::consts::ARCH;
    let default_path = format!("/usr/lib/{architecture}-linux-gnu/faketime/libfaketimeMT.so.1");
    let path = options
        .faketime_library
        .clone()
        .unwrap_or(default_path.into());
    path.canonicalize().with_context(|| {
        format!(
            "clock faults need {}: install libfaketime or pass --faketime-library",
            path.display()
        )
    })
}

/// The proxies of 21 nodes need about 2,200 descriptors, and the usual soft limit is 1,024.
pub(crate) fn raise_open_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    );
}
