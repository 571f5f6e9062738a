//! The sums of the windows of one pass, without storing any bucket.
//!
//! The sum of a window is Σ magnitude · bucket, which equals the sum over all magnitudes `m` of the
//! buckets from `m` upwards. Each lane therefore keeps one running sum of its points in the order of
//! a [`Schedule`], and adds it to its total whenever a bucket ends. Buckets end at different steps
//! in different lanes, so the running sums wait in a queue until all lanes can add one.

use super::schedule::{LOOKAHEAD, Schedule};
use crate::cpu::{Cpu, MAX_LANE_COUNT, Mask, Vector};
use crate::curve::Extended;
use crate::rows::{AddendRow, load_addend};

/// The number of buckets by which one lane can be ahead of another at no extra cost.
const QUEUE_CAPACITY: usize = 8;

/// A sum in each lane, whose addends arrive one lane at a time.
struct QueuedSum<C: Cpu> {
    total: Extended<C>,
    /// A ring buffer. The `lengths[lane]` entries from `head` hold the waiting addends of `lane`.
    queue: [Extended<C>; QUEUE_CAPACITY],
    head: usize,
    lengths: [usize; MAX_LANE_COUNT],
}

impl<C: Cpu> QueuedSum<C> {
    #[inline(always)]
    fn push_lane(&mut self, points: &Extended<C>, lane: usize) {
        if self.lengths[lane] == QUEUE_CAPACITY {
            self.add_head();
        }
        let entry = &mut self.queue[(self.head + self.lengths[lane]) % QUEUE_CAPACITY];
        *entry = entry.replace_lanes(1 << lane, points);
        self.lengths[lane] += 1;
    }

    /// Adds the oldest addend of every lane that has one. Being cold keeps the spills around
    /// this call out of the caller's loop.
    #[cold]
    #[inline(never)]
    fn add_head(&mut self) {
        let mut occupied_mask: Mask = 0;
        for (lane, length) in self.lengths[..C::LANE_COUNT].iter_mut().enumerate() {
            occupied_mask |= Mask::from(*length > 0) << lane;
            *length = length.saturating_sub(1);
        }
        let sum = self.total.add(&self.queue[self.head]);
        sum.x.0[0].get_cpu().run(
            #[inline(always)]
            || self.total = self.total.replace_lanes(occupied_mask, &sum),
        );
        self.head = (self.head + 1) % QUEUE_CAPACITY;
    }
}

/// Returns Σ digit · point for the window of each lane. `table` has the terms of `schedule`.
pub(super) fn sum_windows<C: Cpu>(
    cpu: C,
    table: &[AddendRow],
    schedule: &mut Schedule,
) -> Extended<C> {
    cpu.run(
        #[inline(always)]
        || {
            let mut running_sum = Extended::identity(cpu);
            let mut sum = QueuedSum {
                total: running_sum,
                queue: [running_sum; _],
                head: 0,
                lengths: [0; _],
            };
            let mut negation_mask = 0;
            for step in 0..schedule.transitions.len() - 1 {
                for &index in &schedule.get_indices::<C>(step + LOOKAHEAD)[..C::LANE_COUNT] {
                    let address = table.as_ptr().wrapping_add(index).cast::<u8>();
                    cpu.prefetch(address);
                    cpu.prefetch(address.wrapping_add(64));
                }
                negation_mask ^= schedule.transitions[step].sign_mask;
                let addend = load_addend(cpu, table, &schedule.get_indices::<C>(step));
                running_sum = running_sum.add_affine(addend, negation_mask).to_extended();

                let mut boundary_mask = schedule.transitions[step + 1].boundary_mask;
                while boundary_mask != 0 {
                    let lane = boundary_mask.trailing_zeros() as usize;
                    while schedule.pop_bucket(lane, step + 1) {
                        sum.push_lane(&running_sum, lane);
                    }
                    boundary_mask &= boundary_mask - 1;
                }
            }
            while sum.lengths != [0; MAX_LANE_COUNT] {
                sum.add_head();
            }
            sum.total
        },
    )
}
