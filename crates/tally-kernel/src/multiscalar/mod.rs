//! Multiscalar multiplication by the bucket method, with one window in each lane.
//!
//! A pass covers as many adjacent windows of `width` bits as a vector has lanes.
//! [`Schedule`] sorts the terms by their signed digit in each window, and [`sum_windows`] adds the
//! points in that order. The final Horner evaluation instead gives one sum to each lane.

mod buckets;
mod schedule;

use std::borrow::Cow;
use std::cell::RefCell;

use self::buckets::sum_windows;
use self::schedule::{MAX_TERM_COUNT, MAX_WIDTH, Pass, Schedule};
use crate::PublicScalar;
use crate::cpu::{Cpu, LANES};
use crate::curve::Extended;
use crate::rows::{
    AddendRow, AffineRow, EXTENDED_IDENTITY, ExtendedRow, Rows, append_addends, list_blocks,
    load_extended, store_extended,
};

/// The cost of one bucket, in tenths of the cost of adding a point.
const BUCKET_COST_TENTHS: usize = 20;

type AffineTerms<'a> = (&'a [AffineRow], &'a [PublicScalar]);

thread_local! {
    /// At most 2.2 MB, which is kept to avoid the page faults of new buffers.
    static BUFFERS: RefCell<(Vec<AddendRow>, Schedule)> = RefCell::new((Vec::new(), Schedule::new()));
}

/// The passes that cover the scalars, least significant first.
struct Plan {
    passes: Vec<Pass>,
    /// The top bit of every window. A window of `scalar + bias`, minus that bit, is a signed digit,
    /// so digits can be read independently, with no carry between windows.
    bias: [u64; 4],
}

impl Plan {
    /// Chooses the cheapest passes for `term_count` scalars of at most `bit_length` bits.
    fn new<C: Cpu>(term_count: usize, bit_length: u32) -> Self {
        // With widths of at least 2 the bias is below 2/3 of the range that the passes cover, so two
        // spare bits keep `scalar + bias` in that range.
        let total_width = (bit_length as usize + 2).div_ceil(C::LANE_COUNT).max(2);
        let list_widths = |pass_count: usize| {
            (0..pass_count).map(move |index| (total_width + index) / pass_count)
        };
        let estimate_cost = |&pass_count: &usize| -> usize {
            let (width, wider_count) = (total_width / pass_count, total_width % pass_count);
            10 * term_count * pass_count
                + (pass_count + wider_count) * (BUCKET_COST_TENTHS << (width - 1))
        };
        let pass_counts = total_width.div_ceil(MAX_WIDTH)..=total_width / 2;
        let mut plan = Self {
            passes: Vec::new(),
            bias: [0; 4],
        };
        let mut bit_offset = 0;
        for width in list_widths(pass_counts.min_by_key(estimate_cost).unwrap_or(1)) {
            plan.passes.push(Pass { bit_offset, width });
            for window in 1..=C::LANE_COUNT {
                let bit = bit_offset + window * width - 1;
                plan.bias[bit / 64] |= 1 << (bit % 64);
            }
            bit_offset += C::LANE_COUNT * width;
        }
        plan
    }
}

/// Returns one point for each element of `sums`.
pub(crate) fn sum_products<C: Cpu>(
    cpu: C,
    sums: &[Vec<(Rows<'_>, &[PublicScalar])>],
) -> Rows<'static> {
    let mut output = vec![EXTENDED_IDENTITY; sums.len()];
    for (sums, output) in sums
        .chunks(C::LANE_COUNT)
        .zip(output.chunks_mut(C::LANE_COUNT))
    {
        let chunk_lengths = sums.iter().map(|sum| choose_chunk_length(sum));
        let scalars = sums.iter().flatten().flat_map(|(_, scalars)| *scalars);
        let bit_length = PublicScalar::find_max_bit_length(scalars);
        let plan = Plan::new::<C>(chunk_lengths.max().unwrap_or(0), bit_length);
        // Row `(pass · sums.len() + sum) · LANE_COUNT + window` receives the sum of one window.
        let mut window_sums =
            vec![EXTENDED_IDENTITY; plan.passes.len() * sums.len() * C::LANE_COUNT];
        for (sum_index, sum) in sums.iter().enumerate() {
            let points: Vec<Cow<'_, _>> = sum.iter().map(|(rows, _)| rows.to_affine(cpu)).collect();
            let terms = points
                .iter()
                .zip(sum)
                .map(|(rows, (_, scalars))| (&**rows, *scalars));
            for (chunk_index, chunk) in split_terms(terms, choose_chunk_length(sum))
                .iter()
                .enumerate()
            {
                let outputs = window_sums
                    .chunks_mut(C::LANE_COUNT)
                    .skip(sum_index)
                    .step_by(sums.len());
                sum_chunk(cpu, chunk, &plan, chunk_index == 0, outputs);
            }
        }
        combine_windows(cpu, &plan.passes, &window_sums, output);
    }
    Rows::Extended(output.into())
}

/// Returns the length of the fewest equal chunks of `sum` that each fit in a [`Schedule`].
fn choose_chunk_length(sum: &[(Rows<'_>, &[PublicScalar])]) -> usize {
    let term_count = sum.iter().map(|(rows, _)| rows.len()).sum::<usize>().max(1);
    term_count.div_ceil(term_count.div_ceil(MAX_TERM_COUNT))
}

/// Splits `terms` into chunks of `chunk_length` points, and possibly a shorter last one.
fn split_terms<'a>(
    terms: impl Iterator<Item = AffineTerms<'a>>,
    chunk_length: usize,
) -> Vec<Vec<AffineTerms<'a>>> {
    let mut chunks = Vec::new();
    let mut free_length = 0;
    for (mut rows, mut scalars) in terms {
        while !rows.is_empty() {
            if free_length == 0 {
                chunks.push(Vec::new());
                free_length = chunk_length;
            }
            let (length, last) = (rows.len().min(free_length), chunks.len() - 1);
            chunks[last].push((&rows[..length], &scalars[..length]));
            (rows, scalars) = (&rows[length..], &scalars[length..]);
            free_length -= length;
        }
    }
    chunks
}

/// Adds the window sums of `terms` to one of `outputs` for each pass of `plan`.
fn sum_chunk<'a, C: Cpu>(
    cpu: C,
    terms: &[AffineTerms<'_>],
    plan: &Plan,
    is_first_chunk: bool,
    outputs: impl Iterator<Item = &'a mut [ExtendedRow]>,
) {
    BUFFERS.with_borrow_mut(|(table, schedule)| {
        table.clear();
        table.reserve_exact(terms.iter().map(|(rows, _)| rows.len()).sum());
        for (rows, _) in terms {
            append_addends(cpu, rows, table);
        }
        for (&pass, rows) in plan.passes.iter().zip(outputs) {
            schedule.sort_terms::<C>(terms.iter().map(|terms| terms.1), pass, plan.bias);
            let mut sums = sum_windows(cpu, table, schedule);
            cpu.run(
                #[inline(always)]
                || {
                    if !is_first_chunk {
                        sums = sums.add(&load_extended(cpu, rows, &LANES));
                    }
                    store_extended(sums, rows, &LANES);
                },
            );
        }
    });
}

/// Evaluates Σ 2^(window offset) · window sum by Horner's rule, with one sum in each lane.
fn combine_windows<C: Cpu>(
    cpu: C,
    passes: &[Pass],
    window_sums: &[ExtendedRow],
    output: &mut [ExtendedRow],
) {
    cpu.run(
        #[inline(always)]
        || {
            for sum_indices in list_blocks::<C>(output.len()) {
                let mut total = Extended::identity(cpu);
                let pass_sums = window_sums.chunks(output.len() * C::LANE_COUNT);
                for (pass, rows) in passes.iter().zip(pass_sums).rev() {
                    for window in (0..C::LANE_COUNT).rev() {
                        let indices =
                            sum_indices.map(|sum_index| sum_index * C::LANE_COUNT + window);
                        let window_sum = load_extended(cpu, rows, &indices);
                        total = total.double_repeatedly(pass.width as u32).add(&window_sum);
                    }
                }
                store_extended(total, output, &sum_indices);
            }
        },
    );
}
