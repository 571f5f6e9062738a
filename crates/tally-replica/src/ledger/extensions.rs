//! Finds the extensions among ordered records that the ledger has not reached, since it may take long to
//! verify the dealings before them (replication.md, section 5.2).

use std::collections::{BTreeMap, HashMap};

use tally_protocol::{Digest, Motion, NodeId, Record, RecordBody, Signed, Timestamp};

use crate::BatchId;
use crate::context::Context;

/// The ordered records that name one proposal, by their indices in the log.
#[derive(Default)]
struct Candidate {
    /// The first `Propose` record and its motion, if that is an extension or a release.
    proposal: Option<(u64, Motion)>,
    /// Each node's last `Approve` record.
    approvals: BTreeMap<NodeId, u64>,
}

impl Candidate {
    /// Returns the index of the approval that completes a quorum, and the motion.
    fn find_adoption(&self, threshold: usize) -> Option<(u64, &Motion)> {
        let (first_index, motion) = self.proposal.as_ref()?;
        let mut indices =
            Vec::from_iter(self.approvals.values().filter(|index| *index > first_index));
        indices.sort_unstable();
        Some((**indices.get(threshold - 1)?, motion))
    }
}

#[derive(Default)]
pub(crate) struct OrderedExtensions {
    /// The latest close that a quorum has approved before any release. The ledger will adopt it, unless
    /// bidding ends first.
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
                if let motion @ (Motion::Extend { .. } | Motion::Release { .. }) =
                    &signed.proposal.motion
                    && let Some(digest) = signed.verify(context.committee()) =>
            {
                let candidate = self.candidates.entry(digest).or_default();
                let (first_index, _) = candidate.proposal.get_or_insert((index, motion.clone()));
                *first_index = index.min(*first_index);
                candidate
            }
            _ => return,
        };
        if candidate.proposal.is_some() {
            self.close_time = self.find_close_time(context.committee().threshold());
        }
    }

    fn find_close_time(&self, threshold: usize) -> Option<Timestamp> {
        let candidates = self.candidates.values();
        let adoptions = candidates.filter_map(|candidate| candidate.find_adoption(threshold));
        let mut latest_close = None;
        for motion in BTreeMap::from_iter(adoptions).into_values() {
            match *motion {
                Motion::Extend { close_time } => latest_close = latest_close.max(Some(close_time)),
                Motion::Release { close_time } if latest_close <= Some(close_time) => break,
                _ => {}
            }
        }
        latest_close
    }
}
