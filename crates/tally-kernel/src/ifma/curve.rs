//! Eight points of the Edwards curve −x² + y² = 1 + d·x²·y², in extended coordinates.
//!
//! The addition and doubling formulas are complete: they hold for every pair of points, so no
//! input, however chosen, needs a special case. A ristretto255 element is a coset of the 4-torsion
//! subgroup, and any of its four points represents it.

use super::field::{Field, Limbs, ONE, Unreduced, ZERO};
use super::simd::{Ifma, Mask};

/// d = −121665/121666.
pub(super) const CURVE_D: Limbs = [
    0x34dca135978a3,
    0x1a8283b156ebd,
    0x5e7a26001c029,
    0x739c663a03cbb,
    0x52036cee2b6ff,
];
const TWICE_D: Limbs = [
    0x69b9426b2f159,
    0x35050762add7a,
    0x3cf44c0038052,
    0x6738cc7407977,
    0x2406d9dc56dff,
];

/// (X : Y : Z : T) with x = X/Z, y = Y/Z and x·y = T/Z. Every limb is below 2^59.
#[derive(Clone, Copy)]
pub(super) struct Extended {
    pub(super) x: Unreduced,
    pub(super) y: Unreduced,
    pub(super) z: Unreduced,
    pub(super) t: Unreduced,
}

/// An addend prepared as (Y + X, Y − X, 2d·T).
#[derive(Clone, Copy)]
pub(super) struct Addend {
    pub(super) sum: Field,
    pub(super) difference: Field,
    pub(super) scaled_t: Field,
}

/// The result of an addition or doubling before its last multiplications: x = E/G and y = H/F.
#[derive(Clone, Copy)]
pub(super) struct Completed {
    pub(super) e: Field,
    pub(super) f: Field,
    pub(super) g: Field,
    pub(super) h: Field,
}

impl Extended {
    #[inline(always)]
    pub(super) fn identity(cpu: Ifma) -> Self {
        let (zero, one) = (
            Field::splat(cpu, ZERO).widen(),
            Field::splat(cpu, ONE).widen(),
        );
        Self {
            x: zero,
            y: one,
            z: one,
            t: zero,
        }
    }

    #[inline(always)]
    pub(super) fn from_affine(x: Field, y: Field) -> Self {
        let z = Field::splat(x.get_cpu(), ONE).widen();
        Self {
            x: x.widen(),
            y: y.widen(),
            z,
            t: x * y,
        }
    }

    /// Returns `replacement` in the lanes of `mask`, and `self` in the others.
    #[inline(always)]
    pub(super) fn replace_lanes(&self, mask: Mask, replacement: &Self) -> Self {
        Self {
            x: self.x.replace_lanes(mask, replacement.x),
            y: self.y.replace_lanes(mask, replacement.y),
            z: self.z.replace_lanes(mask, replacement.z),
            t: self.t.replace_lanes(mask, replacement.t),
        }
    }

    #[inline(always)]
    pub(super) fn to_addend(self) -> Addend {
        let t = self.t.reduce();
        Addend {
            sum: (self.y + self.x).reduce(),
            difference: (self.y - self.x).reduce(),
            scaled_t: t.multiply(Field::splat(t.get_cpu(), TWICE_D)),
        }
    }

    /// Adds a point with Z = 1, negated in the lanes of `negation_mask`.
    #[inline(always)]
    pub(super) fn add_affine(self, addend: Addend, negation_mask: Mask) -> Completed {
        self.add_scaled(addend, self.z, negation_mask)
    }

    /// Adds a point with the given Z coordinate, negated in the lanes of `negation_mask`.
    #[inline(always)]
    pub(super) fn add_projective(self, addend: Addend, z: Field, negation_mask: Mask) -> Completed {
        self.add_scaled(addend, self.z.reduce() * z, negation_mask)
    }

    /// `z_product` is the product of the Z coordinates of the two points.
    #[inline(always)]
    fn add_scaled(self, addend: Addend, z_product: Unreduced, negation_mask: Mask) -> Completed {
        // Negating the addend swaps its sum and difference and negates C, which swaps F and G.
        let a =
            (self.y - self.x).reduce() * addend.difference.replace_lanes(negation_mask, addend.sum);
        let b =
            (self.y + self.x).reduce() * addend.sum.replace_lanes(negation_mask, addend.difference);
        let (e, h) = ((b - a).reduce(), (b + a).reduce());
        let c = self.t.reduce() * addend.scaled_t;
        let d = z_product + z_product;
        let (f, g) = ((d - c).reduce(), (d + c).reduce());
        Completed {
            e,
            f: f.replace_lanes(negation_mask, g),
            g: g.replace_lanes(negation_mask, f),
            h,
        }
    }

    /// Returns `self + other`. Not inlined, to keep the code of its many callers small.
    #[inline(never)]
    pub(super) fn add(&self, other: &Self) -> Self {
        self.x.0[0].get_cpu().run(
            #[inline(always)]
            || {
                self.add_projective(other.to_addend(), other.z.reduce(), 0)
                    .to_extended()
            },
        )
    }

    #[inline(always)]
    fn double(self) -> Completed {
        let (xx, yy, zz) = (
            self.x.reduce().square(),
            self.y.reduce().square(),
            self.z.reduce().square(),
        );
        let h = xx + yy;
        let g = xx - yy;
        Completed {
            e: (h - (self.x + self.y).reduce().square()).reduce(),
            f: (g + (zz + zz)).reduce(),
            g: g.reduce(),
            h: h.reduce(),
        }
    }

    /// Returns `2^count · self`.
    #[inline(never)]
    pub(super) fn double_repeatedly(&self, count: u32) -> Self {
        if count == 0 {
            return *self;
        }
        self.x.0[0].get_cpu().run(
            #[inline(always)]
            || {
                // A doubling does not read T, so the compiler computes it only for the last one.
                let mut doubled = self.double();
                for _ in 1..count {
                    doubled = doubled.to_extended().double();
                }
                doubled.to_extended()
            },
        )
    }
}

impl Completed {
    #[inline(always)]
    pub(super) fn to_extended(self) -> Extended {
        Extended {
            x: self.e * self.f,
            y: self.g * self.h,
            z: self.f * self.g,
            t: self.e * self.h,
        }
    }
}
