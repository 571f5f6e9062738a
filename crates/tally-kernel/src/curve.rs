//! One point in each lane, on the Edwards curve −x² + y² = 1 + d·x²·y², in extended coordinates.
//!
//! The addition and doubling formulas are complete: they hold for every pair of points, so no
//! input, however chosen, needs a special case. A ristretto255 element is a coset of the 4-torsion
//! subgroup, and any of its four points represents it.

use crate::cpu::{Cpu, Mask, Vector};
use crate::field::{Constant, Field, ONE, Unreduced, ZERO};

/// d = −121665/121666.
pub(crate) const CURVE_D: Constant = [
    0x34dca135978a3,
    0x1a8283b156ebd,
    0x5e7a26001c029,
    0x739c663a03cbb,
    0x52036cee2b6ff,
];
const TWICE_D: Constant = [
    0x69b9426b2f159,
    0x35050762add7a,
    0x3cf44c0038052,
    0x6738cc7407977,
    0x2406d9dc56dff,
];

/// (X : Y : Z : T) with x = X/Z, y = Y/Z and x·y = T/Z. Every limb is below 2^59.
#[derive(Clone, Copy)]
pub(crate) struct Extended<C: Cpu> {
    pub(crate) x: Unreduced<C>,
    pub(crate) y: Unreduced<C>,
    pub(crate) z: Unreduced<C>,
    pub(crate) t: Unreduced<C>,
}

/// An addend prepared as (Y + X, Y − X, 2d·T).
#[derive(Clone, Copy)]
pub(crate) struct Addend<C: Cpu> {
    pub(crate) sum: Field<C>,
    pub(crate) difference: Field<C>,
    pub(crate) scaled_t: Field<C>,
}

/// The result of an addition or doubling before its last multiplications: x = E/G and y = H/F.
#[derive(Clone, Copy)]
pub(crate) struct Completed<C: Cpu> {
    pub(crate) e: Field<C>,
    pub(crate) f: Field<C>,
    pub(crate) g: Field<C>,
    pub(crate) h: Field<C>,
}

impl<C: Cpu> Extended<C> {
    #[inline(always)]
    pub(crate) fn identity(cpu: C) -> Self {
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
    pub(crate) fn from_affine(x: Field<C>, y: Field<C>) -> Self {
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
    pub(crate) fn replace_lanes(&self, mask: Mask, replacement: &Self) -> Self {
        Self {
            x: self.x.replace_lanes(mask, replacement.x),
            y: self.y.replace_lanes(mask, replacement.y),
            z: self.z.replace_lanes(mask, replacement.z),
            t: self.t.replace_lanes(mask, replacement.t),
        }
    }

    #[inline(always)]
    pub(crate) fn to_addend(self) -> Addend<C> {
        let t = self.t.reduce();
        Addend {
            sum: (self.y + self.x).reduce(),
            difference: (self.y - self.x).reduce(),
            scaled_t: t.multiply(Field::splat(t.get_cpu(), TWICE_D)),
        }
    }

    /// Adds a point with Z = 1, negated in the lanes of `negation_mask`.
    #[inline(always)]
    pub(crate) fn add_affine(self, addend: Addend<C>, negation_mask: Mask) -> Completed<C> {
        self.add_scaled(addend, self.z, negation_mask)
    }

    /// Adds a point with the given Z coordinate, negated in the lanes of `negation_mask`.
    #[inline(always)]
    pub(crate) fn add_projective(
        self,
        addend: Addend<C>,
        z: Field<C>,
        negation_mask: Mask,
    ) -> Completed<C> {
        self.add_scaled(addend, self.z.reduce() * z, negation_mask)
    }

    /// `z_product` is the product of the Z coordinates of the two points.
    #[inline(always)]
    fn add_scaled(
        self,
        addend: Addend<C>,
        z_product: Unreduced<C>,
        negation_mask: Mask,
    ) -> Completed<C> {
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
    pub(crate) fn add(&self, other: &Self) -> Self {
        self.x.0[0].get_cpu().run(
            #[inline(always)]
            || {
                self.add_projective(other.to_addend(), other.z.reduce(), 0)
                    .to_extended()
            },
        )
    }

    #[inline(always)]
    fn double(self) -> Completed<C> {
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
    pub(crate) fn double_repeatedly(&self, count: u32) -> Self {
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

impl<C: Cpu> Completed<C> {
    #[inline(always)]
    pub(crate) fn to_extended(self) -> Extended<C> {
        Extended {
            x: self.e * self.f,
            y: self.g * self.h,
            z: self.f * self.g,
            t: self.e * self.h,
        }
    }
}
