//! The fair queue of admitted submissions, in which no carrier's volume or faults delay the others
//! (replication.md, section 2.1).
//!
//! Each carrier has a virtual clock that advances by [`ITEM_TIME`] for each of its items, and is never
//! behind real time. Submissions are screened in the order of those clocks, and peers fetch them in it.
//! How a carrier divides its bids into submissions therefore changes nothing.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use tally_protocol::{CarrierIndex, Submission};

use crate::Batch;

/// What one item adds to its carrier's virtual clock.
const ITEM_TIME: Duration = Duration::from_millis(4);
/// A duplicate counts as this many more items, so that it waits behind the bids that can count.
const DUPLICATE_COST: usize = 32;
/// The virtual times of a group are at most this far apart, so that a bulk upload shares no batch
/// with a small submission.
const MAX_GROUP_SPAN: Duration = Duration::from_millis(400);
/// A carrier is penalized while its omitted bids exceed its published ones by more than this. So the
/// bids that cost one node never cost more than the carrier's valid ones, which cost every node.
const SPARE_OMISSIONS: i64 = 16;
/// A group takes no further submission once it has this many items, or [`Batch::FULL_SIZE`] bytes.
const FULL_GROUP_ITEMS: usize = 128;

/// An authentic submission that this node has to publish.
#[derive(Clone)]
pub(super) struct Admitted {
    pub carrier: CarrierIndex,
    pub submission: Submission,
}

/// The lowest goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Position {
    pub is_penalized: bool,
    pub virtual_time: Duration,
    sequence_number: u64,
}

/// The total size of some submissions.
#[derive(Clone, Copy, Default)]
pub(super) struct Size {
    pub item_count: usize,
    pub byte_count: usize,
}

impl Size {
    fn add_submission(&mut self, submission: &Submission) {
        self.item_count += submission.items().len();
        self.byte_count += submission.bytes().len();
    }

    pub fn is_full_group(self) -> bool {
        self.item_count >= FULL_GROUP_ITEMS || self.byte_count >= Batch::FULL_SIZE
    }
}

#[derive(Clone, Copy, Default)]
struct Carrier {
    virtual_time: Duration,
    /// Its omitted bids and its waiting penalized ones, minus its published ones.
    omission_balance: i64,
}

#[derive(Default)]
pub(super) struct Queue {
    entries: BTreeMap<Position, Admitted>,
    /// Indexed by [`Position::is_penalized`].
    sizes: [Size; 2],
    carriers: HashMap<CarrierIndex, Carrier>,
    sequence_number: u64,
}

impl Queue {
    /// Returns the size of the entries whose carriers were, or were not, penalized.
    pub fn get_size(&self, is_penalized: bool) -> Size {
        self.sizes[usize::from(is_penalized)]
    }

    pub fn is_penalized(&self, carrier: CarrierIndex) -> bool {
        (self.carriers.get(&carrier)).is_some_and(|entry| entry.omission_balance > SPARE_OMISSIONS)
    }

    pub fn get_first_position(&self) -> Option<Position> {
        self.entries.keys().next().copied()
    }

    /// A submission of nothing but known duplicates is penalized too, and counts against its carrier while
    /// it waits. A node with slow workers would otherwise publish a flood of them unscreened.
    pub fn push_submission(
        &mut self,
        now: Duration,
        admitted: Admitted,
        duplicate_count: usize,
    ) -> Position {
        let is_all_duplicates = duplicate_count == admitted.submission.items().len();
        let is_penalized = is_all_duplicates || self.is_penalized(admitted.carrier);
        let carrier = self.carriers.entry(admitted.carrier).or_default();
        if is_penalized {
            carrier.omission_balance += admitted.submission.items().len() as i64;
        }
        let cost = admitted.submission.items().len() + DUPLICATE_COST * duplicate_count;
        carrier.virtual_time = carrier.virtual_time.max(now) + ITEM_TIME * cost as u32;
        self.sequence_number += 1;
        let position = Position {
            is_penalized,
            virtual_time: carrier.virtual_time,
            sequence_number: self.sequence_number,
        };
        self.sizes[usize::from(is_penalized)].add_submission(&admitted.submission);
        self.entries.insert(position, admitted);
        position
    }

    /// Removes the submissions of the next batch, the first of which is at `first`.
    pub fn take_group(&mut self, first: Position) -> Vec<Admitted> {
        let (mut group, mut size) = (Vec::<Admitted>::new(), Size::default());
        let get_kind = |admitted: &Admitted| admitted.submission.header().kind;
        while let Some(entry) = self.entries.first_entry()
            && !size.is_full_group()
            && entry.key().is_penalized == first.is_penalized
            && entry.key().virtual_time <= first.virtual_time + MAX_GROUP_SPAN
            && (group.first()).is_none_or(|other| get_kind(other) == get_kind(entry.get()))
        {
            size.add_submission(&entry.get().submission);
            group.push(entry.remove());
        }
        for admitted in group.iter().filter(|_| first.is_penalized) {
            let carrier = self.carriers.entry(admitted.carrier).or_default();
            carrier.omission_balance -= admitted.submission.items().len() as i64;
        }
        let total = &mut self.sizes[usize::from(first.is_penalized)];
        total.item_count -= size.item_count;
        total.byte_count -= size.byte_count;
        group
    }

    /// Notes that screening has published or omitted a bid of `carrier`.
    pub fn count_screened_bid(&mut self, carrier: CarrierIndex, is_omitted: bool) {
        let entry = self.carriers.entry(carrier).or_default();
        entry.omission_balance += if is_omitted { 1 } else { -1 };
    }
}
