//! Decides whether an outage holds the current close (replication.md, section 5.3).
//!
//! A node's first `Hold` or seal is its vote. Any 14 votes include 8 holds or 7 seals, and the
//! count that the log reaches first is final. A hold is decided with at most 6 seals in the log, and
//! further ones must be dated after it. So seals that were in transit cannot overtake it, even if
//! their signers have lost their data since and voted again.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_protocol::{Committee, NodeId, Timestamp};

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
    /// Whether the exchange has released the close from its hold.
    pub is_released: bool,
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

    /// Returns the earliest date of a seal of the bids that counts.
    pub(super) fn get_min_seal_time(&self, deadline: Timestamp, hold: Duration) -> Timestamp {
        match self.decision == HoldDecision::Held && !self.is_released {
            true => deadline + hold,
            false => deadline,
        }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seal_must_be_dated_after_a_hold_that_is_not_released() {
        for (decision, is_released, expected_ms) in [
            (HoldDecision::Pending, false, 1_000),
            (HoldDecision::NotHeld, false, 1_000),
            (HoldDecision::Held, false, 61_000),
            (HoldDecision::Held, true, 1_000),
        ] {
            let ballot = HoldBallot {
                decision,
                is_released,
                ..HoldBallot::default()
            };
            let time = ballot.get_min_seal_time(Timestamp(1_000), Duration::from_secs(60));
            assert_eq!(time, Timestamp(expected_ms));
        }
    }
}
