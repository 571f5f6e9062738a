//! Orders admitted submissions by carrier, so that no carrier's volume or faults delay the others
//! (replication.md, section 2.2).
//!
//! Each carrier has a virtual clock that advances by [`ITEM_TIME`] for each of its items, and is never
//! behind real time. How a carrier divides its bids into submissions therefore changes nothing.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tally_protocol::{CarrierIndex, Submission};

/// What one item adds to its carrier's virtual clock.
const ITEM_TIME: Duration = Duration::from_millis(16);
/// A submission is [`Priority::Express`] if it leaves its carrier's clock at most this many items ahead.
const EXPRESS_ITEMS: u32 = 64;
/// A carrier is penalized while its omitted bids exceed its published ones by more than this. So the
/// bids that cost one node never cost more than the carrier's valid ones, which cost every node.
const SPARE_OMISSIONS: i64 = 16;
/// A group takes no further submission once it has this many items or bytes, so that no batch is
/// large enough to block a link.
const FULL_GROUP_ITEMS: usize = 128;
const FULL_GROUP_BYTES: usize = 512 << 10;

/// From most to least urgent. Submissions of different priorities never share a proof check.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Priority {
    /// The carrier has sent few items lately.
    Express,
    /// The carrier is uploading many items.
    Bulk,
    /// This node has omitted most of the carrier's bids in this round.
    Penalized,
}

impl Priority {
    pub const ALL: [Self; 3] = [Self::Express, Self::Bulk, Self::Penalized];
}

/// An authentic submission that this node has to publish.
#[derive(Clone)]
pub(super) struct Admitted {
    pub carrier: CarrierIndex,
    pub submission: Submission,
    pub admitted_at: Duration,
}

/// A virtual time, then a sequence number. The lowest goes first.
pub(super) type QueueKey = (Duration, u64);

/// The submissions of one priority.
#[derive(Default)]
pub(super) struct Queue {
    entries: BTreeMap<QueueKey, Admitted>,
    item_count: usize,
    byte_count: usize,
}

impl Queue {
    pub fn item_count(&self) -> usize {
        self.item_count
    }

    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns the key and the submission that go first.
    pub fn get_first(&self) -> Option<(&QueueKey, &Admitted)> {
        self.entries.first_key_value()
    }

    fn peek(&self) -> Option<&Admitted> {
        self.entries.values().next()
    }

    pub fn has_full_group(&self) -> bool {
        is_full(self.item_count, self.byte_count)
    }

    /// Removes the submissions of the next batch.
    pub fn take_group(&mut self) -> Vec<Admitted> {
        let (mut group, mut item_count, mut byte_count) = (Vec::new(), 0, 0);
        let get_kind = |admitted: &Admitted| admitted.submission.header().kind;
        let kind = self.peek().map(get_kind);
        while !is_full(item_count, byte_count)
            && self.peek().map(get_kind) == kind
            && let Some((_, admitted)) = self.entries.pop_first()
        {
            item_count += admitted.submission.items().len();
            byte_count += admitted.submission.bytes().len();
            group.push(admitted);
        }
        self.item_count -= item_count;
        self.byte_count -= byte_count;
        group
    }
}

fn is_full(item_count: usize, byte_count: usize) -> bool {
    item_count >= FULL_GROUP_ITEMS || byte_count >= FULL_GROUP_BYTES
}

#[derive(Clone, Copy, Default)]
struct Carrier {
    virtual_time: Duration,
    /// Its items since its virtual clock was last at real time.
    upload_size: usize,
    /// Its omitted bids minus its published ones.
    omission_balance: i64,
}

#[derive(Default)]
pub(super) struct Queues {
    /// Indexed by [`Priority`].
    queues: [Queue; 3],
    carriers: HashMap<CarrierIndex, Carrier>,
    sequence_number: u64,
}

impl Queues {
    pub fn get(&self, priority: Priority) -> &Queue {
        &self.queues[priority as usize]
    }

    pub fn get_mut(&mut self, priority: Priority) -> &mut Queue {
        &mut self.queues[priority as usize]
    }

    /// Returns the priority of `admitted`, and its carrier's virtual time after it.
    pub fn classify(&self, admitted: &Admitted) -> (Priority, Duration) {
        let carrier = self.carriers.get(&admitted.carrier).copied();
        let (carrier, now) = (carrier.unwrap_or_default(), admitted.admitted_at);
        let item_count = admitted.submission.items().len() as u32;
        let virtual_time = carrier.virtual_time.max(now) + ITEM_TIME * item_count;
        let priority = if carrier.omission_balance > SPARE_OMISSIONS {
            Priority::Penalized
        } else if virtual_time <= now + ITEM_TIME * EXPRESS_ITEMS {
            Priority::Express
        } else {
            Priority::Bulk
        };
        (priority, virtual_time)
    }

    pub fn push(&mut self, admitted: Admitted) {
        let (priority, virtual_time) = self.classify(&admitted);
        let carrier = self.carriers.entry(admitted.carrier).or_default();
        if carrier.virtual_time <= admitted.admitted_at {
            carrier.upload_size = 0;
        }
        carrier.upload_size += admitted.submission.items().len();
        carrier.virtual_time = virtual_time;
        self.sequence_number += 1;
        let key = match priority {
            Priority::Express => (admitted.admitted_at, self.sequence_number),
            Priority::Bulk | Priority::Penalized => (virtual_time, self.sequence_number),
        };
        let queue = self.get_mut(priority);
        queue.item_count += admitted.submission.items().len();
        queue.byte_count += admitted.submission.bytes().len();
        queue.entries.insert(key, admitted);
    }

    /// Returns how many items `carrier` has sent in its latest burst.
    pub fn get_upload_size(&self, carrier: CarrierIndex) -> usize {
        self.carriers
            .get(&carrier)
            .map_or(0, |entry| entry.upload_size)
    }

    /// Notes that screening has published or omitted a bid of `carrier`.
    pub fn count_screened_bid(&mut self, carrier: CarrierIndex, is_omitted: bool) {
        let entry = self.carriers.entry(carrier).or_default();
        entry.omission_balance += if is_omitted { 1 } else { -1 };
    }
}
