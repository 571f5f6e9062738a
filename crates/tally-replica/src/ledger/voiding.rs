//! The conditions for releasing decryption shares, and for voiding a closed round that cannot be
//! decrypted (`docs/spec/keys.md`, section 10).

use tally_protocol::{Committee, NodeId, NodeSet};

use super::Position;

/// Holders of key shares, once they are a quorum.
#[derive(Clone, Copy, Default)]
pub(crate) struct Combiners {
    /// The first `threshold` of them, which tend to be the fast nodes.
    first: NodeSet,
    /// Those, and the others that stated it before the set was closed.
    all: NodeSet,
}

impl Combiners {
    /// Returns the primaries of `chunk_count` chunks. The others join only if the first would have several each.
    pub fn select_primaries(self, chunk_count: usize) -> NodeSet {
        match chunk_count <= self.first.len() {
            true => self.first,
            false => self.all,
        }
    }
}

#[derive(Default)]
pub(crate) struct Voiding {
    /// The nodes that stated that they hold a key share.
    pub holders: NodeSet,
    /// Those among whom the primary combiners rotate. It is final once the set is closed and not empty.
    pub combiners: Combiners,
    /// Whether the holders are a quorum. Until then, no honest node releases a decryption share.
    pub has_holder_quorum: bool,
    /// The nodes that stated after the close that they hold no key share.
    pub shareless: NodeSet,
    /// Whether the other nodes are fewer than the threshold.
    pub is_allowed: bool,
    /// The first statement of each of both kinds by each node.
    pub(super) records: Vec<Position>,
    /// The nodes that have decrypted the totals. Their approvals of a late void do not count.
    pub decrypters: NodeSet,
}

impl Voiding {
    pub(super) fn add_holder(
        &mut self,
        committee: &Committee,
        node: NodeId,
        position: Position,
        is_closed: bool,
    ) {
        if self.holders.insert(node) {
            self.records.push(position);
            if self.holders.len() == committee.threshold() {
                (self.combiners.first, self.combiners.all) = (self.holders, self.holders);
            } else if self.has_holder_quorum && !is_closed {
                self.combiners.all = self.holders;
            }
            self.has_holder_quorum = self.holders.len() >= committee.threshold();
        }
    }

    pub(super) fn add_shareless(
        &mut self,
        committee: &Committee,
        node: NodeId,
        position: Position,
    ) {
        if self.shareless.insert(node) {
            self.records.push(position);
            self.is_allowed = self.shareless.len() >= committee.blocking_minority();
        }
    }

    /// Returns why a closed round without a result cannot be voided with a motion that `is_late`.
    pub(super) fn check_motion(&self, is_late: bool) -> Result<(), &'static str> {
        match (is_late, self.has_holder_quorum) {
            _ if !self.is_allowed => Err("too few nodes have stated that they hold no key share"),
            (false, true) => Err(
                "decryption shares may have been released, so only `tally exchange void --late` can end the round",
            ),
            (true, false) => {
                Err("no decryption share has been released; void the round without --late")
            }
            _ => Ok(()),
        }
    }

    /// Returns the nodes that the checkpoint of a late void names.
    pub(super) fn get_defaulters(&self) -> NodeSet {
        self.holders.intersection(self.shareless)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BatchId;
    use crate::harness::{Harness, create_digest};

    #[test]
    fn many_chunks_go_to_every_holder_that_preceded_the_closed_set() {
        let committee = Harness::new(Default::default(), Default::default()).committee;
        let (kind, digest) = (None, create_digest(0));
        for (open_count, expected_count) in [(21, 21), (18, 18), (5, 14)] {
            let mut voiding = Voiding::default();
            for node in 1..=21 {
                let position = (0, BatchId { kind, digest });
                voiding.add_holder(&committee, NodeId(node), position, node > open_count);
            }
            let counts = [14, 15].map(|count| voiding.combiners.select_primaries(count).len());
            assert_eq!(counts, [14, expected_count]);
        }
    }
}
