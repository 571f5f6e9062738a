//! Decides whether an outage holds the current close (replication.md, section 5.3).
//!
//! A node's first `Hold` or seal is its vote. Any 14 votes include 8 holds or 7 seals, and the
//! count that the log reaches first is final. A hold is decided with at most 6 seals in the log, and
//! no further one counts until it is released. So seals that were in transit cannot overtake it, even
//! if their signers have lost their data since and voted again.

use std::collections::BTreeMap;

use tally_protocol::{Committee, NodeId, NodeSet};

use super::Position;

/// What the log has decided for the current close.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum HoldDecision {
    #[default]
    Pending,
    Held,
    NotHeld,
}

#[derive(Default)]
pub(crate) struct HoldBallot {
    pub decision: HoldDecision,
    /// Whether the exchange has released the close from its hold, or that has expired at a weak quorum.
    pub is_released: bool,
    expiry_signers: NodeSet,
    records: BTreeMap<NodeId, Position>,
}

impl HoldBallot {
    /// Counts the `Hold` of `node`, and returns the records that belong in the archive.
    pub(super) fn add_hold(
        &mut self,
        committee: &Committee,
        node: NodeId,
        position: Position,
    ) -> impl Iterator<Item = &Position> {
        self.records.entry(node).or_insert(position);
        if self.records.len() >= committee.blocking_minority() {
            self.decide(HoldDecision::Held);
        }
        let is_held = self.decision == HoldDecision::Held;
        self.records.values().filter(move |_| is_held)
    }

    pub(super) fn set_seal_count(&mut self, committee: &Committee, seal_count: usize) {
        if seal_count >= committee.weak_quorum() {
            self.decide(HoldDecision::NotHeld);
        }
    }

    pub(super) fn add_expiry(&mut self, committee: &Committee, node: NodeId) {
        self.expiry_signers.insert(node);
        self.is_released |= self.expiry_signers.len() >= committee.weak_quorum();
    }

    pub fn is_in_force(&self) -> bool {
        self.decision == HoldDecision::Held && !self.is_released
    }

    pub fn has_hold_of(&self, node: NodeId) -> bool {
        self.records.contains_key(&node)
    }

    fn decide(&mut self, decision: HoldDecision) {
        if self.decision == HoldDecision::Pending {
            self.decision = decision;
        }
    }
}
