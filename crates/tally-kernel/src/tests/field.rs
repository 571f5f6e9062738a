//! Field arithmetic against big integers, at the limb bounds that the types promise.

use num_bigint::BigUint;
use proptest::prelude::*;

use crate::cpu::{Cpu, LANES, Limbs, MAX_LANE_COUNT, Row, Vector};
use crate::field::{Field, SQRT_MINUS_ONE, Unreduced, ZERO};
use crate::power::{invert_all, raise_to_p58};
use crate::rows::write_words;

/// The limbs of each lane.
type Lanes = Vec<Vec<u64>>;

const MAX_PRODUCT_LIMB: u64 = (1 << 59) - 1;

/// Checks a precondition of the arithmetic. Every unit test of the crate runs with these checks.
#[inline(never)]
pub(crate) fn assert_at_most<C: Cpu>(value: &Unreduced<C>, bounds: &[u64]) {
    let cpu = value.0[0].get_cpu();
    cpu.run(
        #[inline(always)]
        || {
            for index in 0..C::Limbs::COUNT {
                let mut rows = [Row([[0; 4]]); MAX_LANE_COUNT];
                cpu.scatter([value.0[index]; 4], &mut rows, &LANES, 0);
                for Row([[limb, ..]]) in rows {
                    assert!(limb <= bounds[index], "limb {index} is {limb:#x}");
                }
            }
        },
    );
}

fn get_modulus() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn get_limb_offset<C: Cpu>(index: usize) -> usize {
    (255 * index).div_ceil(C::Limbs::COUNT)
}

fn evaluate_limbs<C: Cpu>(limbs: &[u64]) -> BigUint {
    let terms =
        (0..limbs.len()).map(|index| BigUint::from(limbs[index]) << get_limb_offset::<C>(index));
    terms.sum::<BigUint>() % get_modulus()
}

pub(crate) fn load_lanes<C: Cpu>(cpu: C, lanes: &[impl AsRef<[u64]>]) -> C::Limbs {
    let mut limbs = Field::splat(cpu, ZERO).0;
    for index in 0..C::Limbs::COUNT {
        let rows: Vec<_> = lanes
            .iter()
            .map(|lane| Row([[lane.as_ref()[index]; 4]]))
            .collect();
        limbs[index] = cpu.gather(&rows, &LANES, 0)[0];
    }
    limbs
}

pub(crate) fn assert_equals<C: Cpu>(actual: Field<C>, expected: impl Fn(usize) -> BigUint) {
    let bounds: Vec<_> = list_radices::<C>().map(get_max_carried_limb).collect();
    assert_at_most(&actual.widen(), &bounds);
    for lane in 0..C::LANE_COUNT {
        let expected = expected(lane) % get_modulus();
        let value = BigUint::from_bytes_le(&write_words(actual.to_rows()[lane].0[0]));
        assert_eq!(value, expected, "lane {lane}");
        assert_eq!(actual.is_zero() >> lane & 1 == 1, expected == BigUint::ZERO);
        assert_eq!(actual.is_negative() >> lane & 1 == 1, expected.bit(0));
    }
}

fn list_radices<C: Cpu>() -> impl Iterator<Item = u64> {
    (0..C::Limbs::COUNT)
        .map(|index| 1 << (get_limb_offset::<C>(index + 1) - get_limb_offset::<C>(index)))
}

fn get_max_carried_limb(radix: u64) -> u64 {
    radix + (1 << 18) - 1
}

/// Limbs up to `get_max_limb` of their radix, mostly at the values where carries and reductions
/// change behaviour.
fn generate_lanes<C: Cpu>(get_max_limb: fn(u64) -> u64) -> impl Strategy<Value = Lanes> {
    let generate_limb = |radix: u64| {
        let max_limb = get_max_limb(radix);
        prop_oneof![0..2u64, radix - 20..=radix, Just(max_limb), 0..=max_limb]
    };
    let near_modulus = (0..40u64).prop_map(|offset| {
        let mut limbs: Vec<_> = list_radices::<C>().map(|radix| radix - 1).collect();
        limbs[0] = limbs[0] + offset - 20;
        limbs
    });
    let limbs = prop_oneof![
        6 => list_radices::<C>().map(generate_limb).collect::<Vec<_>>(),
        1 => Just(list_radices::<C>().map(get_max_limb).collect()),
        1 => near_modulus,
        1 => Just(vec![0; C::Limbs::COUNT]),
    ];
    prop::collection::vec(limbs, C::LANE_COUNT)
}

pub(super) fn products_match_big_integers<C: Cpu>(cpu: C) {
    let factors = generate_lanes::<C>(get_max_carried_limb);
    let evaluate = evaluate_limbs::<C>;
    proptest!(|(left in &factors, right in &factors)| {
        let (a, b) = (Field::<C>(load_lanes(cpu, &left)), Field(load_lanes(cpu, &right)));
        assert_equals(a, |lane| evaluate(&left[lane]));
        assert_at_most(&(a * b), &[MAX_PRODUCT_LIMB; 10]);
        assert_at_most(&a.square(), &[MAX_PRODUCT_LIMB; 10]);
        assert_equals(a.multiply(b), |lane| evaluate(&left[lane]) * evaluate(&right[lane]));
        assert_equals(a.square().reduce(), |lane| evaluate(&left[lane]).pow(2));
    });
}

pub(super) fn carrying_accepts_the_largest_limbs<C: Cpu>(cpu: C) {
    proptest!(|(lanes in generate_lanes::<C>(|_| u64::MAX - (1 << 40)))| {
        let carried = Unreduced::<C>(load_lanes(cpu, &lanes)).reduce();
        assert_equals(carried, |lane| evaluate_limbs::<C>(&lanes[lane]));
    });
}

pub(super) fn sums_and_differences_match_big_integers<C: Cpu>(cpu: C) {
    let minuends = generate_lanes::<C>(|_| 1 << 63);
    let subtrahends = generate_lanes::<C>(|_| (1 << 61) - (1 << 37));
    let evaluate = evaluate_limbs::<C>;
    proptest!(|(left in minuends, right in subtrahends)| {
        let (a, b) = (Unreduced::<C>(load_lanes(cpu, &left)), Unreduced(load_lanes(cpu, &right)));
        assert_equals((a + b).reduce(), |lane| evaluate(&left[lane]) + evaluate(&right[lane]));
        assert_equals((a - b).reduce(), |lane| {
            evaluate(&left[lane]) + get_modulus() - evaluate(&right[lane])
        });
    });
}

pub(super) fn powers_and_inverses_match_big_integers<C: Cpu>(cpu: C) {
    let (config, modulus) = (ProptestConfig::with_cases(16), get_modulus());
    proptest!(config, |(lanes in generate_lanes::<C>(get_max_carried_limb))| {
        let base = Field(load_lanes(cpu, &lanes));
        let raise = |lane: usize, exponent: BigUint| {
            evaluate_limbs::<C>(&lanes[lane]).modpow(&exponent, &modulus)
        };
        assert_equals(raise_to_p58(&[base])[0], |lane| raise(lane, (&modulus - 5u8) / 8u8));
        let mut elements = [Field::splat(cpu, SQRT_MINUS_ONE), base];
        invert_all(cpu, &mut elements);
        assert_equals(elements[1], |lane| raise(lane, &modulus - 2u8));
    });
}
