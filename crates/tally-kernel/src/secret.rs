//! Constant-time multiplication of public points by secret scalars.
//!
//! Each lane holds one point, or with a single point one secret. A scalar has 64 signed digits of 4
//! bits. The table has the multiples 1 to 8 for every fourth digit, so a product takes 64 additions
//! and 12 doublings.
//!
//! No branch or address depends on a secret: a digit selects its multiple by reading all eight.
//! `examples/constant_time.rs` checks that on the compiled code. The heap buffers and the
//! stack are wiped afterwards.

use curve25519_dalek::Scalar;

use crate::backend::dispatch;
use crate::cpu::{Cpu, Indices, LANES, Limbs, MAX_LANE_COUNT, Row, Simd, Vector};
use crate::curve::{Addend, CURVE_D, Extended};
use crate::encoding::INVERSE_SQRT_A_MINUS_D;
use crate::field::{Constant, Field, ONE, SQRT_MINUS_ONE, ZERO};
use crate::power::{invert_all, invert_with_buffer};
use crate::rows::{
    EXTENDED_IDENTITY, Rows, list_blocks, load_affine, load_extended, read_words, store_extended,
    write_words,
};
use crate::{PointBytes, Points};

/// The largest magnitude of a digit.
const MULTIPLE_COUNT: usize = 8;
/// The bits of a scalar that share their multiples: four digits.
const WINDOW_WIDTH: u32 = 16;
const WINDOW_COUNT: usize = 256 / WINDOW_WIDTH as usize;
/// The number of vectors of products that share one inversion.
const INVERSION_BATCH_SIZE: usize = 64;
/// An upper bound on the stack that a multiplication uses, in bytes.
const STACK_SIZE: usize = 64 << 10;

type Window<C> = [Addend<C>; MULTIPLE_COUNT];

/// Multiples of public points, the bases, for multiplying them by secrets. A base takes 15 kB with
/// IFMA and 30 kB with AVX2, and as long to prepare as six products.
///
/// The results are encodings of **twice** the products, which need no square root.
pub struct BaseTable(Box<dyn Multiplier>);

/// A term that is added to one product. Both indices are secret.
pub struct SecretAddend<'a> {
    /// The public points among which the term is.
    pub candidates: Points<'a>,
    /// The index of the term in `candidates`.
    pub candidate_index: u16,
    /// The base whose product gets the term. If it is out of range, none does.
    pub base_index: u16,
}

impl BaseTable {
    /// Prepares `bases`, on their backend.
    pub fn new(bases: &Points<'_>) -> Self {
        dispatch!(bases.backend, |cpu| {
            Self(Box::new(Table::build(cpu, &bases.rows)))
        })
    }

    /// Encodes `2·secret·base` for every base and, within each base, for each of `secrets`.
    pub fn encode_doubled_products(&self, secrets: &[Scalar]) -> Vec<PointBytes> {
        self.encode_and_wipe(secrets, None)
    }

    /// Encodes `2·secret·base` for every base, but `2·(secret·base + term)` for that of `addend`.
    pub fn encode_doubled_sums(
        &self,
        secret: &Scalar,
        addend: &SecretAddend<'_>,
    ) -> Vec<PointBytes> {
        self.encode_and_wipe(std::slice::from_ref(secret), Some(addend))
    }

    /// Encodes `2·Σ secrets[i]·base[i]` for each `secrets` of `combinations`. Their lengths are public.
    ///
    /// # Panics
    /// If one has more secrets than there are bases.
    pub fn encode_doubled_combinations(&self, combinations: &[&[Scalar]]) -> Vec<PointBytes> {
        let encodings = self.0.encode_combinations(combinations);
        zeroize::zeroize_stack::<STACK_SIZE>();
        encodings
    }

    fn encode_and_wipe(
        &self,
        secrets: &[Scalar],
        addend: Option<&SecretAddend<'_>>,
    ) -> Vec<PointBytes> {
        let encodings = self.0.encode_products(secrets, addend);
        zeroize::zeroize_stack::<STACK_SIZE>();
        encodings
    }
}

/// A [`Table`] of any [`Cpu`].
trait Multiplier: Send + Sync {
    fn encode_products(
        &self,
        secrets: &[Scalar],
        addend: Option<&SecretAddend<'_>>,
    ) -> Vec<PointBytes>;

    fn encode_combinations(&self, combinations: &[&[Scalar]]) -> Vec<PointBytes>;
}

struct Table<C: Cpu> {
    cpu: C,
    base_count: usize,
    /// For each vector of bases, their indices and `multiple · 2^(16·window) · base`.
    blocks: Vec<(Indices, Vec<Window<C>>)>,
}

impl<C: Cpu> Table<C> {
    fn build(cpu: C, bases: &Rows<'_>) -> Self {
        let blocks = list_blocks::<C>(bases.len())
            .map(|indices| (indices, build_windows(cpu, bases, &indices)));
        Self {
            cpu,
            base_count: bases.len(),
            blocks: blocks.collect(),
        }
    }
}

fn build_windows<C: Cpu>(cpu: C, bases: &Rows<'_>, indices: &Indices) -> Vec<Window<C>> {
    let mut multiples = Vec::with_capacity(WINDOW_COUNT * MULTIPLE_COUNT);
    let mut inverses = Vec::with_capacity(multiples.capacity());
    let mut addends = Vec::with_capacity(multiples.capacity());
    cpu.run(
        #[inline(always)]
        || {
            let mut multiple = bases.load(cpu, indices);
            for window in 0..WINDOW_COUNT {
                if window > 0 {
                    multiple = multiple.double_repeatedly(WINDOW_WIDTH - MULTIPLE_COUNT.ilog2());
                }
                let power = multiple;
                for index in 0..MULTIPLE_COUNT {
                    if index > 0 {
                        multiple = multiple.add(&power);
                    }
                    multiples.push([multiple.x.reduce(), multiple.y.reduce()]);
                    inverses.push(multiple.z.reduce());
                }
            }
            invert_all(cpu, &mut inverses);
            for (&[x, y], &inverse) in multiples.iter().zip(&inverses) {
                addends.push(
                    Extended::from_affine(x.multiply(inverse), y.multiply(inverse)).to_addend(),
                );
            }
        },
    );
    addends.as_chunks().0.to_vec()
}

impl<C: Cpu> Multiplier for Table<C> {
    #[inline(never)]
    fn encode_products(
        &self,
        secrets: &[Scalar],
        addend: Option<&SecretAddend<'_>>,
    ) -> Vec<PointBytes> {
        let mut encodings = vec![[0; 32]; self.base_count * secrets.len()];
        // A single base fills every lane of its block.
        let secret_blocks: Vec<Indices> = match self.base_count {
            1 => list_blocks::<C>(secrets.len()).collect(),
            _ => Vec::from_iter((0..secrets.len()).map(|index| [index; MAX_LANE_COUNT])),
        };
        let tasks: Vec<_> = (self.blocks.iter())
            .flat_map(|block| secret_blocks.iter().map(move |indices| (block, indices)))
            .collect();
        // These never grow, so no copy escapes the wiping.
        let capacity = tasks.len().min(INVERSION_BATCH_SIZE);
        let mut doubles = Vec::with_capacity(capacity);
        let [mut inverses, mut prefixes] = [(); 2].map(|()| Vec::with_capacity(capacity));
        self.cpu.run(
            #[inline(always)]
            || {
                for tasks in tasks.chunks(INVERSION_BATCH_SIZE) {
                    for &((indices, windows), secret_indices) in tasks {
                        let digits = match self.base_count {
                            1 => secret_indices.map(|index| Row([add_digit_bias(&secrets[index])])),
                            _ => {
                                [Row([add_digit_bias(&secrets[secret_indices[0]])]); MAX_LANE_COUNT]
                            }
                        };
                        let mut product = multiply_block(self.cpu, windows, &digits);
                        if let Some(addend) = addend {
                            product = add_secret_term(self.cpu, &product, indices, addend);
                        }
                        let double = Double::new(product);
                        inverses.push(double.get_denominator());
                        doubles.push(double);
                    }
                    invert_with_buffer(self.cpu, &mut inverses, &mut prefixes);
                    for (offset, &((indices, _), secret_indices)) in tasks.iter().enumerate() {
                        let rows = doubles[offset].encode(inverses[offset]).to_rows();
                        for lane in 0..C::LANE_COUNT {
                            encodings[indices[lane] * secrets.len() + secret_indices[lane]] =
                                write_words(rows[lane].0[0]);
                        }
                    }
                    wipe_buffer(&mut doubles);
                    wipe_buffer(&mut inverses);
                    wipe_buffer(&mut prefixes);
                }
            },
        );
        encodings
    }

    #[inline(never)]
    fn encode_combinations(&self, combinations: &[&[Scalar]]) -> Vec<PointBytes> {
        let (cpu, count) = (self.cpu, combinations.len());
        // These never grow, so no copy escapes the wiping.
        let (mut doubles, mut encodings) = (Vec::with_capacity(count), Vec::with_capacity(count));
        let [mut inverses, mut prefixes] = [(); 2].map(|()| Vec::with_capacity(count));
        cpu.run(
            #[inline(always)]
            || {
                for secrets in combinations {
                    assert!(secrets.len() <= self.base_count, "a secret has no base");
                    let mut sum = Extended::identity(cpu);
                    for (secrets, (_, windows)) in secrets.chunks(C::LANE_COUNT).zip(&self.blocks) {
                        let mut digits = [Row([add_digit_bias(&Scalar::ZERO)]); MAX_LANE_COUNT];
                        for (row, secret) in digits.iter_mut().zip(secrets) {
                            row.0[0] = add_digit_bias(secret);
                        }
                        sum = sum.add(&multiply_block(cpu, windows, &digits));
                    }
                    let double = Double::new(add_lanes(cpu, sum));
                    inverses.push(double.get_denominator());
                    doubles.push(double);
                }
                invert_with_buffer(cpu, &mut inverses, &mut prefixes);
                for (double, &inverse) in doubles.iter().zip(&inverses) {
                    encodings.push(write_words(double.encode(inverse).to_rows()[0].0[0]));
                }
            },
        );
        wipe_buffer(&mut doubles);
        wipe_buffer(&mut inverses);
        wipe_buffer(&mut prefixes);
        encodings
    }
}

/// Returns the sum of all lanes of `points`, in each lane.
#[inline(never)]
fn add_lanes<C: Cpu>(cpu: C, mut points: Extended<C>) -> Extended<C> {
    let mut rows = [EXTENDED_IDENTITY; MAX_LANE_COUNT];
    cpu.run(
        #[inline(always)]
        || {
            for bit in 0..C::LANE_COUNT.ilog2() {
                store_extended(points, &mut rows, &LANES);
                points = points.add(&load_extended(
                    cpu,
                    &rows,
                    &LANES.map(|lane| lane ^ 1 << bit),
                ));
            }
            points
        },
    )
}

fn wipe_buffer<T: Copy>(buffer: &mut Vec<T>) {
    buffer.clear();
    zeroize::Zeroize::zeroize(buffer.spare_capacity_mut());
}

/// Returns all ones in the lanes in which two values below 2^32 are equal, and zero in the others.
/// The barrier keeps the compiler from replacing its uses by branches or masked loads.
#[inline(always)]
fn compare_lanes<V: Vector>(left: V, right: V) -> V {
    let cpu = left.get_cpu();
    let is_equal = (((left - right) & cpu.splat(u32::MAX.into())) - cpu.splat(1)).shift_right(63);
    std::hint::black_box(cpu.splat(0) - is_equal)
}

/// Returns `entries[number − 1]` for the number of each lane, or the identity for 0.
#[inline(always)]
fn select_addend<C: Cpu>(cpu: C, entries: &[Addend<C>], numbers: C::Vector) -> Addend<C> {
    let zero = Field::splat(cpu, ZERO);
    let mut one = zero;
    one.0[0] = compare_lanes(numbers, cpu.splat(0)) & cpu.splat(1);
    let mut selected = Addend {
        sum: one,
        difference: one,
        scaled_t: zero,
    };
    for (number, entry) in (1..).zip(entries) {
        let mask = compare_lanes(numbers, cpu.splat(number));
        for index in 0..C::Limbs::COUNT {
            selected.sum.0[index] = selected.sum.0[index] | entry.sum.0[index] & mask;
            selected.difference.0[index] =
                selected.difference.0[index] | entry.difference.0[index] & mask;
            selected.scaled_t.0[index] =
                selected.scaled_t.0[index] | entry.scaled_t.0[index] & mask;
        }
    }
    selected
}

/// Returns words of which each 4 bits are a digit plus 8. The sum does not overflow, since `secret < 2^253`.
#[inline(always)]
fn add_digit_bias(secret: &Scalar) -> [u64; 4] {
    let mut carry = 0;
    read_words(secret.as_bytes()).map(|word| {
        let sum = u128::from(word) + u128::from(carry) + 0x8888_8888_8888_8888;
        // Without the barrier, the compiler branches on the carry.
        carry = std::hint::black_box((sum >> 64) as u64);
        sum as u64
    })
}

/// Returns each base of `windows` times the secret whose [`add_digit_bias`] is that lane's row of `digits`.
#[inline(never)]
fn multiply_block<C: Cpu>(
    cpu: C,
    windows: &[Window<C>],
    digits: &[Row<1>; MAX_LANE_COUNT],
) -> Extended<C> {
    cpu.run(
        #[inline(always)]
        || {
            let (eight, words) = (cpu.splat(8), cpu.gather(digits, &LANES, 0));
            let mut product = Extended::identity(cpu);
            for bit_offset in [12, 8, 4, 0] {
                for (index, window) in windows.iter().enumerate() {
                    let shift = WINDOW_WIDTH * (index as u32 % 4) + bit_offset;
                    // The barrier hides if all lanes are equal, which would allow a branch.
                    let word = std::hint::black_box(words[index / 4]);
                    let biased = word.shift_right(shift) & cpu.splat(15);
                    let negation_mask = !biased.test_bits(eight);
                    let is_negative = compare_lanes(biased & eight, cpu.splat(0));
                    let magnitude = biased - eight + (is_negative & (eight - biased).double());
                    let addend = select_addend(cpu, window, magnitude);
                    product = product.add_affine(addend, negation_mask).to_extended();
                }
                if bit_offset > 0 {
                    product = product.double_repeatedly(4);
                }
            }
            product
        },
    )
}

/// Adds the term of `addend` in the lane whose entry of `indices` is its base.
#[inline(never)]
fn add_secret_term<C: Cpu>(
    cpu: C,
    product: &Extended<C>,
    indices: &Indices,
    addend: &SecretAddend<'_>,
) -> Extended<C> {
    let rows = addend.candidates.rows.to_affine(cpu);
    let index_rows = indices.map(|index| Row([[index as u64; 4]]));
    cpu.run(
        #[inline(always)]
        || {
            let mut candidates = Vec::with_capacity(rows.len());
            for index in 0..rows.len() {
                candidates.push(load_affine(cpu, &rows, &[index; MAX_LANE_COUNT]).to_addend());
            }
            let [base_indices, ..] = cpu.gather(&index_rows, &LANES, 0);
            let numbers = compare_lanes(base_indices, cpu.splat(addend.base_index.into()))
                & (cpu.splat(addend.candidate_index.into()) + cpu.splat(1));
            product
                .add_affine(select_addend(cpu, &candidates, numbers), 0)
                .to_extended()
        },
    )
}

/// Twice a point, as x = E/F and y = G/H. The radicand in the encoding of RFC 9496 is then
/// `(−1 − d)·(E²·F²·G·H)²`, so an inversion replaces the inverse square root.
#[derive(Clone, Copy)]
struct Double<C: Cpu> {
    e: Field<C>,
    f: Field<C>,
    g: Field<C>,
    h: Field<C>,
    /// `E·G`
    t: Field<C>,
    /// `F·H`
    z: Field<C>,
}

impl<C: Cpu> Double<C> {
    #[inline(always)]
    fn new(half: Extended<C>) -> Self {
        let (x, y) = (half.x.reduce(), half.y.reduce());
        let zz = half.z.reduce().square();
        let dtt = half.t.reduce().square().reduce() * Field::splat(x.get_cpu(), CURVE_D);
        let (e, g) = (
            (x * y).double().reduce(),
            (x.square() + y.square()).reduce(),
        );
        let (f, h) = ((zz + dtt).reduce(), (zz - dtt).reduce());
        Self {
            e,
            f,
            g,
            h,
            t: e.multiply(g),
            z: f.multiply(h),
        }
    }

    /// Returns `T·Z`, or 1 for the identity, whose `T` is zero.
    #[inline(always)]
    fn get_denominator(&self) -> Field<C> {
        let product = self.t.multiply(self.z);
        product.replace_lanes(product.is_zero(), load_constant(product.get_cpu(), ONE))
    }

    /// Returns the encoding `s`, given the `inverse` of [`Self::get_denominator`].
    #[inline(always)]
    fn encode(&self, inverse: Field<C>) -> Field<C> {
        let cpu = inverse.get_cpu();
        let (z_inverse, t_inverse) = (self.t.multiply(inverse), self.z.multiply(inverse));
        let rotation_mask = self.t.multiply(z_inverse).is_negative();
        let root = load_constant(cpu, SQRT_MINUS_ONE);
        let e = self.e.replace_lanes(rotation_mask, self.g);
        let g = self.g.replace_lanes(rotation_mask, self.e);
        let h = self.h.replace_lanes(rotation_mask, self.f.multiply(root));
        let factor = load_constant(cpu, INVERSE_SQRT_A_MINUS_D).replace_lanes(rotation_mask, root);
        let g = g.negate_lanes(rotation_mask ^ e.multiply(h).multiply(z_inverse).is_negative());
        let s = (h.widen() - g.widen())
            .reduce()
            .multiply(factor)
            .multiply(g.multiply(t_inverse));
        s.abs()
            .replace_lanes(self.t.is_zero(), load_constant(cpu, ZERO))
    }
}

/// Copies `constant` to the stack. Otherwise the compiler reads it with a masked load, whose effect
/// on the cache may depend on the mask.
#[inline(always)]
fn load_constant<C: Cpu>(cpu: C, constant: Constant) -> Field<C> {
    std::hint::black_box(Field::splat(cpu, constant))
}
