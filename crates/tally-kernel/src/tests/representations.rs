//! Representations that the public API cannot construct on demand: every torsion representative,
//! scaled coordinates, and coordinates with the largest permitted limbs.

use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;

use crate::cpu::{LANES, Portable, Simd, map_limbs};
use crate::curve::Extended;
use crate::field::{Field, ONE, SQRT_MINUS_ONE, Unreduced};
use crate::rows::{EXTENDED_IDENTITY, Rows, store_extended};
use crate::{Backend, PointBatch, PublicScalar, Terms};

/// Returns eight representations of `point`: its four torsion representatives, each with two values
/// of Z, and with the largest multiple of p added that keeps every limb below 2^59.
fn list_representations(backend: Backend, point: RistrettoPoint) -> PointBatch {
    let cpu = Portable::<64>;
    let affine = backend.import_points(&[point]).rows.load(cpu, &LANES);
    let (mut x, mut y) = (affine.x.reduce(), affine.y.reduce());
    let root = Field::splat(cpu, SQRT_MINUS_ONE);
    let modulus_limb = |index| (1 << 51) - if index == 0 { 19 } else { 1 };
    let excess = Unreduced(map_limbs!(|index| cpu.splat(254 * modulus_limb(index))));
    let mut rows = vec![EXTENDED_IDENTITY; 8];
    for index in 0..8 {
        let z = Field::splat(cpu, [ONE, [7, 1 << 50, 0, 3, 1 << 49]][index / 4]);
        let enlarge = |value| z.multiply(value).widen() + excess;
        let points = Extended {
            x: enlarge(x),
            y: enlarge(y),
            z: enlarge(Field::splat(cpu, ONE)),
            t: enlarge(x.multiply(y)),
        };
        store_extended(points, &mut rows, &[index; _]);
        (x, y) = (y.multiply(root), x.multiply(root));
    }
    backend.wrap_rows(Rows::Extended(rows.into()))
}

pub(super) fn every_representation_of_a_point_behaves_alike(backend: Backend) {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    for case in 0..50 {
        let point = if case == 0 {
            RistrettoPoint::default()
        } else {
            RistrettoPoint::random(&mut rng)
        };
        let scalar = Scalar::random(&mut rng);
        let points = list_representations(backend, point);
        assert_eq!(points.compress(), [point.compress().0; 8]);
        assert_eq!(points.get_identity_flags(), [case == 0; 8]);

        let zeros = backend.create_identities(8);
        let fingerprint = backend
            .import_points(&[point])
            .compute_fingerprints(&zeros.slice(0..1))[0];
        assert_eq!(points.compute_fingerprints(&zeros), [fingerprint; 8]);

        for rotation in 0..8 {
            let others = points.select((0..8).map(|index| (index + rotation) % 8));
            let (mut sums, mut differences) = (points.clone(), points.clone());
            sums.add_each(&others);
            differences.subtract_each(&others);
            assert_eq!(sums.compress(), [(point + point).compress().0; 8]);
            assert_eq!(differences.get_identity_flags(), [true; 8]);
            assert_eq!(differences.compress(), [[0; 32]; 8]);
        }

        let scalars = [PublicScalar::from(scalar); 8];
        let products = backend.combine_columns(&[(scalars[0], points.as_slice())]);
        assert_eq!(products.compress(), [(scalar * point).compress().0; 8]);
        let sum = backend.sum_products(&[[Terms::new(points, &scalars)]]);
        assert_eq!(
            sum.compress(),
            [(Scalar::from(8u8) * scalar * point).compress().0]
        );
    }
}
