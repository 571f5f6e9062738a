//! Checks that a round stalls only where the promises allow it.

use std::fmt::Write;
use std::ops::Range;
use std::time::Duration;

use tally_protocol::api::NodeStatus;
use tally_protocol::{NodeId, NodeSet, VerifiedRound};
use tally_replica::Driver;

use super::{Checker, RoundRecord, require};
use crate::topology::{HostId, Hosts};
use crate::{MaliciousBehaviour, Promise, Violation};

impl Checker<'_> {
    /// A round may stall only in decryption, and only if fewer than `threshold` live honest nodes
    /// have a key share or can read one from the dealings.
    pub(crate) fn check_stall(
        &self,
        hosts: &Hosts,
        period: Range<Duration>,
        has_exchange_given_up: bool,
    ) -> Result<(), Violation> {
        let holders = self
            .find_undecrypted_round()
            .filter(|_| !has_exchange_given_up)
            .map(|round| self.find_share_holders(round, hosts));
        let mut lines = String::new();
        for host in hosts.as_slice() {
            let Some(status) = host.replica.as_ref().map(Driver::get_status) else {
                continue;
            };
            let NodeStatus {
                round,
                phase,
                height,
                has_key_share,
                delay_reason,
                ..
            } = status;
            let _ = write!(
                lines,
                "\n  node {}: round {round}, {phase:?}, height {height}, has_key_share {has_key_share}, {delay_reason:?}",
                host.id
            );
        }
        require!(
            Promise::P5,
            holders.is_some_and(|holders| holders.len() < self.committee.threshold()),
            "no progress from {:?} to {:?}, with share holders {holders:?}{lines}",
            period.start,
            period.end
        );
        Ok(())
    }

    /// Checks a stall in which every node is up and the exchange has no remedy. That needs malicious
    /// nodes that withhold both their shares and the statement that they have none.
    pub(crate) fn check_final_stall(&self, hosts: &Hosts) -> Result<(), Violation> {
        let holders = self
            .find_undecrypted_round()
            .map(|round| self.find_share_holders(round, hosts));
        require!(
            Promise::P5,
            holders.is_some_and(|holders| holders.len() + self.scenario.malicious.len()
                >= self.committee.threshold()),
            "a round with the share holders {holders:?} blocks the committee for ever"
        );
        Ok(())
    }

    /// Returns the round that is closed and has neither a result nor an end.
    pub(crate) fn find_undecrypted_round(&self) -> Option<&VerifiedRound> {
        let RoundRecord {
            round,
            result,
            model,
            ..
        } = self
            .rounds
            .iter()
            .find(|record| record.checkpoint.is_none())?;
        round
            .as_deref()
            .filter(|_| model.is_closed && !model.is_cancelled && result.is_none())
    }

    fn find_share_holders(&self, round: &VerifiedRound, hosts: &Hosts) -> NodeSet {
        let transport_keys = &round.certified().keys.statement.transport_keys;
        let mut behaviours = self.scenario.malicious.iter();
        let is_cheated =
            behaviours.any(|(_, behaviour)| *behaviour == MaliciousBehaviour::BadDealing);
        let is_holder = |node: &NodeId| {
            let id = HostId::coordinator(*node);
            let is_recipient = transport_keys[usize::from(node.0) - 1].is_some();
            let can_read_dealings = is_recipient && !is_cheated && !self.key_losers.contains(&id);
            hosts[id]
                .replica
                .as_ref()
                .is_some_and(|replica| can_read_dealings || replica.get_status().has_key_share)
        };
        self.scenario
            .get_honest_nodes()
            .iter()
            .filter(is_holder)
            .collect()
    }
}
