//! The order in which each lane of a multiscalar multiplication visits the points.
//!
//! A pass covers adjacent windows of the scalars, one in each lane. Every lane visits all the
//! points, sorted by the magnitude of its signed digit, largest first. So all lanes take the same
//! number of steps. That number and the order depend on the scalars, which must be public.

use crate::PublicScalar;
use crate::cpu::{Cpu, Indices, MAX_LANE_COUNT, Mask};

/// The most terms in one schedule, so that indices and counts fit in 16 bits.
pub(super) const MAX_TERM_COUNT: usize = 1 << 14;
/// The widest window, in bits.
pub(super) const MAX_WIDTH: usize = 12;
/// The number of steps past the last one for which [`Schedule::get_indices`] may be called.
pub(super) const LOOKAHEAD: usize = 4;

const MAX_WINDOW_COUNT: usize = 1 << MAX_WIDTH;
/// The padding of one cache line keeps the lanes in different cache sets.
const LANE_LENGTH: usize = MAX_TERM_COUNT + 32;

/// One window of `width` bits for each lane, starting at bit `bit_offset` of each scalar.
#[derive(Clone, Copy)]
pub(super) struct Pass {
    pub(super) bit_offset: usize,
    pub(super) width: usize,
}

/// What changes before one step.
#[derive(Clone, Copy, Default)]
pub(super) struct Transition {
    /// The lanes in which the sign of the digit changes. It starts positive.
    pub(super) sign_mask: Mask,
    /// The lanes in which at least one bucket has just ended.
    pub(super) boundary_mask: Mask,
}

/// The sorted terms of one pass. Its buffers are reused by the next pass.
pub(super) struct Schedule {
    lanes: Box<[Lane; MAX_LANE_COUNT]>,
    /// One for each step, and one after the last step.
    pub(super) transitions: Vec<Transition>,
}

#[derive(Clone)]
struct Lane {
    /// The window of each term, which is its digit plus `2^(width − 1)`.
    windows: [u16; LANE_LENGTH],
    /// The term of each step.
    indices: [u16; LANE_LENGTH],
    /// For each window value, first the number of its terms, then the step of its next term.
    cursors: [u16; MAX_WINDOW_COUNT],
    /// The step after each bucket. Magnitude 1 comes first, so the last entry is the next to end.
    bucket_ends: Vec<u16>,
}

impl Schedule {
    pub(super) fn new() -> Self {
        let lane = Lane {
            windows: [0; _],
            indices: [0; _],
            cursors: [0; _],
            bucket_ends: Vec::new(),
        };
        let Ok(lanes) = vec![lane; MAX_LANE_COUNT].try_into() else {
            unreachable!("the vector has MAX_LANE_COUNT elements")
        };
        Self {
            lanes,
            transitions: Vec::new(),
        }
    }

    /// Sorts at most [`MAX_TERM_COUNT`] terms by their digits in `pass`, with a counting sort.
    pub(super) fn sort_terms<'a, C: Cpu>(
        &mut self,
        scalars: impl Iterator<Item = &'a [PublicScalar]>,
        pass: Pass,
        bias: [u64; 4],
    ) {
        for lane in self.lanes[..C::LANE_COUNT].iter_mut() {
            lane.cursors[..1 << pass.width].fill(0);
        }
        let mut term_count = 0;
        for scalars in scalars {
            self.count_windows::<C>(scalars, term_count, pass, bias);
            term_count += scalars.len();
        }
        self.transitions.clear();
        self.transitions
            .resize(term_count + 1, Transition::default());
        let mut step_count = 0;
        for (index, lane) in self.lanes[..C::LANE_COUNT].iter_mut().enumerate() {
            lane.assign_steps(pass.width, 1 << index, &mut self.transitions);
            lane.distribute_terms(term_count);
            // Terms whose digit is zero come last, and need no step.
            step_count = step_count.max(lane.bucket_ends.first().map_or(0, |&end| end.into()));
        }
        self.transitions.truncate(step_count + 1);
    }

    fn count_windows<C: Cpu>(
        &mut self,
        scalars: &[PublicScalar],
        start: usize,
        pass: Pass,
        bias: [u64; 4],
    ) {
        assert!(start < MAX_TERM_COUNT && scalars.len() <= MAX_TERM_COUNT - start);
        let mask = ((1 << pass.width) - 1) & (MAX_WINDOW_COUNT - 1);
        for (index, scalar) in (start..MAX_TERM_COUNT).zip(scalars) {
            let [word_0, word_1, word_2, word_3] = scalar.add_unreduced(bias);
            let words = [word_0, word_1, word_2, word_3, 0];
            for (half, lanes) in self.lanes[..C::LANE_COUNT]
                .chunks_exact_mut(C::LANE_COUNT.min(4))
                .enumerate()
            {
                let offset = (pass.bit_offset + 4 * half * pass.width) % 256;
                let pair =
                    u128::from(words[offset / 64]) | u128::from(words[offset / 64 + 1]) << 64;
                let mut bits = (pair >> (offset % 64)) as u64;
                for lane in lanes {
                    let window = bits as usize & mask;
                    lane.windows[index] = window as u16;
                    lane.cursors[window] = lane.cursors[window].wrapping_add(1);
                    bits = bits.wrapping_shr(pass.width as u32);
                }
            }
        }
    }

    /// Returns the term that each lane adds at `step`. Past the last step, it is arbitrary.
    #[inline(always)]
    pub(super) fn get_indices<C: Cpu>(&self, step: usize) -> Indices {
        std::array::from_fn(|lane| self.lanes[lane % C::LANE_COUNT].indices[step].into())
    }

    /// Removes the next bucket of `lane` if it ends at `step`, and returns whether it did.
    #[inline(always)]
    pub(super) fn pop_bucket(&mut self, lane: usize, step: usize) -> bool {
        let ends = &mut self.lanes[lane].bucket_ends;
        ends.pop_if(|end| usize::from(*end) == step).is_some()
    }
}

impl Lane {
    /// Replaces the count of each window value by its first step, and records the transitions.
    fn assign_steps(&mut self, width: usize, lane_mask: Mask, transitions: &mut [Transition]) {
        let zero_window = 1 << (width - 1);
        let mut step = 0;
        self.bucket_ends.clear();
        for magnitude in (1..=zero_window).rev() {
            if magnitude < zero_window {
                step += std::mem::replace(&mut self.cursors[zero_window + magnitude], step);
            }
            transitions[usize::from(step)].sign_mask ^= lane_mask;
            step += std::mem::replace(&mut self.cursors[zero_window - magnitude], step);
            transitions[usize::from(step)].sign_mask ^= lane_mask;
            // Before the first term, the running sum is the identity and contributes nothing.
            if step > 0 {
                transitions[usize::from(step)].boundary_mask |= lane_mask;
                self.bucket_ends.push(step);
            }
        }
        self.cursors[zero_window] = step;
        self.bucket_ends.reverse();
    }

    fn distribute_terms(&mut self, term_count: usize) {
        for (index, &window) in self.windows[..term_count].iter().enumerate() {
            let cursor = &mut self.cursors[usize::from(window) % MAX_WINDOW_COUNT];
            self.indices[usize::from(*cursor) % MAX_TERM_COUNT] = index as u16;
            *cursor = cursor.wrapping_add(1);
        }
    }
}
