//! Whether an outage holds the current close of bidding (replication.md, section 5.4).

use tally_protocol::{Committee, NodeId, NodeSet};

#[derive(Clone, Copy, Default)]
pub(crate) struct HoldState {
    /// Whether a shard's log has decided that it had an outage.
    pub(super) is_held: bool,
    /// Whether the exchange has released the close from its hold, or that has expired at a weak quorum.
    pub(super) is_released: bool,
    expiry_signers: NodeSet,
}

impl HoldState {
    /// Counts the `HoldExpired` of `node`, and returns whether the hold has expired.
    pub(super) fn add_expiry(&mut self, committee: &Committee, node: NodeId) -> bool {
        self.expiry_signers.insert(node);
        self.expiry_signers.len() >= committee.weak_quorum()
    }

    pub fn is_in_force(&self) -> bool {
        self.is_held && !self.is_released
    }
}
