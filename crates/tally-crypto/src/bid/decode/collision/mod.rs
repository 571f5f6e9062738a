//! The search for hard elements, which any number of parties can share (section 7.3).
//!
//! This is the method of Gaudry and Schost. *Tame* walks start at known multiples of `G`, and *wild*
//! walks at a hard element plus a known multiple. Each step depends only on the current point, so
//! two walks that meet end at the same distinguished point. A tame and a wild [`Trail`] with the
//! same end solve the element. `L` elements with `V` candidates each take a few times `√(L·V)` steps.
//!
//! Parties share the search by exchanging trails. Every start is random, so no work is assigned, and
//! a silent party only fails to help. Nothing received is trusted: a plaintext counts only once its
//! multiple of `G` equals the element.

mod level;
mod walks;

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::lane::count_solved_bids;
use super::multiples::BaseMultiples;
use super::{DecodeError, Decoder, LanePlaintext};
use crate::bid::BidLayout;
use level::Level;
pub use walks::Walks;

/// The trails that are stored from one peer. The worst round of a default layout needs about 100,000 from each of 14.
const MAX_PEER_TRAIL_COUNT: usize = 1 << 18;
/// The same for four steps an element and a larger roster, whose worst round needs about five times as many.
const MAX_WIDE_PEER_TRAIL_COUNT: usize = 1 << 20;
/// The own trails after which the store starts again. Only a corrupt total needs this many.
const MAX_OWN_TRAIL_COUNT: usize = 1 << 22;
/// A level is left once an element within it is expected to have had this many collisions.
const COLLISIONS_PER_LEVEL: u128 = 2;

/// A trail without its fingerprint, in the linked list of those that have it.
struct StoredTrail {
    element: Option<u32>,
    offset: u128,
    peer: Option<u8>,
    previous_index: Option<u32>,
}

/// The end of a walk: `offset·G`, plus the element if there is one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Trail {
    /// The index of a wild walk's element among the elements of all lanes.
    pub element: Option<u32>,
    /// The fingerprint of the distinguished point.
    pub fingerprint: u64,
    /// Modulo 2^128.
    pub offset: u128,
}

/// The claim that an element is `plaintext·G`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Solution {
    /// The index among the elements of all lanes.
    pub element: u32,
    /// The packed counts.
    pub plaintext: u128,
}

/// One party's state of the search. The slow work is in [`Walks::run_steps`], on any thread.
pub struct CollisionSearch {
    element_count: usize,
    max_peer_trail_count: usize,
    base_multiples: Arc<BaseMultiples>,
    lanes: Vec<LanePlaintext>,
    /// The hard elements that are unsolved, in ascending order.
    targets: Vec<u32>,
    /// In ascending order. The bid count of an element is unknown, so small ones are tried first.
    levels: Vec<Arc<Level>>,
    /// The first level that has not had its steps.
    level_index: usize,
    /// Estimates of all parties' steps on that level: the tame ones, and the wild ones per target.
    step_counts: [u64; 2],
    /// Each peer's first tame and first wild trail of each fingerprint. So no peer can displace
    /// another's trail, and a trail has at most one partner from each peer.
    trails: Vec<StoredTrail>,
    /// The index of the last of `trails` with each fingerprint.
    last_indices: HashMap<u64, u32>,
    trail_counts: BTreeMap<Option<u8>, usize>,
}

impl CollisionSearch {
    /// Starts a search of `lanes`, which are outputs of `decoder`, in the same order for all parties.
    pub fn new(decoder: &Decoder, lanes: Vec<LanePlaintext>) -> Self {
        let plaintexts = (0..).zip(lanes.iter().flat_map(|lane| &*lane.plaintexts));
        let targets =
            plaintexts.filter_map(|(element, plaintext)| plaintext.is_none().then_some(element));
        let halve =
            |size: &u64| Some(size / 2).filter(|&half| half > 3 * decoder.max_bid_count.max(2) / 2);
        let sizes = std::iter::successors(Some(decoder.layout.carrier_count().into()), halve);
        let mut levels: Vec<_> = sizes
            .map(|size| Arc::new(Level::new(decoder, size)))
            .collect();
        levels.reverse();
        let default_steps = BidLayout::choose_steps_per_element(decoder.layout.carrier_count());
        Self {
            element_count: decoder.layout.element_count(),
            max_peer_trail_count: match decoder.layout.steps_per_element() > default_steps {
                true => MAX_WIDE_PEER_TRAIL_COUNT,
                false => MAX_PEER_TRAIL_COUNT,
            },
            base_multiples: decoder.base_multiples.clone(),
            targets: targets.collect(),
            lanes,
            levels,
            level_index: 0,
            step_counts: [0; 2],
            trails: Vec::new(),
            last_indices: HashMap::new(),
            trail_counts: BTreeMap::new(),
        }
    }

    /// Returns the number of unsolved elements. One that is no sum of valid bids is never solved.
    pub fn count_unsolved(&self) -> usize {
        self.targets.len()
    }

    /// The lanes, with the elements that are solved so far.
    pub fn lanes(&self) -> &[LanePlaintext] {
        &self.lanes
    }

    /// Returns a copy of each lane that has an unsolved element, with its index.
    pub fn list_unsolved_lanes(&self) -> Vec<(usize, LanePlaintext)> {
        let mut indices =
            Vec::from_iter(self.targets.iter().map(|&each| self.locate_element(each).0));
        indices.dedup();
        Vec::from_iter(
            indices
                .into_iter()
                .map(|index| (index, self.lanes[index].clone())),
        )
    }

    /// Returns [`LanePlaintext::get_histogram`] of every lane.
    pub fn get_histograms(&self) -> Result<Vec<Vec<u32>>, DecodeError> {
        self.lanes
            .iter()
            .map(LanePlaintext::get_histogram)
            .collect()
    }

    /// Directs `walks` at the unsolved elements, for their next [`Walks::run_steps`].
    pub fn direct_walks(&self, walks: &mut Walks) {
        let mut points = self.base_multiples.get_backend().create_identities(1);
        let mut max_bid_count = 0;
        for &element in &self.targets {
            let (lane, index) = self.locate_element(element);
            let lane = &self.lanes[lane];
            points.append(&lane.elements.slice(index..index + 1));
            if u64::from(lane.bid_count) > max_bid_count {
                let solved_count = count_solved_bids(lane.layout, &lane.plaintexts);
                max_bid_count =
                    max_bid_count.max(u64::from(lane.bid_count).saturating_sub(solved_count));
            }
        }
        let sufficient_index = self
            .levels
            .partition_point(|level| level.max_bid_count < max_bid_count);
        walks.set_targets(
            &self.levels[self.level_index.min(sufficient_index)],
            &self.targets,
            points,
        );
    }

    /// Takes the trails that `walks` have finished, and returns them for sending to every peer.
    pub fn collect_trails(&mut self, walks: &mut Walks) -> Vec<Trail> {
        let (trails, [tame_count, wild_count]) = walks.take_trails();
        let target_count = self.targets.len().max(1) as u64;
        if self.trail_counts.get(&None) >= Some(&MAX_OWN_TRAIL_COUNT) {
            self.trails.clear();
            self.last_indices.clear();
            self.trail_counts.clear();
        }
        self.store_trails(None, &trails);
        let level = &self.levels[self.level_index];
        if walks.is_on_level(level) && self.level_index + 1 < self.levels.len() {
            // Peers' trails may be invented, so each peer is assumed to work as fast as this party.
            let party_count = self.trail_counts.len() as u64;
            self.step_counts[0] += party_count * tame_count;
            self.step_counts[1] += (party_count * wild_count).div_ceil(target_count);
            let pair_count: u128 = self.step_counts.map(u128::from).iter().product();
            if pair_count >= COLLISIONS_PER_LEVEL * level.count_tame_starts() {
                (self.level_index, self.step_counts) = (self.level_index + 1, [0; 2]);
            }
        }
        trails
    }

    /// Takes the trails of `peer`. Returns the known solutions of the elements that it still seeks.
    pub fn add_trails(&mut self, peer: u8, trails: &[Trail]) -> Vec<Solution> {
        let free_count =
            self.max_peer_trail_count - self.trail_counts.get(&Some(peer)).unwrap_or(&0);
        self.store_trails(Some(peer), &trails[..trails.len().min(free_count)]);
        let find_solution = |trail: &Trail| {
            let element = trail.element?;
            let (lane, index) = self.locate_element(element);
            Some(Solution {
                element,
                plaintext: self.lanes.get(lane)?.plaintexts[index]?,
            })
        };
        let mut solutions: Vec<_> = trails.iter().filter_map(find_solution).collect();
        solutions.sort_unstable();
        solutions.dedup();
        solutions
    }

    /// Takes those of `solutions` that are right, and returns whether it found no false one.
    pub fn add_solutions(&mut self, mut solutions: Vec<Solution>) -> bool {
        let mut are_right = true;
        solutions.retain(|solution| self.targets.binary_search(&solution.element).is_ok());
        let products = self
            .base_multiples
            .multiply_base(solutions.iter().map(|solution| solution.plaintext));
        for (row, solution) in solutions.into_iter().enumerate() {
            let (lane, index) = self.locate_element(solution.element);
            let lane = &mut self.lanes[lane];
            if products.slice(row..row + 1) == lane.elements.slice(index..index + 1) {
                Arc::make_mut(&mut lane.plaintexts)[index] = Some(solution.plaintext);
                self.targets.retain(|&element| element != solution.element);
            } else {
                are_right = false;
            }
        }
        if self.targets.is_empty() {
            self.trails.clear();
        }
        are_right
    }

    fn store_trails(&mut self, peer: Option<u8>, trails: &[Trail]) {
        if self.targets.is_empty() {
            return;
        }
        *self.trail_counts.entry(peer).or_default() += trails.len();
        let mut candidates = Vec::new();
        for &Trail {
            element,
            fingerprint,
            offset,
        } in trails
        {
            if element.is_some_and(|element| self.targets.binary_search(&element).is_err()) {
                continue;
            }
            let last_index = self.last_indices.entry(fingerprint);
            let previous_index = match &last_index {
                Entry::Occupied(entry) => Some(*entry.get()),
                Entry::Vacant(_) => None,
            };
            let get_trail = |index: Option<u32>| Some(&self.trails[index? as usize]);
            let others = std::iter::successors(get_trail(previous_index), |other| {
                get_trail(other.previous_index)
            });
            let is_repeat = |other: &StoredTrail| {
                other.peer == peer && other.element.is_some() == element.is_some()
            };
            if others.clone().any(is_repeat) {
                continue;
            }
            candidates.extend(others.filter_map(|other| {
                let (element, plaintext) = match (element, other.element) {
                    (Some(element), None) => (element, other.offset.wrapping_sub(offset)),
                    (None, Some(element)) => (element, offset.wrapping_sub(other.offset)),
                    _ => return None,
                };
                Some(Solution { element, plaintext })
            }));
            last_index.insert_entry(self.trails.len() as u32);
            self.trails.push(StoredTrail {
                element,
                offset,
                peer,
                previous_index,
            });
        }
        self.add_solutions(candidates);
    }

    /// Returns the index of the lane of `element`, and its index in that lane.
    fn locate_element(&self, element: u32) -> (usize, usize) {
        (
            element as usize / self.element_count,
            element as usize % self.element_count,
        )
    }
}
