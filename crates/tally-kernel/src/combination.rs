//! Linear combinations in which every output has the same scalars, as in Lagrange interpolation.
//!
//! Each lane computes one output. The scalars are compiled once, into an addition chain or into the
//! schedule of Straus's method, and all lanes follow that program, so no operand is transposed.

use crate::PublicScalar;
use crate::chain::{AdditionChain, Multiple};
use crate::cpu::{Cpu, Mask};
use crate::curve::{Addend, Extended};
use crate::field::Field;
use crate::rows::{EXTENDED_IDENTITY, Rows, list_blocks, store_extended};

/// The number of vectors that follow a chain together. Most steps depend on the previous one.
const INTERLEAVE: usize = 2;

/// The addition of ±2^`bit` · `table[table_index]`.
struct Step {
    bit: u32,
    table_index: usize,
    is_negative: bool,
}

/// Appends the sliding-window signed digits of `scalar`, for a table of its column's odd multiples
/// that starts at `table_start`. Returns the number of table entries that the digits use.
fn recode_scalar(scalar: PublicScalar, table_start: usize, steps: &mut Vec<Step>) -> usize {
    let (magnitude, is_negative) = scalar.split_sign();
    let bit_length = magnitude.get_bit_length();
    // A table costs 2^(width − 2) additions, and one digit in `width + 1` is not zero.
    let width = match bit_length {
        0..=20 => 2,
        21..=48 => 3,
        49..=140 => 4,
        _ => 5,
    };
    let bytes = magnitude.to_bytes();
    let get_bit = |bit: u32| {
        bytes
            .get(bit as usize / 8)
            .map_or(0, |byte| i32::from(byte >> (bit % 8) & 1))
    };
    let (mut bit, mut carry, mut entry_count) = (0, 0, 0);
    while bit <= bit_length {
        if get_bit(bit) == carry {
            bit += 1;
            continue;
        }
        let window = carry
            + (0..width)
                .map(|offset| get_bit(bit + offset) << offset)
                .sum::<i32>();
        carry = window >> (width - 1);
        let digit = window - (carry << width);
        let entry = digit.unsigned_abs() as usize / 2;
        steps.push(Step {
            bit,
            table_index: table_start + entry,
            is_negative: is_negative != (digit < 0),
        });
        entry_count = entry_count.max(entry + 1);
        bit += width;
    }
    entry_count
}

/// Returns Σ scalar · `column[i]` for each `i` in `0..length`.
pub(crate) fn combine_columns<C: Cpu>(
    cpu: C,
    columns: &[(PublicScalar, Rows<'_>)],
    length: usize,
) -> Rows<'static> {
    let estimate_straus_cost =
        |bit_length: usize| bit_length + columns.len() * (4 + bit_length / 5);
    match AdditionChain::compile(columns.iter().map(|column| column.0)) {
        Some(chain) if chain.count_operations() < estimate_straus_cost(chain.bit_length) => {
            evaluate_chain(cpu, &chain, columns, length)
        }
        _ => evaluate_straus(cpu, columns, length),
    }
}

fn evaluate_chain<C: Cpu>(
    cpu: C,
    chain: &AdditionChain,
    columns: &[(PublicScalar, Rows<'_>)],
    length: usize,
) -> Rows<'static> {
    let mut output = vec![EXTENDED_IDENTITY; length];
    let blocks: Vec<_> = list_blocks::<C>(length).collect();
    let mut registers = Vec::with_capacity(INTERLEAVE * columns.len());
    cpu.run(
        #[inline(always)]
        || {
            for blocks in blocks.chunks(INTERLEAVE) {
                registers.clear();
                for indices in blocks {
                    for (_, column) in columns {
                        registers.push(column.load(cpu, indices));
                    }
                }
                for step in &chain.steps {
                    for registers in registers.chunks_exact_mut(columns.len()) {
                        registers[step.target] =
                            add_multiple(&registers[step.target], registers, step.term);
                    }
                }
                for (indices, registers) in blocks.iter().zip(registers.chunks_exact(columns.len()))
                {
                    let result = add_multiple(&Extended::identity(cpu), registers, chain.result);
                    store_extended(result, &mut output, indices);
                }
            }
        },
    );
    Rows::Extended(output.into())
}

#[inline(always)]
fn add_multiple<C: Cpu>(
    sum: &Extended<C>,
    registers: &[Extended<C>],
    term: Multiple,
) -> Extended<C> {
    let point = &registers[term.register];
    let mut multiple;
    let mut addend = point;
    for is_set in term.list_lower_bits() {
        multiple = addend.double_repeatedly(1);
        if is_set {
            multiple = multiple.add(point);
        }
        addend = &multiple;
    }
    let negation_mask = if term.is_negated { Mask::MAX } else { 0 };
    sum.add_projective(addend.to_addend(), addend.z.reduce(), negation_mask)
        .to_extended()
}

fn evaluate_straus<C: Cpu>(
    cpu: C,
    columns: &[(PublicScalar, Rows<'_>)],
    length: usize,
) -> Rows<'static> {
    let mut steps = Vec::new();
    let mut entry_counts = Vec::with_capacity(columns.len());
    let mut table_length = 0;
    for (scalar, _) in columns {
        let entry_count = recode_scalar(*scalar, table_length, &mut steps);
        entry_counts.push(entry_count);
        table_length += entry_count;
    }
    steps.sort_by_key(|step| std::cmp::Reverse(step.bit));

    let mut output = vec![EXTENDED_IDENTITY; length];
    let mut table: Vec<(Addend<C>, Field<C>)> = Vec::with_capacity(table_length);
    cpu.run(
        #[inline(always)]
        || {
            for indices in list_blocks::<C>(length) {
                table.clear();
                for ((_, column), &entry_count) in columns.iter().zip(&entry_counts) {
                    let mut multiple = column.load(cpu, &indices);
                    let doubled = multiple.double_repeatedly(u32::from(entry_count > 1));
                    for entry in 0..entry_count {
                        if entry > 0 {
                            multiple = multiple.add(&doubled);
                        }
                        table.push((multiple.to_addend(), multiple.z.reduce()));
                    }
                }
                let mut total = Extended::identity(cpu);
                let mut bit = steps.first().map_or(0, |step| step.bit);
                for step in &steps {
                    if step.bit < bit {
                        total = total.double_repeatedly(bit - step.bit);
                        bit = step.bit;
                    }
                    let (addend, z) = table[step.table_index];
                    let negation_mask = if step.is_negative { Mask::MAX } else { 0 };
                    total = total.add_projective(addend, z, negation_mask).to_extended();
                }
                store_extended(total.double_repeatedly(bit), &mut output, &indices);
            }
        },
    );
    Rows::Extended(output.into())
}
