//! Points in memory, one row each, so that any of them can be loaded into a vector together.
//! The rows are the same on every backend.

use std::borrow::Cow;
use std::ops::Range;

use crate::cpu::{Cpu, Indices, Limbs, Row, Vector};
use crate::curve::{Addend, Completed, Extended};
use crate::field::{Field, Unreduced};
use crate::power::invert_all;

/// The canonical words of x and y: 64 bytes.
pub(crate) type AffineRow = Row<2>;
/// Limbs 0 to 3 of X, of Y, of Z and of T, then limb 4 of each: 160 bytes.
pub(crate) type ExtendedRow = Row<5>;

pub(crate) const AFFINE_IDENTITY: AffineRow = Row([[0; 4], [1, 0, 0, 0]]);
pub(crate) const EXTENDED_IDENTITY: ExtendedRow =
    Row([[0; 4], [1, 0, 0, 0], [1, 0, 0, 0], [0; 4], [0; 4]]);

/// Splits a little-endian integer of `8·N` bytes into words.
#[inline(always)]
pub(crate) fn read_words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

/// Reverses [`read_words`].
#[inline(always)]
pub(crate) fn write_words(words: [u64; 4]) -> [u8; 32] {
    let mut bytes = [0; 32];
    bytes.copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
    bytes
}

/// A sequence of points. Decompression gives the compact affine form, and arithmetic the other.
#[derive(Clone)]
pub(crate) enum Rows<'a> {
    Affine(Cow<'a, [AffineRow]>),
    Extended(Cow<'a, [ExtendedRow]>),
}

/// Returns consecutive indices from `start`, with any index past `length` replaced by the last one.
/// The surplus lanes thus repeat the last point, and storing them rewrites the same value.
#[inline(always)]
pub(crate) fn get_block_indices(start: usize, length: usize) -> Indices {
    std::array::from_fn(|lane| (start + lane).min(length - 1))
}

/// Splits `0..length` into blocks with [`get_block_indices`].
#[inline(always)]
pub(crate) fn list_blocks<C: Cpu>(length: usize) -> impl Iterator<Item = Indices> {
    (0..length)
        .step_by(C::LANE_COUNT)
        .map(move |start| get_block_indices(start, length))
}

#[inline(always)]
pub(crate) fn load_affine<C: Cpu>(cpu: C, rows: &[AffineRow], indices: &Indices) -> Extended<C> {
    let (x, y) = (cpu.gather(rows, indices, 0), cpu.gather(rows, indices, 1));
    Extended::from_affine(Field::from_words(x), Field::from_words(y))
}

#[inline(always)]
pub(crate) fn store_affine<C: Cpu>(
    x: Field<C>,
    y: Field<C>,
    rows: &mut [AffineRow],
    indices: &Indices,
) {
    x.get_cpu().scatter(x.to_words(), rows, indices, 0);
    y.get_cpu().scatter(y.to_words(), rows, indices, 1);
}

#[inline(always)]
pub(crate) fn load_extended<C: Cpu>(
    cpu: C,
    rows: &[ExtendedRow],
    indices: &Indices,
) -> Extended<C> {
    let top_limbs = cpu.gather(rows, indices, 4);
    Extended {
        x: load_coordinate(rows, indices, 0, top_limbs),
        y: load_coordinate(rows, indices, 1, top_limbs),
        z: load_coordinate(rows, indices, 2, top_limbs),
        t: load_coordinate(rows, indices, 3, top_limbs),
    }
}

#[inline(always)]
fn load_coordinate<C: Cpu>(
    rows: &[ExtendedRow],
    indices: &Indices,
    group: usize,
    top_limbs: [C::Vector; 4],
) -> Unreduced<C> {
    let [a, b, c, d] = top_limbs[0].get_cpu().gather(rows, indices, group);
    Unreduced(C::Limbs::from_radix51([a, b, c, d, top_limbs[group]]))
}

#[inline(always)]
pub(crate) fn store_extended<C: Cpu>(
    points: Extended<C>,
    rows: &mut [ExtendedRow],
    indices: &Indices,
) {
    let top_limbs = [
        store_coordinate(points.x, rows, indices, 0),
        store_coordinate(points.y, rows, indices, 1),
        store_coordinate(points.z, rows, indices, 2),
        store_coordinate(points.t, rows, indices, 3),
    ];
    top_limbs[0].get_cpu().scatter(top_limbs, rows, indices, 4);
}

/// Like `store_extended(sum.to_extended(), …)`, but each coordinate is stored as soon as it is
/// computed, so that its shuffles overlap the next multiplication and few vectors are spilled.
#[inline(always)]
pub(crate) fn store_completed<C: Cpu>(
    sum: Completed<C>,
    rows: &mut [ExtendedRow],
    indices: &Indices,
) {
    let t = store_coordinate(sum.e * sum.h, rows, indices, 3);
    let x = store_coordinate(sum.e * sum.f, rows, indices, 0);
    let y = store_coordinate(sum.g * sum.h, rows, indices, 1);
    let z = store_coordinate(sum.g * sum.f, rows, indices, 2);
    x.get_cpu().scatter([x, y, z, t], rows, indices, 4);
}

/// Stores limbs 0 to 3, and returns limb 4.
#[inline(always)]
fn store_coordinate<C: Cpu>(
    coordinate: Unreduced<C>,
    rows: &mut [ExtendedRow],
    indices: &Indices,
    group: usize,
) -> C::Vector {
    let [lower_limbs @ .., top_limb] = coordinate.0.to_uncarried_radix51();
    top_limb
        .get_cpu()
        .scatter(lower_limbs, rows, indices, group);
    top_limb
}

/// The canonical words of each field of an [`Addend`]: 96 bytes.
pub(crate) type AddendRow = Row<3>;

/// Appends the addend of each of `rows` to `table`.
pub(crate) fn append_addends<C: Cpu>(cpu: C, rows: &[AffineRow], table: &mut Vec<AddendRow>) {
    let start = table.len();
    table.resize(start + rows.len(), Row([[0; 4]; 3]));
    let output = &mut table[start..];
    cpu.run(
        #[inline(always)]
        || {
            for indices in list_blocks::<C>(rows.len()) {
                let addend = load_affine(cpu, rows, &indices).to_addend();
                cpu.scatter(addend.sum.to_words(), output, &indices, 0);
                cpu.scatter(addend.difference.to_words(), output, &indices, 1);
                cpu.scatter(addend.scaled_t.to_words(), output, &indices, 2);
            }
        },
    );
}

#[inline(always)]
pub(crate) fn load_addend<C: Cpu>(cpu: C, table: &[AddendRow], indices: &Indices) -> Addend<C> {
    Addend {
        sum: Field::from_words(cpu.gather(table, indices, 0)),
        difference: Field::from_words(cpu.gather(table, indices, 1)),
        scaled_t: Field::from_words(cpu.gather(table, indices, 2)),
    }
}

impl Rows<'_> {
    pub(crate) fn create_identities(count: usize) -> Self {
        Self::Affine(vec![AFFINE_IDENTITY; count].into())
    }

    pub(crate) fn len(&self) -> usize {
        match self {
            Self::Affine(rows) => rows.len(),
            Self::Extended(rows) => rows.len(),
        }
    }

    pub(crate) fn slice(&self, range: Range<usize>) -> Rows<'_> {
        match self {
            Self::Affine(rows) => Rows::Affine(rows[range].into()),
            Self::Extended(rows) => Rows::Extended(rows[range].into()),
        }
    }

    pub(crate) fn into_owned(self) -> Rows<'static> {
        match self {
            Self::Affine(rows) => Rows::Affine(rows.into_owned().into()),
            Self::Extended(rows) => Rows::Extended(rows.into_owned().into()),
        }
    }

    pub(crate) fn select(&self, indices: impl Iterator<Item = usize>) -> Rows<'static> {
        match self {
            Self::Affine(rows) => Rows::Affine(indices.map(|index| rows[index]).collect()),
            Self::Extended(rows) => Rows::Extended(indices.map(|index| rows[index]).collect()),
        }
    }

    pub(crate) fn append<C: Cpu>(&mut self, cpu: C, other: &Rows<'_>) {
        if let (Self::Affine(rows), Rows::Affine(other)) = (&mut *self, other) {
            rows.to_mut().extend_from_slice(other);
        } else {
            let mut rows = self.take_extended(cpu);
            rows.extend_from_slice(&other.to_extended(cpu));
            *self = Self::Extended(rows.into());
        }
    }

    #[inline(always)]
    pub(crate) fn load<C: Cpu>(&self, cpu: C, indices: &Indices) -> Extended<C> {
        match self {
            Self::Affine(rows) => load_affine(cpu, rows, indices),
            Self::Extended(rows) => load_extended(cpu, rows, indices),
        }
    }

    /// Moves the points out in extended form, and leaves `self` empty.
    pub(crate) fn take_extended<C: Cpu>(&mut self, cpu: C) -> Vec<ExtendedRow> {
        match std::mem::replace(self, Self::create_identities(0)) {
            Self::Extended(rows) => rows.into_owned(),
            affine => affine.to_extended(cpu).into_owned(),
        }
    }

    fn to_extended<C: Cpu>(&self, cpu: C) -> Cow<'_, [ExtendedRow]> {
        match self {
            Self::Extended(rows) => Cow::Borrowed(rows),
            Self::Affine(rows) => cpu.run(
                #[inline(always)]
                || {
                    let mut output = vec![EXTENDED_IDENTITY; rows.len()];
                    for indices in list_blocks::<C>(rows.len()) {
                        store_extended(load_affine(cpu, rows, &indices), &mut output, &indices);
                    }
                    output.into()
                },
            ),
        }
    }

    /// Returns the affine form. Converting costs one inversion for all the points.
    pub(crate) fn to_affine<C: Cpu>(&self, cpu: C) -> Cow<'_, [AffineRow]> {
        match self {
            Self::Affine(rows) => Cow::Borrowed(rows),
            Self::Extended(rows) => cpu.run(
                #[inline(always)]
                || {
                    let mut inverses = Vec::with_capacity(rows.len().div_ceil(C::LANE_COUNT));
                    for indices in list_blocks::<C>(rows.len()) {
                        inverses.push(load_extended(cpu, rows, &indices).z.reduce());
                    }
                    invert_all(cpu, &mut inverses);
                    let mut output = vec![AFFINE_IDENTITY; rows.len()];
                    for (indices, inverse) in list_blocks::<C>(rows.len()).zip(inverses) {
                        let Extended { x, y, .. } = load_extended(cpu, rows, &indices);
                        let (x, y) = (x.reduce().multiply(inverse), y.reduce().multiply(inverse));
                        store_affine(x, y, &mut output, &indices);
                    }
                    output.into()
                },
            ),
        }
    }
}
