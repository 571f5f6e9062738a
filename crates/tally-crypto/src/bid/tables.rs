//! Multiplies the fixed generators by secrets, in constant time.

use std::sync::LazyLock;

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::{RistrettoPoint, Scalar};
use tally_kernel::{Backend, BaseTable};
use zeroize::Zeroizing;

use crate::PointBytes;

/// The multiples of public points.
pub(super) struct GeneratorTable(BaseTable);

/// The table of `G` alone.
pub(super) static BASE_TABLE: LazyLock<GeneratorTable> =
    LazyLock::new(|| GeneratorTable::new(&[RISTRETTO_BASEPOINT_POINT]));

impl GeneratorTable {
    pub fn new(generators: &[RistrettoPoint]) -> Self {
        Self(BaseTable::new(&Backend::detect().import_points(generators)))
    }

    /// Encodes the product of each generator and each of `secrets`.
    pub fn encode_products(&self, secrets: &[Scalar]) -> Vec<PointBytes> {
        self.0.encode_doubled_products(&halve_scalars(secrets))
    }

    /// Encodes `Σ secrets[i]·generators[i]`.
    pub fn encode_combination(&self, secrets: &[Scalar]) -> PointBytes {
        self.0
            .encode_doubled_combinations(&[&halve_scalars(secrets)])[0]
    }
}

fn halve_scalars(scalars: &[Scalar]) -> Zeroizing<Vec<Scalar>> {
    Zeroizing::new(scalars.iter().map(Scalar::div_by_2).collect())
}
