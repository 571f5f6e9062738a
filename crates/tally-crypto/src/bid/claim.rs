//! Verifies the public claims of version 1 rounds: that a bid says yes at the clearing step
//! (section 8).
//!
//! The bid is folded as for a declaration. The claim is a one-of-many proof over those plaintexts
//! of the folded bid that say yes, of which there are at most `2k`.

use curve25519_dalek::Scalar;
use tally_kernel::{PointBatch, PublicScalar, Terms};

use super::award::fold_elements;
use super::one_of_many::Responses;
use super::{BidError, EncryptionKey, FIELD_SIZE};
use crate::Context;
use crate::transcript::Transcript;

/// Verifies the proof of a claim. The caller must know that `bid` is valid: this function
/// does not check its validity proof. A `clearing_step` outside the grid gives
/// [`BidError::Malformed`].
pub fn verify_claim(
    key: &EncryptionKey,
    context: &Context,
    bid: &[u8],
    clearing_step: u16,
    proof: &[u8],
) -> Result<(), BidError> {
    let shape = key.layout().claim_shape();
    if proof.len() != shape.proof_size() {
        return Err(BidError::Malformed);
    }
    let statement = Statement::new(key, context, bid, clearing_step)?;
    let backend = key.get_backend();
    let commitments = (backend.decompress(proof[..shape.commitments_size()].as_chunks().0))
        .map_err(|_| BidError::Malformed)?;
    let responses =
        Responses::parse(shape, statement.transcript.clone(), proof).ok_or(BidError::Malformed)?;

    // The weights hash the whole proof, so the prover cannot make errors cancel.
    let mut transcript = statement.transcript;
    transcript.append(proof);
    let [weights @ .., element_weight] =
        [(); 3].map(|()| transcript.derive_scalar("weight").into());
    let terms = statement.values.iter().zip(responses.get_digit(0));
    let value = terms
        .map(|(&value, &response)| PublicScalar::from(value) * response)
        .sum();
    let first = responses.weigh_commitment_equations(weights);
    let second = responses.weigh_element_equation(value, element_weight);
    let statement_scalars = [first.points[0], second.element, second.key];
    let commitment_scalars = [&first.points[1..], &second.commitments].concat();
    let mut generator_scalars = first.generators;
    generator_scalars[0] += second.base;
    // A claim's generators are a prefix of a bid's, because its radix `2k` is at most `2 + 2 + k`.
    let generators = key.get_generators();
    let residual = backend.sum_products(&[[
        Terms::new(statement.points, &statement_scalars),
        Terms::new(commitments, &commitment_scalars),
        Terms::new(
            generators.slice(0..generator_scalars.len()),
            &generator_scalars,
        ),
    ]]);
    if residual.get_identity_flags()[0] {
        Ok(())
    } else {
        Err(BidError::InvalidProof)
    }
}

/// "`(R, C)` encrypts one of `values` under `H`."
pub(super) struct Statement {
    pub(super) transcript: Transcript,
    /// `R`, `C` and `H`.
    pub(super) points: PointBatch,
    pub(super) values: Vec<Scalar>,
}

impl Statement {
    pub(super) fn new(
        key: &EncryptionKey,
        context: &Context,
        bid: &[u8],
        clearing_step: u16,
    ) -> Result<Self, BidError> {
        let layout = key.layout();
        if clearing_step >= layout.step_count() || bid.len() != layout.bid_size() {
            return Err(BidError::Malformed);
        }
        let steps_per_element = usize::from(layout.steps_per_element());
        let last_element = usize::from(clearing_step) / steps_per_element;
        let last_digit = usize::from(clearing_step) % steps_per_element;
        let backend = key.get_backend();
        let ciphertext = (backend.decompress(bid[..FIELD_SIZE * (last_element + 2)].as_chunks().0))
            .map_err(|_| BidError::Malformed)?;
        let sequences =
            [ciphertext.as_slice(), key.get_bases()].map(|points| (points, last_element));
        let folded = fold_elements(backend, &sequences);
        let mut points = ciphertext.select([0]);
        points.append(&folded);

        let weights = layout.digit_weights().map(Scalar::from);
        let negated_weights = weights.clone().take(last_digit + 1).map(|weight| -weight);
        let mut values: Vec<Scalar> = weights.chain(negated_weights).collect();
        // The indices of losing digits repeat a winning value. Zero would admit every loser.
        values.resize(layout.claim_shape().value_count(), Scalar::ONE);

        let mut transcript = Transcript::new("tally v1 award claim");
        transcript.append(key.digest()).append(context).append(bid);
        transcript.append(&clearing_step.to_le_bytes());
        Ok(Self {
            transcript,
            points,
            values,
        })
    }
}
