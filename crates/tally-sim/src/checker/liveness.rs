//! Checks that a round stalls only where the promises allow it.

use std::fmt::Write;
use std::ops::Range;
use std::time::Duration;

use tally_protocol::api::NodeStatus;
use tally_protocol::{NodeId, NodeSet, RoundId};
use tally_replica::Replica;

use super::{Checker, RoundRecord, require};
use crate::fixture::get_round_id;
use crate::host::Host;
use crate::{MaliciousBehaviour, Promise, Violation};

impl Checker<'_> {
    /// A round may stall only in key generation or decryption, and only if fewer than `threshold`
    /// live honest nodes have a key share or can read one from the dealings.
    pub(crate) fn check_stall(
        &self,
        hosts: &[Host],
        period: Range<Duration>,
        has_exchange_given_up: bool,
    ) -> Result<(), Violation> {
        let mut rounds = (0..self.scenario.rounds.len()).map(get_round_id);
        let round = rounds.find(|round| self.get_round(*round).checkpoint.is_none());
        let needs_shares = |round: &RoundId| {
            let RoundRecord {
                round,
                result,
                model,
                ..
            } = self.get_round(*round);
            !model.is_cancelled
                && !has_exchange_given_up
                && (round.is_none() || model.is_closed && result.is_none())
        };
        let holders = round
            .filter(needs_shares)
            .and_then(|round| self.find_share_holders(round, hosts));
        let mut lines = String::new();
        for status in hosts
            .iter()
            .flat_map(|host| &host.replica)
            .map(Replica::get_status)
        {
            let NodeStatus {
                node,
                round,
                phase,
                height,
                has_key_share,
                delay_reason,
                ..
            } = status;
            let _ = write!(
                lines,
                "\n  node {node}: round {round}, {phase:?}, height {height}, has_key_share {has_key_share}, {delay_reason:?}"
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

    /// Returns `None` if dealing has not started.
    fn find_share_holders(&self, round: RoundId, hosts: &[Host]) -> Option<NodeSet> {
        let model = &self.get_round(round).model;
        let parameters = model.dealings.iter().find_map(|(dealer, bytes)| {
            model.find_dkg_parameters(&self.committee, round, *dealer, bytes)
        })?;
        let is_cheated = model.is_closed
            && self
                .scenario
                .malicious
                .iter()
                .any(|(_, behaviour)| *behaviour == MaliciousBehaviour::BadDealing);
        let is_holder = |node: &NodeId| {
            let is_recipient = parameters.transport_keys[usize::from(node.0) - 1].is_some();
            let can_read_dealings = is_recipient && !is_cheated && !self.key_losers.contains(*node);
            hosts[usize::from(node.0) - 1]
                .replica
                .as_ref()
                .is_some_and(|replica| can_read_dealings || replica.get_status().has_key_share)
        };
        Some(
            self.scenario
                .get_honest_nodes()
                .iter()
                .filter(is_holder)
                .collect(),
        )
    }
}
