//! Shamir polynomials and their Feldman commitments. Coefficients are ordered by ascending degree.

use curve25519_dalek::{RistrettoPoint, Scalar};
use tally_kernel::{PointBatch, PublicScalar};
use zeroize::Zeroizing;

/// Evaluates each polynomial of `coefficients`, `threshold` coefficients each, at `node`.
pub(super) fn evaluate_polynomials(
    coefficients: &[Scalar],
    threshold: u8,
    node: u8,
) -> Zeroizing<Vec<Scalar>> {
    let argument = Scalar::from(node);
    let evaluate = |polynomial: &[Scalar]| {
        let descending = polynomial.iter().rev();
        descending.fold(Scalar::ZERO, |value, coefficient| {
            value * argument + coefficient
        })
    };
    Zeroizing::new(
        coefficients
            .chunks_exact(threshold.into())
            .map(evaluate)
            .collect(),
    )
}

/// [`evaluate_polynomials`] on commitments. Horner's rule multiplies only by `node`, which takes
/// at most 10 additions.
pub(super) fn evaluate_commitments(
    commitments: &PointBatch,
    threshold: u8,
    node: u8,
) -> PointBatch {
    let threshold = usize::from(threshold);
    let select_degree = |degree| commitments.select((degree..commitments.len()).step_by(threshold));
    let mut values = select_degree(threshold - 1);
    for degree in (0..threshold - 1).rev() {
        let columns = [
            (u128::from(node).into(), values),
            (PublicScalar::ONE, select_degree(degree)),
        ];
        values = commitments.get_backend().combine_columns(&columns);
    }
    values
}

/// Returns whether `secrets[j]·G = commitments[j]` for every `j`.
pub(super) fn verify_openings(secrets: &[Scalar], commitments: &PointBatch) -> bool {
    secrets
        .iter()
        .map(RistrettoPoint::mul_base)
        .eq(commitments.export_points().iter().copied())
}

/// Returns the weight of the value at `node` when interpolating at `target` from distinct `nodes`.
pub(super) fn compute_lagrange_coefficient(nodes: &[u8], node: u8, target: u8) -> Scalar {
    let multiply_differences = |minuend: u8| -> Scalar {
        let others = nodes.iter().filter(|&&other| other != node);
        others
            .map(|&other| Scalar::from(minuend) - Scalar::from(other))
            .product()
    };
    multiply_differences(target) * multiply_differences(node).invert()
}

/// Adds `terms` to `sums`, element by element.
pub(super) fn add_elementwise(sums: &mut [Scalar], terms: &[Scalar]) {
    for (sum, term) in sums.iter_mut().zip(terms) {
        *sum += term;
    }
}
