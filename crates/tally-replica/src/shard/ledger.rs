//! A shard's state machine: decides which batches count, whether the shard had an outage, and when a
//! set is sealed (replication.md, sections 4 and 5).
//!
//! Its state is a function of the log and of the [`Directive`]s in it, so it is the same on every
//! node. It never waits for a bid, so a verification backlog does not delay the close.
//!
//! Only the control log closes a set, and it may adopt an extension after this shard has sealed. So the
//! blocks that follow the last seal are suspended: they count if the deadline moves, and otherwise never.

use std::collections::BTreeMap;

use tally_protocol::{Committee, Directive, ItemKind, NodeId, NodeSet, Record, RecordBody, Signed};

use crate::Deadline;
use crate::ballot::Ballot;
use crate::consensus::OrderedBlock;
use crate::log::Position;
use crate::seam::{Outage, Stage};

#[derive(Default)]
pub(crate) struct ShardLedger {
    /// The greatest directive so far.
    directive: Option<Directive>,
    /// The nodes that have relayed each greater one.
    relays: BTreeMap<Directive, NodeSet>,
    ballot: Ballot,
    suspended_blocks: Vec<OrderedBlock>,
    counted_blocks: Vec<OrderedBlock>,
}

impl ShardLedger {
    pub fn directive(&self) -> Option<Directive> {
        self.directive
    }

    pub fn stage(&self) -> Stage {
        self.directive.map_or(Stage::Preparing, Stage::from)
    }

    pub fn deadline(&self) -> Option<Deadline> {
        self.stage().deadline()
    }

    /// Returns whether no further item of `kind` can count.
    pub fn is_closed(&self, kind: ItemKind) -> bool {
        self.stage().is_closed(kind)
    }

    pub fn is_cancelled(&self) -> bool {
        self.stage().is_cancelled()
    }

    /// What the log has decided for the current close of bidding.
    pub fn outage(&self) -> Outage {
        self.ballot.outage
    }

    /// Whether an outage at the current close no longer delays the seal.
    pub fn is_released(&self) -> bool {
        self.ballot.is_released
    }

    /// Whether a quorum has sealed the current deadline.
    pub fn is_sealed(&self) -> bool {
        self.ballot.is_sealed
    }

    pub fn has_seal_of(&self, node: NodeId) -> bool {
        self.ballot.seals.contains_key(&node)
    }

    pub fn has_hold_of(&self, node: NodeId) -> bool {
        self.ballot.holds.contains_key(&node)
    }

    /// Follows `directive`, unless it is outdated.
    pub fn apply_directive(&mut self, directive: Directive) {
        if Some(directive) <= self.directive {
            return;
        }
        let previous = self.deadline();
        self.directive = Some(directive);
        self.relays.retain(|relayed, _| *relayed > directive);
        if self.deadline() != previous {
            self.ballot = Ballot::default();
            for block in std::mem::take(&mut self.suspended_blocks) {
                self.apply_block(block);
            }
        }
        self.ballot.is_released = matches!(
            directive,
            Directive::OpenBids {
                is_released: true,
                ..
            }
        );
    }

    /// Applies the next `record` of the log.
    pub fn apply_record(
        &mut self,
        committee: &Committee,
        position: Position,
        record: &Signed<Record>,
    ) {
        match (&record.statement.body, self.deadline()) {
            (RecordBody::Directive(directive), _) if Some(*directive) > self.directive => {
                let nodes = self.relays.entry(*directive).or_default();
                nodes.insert(record.signer);
                // An honest node is among them, so the control log has had this state.
                if nodes.len() >= committee.weak_quorum() {
                    self.apply_directive(*directive);
                }
            }
            (_, Some(deadline)) => (self.ballot).add_vote(committee, deadline, position, record),
            (_, None) => {}
        }
    }

    /// Applies the submissions of the next `block` of the log. Only those of the open set can count.
    pub fn apply_block(&mut self, mut block: OrderedBlock) {
        let open_kind = self.deadline().map(|deadline| deadline.kind);
        block.batches.retain(|id| id.kind == open_kind);
        match self.ballot.is_sealed {
            _ if block.batches.is_empty() => {}
            true => self.suspended_blocks.push(block),
            false => self.counted_blocks.push(block),
        }
    }

    /// Returns the blocks that have come to count since the last call, in log order.
    pub fn take_counted_blocks(&mut self) -> Vec<OrderedBlock> {
        std::mem::take(&mut self.counted_blocks)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use tally_protocol::Timestamp;

    use super::*;
    use crate::BatchId;
    use crate::harness::{Harness, ROUND, create_digest};

    fn open_bids(close_ms: u64) -> Directive {
        Directive::OpenBids {
            close_time: Timestamp(close_ms),
            is_released: false,
        }
    }

    fn order_records(ledger: &mut ShardLedger, signers: RangeInclusive<u8>, body: RecordBody) {
        let harness = Harness::new(Default::default(), Default::default());
        let (kind, digest) = (None, create_digest(0));
        for signer in signers {
            let (round, body) = (ROUND, body.clone());
            let record = harness.sign(signer, Record { round, body });
            ledger.apply_record(&harness.committee, (0, BatchId { kind, digest }), &record);
        }
    }

    fn order_bids(ledger: &mut ShardLedger, height: u64) {
        let (kind, digest) = (Some(ItemKind::Bid), create_digest(0));
        ledger.apply_block(OrderedBlock {
            height,
            id: digest,
            batches: vec![BatchId { kind, digest }],
            ticket: Default::default(),
        });
    }

    #[test]
    fn directive_needs_a_weak_quorum_and_is_never_undone() {
        let mut ledger = ShardLedger::default();
        for (signers, directive, expected) in [
            (1..=6, open_bids(2), None),
            (1..=6, open_bids(2), None),
            (7..=7, open_bids(3), None),
            (7..=7, open_bids(2), Some(open_bids(2))),
            (1..=21, open_bids(1), Some(open_bids(2))),
            (8..=13, open_bids(3), Some(open_bids(3))),
        ] {
            order_records(&mut ledger, signers, RecordBody::Directive(directive));
            assert_eq!(ledger.directive(), expected);
        }
    }

    #[test]
    fn block_after_the_last_seal_counts_only_after_an_extension() {
        let released = Directive::OpenBids {
            close_time: Timestamp(1),
            is_released: true,
        };
        for (directive, expected) in [
            (open_bids(2), &[1, 2, 3][..]),
            (released, &[1]),
            (Directive::CloseBids, &[1]),
            (Directive::OpenClaims(Timestamp(2)), &[1]),
            (Directive::Cancel(create_digest(0)), &[1]),
        ] {
            let mut ledger = ShardLedger::default();
            ledger.apply_directive(open_bids(1));
            let seal = RecordBody::DatedSeal {
                kind: ItemKind::Bid,
                deadline: Timestamp(1),
                time: Timestamp(1),
            };
            order_records(&mut ledger, 1..=13, seal.clone());
            order_bids(&mut ledger, 1);
            order_records(&mut ledger, 14..=14, seal);
            order_bids(&mut ledger, 2);
            assert!(ledger.is_sealed() && !ledger.is_closed(ItemKind::Bid));
            ledger.apply_directive(directive);
            order_bids(&mut ledger, 3);
            let blocks = ledger.take_counted_blocks();
            let heights = Vec::from_iter(blocks.iter().map(|block| block.height));
            assert_eq!(heights, expected, "{directive:?}");
        }
    }
}
