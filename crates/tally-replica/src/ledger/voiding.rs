//! The conditions for releasing decryption shares, and for voiding a closed round that cannot be
//! decrypted (`docs/spec/keys.md`, section 10).

use tally_protocol::{Committee, NodeId, NodeSet};

use super::Position;

#[derive(Default)]
pub(crate) struct Voiding {
    /// The nodes that stated that they hold a key share.
    pub holders: NodeSet,
    /// The first `threshold` of them. They combine the decryption shares.
    pub first_holders: NodeSet,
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
    pub(super) fn add_holder(&mut self, committee: &Committee, node: NodeId, position: Position) {
        if self.holders.insert(node) {
            self.records.push(position);
            if self.holders.len() == committee.threshold() {
                self.first_holders = self.holders;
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
