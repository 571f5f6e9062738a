//! Field arithmetic against big integers, at the limb bounds that the types promise.

use num_bigint::BigUint;
use proptest::prelude::*;

use super::*;
use crate::ifma::power::{invert_all, raise_to_p58};
use crate::ifma::simd::LANE_COUNT;

type Lanes = [Limbs; LANE_COUNT];

const MAX_REDUCED_LIMB: u64 = (1 << 51) + (1 << 18) - 1;
const MAX_PRODUCT_LIMB: u64 = (1 << 59) - 1;

/// Checks a precondition of the arithmetic. Every unit test of the crate runs with these checks.
pub(in crate::ifma) fn assert_at_most(value: Unreduced, bounds: Limbs) {
    for (limb, bound) in value.0.into_iter().zip(bounds) {
        let lanes = limb.to_array();
        assert!(
            lanes.iter().all(|&lane| lane <= bound),
            "limb {lanes:x?} exceeds {bound:#x}"
        );
    }
}

fn get_modulus() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn evaluate_limbs(limbs: Limbs) -> BigUint {
    limbs
        .iter()
        .rev()
        .fold(BigUint::ZERO, |sum, &limb| (sum << 51) + limb)
        % get_modulus()
}

pub(in crate::ifma) fn load_lanes(cpu: Ifma, lanes: Lanes) -> [Vector; 5] {
    map_limbs!(|index| cpu.load(lanes.map(|limbs| limbs[index])))
}

pub(in crate::ifma) fn assert_equals(actual: Field, expected: impl Fn(usize) -> BigUint) {
    assert_at_most(actual.widen(), [MAX_REDUCED_LIMB; 5]);
    let words = actual.to_words().map(Vector::to_array);
    for lane in 0..LANE_COUNT {
        let expected = expected(lane) % get_modulus();
        let value = words
            .iter()
            .rev()
            .fold(BigUint::ZERO, |sum, word| (sum << 64) + word[lane]);
        assert_eq!(value, expected, "lane {lane}");
        assert_eq!(actual.is_zero() >> lane & 1 == 1, expected == BigUint::ZERO);
        assert_eq!(actual.is_negative() >> lane & 1 == 1, expected.bit(0));
    }
}

/// Limbs up to `max_limb`, mostly at the values where carries and reductions change behaviour.
fn generate_lanes(max_limb: u64) -> impl Strategy<Value = Lanes> {
    let limb = prop_oneof![
        0..2u64,
        LIMB_MASK - 19..LIMB_MASK + 2,
        Just(max_limb),
        0..=max_limb
    ];
    let near_modulus = (LIMB_MASK - 20..LIMB_MASK + 20)
        .prop_map(|low| [low, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK]);
    let limbs = prop_oneof![6 => prop::array::uniform5(limb), 1 => Just([max_limb; 5]), 1 => near_modulus, 1 => Just(ZERO)];
    prop::array::uniform8(limbs)
}

proptest! {
    #[test]
    fn products_match_big_integers(
        left in generate_lanes(MAX_REDUCED_LIMB),
        right in generate_lanes(MAX_REDUCED_LIMB),
    ) {
        let Some(cpu) = Ifma::detect() else { return Ok(()) };
        let (a, b) = (Field(load_lanes(cpu, left)), Field(load_lanes(cpu, right)));
        assert_equals(a, |lane| evaluate_limbs(left[lane]));
        assert_at_most(a * b, [MAX_PRODUCT_LIMB; 5]);
        assert_at_most(a.square(), [MAX_PRODUCT_LIMB; 5]);
        assert_equals(a.multiply(b), |lane| evaluate_limbs(left[lane]) * evaluate_limbs(right[lane]));
        assert_equals(a.square().reduce(), |lane| evaluate_limbs(left[lane]).pow(2));
    }

    #[test]
    fn carrying_accepts_any_limbs(lanes in generate_lanes(u64::MAX)) {
        let Some(cpu) = Ifma::detect() else { return Ok(()) };
        assert_equals(Unreduced(load_lanes(cpu, lanes)).reduce(), |lane| evaluate_limbs(lanes[lane]));
    }

    #[test]
    fn sums_and_differences_match_big_integers(
        left in generate_lanes(1 << 62),
        right in generate_lanes(SUBTRACTION_BIAS[0]),
    ) {
        let Some(cpu) = Ifma::detect() else { return Ok(()) };
        let (a, b) = (Unreduced(load_lanes(cpu, left)), Unreduced(load_lanes(cpu, right)));
        assert_equals((a + b).reduce(), |lane| evaluate_limbs(left[lane]) + evaluate_limbs(right[lane]));
        assert_equals((a - b).reduce(), |lane| {
            evaluate_limbs(left[lane]) + get_modulus() - evaluate_limbs(right[lane])
        });
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(16))]

    #[test]
    fn powers_and_inverses_match_big_integers(lanes in generate_lanes(MAX_REDUCED_LIMB)) {
        let Some(cpu) = Ifma::detect() else { return Ok(()) };
        let (modulus, base) = (get_modulus(), Field(load_lanes(cpu, lanes)));
        let raise = |lane: usize, exponent: BigUint| evaluate_limbs(lanes[lane]).modpow(&exponent, &modulus);
        assert_equals(raise_to_p58(&[base])[0], |lane| raise(lane, (&modulus - 5u8) / 8u8));
        let mut elements = [Field::splat(cpu, SQRT_MINUS_ONE), base];
        invert_all(cpu, &mut elements);
        assert_equals(elements[1], |lane| raise(lane, &modulus - 2u8));
    }
}
