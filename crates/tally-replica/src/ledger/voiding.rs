//! The conditions for voiding a closed round that cannot be decrypted (`docs/spec/keys.md`, 10.4).

use tally_protocol::{Committee, NodeId, NodeSet};

use super::Position;

#[derive(Default)]
pub(crate) struct Voiding {
    /// The nodes that stated after the close that they hold no key share.
    pub shareless: NodeSet,
    /// Their records.
    pub(super) records: Vec<Position>,
    /// Whether the other nodes are fewer than the threshold.
    pub is_allowed: bool,
    /// The nodes that have decrypted the totals. Their approvals of voiding do not count.
    pub decrypters: NodeSet,
}

impl Voiding {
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
}
