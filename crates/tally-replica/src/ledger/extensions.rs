//! Finds the extensions among ordered records that the ledger has not reached, since it may take long to
//! verify the dealings before them (replication.md, section 5.2).

use std::collections::{BTreeMap, HashMap};

use tally_protocol::{Digest, Motion, NodeId, Record, RecordBody, Signed, Timestamp};

use crate::BatchId;
use crate::context::Context;

/// The ordered records that name one proposal, by their indices in the log.
#[derive(Default)]
struct Candidate {
    /// The first `Propose` record and its close, if the proposal is an extension.
    extension: Option<(u64, Timestamp)>,
    /// Each node's last `Approve` record.
    approvals: BTreeMap<NodeId, u64>,
}

#[derive(Default)]
pub(crate) struct OrderedExtensions {
    /// The latest close that a quorum has approved. The ledger will adopt it, unless bidding ends first.
    pub close_time: Option<Timestamp>,
    candidates: BTreeMap<Digest, Candidate>,
    /// The indices of the ordered records whose content has not been added.
    missing_records: HashMap<BatchId, u64>,
    record_count: u64,
}

impl OrderedExtensions {
    /// Takes the id of the next record of the log.
    pub(super) fn add_id(&mut self, id: BatchId) {
        self.missing_records.insert(id, self.record_count);
        self.record_count += 1;
    }

    /// Takes the content of a record, and ignores it unless the record is ordered.
    pub(super) fn add_record(&mut self, context: &Context, id: &BatchId, record: &Signed<Record>) {
        let Some(index) = self.missing_records.remove(id) else {
            return;
        };
        let candidate = match &record.statement.body {
            RecordBody::Approve(digest) => {
                let candidate = self.candidates.entry(*digest).or_default();
                let last_index = candidate.approvals.entry(record.signer).or_default();
                *last_index = index.max(*last_index);
                candidate
            }
            RecordBody::Propose(signed)
                if let Motion::Extend { close_time } = signed.proposal.motion
                    && let Some(digest) = signed.verify(context.committee()) =>
            {
                let candidate = self.candidates.entry(digest).or_default();
                let (first_index, _) = candidate.extension.get_or_insert((index, close_time));
                *first_index = index.min(*first_index);
                candidate
            }
            _ => return,
        };
        if let Some((first_index, close_time)) = candidate.extension {
            let approvals = candidate.approvals.values();
            if approvals.filter(|index| **index > first_index).count()
                >= context.committee().threshold()
            {
                self.close_time = self.close_time.max(Some(close_time));
            }
        }
    }
}
