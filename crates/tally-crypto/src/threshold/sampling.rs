//! Scalars drawn from a transcript or a random number generator (keys.md section 1), and the sums
//! that they weight.

use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_core::CryptoRng;
use tally_kernel::{Points, PublicScalar, Terms};
use zeroize::Zeroizing;

use crate::transcript::Transcript;

/// Derives `count` uniform scalars, each from 64 bytes of the stream. They may be secret.
pub(super) fn derive_scalars(
    transcript: &mut Transcript,
    label: &'static str,
    count: usize,
) -> Zeroizing<Vec<Scalar>> {
    let mut bytes = Zeroizing::new(vec![0; 64 * count]);
    Zeroizing::new(transcript.derive_stream(label)).fill(&mut bytes);
    let blocks = bytes.as_chunks().0.iter();
    Zeroizing::new(blocks.map(Scalar::from_bytes_mod_order_wide).collect())
}

/// Derives `count` public 128-bit coefficients, each from 16 bytes of the stream.
pub(super) fn derive_coefficients(
    transcript: &mut Transcript,
    label: &'static str,
    count: usize,
) -> Vec<u128> {
    let mut bytes = vec![0; 16 * count];
    transcript.derive_stream(label).fill(&mut bytes);
    convert_to_coefficients(&bytes)
}

/// Samples `count` verifier-private 128-bit weights.
pub(super) fn sample_weights(count: usize, rng: &mut (impl CryptoRng + ?Sized)) -> Vec<u128> {
    let mut bytes = vec![0; 16 * count];
    rng.fill_bytes(&mut bytes);
    convert_to_coefficients(&bytes)
}

fn convert_to_coefficients(bytes: &[u8]) -> Vec<u128> {
    let blocks = bytes.as_chunks().0.iter();
    blocks.map(|block| u128::from_le_bytes(*block)).collect()
}

/// Derives a proof nonce from the statement, the witness and `rng`, so that a generator that
/// repeats (a restored virtual machine snapshot) never gives two challenges the same nonce.
pub(super) fn derive_nonce(
    statement: &Transcript,
    witness: &Scalar,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Zeroizing<Scalar> {
    let mut entropy = Zeroizing::new([0; 32]);
    rng.fill_bytes(&mut *entropy);
    let mut transcript = Zeroizing::new(statement.clone());
    transcript.append(witness.as_bytes()).append(&*entropy);
    Zeroizing::new(derive_scalars(&mut transcript, "nonce", 1)[0])
}

/// Returns `Σ weights[j]·secrets[j]` over the shorter of the two slices.
pub(super) fn compute_inner_product(
    weights: &[impl Into<Scalar> + Copy],
    secrets: &[Scalar],
) -> Zeroizing<Scalar> {
    Zeroizing::new(
        weights
            .iter()
            .zip(secrets)
            .map(|(&weight, secret)| weight.into() * secret)
            .sum(),
    )
}

/// Returns `Σ weights[j]·points[j]`, in variable time.
pub(super) fn vartime_sum_products<T: Into<PublicScalar>>(
    weights: impl IntoIterator<Item = T>,
    points: Points<'_>,
) -> RistrettoPoint {
    let scalars: Vec<_> = weights.into_iter().map(Into::into).collect();
    let sum = points
        .get_backend()
        .sum_products(&[[Terms::new(points, &scalars)]]);
    sum.export_points()[0]
}
