//! Recovers a lane's histogram from its decrypted elements `μ_j·G` (section 7.2).
//!
//! This is a baby-step giant-step search over the digits of `μ_j`. It leaves the few elements with
//! very many bids to a [`CollisionSearch`]. All inputs are public.

mod collision;
mod lane;
mod multiples;
mod report;
mod search;
mod table;

use std::fmt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use tally_kernel::{Backend, Points};

use super::BidLayout;
pub use collision::{CollisionSearch, Solution, Trail, Walks};
pub use lane::LanePlaintext;
use lane::count_solved_bids;
use multiples::BaseMultiples;
pub use report::{ReportedElement, ReportedPlaintext};
use search::LaneSearch;
use table::BabyTable;

/// The entry counts of the baby-step tables, which take 16 bytes an entry. A baby step costs about
/// as much as a giant step, so a table is built once that many giant steps have been taken.
const TABLE_SIZES: [u64; 5] = [1 << 8, 1 << 12, 1 << 15, 1 << 18, 1 << 21];

/// Why decrypted elements give no histogram.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// The number of elements differs from the layout's.
    #[error("got {actual} decrypted elements, expected {expected}")]
    ElementCount {
        /// The layout's element count.
        expected: usize,
        /// The number of elements given.
        actual: usize,
    },
    /// The lane has more bids than the roster has carriers, so digits may have overflowed.
    #[error("bid_count {bid_count} exceeds carrier_count {carrier_count}")]
    TooManyBids {
        /// The number of bids on the lane.
        bid_count: u32,
        /// The layout's roster size.
        carrier_count: u32,
    },
    /// No histogram of this many bids gives the elements.
    #[error("the decrypted total is not a sum of {0} valid bids")]
    NoSolution(u32),
    /// A hard element has been neither searched nor checked.
    #[error("an element of the decrypted total is not decoded yet")]
    Unsolved,
    /// The claimed counts of a hard element are not its plaintext.
    #[error("the counts at steps {first_step} to {last_step} are not those that the bids give")]
    WrongCounts {
        /// The first step of the element.
        first_step: usize,
        /// Its last step.
        last_step: usize,
    },
}

/// Decodes the lanes of one round. Its tables are built on demand, are shared between threads, and
/// take at most 37 MiB.
pub struct Decoder {
    layout: BidLayout,
    /// An element with this many bids or more may be left unsolved.
    max_bid_count: u64,
    base_multiples: Arc<BaseMultiples>,
    tables: [OnceLock<BabyTable>; TABLE_SIZES.len()],
    giant_step_count: AtomicU64,
}

impl Decoder {
    /// About 950 bids on an element of four steps, and 5,900 on one of three.
    pub const DEFAULT_CANDIDATE_LIMIT: u64 = 1 << 35;

    /// Returns a decoder that has no baby-step tables yet.
    pub fn new(layout: BidLayout) -> Self {
        Self::with_backend(layout, Backend::detect())
    }

    /// Like [`Self::new`], on `backend`.
    pub fn with_backend(layout: BidLayout, backend: Backend) -> Self {
        Self {
            layout,
            max_bid_count: 0,
            base_multiples: Arc::new(BaseMultiples::new(backend)),
            tables: Default::default(),
            giant_step_count: AtomicU64::new(0),
        }
        .with_candidate_limit(Self::DEFAULT_CANDIDATE_LIMIT)
    }

    /// Sets the number of digit vectors after which [`Self::decode_lane`] leaves an element unsolved.
    #[must_use]
    pub fn with_candidate_limit(mut self, limit: u64) -> Self {
        self.max_bid_count = (0..=u32::BITS).rfold(0, |count, bit| {
            let larger = (count | 1 << bit).min(self.layout.base());
            if self.layout.count_candidates(larger) <= limit.into() {
                larger
            } else {
                count
            }
        });
        self
    }

    /// The layout of the lanes that this decoder accepts.
    pub fn layout(&self) -> BidLayout {
        self.layout
    }

    /// Solves all but the hard ones of the decrypted elements `μ_j·G` of a total of `bid_count` bids.
    pub fn decode_lane(
        &self,
        elements: &Points<'_>,
        bid_count: u32,
    ) -> Result<LanePlaintext, DecodeError> {
        let (expected, carrier_count) = (self.layout.element_count(), self.layout.carrier_count());
        if elements.len() != expected {
            return Err(DecodeError::ElementCount {
                expected,
                actual: elements.len(),
            });
        }
        if bid_count > carrier_count {
            return Err(DecodeError::TooManyBids {
                bid_count,
                carrier_count,
            });
        }

        let search = LaneSearch::new(self.layout, &self.base_multiples, elements);
        self.run_search(search, elements, bid_count)
    }

    /// Returns the solutions of those unsolved elements of `lane` that [`Self::decode_lane`] would solve. A
    /// reported lane can have such elements. `lane_index` is its index in a [`CollisionSearch`].
    pub fn solve_easy_elements(&self, lane_index: usize, lane: &LanePlaintext) -> Vec<Solution> {
        let Some(elements) = lane.get_hard_elements() else {
            return Vec::new();
        };
        let mut search = LaneSearch::new(self.layout, &self.base_multiples, &elements);
        (search.plaintexts.iter_mut().zip(&*lane.plaintexts))
            .for_each(|(plaintext, known)| *plaintext = plaintext.or(*known));
        let decoded = self.run_search(search, &elements, lane.bid_count);
        let plaintexts = decoded.map(|lane| lane.plaintexts).unwrap_or_default();
        let indices = (lane_index * self.layout.element_count()) as u32..;
        let create_solution = |(element, plaintext): (_, Option<_>)| {
            plaintext.map(|plaintext| Solution { element, plaintext })
        };
        indices
            .zip(plaintexts.iter().copied())
            .filter_map(create_solution)
            .collect()
    }

    fn run_search(
        &self,
        mut search: LaneSearch,
        elements: &Points<'_>,
        bid_count: u32,
    ) -> Result<LanePlaintext, DecodeError> {
        let expected = self.layout.element_count();
        let mut table = self.get_table();
        let mut shell = 0;
        loop {
            let unsolved_count = (expected - search.plaintexts.iter().flatten().count()) as u64;
            let min_bid_count = count_solved_bids(self.layout, &search.plaintexts)
                + unsolved_count * shell * table.side();
            if min_bid_count > bid_count.into() {
                return Err(DecodeError::NoSolution(bid_count));
            }
            if unsolved_count == 0 || shell * table.side() >= self.max_bid_count {
                let kept_count = if unsolved_count == 0 { 0 } else { expected };
                return Ok(LanePlaintext {
                    layout: self.layout,
                    bid_count,
                    plaintexts: search.plaintexts.into(),
                    elements: elements.select(0..kept_count),
                });
            }

            let newest_table = self.get_table();
            if newest_table.side() > table.side() {
                (table, shell) = (newest_table, 0);
            }
            let step_count = search.search_shell(table, shell);
            // Shell 0 costs the same with any table, so it is no reason to build a larger one.
            if shell > 0 {
                self.giant_step_count
                    .fetch_add(step_count, Ordering::Relaxed);
            }
            shell += 1;
        }
    }

    /// Builds the table that a round of `bid_count` bids is expected to need, so that the first lanes
    /// do not wait for it. That is the largest one from 262,144 bids on.
    pub fn prepare_table(&self, bid_count: u64) {
        let fits = |size: &u64| *size <= bid_count.saturating_mul(8);
        // A higher count would bring the next table forward, into the decoding.
        let step_count = TABLE_SIZES.into_iter().rfind(fits).unwrap_or(0);
        (self.giant_step_count).fetch_max(step_count, Ordering::Relaxed);
        self.get_table();
    }

    /// Returns the largest table that the giant steps so far justify.
    fn get_table(&self) -> &BabyTable {
        let step_count = self.giant_step_count.load(Ordering::Relaxed);
        let index = TABLE_SIZES
            .iter()
            .rposition(|&size| size <= step_count)
            .unwrap_or(0);
        self.tables[index]
            .get_or_init(|| BabyTable::build(self.layout, &self.base_multiples, TABLE_SIZES[index]))
    }
}

impl fmt::Debug for Decoder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Decoder")
            .field("layout", &self.layout)
            .finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prepared_table_does_not_bring_the_next_one_forward() {
        let decoder = Decoder::new(BidLayout::new(256, 4, 40_000).unwrap());
        decoder.prepare_table(4_000);
        let are_built = decoder.tables.each_ref().map(|table| table.get().is_some());
        assert_eq!(are_built, [false, true, false, false, false]);
        assert_eq!(decoder.giant_step_count.into_inner(), TABLE_SIZES[1]);
    }
}
