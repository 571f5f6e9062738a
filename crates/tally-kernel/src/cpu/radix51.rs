//! Five limbs of 51 bits: the radix of wide multipliers, and of points in memory.

use super::{Limbs, Simd, Vector};

pub(crate) const LIMB_MASK: u64 = (1 << 51) - 1;

impl<V: Vector> Limbs<V> for [V; 5] {
    /// 2^10 · p.
    const SUBTRACTION_BIAS: &'static [u64] =
        &map_limbs!(|index| (LIMB_MASK - if index == 0 { 18 } else { 0 }) << 10);

    /// Carries all limbs in parallel. Each carry has at most 13 bits.
    #[inline(always)]
    fn carry(self) -> Self {
        let mask = self[0].get_cpu().splat(LIMB_MASK);
        let carries = map_limbs!(|index| self[index].shift_right(51));
        add_carries(map_limbs!(|index| self[index] & mask), carries)
    }

    #[inline(always)]
    fn from_radix51(limbs: Self) -> Self {
        limbs
    }

    #[inline(always)]
    fn to_radix51(self) -> Self {
        self
    }

    #[inline(always)]
    fn to_uncarried_radix51(self) -> Self {
        self
    }
}

/// Adds each of `carries` to the next of `limbs`, and the last to the first, since 2^255 ≡ 19.
#[inline(always)]
pub(super) fn add_carries<V: Vector>(limbs: [V; 5], carries: [V; 5]) -> [V; 5] {
    [
        limbs[0].add_folded_carry(carries[4]),
        limbs[1] + carries[0],
        limbs[2] + carries[1],
        limbs[3] + carries[2],
        limbs[4] + carries[3],
    ]
}

/// Reads the low 255 bits of four little-endian words.
#[inline(always)]
pub(crate) fn from_words<V: Vector>(words: [V; 4]) -> [V; 5] {
    let mask = words[0].get_cpu().splat(LIMB_MASK);
    [
        words[0] & mask,
        (words[0].shift_right(51) | words[1].shift_left(13)) & mask,
        (words[1].shift_right(38) | words[2].shift_left(26)) & mask,
        (words[2].shift_right(25) | words[3].shift_left(39)) & mask,
        words[3].shift_right(12) & mask,
    ]
}

/// Returns the representative in 0..p of `limbs` below 2^51 + 2^45, as four little-endian words.
#[inline(always)]
pub(crate) fn to_words<V: Vector>(mut limbs: [V; 5]) -> [V; 4] {
    let cpu = limbs[0].get_cpu();
    let (mask, nineteen) = (cpu.splat(LIMB_MASK), cpu.splat(19));
    // The value is below 2p, and it is at least p exactly if adding 19 carries into bit 255.
    let mut quotient = nineteen;
    for index in 0..5 {
        quotient = (limbs[index] + quotient).shift_right(51);
    }
    limbs[0] = limbs[0].add_folded_carry(quotient);
    for index in 0..4 {
        limbs[index + 1] = limbs[index + 1] + limbs[index].shift_right(51);
    }
    let limbs = map_limbs!(|index| limbs[index] & mask);
    [
        limbs[0] | limbs[1].shift_left(51),
        limbs[1].shift_right(13) | limbs[2].shift_left(38),
        limbs[2].shift_right(26) | limbs[3].shift_left(25),
        limbs[3].shift_right(39) | limbs[4].shift_left(12),
    ]
}
