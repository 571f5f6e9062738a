//! Stores the ids that were announced in time and whose batches have not arrived, so that a restart
//! after the close does not make another node's backlog late (replication.md, section 5.2).

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use tally_protocol::NodeId;
use tally_protocol::encoding::{decode_versioned, encode_versioned};

use super::quota::MAX_UNKNOWN_BATCHES;
use crate::context::Context;
use crate::timer::Timer;
use crate::{BatchId, Write};

/// The ids of this time share one write. Most of their batches have arrived by then.
const WRITE_INTERVAL: Duration = Duration::from_millis(200);
/// The ids of one origin that a run stores, which take 35 MB.
const MAX_STORED_IDS: usize = 1 << 20;

/// A record of the log: ids with their origins. An empty one voids the earlier records.
type Announcements = Vec<(NodeId, BatchId)>;

#[derive(Default)]
pub(super) struct AnnouncementLog {
    unwritten: Announcements,
    next_write: Duration,
    stored_counts: BTreeMap<NodeId, usize>,
}

impl AnnouncementLog {
    /// Reads the `records` of earlier runs, and returns the latest ids of each origin that satisfy
    /// `is_missing`.
    pub fn load_records(
        &mut self,
        records: &[Bytes],
        is_missing: impl Fn(&BatchId) -> bool,
    ) -> Announcements {
        let lists = (records.iter().rev()).filter_map(|bytes| decode_versioned(bytes).ok());
        let valid_lists = lists.take_while(|list: &Announcements| !list.is_empty());
        let is_kept = |(origin, id): &(NodeId, BatchId)| {
            let count = self.stored_counts.entry(*origin).or_default();
            *count += usize::from(is_missing(id));
            is_missing(id) && *count <= MAX_UNKNOWN_BATCHES
        };
        valid_lists.flatten().filter(is_kept).collect()
    }

    /// Notes the first acknowledgement of a batch that is not stored.
    pub fn add_announcement(&mut self, context: &Context, origin: NodeId, id: BatchId) {
        if self.unwritten.is_empty() {
            self.next_write = context.now.monotonic + WRITE_INTERVAL;
        }
        self.unwritten.push((origin, id));
    }

    /// Writes the ids that are due and satisfy `is_awaited`.
    pub fn write_ids(&mut self, context: &mut Context, is_awaited: impl Fn(&BatchId) -> bool) {
        if self.unwritten.is_empty()
            || !context.poll_deadline(Timer::AnnouncementWrite, self.next_write)
        {
            return;
        }
        let mut list = std::mem::take(&mut self.unwritten);
        list.retain(|(origin, id)| {
            is_awaited(id) && {
                let count = self.stored_counts.entry(*origin).or_default();
                *count += 1;
                *count <= MAX_STORED_IDS
            }
        });
        if !list.is_empty() {
            context.write(Write::Announcements(encode_versioned(&list).into()));
        }
    }

    /// Voids the stored ids, so that a restart gives no origin more time to deliver.
    pub fn void_ids(&mut self, context: &mut Context) {
        if !std::mem::take(&mut self.stored_counts).is_empty() {
            let record = encode_versioned(&Announcements::new());
            context.write(Write::Announcements(record.into()));
        }
    }
}
