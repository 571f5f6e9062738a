//! Counts a log's votes on one deadline (replication.md, sections 5.2 and 5.3). A shard's ledger and
//! the control ledger each have one.
//!
//! A node's first `Hold` or seal is its vote on an outage. Any 14 votes include 8 holds or 7 seals,
//! and the count that the log reaches first is final. An outage is confirmed with at most 6 seals in
//! the log, and no further one counts until the release. So seals that were in transit cannot
//! overtake it, even if their signers have lost their data since and voted again.

use std::collections::BTreeMap;

use tally_protocol::{Committee, Format, ItemKind, NodeId, Record, RecordBody, Signed};

use crate::Deadline;
use crate::log::Position;
use crate::seam::Outage;

#[derive(Default)]
pub(crate) struct Ballot {
    pub seals: BTreeMap<NodeId, Position>,
    pub holds: BTreeMap<NodeId, Position>,
    pub outage: Outage,
    /// Whether a quorum has sealed.
    pub is_sealed: bool,
    /// Whether the exchange has released the close from its hold, or that has expired.
    pub is_released: bool,
}

impl Ballot {
    /// Returns whether an outage keeps seals from counting.
    pub fn is_held(&self) -> bool {
        self.outage == Outage::Confirmed && !self.is_released
    }

    /// Counts `record` if it is a vote on `deadline`.
    pub fn add_vote(
        &mut self,
        committee: &Committee,
        deadline: Deadline,
        position: Position,
        record: &Signed<Record>,
    ) {
        let (body, subject) = (&record.statement.body, (deadline.kind, deadline.time));
        if matches!(body, RecordBody::Hold { close_time } if (ItemKind::Bid, *close_time) == subject)
        {
            self.holds.entry(record.signer).or_insert(position);
        } else if body.get_sealed_deadline(Format::CURRENT) == Some(subject) && !self.is_held() {
            self.seals.entry(record.signer).or_insert(position);
        }
        if self.outage == Outage::Undecided {
            if self.holds.len() >= committee.blocking_minority() {
                self.outage = Outage::Confirmed;
            } else if self.seals.len() >= committee.weak_quorum() {
                self.outage = Outage::RuledOut;
            }
        }
        self.is_sealed = self.seals.len() >= committee.threshold();
    }
}
