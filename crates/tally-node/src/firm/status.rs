//! Where a process gets the status that it serves.

use std::sync::Arc;

use tally_protocol::api::NodeStatus;
use tally_protocol::{Committee, NodeId, RoundId};
use tally_replica::create_empty_status;

use super::Firm;
use crate::clock::get_wall_time;
use crate::inbox::Inbox;

impl Firm {
    /// Returns the inbox of the log that knows the round's state: the control log's, or on a further
    /// machine that of its first running replica.
    pub fn find_status_inbox(&self) -> Option<Arc<Inbox>> {
        if self.is_coordinator() {
            return Some(self.inbox.clone());
        }
        let logs = self.logs.read();
        let log = logs.values().find(|log| log.status.lock().is_some());
        log.map(|log| log.inbox.clone())
    }

    /// Replaces the progress of a shard's log in a further machine's `status` by that of the control log.
    /// Beside the firm's counts, a shard's height would show which shard has taken each bid.
    pub fn hide_shard_progress(&self, status: &mut NodeStatus) {
        let report = self.get_control_report();
        let relayed = report
            .status()
            .filter(|relayed| relayed.round == status.round);
        status.height = relayed.map_or(0, |relayed| relayed.height);
        status.leader = relayed.and_then(|relayed| relayed.leader);
        for peer in &mut status.peers {
            let mut others = relayed.iter().flat_map(|relayed| &relayed.peers);
            peer.height = others
                .find(|other| other.node == peer.node)
                .map_or(0, |other| other.height);
        }
    }

    /// Returns the status of a further machine without a running replica, which is its coordinator's.
    pub fn get_relayed_status(&self, stored_round: RoundId) -> NodeStatus {
        let relayed = self.control_report.borrow().status().cloned();
        let mut status = relayed
            .unwrap_or_else(|| create_initial_status(self.node, &self.committee, stored_round));
        (status.time, status.is_admitting) = (get_wall_time(), false);
        if self.links.lock().is_empty() {
            status.is_recovering = true;
            status
                .peers
                .iter_mut()
                .for_each(|peer| peer.is_live = false);
        }
        status
    }
}

/// Returns the status of a process of `node` that knows nothing of `round` yet, at time 0.
fn create_initial_status(node: NodeId, committee: &Committee, round: RoundId) -> NodeStatus {
    NodeStatus {
        delay_reason: Some("this machine has not reached its coordinator".to_owned()),
        ..create_empty_status(node, *committee.id(), round)
    }
}
