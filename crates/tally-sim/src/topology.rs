//! A firm has machines, and a machine has one host for each log that it runs. All firms are alike.

use std::fmt;
use std::num::NonZeroU8;
use std::ops::{Index, IndexMut};

use tally_history::LogId;
use tally_protocol::{NodeId, RoundId};

use crate::Scenario;
use crate::fixture::{get_carrier_key, get_round_index};
use crate::host::Host;

/// The part of a firm that runs one log, with its own disk and connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct HostId {
    pub(crate) log: LogId,
    pub(crate) node: NodeId,
}

impl HostId {
    pub(crate) fn new(log: LogId, node: NodeId) -> Self {
        Self { log, node }
    }

    pub(crate) fn coordinator(node: NodeId) -> Self {
        Self::new(LogId::Control, node)
    }

    /// Returns the host of the same log at the firm `node`.
    pub(crate) fn with_node(self, node: NodeId) -> Self {
        Self { node, ..self }
    }
}

impl fmt::Display for HostId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.log {
            LogId::Control => write!(formatter, "{}", self.node),
            LogId::Shard(shard) => write!(formatter, "{}/shard-{}", self.node, shard.0),
        }
    }
}

/// One machine, whose hosts share its power, clock, inbound link and API thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MachineId {
    pub(crate) node: NodeId,
    /// See [`Scenario::shard_machines`].
    pub(crate) index: u8,
}

impl Scenario {
    pub(crate) fn get_shard_count(&self, round: RoundId) -> NonZeroU8 {
        let plan = self.rounds.get(get_round_index(round));
        plan.map_or(NonZeroU8::MIN, |plan| plan.shard_count)
    }

    /// Returns the log that orders a carrier's submissions in `round`.
    pub(crate) fn get_carrier_log(&self, round: RoundId, carrier_index: u32) -> LogId {
        let key = get_carrier_key(carrier_index).public_key();
        LogId::select(&key, self.get_shard_count(round))
    }

    /// Returns the logs that any round uses.
    pub(crate) fn list_logs(&self) -> Vec<LogId> {
        let counts = self.rounds.iter().map(|plan| plan.shard_count);
        LogId::list_all(counts.max().unwrap_or(NonZeroU8::MIN))
    }

    /// Returns all hosts, log by log.
    pub(crate) fn list_hosts(&self) -> Vec<HostId> {
        let list_hosts = |log| self.nodes().iter().map(move |node| HostId::new(log, node));
        self.list_logs().into_iter().flat_map(list_hosts).collect()
    }

    pub(crate) fn list_machine_hosts(&self, machine: MachineId) -> Vec<HostId> {
        let logs = self.list_logs().into_iter();
        logs.filter(|log| self.get_machine_index(*log) == machine.index)
            .map(|log| HostId::new(log, machine.node))
            .collect()
    }

    pub(crate) fn get_machine_index(&self, log: LogId) -> u8 {
        match log {
            LogId::Control => 0,
            LogId::Shard(shard) => *self.shard_machines.get(usize::from(shard.0)).unwrap_or(&0),
        }
    }

    pub(crate) fn get_machine(&self, host: HostId) -> MachineId {
        MachineId {
            node: host.node,
            index: self.get_machine_index(host.log),
        }
    }
}

/// All hosts, in the order of [`Scenario::list_hosts`].
pub(crate) struct Hosts {
    node_count: usize,
    hosts: Vec<Host>,
}

impl Hosts {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let ids = scenario.list_hosts().into_iter();
        Self {
            node_count: scenario.node_count.into(),
            hosts: ids.map(|id| Host::new(scenario, id)).collect(),
        }
    }

    pub(crate) fn as_slice(&self) -> &[Host] {
        &self.hosts
    }

    fn get_index(&self, id: HostId) -> usize {
        id.log.get_index() * self.node_count + usize::from(id.node.0) - 1
    }
}

impl Index<HostId> for Hosts {
    type Output = Host;

    fn index(&self, id: HostId) -> &Host {
        &self.hosts[self.get_index(id)]
    }
}

impl IndexMut<HostId> for Hosts {
    fn index_mut(&mut self, id: HostId) -> &mut Host {
        let index = self.get_index(id);
        &mut self.hosts[index]
    }
}
