//! Reduces "this ciphertext is a valid bid" to a one-of-many statement (section 6).
//!
//! Coefficients `ρ_j`, hashed from the ciphertext, fold its elements into one ElGamal ciphertext
//! `(R, Σ ρ_j·C_j)` under the key `Σ ρ_j·H_j`. If slot `s` is set, its plaintext is
//! `ρ_(s / k)·B^(s % k)`. Slots past the last element have the value zero.

use curve25519_dalek::{RistrettoPoint, Scalar};
use tally_kernel::{ProductSum, PublicScalar, Terms};

use super::one_of_many::{CHALLENGE_LABEL, Responses};
use super::{BidInput, BidLayout, EncryptionKey};
use crate::Context;
use crate::transcript::{Transcript, TranscriptBatch};

const DOMAIN: &str = "tally v1 bid proof";
const COEFFICIENTS_LABEL: &str = "coefficients";

/// Returns the transcript of a bid up to its proof, and the coefficients `ρ_j`.
pub(super) fn derive_coefficients(
    key: &EncryptionKey,
    context: &Context,
    ciphertext: &[u8],
) -> (Transcript, Vec<u128>) {
    let mut transcript = Transcript::new(DOMAIN);
    transcript
        .append(key.digest())
        .append(context)
        .append(ciphertext);
    let stream = transcript.derive_stream(COEFFICIENTS_LABEL);
    (transcript, read_coefficients(key.layout(), stream))
}

/// Returns the coefficients `ρ_j` and the challenge of each of `bids`, whose lengths were checked.
pub(super) fn derive_challenges(
    key: &EncryptionKey,
    bids: &[&BidInput<'_>],
) -> impl Iterator<Item = (Vec<u128>, PublicScalar)> {
    let layout = key.layout();
    let proof_start = layout.ciphertext_size();
    let commitments = proof_start..proof_start + layout.bid_shape().commitments_size();
    let mut transcripts = TranscriptBatch::new(DOMAIN, bids.len(), layout.bid_size());
    let coefficient_streams = transcripts
        .append(|_| key.digest())
        .append(|index| &bids[index].context)
        .append(|index| &bids[index].bytes[..proof_start])
        .derive_streams(COEFFICIENTS_LABEL);
    let challenge_streams = transcripts
        .append(|index| &bids[index].bytes[commitments.clone()])
        .derive_streams(CHALLENGE_LABEL);
    let streams = coefficient_streams.into_iter().zip(challenge_streams);
    streams.map(move |(coefficient_stream, mut challenge_stream)| {
        let mut wide = [0; 64];
        challenge_stream.fill(&mut wide);
        (
            read_coefficients(layout, coefficient_stream),
            PublicScalar::from_wide_bytes(&wide),
        )
    })
}

fn read_coefficients(layout: BidLayout, mut stream: blake3::OutputReader) -> Vec<u128> {
    let mut encodings = vec![[0; 16]; layout.element_count()];
    stream.fill(encodings.as_flattened_mut());
    encodings.into_iter().map(u128::from_le_bytes).collect()
}

/// Returns `Σ ρ_j·H_j`.
pub(super) fn fold_keys(key: &EncryptionKey, coefficients: &[u128]) -> RistrettoPoint {
    let scalars: Vec<_> = coefficients
        .iter()
        .copied()
        .map(PublicScalar::from)
        .collect();
    let bases = key.get_bases();
    let terms = Terms::new(bases.slice(1..bases.len()), &scalars);
    key.get_backend().sum_products(&[[terms]]).export_points()[0]
}

/// Returns the folded plaintext `v_s` of every slot that the proof can index.
pub(super) fn list_values(layout: BidLayout, coefficients: &[u128]) -> Vec<Scalar> {
    let list_element = |&coefficient| {
        layout
            .digit_weights()
            .map(move |weight| Scalar::from(coefficient) * Scalar::from(weight))
    };
    let mut values: Vec<Scalar> = coefficients.iter().flat_map(list_element).collect();
    values.resize(layout.bid_shape().value_count(), Scalar::ZERO);
    values
}

/// Returns `Σ v_s·Π f[digit of s]` without listing the values. The last digit spans whole elements,
/// so its responses combine with the powers of `B` first, leaving one short product per element.
pub(super) fn evaluate_values(
    layout: BidLayout,
    coefficients: &[u128],
    responses: &Responses,
) -> PublicScalar {
    let pack_element = |element_responses: &[PublicScalar]| {
        let mut sum = ProductSum::default();
        for (response, weight) in element_responses.iter().zip(layout.digit_weights()) {
            sum.add_product(*response, weight.into());
        }
        sum.reduce()
    };
    let packed = responses
        .get_digit(2)
        .chunks(layout.steps_per_element().into())
        .map(pack_element);
    let packed: Vec<PublicScalar> = packed.collect();
    let row_factors: Vec<PublicScalar> = (responses.get_digit(1).iter())
        .flat_map(|response| packed.iter().map(move |element| *response * *element))
        .collect();

    let evaluate_row = |(row, response): (&[u128], &PublicScalar)| {
        let mut sum = ProductSum::default();
        for (factor, &coefficient) in row_factors.iter().zip(row) {
            sum.add_product(*factor, coefficient);
        }
        sum.reduce() * *response
    };
    coefficients
        .chunks(row_factors.len())
        .zip(responses.get_digit(0))
        .map(evaluate_row)
        .sum()
}
