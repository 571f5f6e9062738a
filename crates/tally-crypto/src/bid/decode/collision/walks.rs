//! The walks of one worker thread.

use std::sync::Arc;

use rand_core::Rng;
use tally_kernel::{Backend, PointBatch};

use super::Trail;
use super::level::{JUMP_COUNT, Level};

/// The most steps of each walk in one call of [`Walks::run_steps`].
const MAX_STEP_COUNT: u64 = 2048;
/// The most steps between two replacements of the walks that have ended.
const MAX_SEGMENT_LENGTH: u64 = 64;
/// A walk of this many mean trail lengths is taken to be in a long cycle.
const MAX_LENGTH_FACTOR: u64 = 12;

/// Walks that advance together, and continue from one call to the next.
pub struct Walks {
    level: Option<Arc<Level>>,
    targets: Vec<u32>,
    /// The identity, then the point of each of `targets`.
    origins: PointBatch,
    /// `None` for a walk that has ended.
    walks: Vec<Option<Walk>>,
    /// The current point of each of `walks`.
    points: PointBatch,
    trails: Vec<Trail>,
    /// The total lengths of the tame and of the wild `trails`.
    step_counts: [u64; 2],
}

#[derive(Clone, Copy)]
struct Walk {
    /// Its fingerprint is that at the start of the segment, which reveals a short cycle.
    trail: Trail,
    length: u64,
}

impl Walks {
    /// Enough walks to make the inversion that they share in each step cheap.
    pub const DEFAULT_COUNT: usize = 1024;

    /// Returns `count` walks that await [`direct_walks`](super::CollisionSearch::direct_walks).
    pub fn new(count: usize) -> Self {
        Self {
            level: None,
            targets: Vec::new(),
            origins: Backend::PORTABLE.create_identities(1),
            walks: vec![None; count],
            points: Backend::PORTABLE.create_identities(count),
            trails: Vec::new(),
            step_counts: [0; 2],
        }
    }

    pub(super) fn is_on_level(&self, level: &Arc<Level>) -> bool {
        self.level
            .as_ref()
            .is_some_and(|own| Arc::ptr_eq(own, level))
    }

    /// Ends the walks that are on another level, or whose element is not among `targets`.
    pub(super) fn set_targets(&mut self, level: &Arc<Level>, targets: &[u32], origins: PointBatch) {
        let is_same_level = self.is_on_level(level);
        let is_solved = |element| targets.binary_search(&element).is_err();
        for walk in &mut self.walks {
            walk.take_if(|walk| !is_same_level || walk.trail.element.is_some_and(is_solved));
        }
        (self.level, self.targets, self.origins) = (Some(level.clone()), targets.to_vec(), origins);
    }

    pub(super) fn take_trails(&mut self) -> (Vec<Trail>, [u64; 2]) {
        (
            std::mem::take(&mut self.trails),
            std::mem::take(&mut self.step_counts),
        )
    }

    /// Advances every walk by a bounded number of steps, and finishes at most about four trails for
    /// each. Different parties and threads must have different states of `rng`.
    pub fn run_steps(&mut self, rng: &mut dyn Rng) {
        let Some(level) = self.level.clone().filter(|_| !self.targets.is_empty()) else {
            return;
        };
        let segment_length = (level.mean_trail_length / 8).clamp(1, MAX_SEGMENT_LENGTH);
        for _ in 0..MAX_STEP_COUNT.min(4 * level.mean_trail_length) / segment_length {
            self.replace_ended_walks(&level, rng);
            self.walk_segment(&level, segment_length);
        }
    }

    fn replace_ended_walks(&mut self, level: &Level, rng: &mut dyn Rng) {
        let bias = level.get_start_bias();
        let (mut biased_offsets, mut origin_indices) = (Vec::new(), Vec::new());
        let ended_count = self.walks.iter().filter(|walk| walk.is_none()).count();
        // Indices into the new starts, followed by the current points.
        let mut point_indices: Vec<_> = (ended_count..).take(self.walks.len()).collect();
        for (walk, point_index) in self.walks.iter_mut().zip(&mut point_indices) {
            walk.get_or_insert_with(|| {
                // Half of the walks are tame.
                let target_index = rng.next_u32() as usize % (2 * self.targets.len());
                let element = self.targets.get(target_index).copied();
                let offset = level.sample_start(element.is_some(), rng);
                *point_index = biased_offsets.len();
                biased_offsets.push(offset);
                origin_indices.push(element.map_or(0, |_| 1 + target_index));
                Walk {
                    trail: Trail {
                        element,
                        fingerprint: 0,
                        offset: offset.wrapping_sub(bias),
                    },
                    length: 0,
                }
            });
        }
        let mut points = level.multiply_offsets(&biased_offsets, bias);
        points.add_each(&self.origins.select(origin_indices));
        points.append(&self.points);
        self.points = points.select(point_indices);
    }

    fn walk_segment(&mut self, level: &Level, step_count: u64) {
        let jumps = level.get_jumps();
        let max_distinguished = u64::MAX / level.mean_trail_length;
        let max_length = MAX_LENGTH_FACTOR * level.mean_trail_length;
        let mut is_first_step = true;
        self.points
            .advance_walks(&jumps.points, step_count, &mut |fingerprints| {
                for (slot, &fingerprint) in self.walks.iter_mut().zip(fingerprints) {
                    let Some(Walk { trail, length }) = slot else {
                        continue;
                    };
                    *length += 1;
                    if fingerprint <= max_distinguished {
                        self.step_counts[usize::from(trail.element.is_some())] += *length;
                        self.trails.push(Trail {
                            fingerprint,
                            ..*trail
                        });
                        *slot = None;
                        continue;
                    }
                    trail.offset = trail
                        .offset
                        .wrapping_add(jumps.offsets[fingerprint as usize % JUMP_COUNT]);
                    if is_first_step {
                        trail.fingerprint = fingerprint;
                    } else if fingerprint == trail.fingerprint || *length > max_length {
                        *slot = None;
                    }
                }
                is_first_step = false;
            });
    }
}
