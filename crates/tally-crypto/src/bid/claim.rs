//! Award claims: a proof that a valid bid says yes at the clearing step (section 8).
//!
//! Let `g` be the element that holds the clearing step. `C_0 + … + C_(g-1) - C_g` encrypts `B^t` if
//! the bid's slot is digit `t` of an earlier element, `-B^t` if it is digit `t` of element `g`, and
//! zero otherwise. The claim is therefore a one-of-many proof over at most `2k` values. This relies
//! on the bid's validity proof, which guarantees that at most one slot is set.

use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_core::CryptoRng;
use subtle::{ConditionallySelectable, ConstantTimeEq};
use tally_kernel::{PointBatch, Points, PublicScalar, Terms};

use super::one_of_many::{self, Responses, Witness};
use super::{BidError, BidSecret, EncryptionKey, FIELD_SIZE, StepError};
use crate::Context;
use crate::transcript::Transcript;

/// Why [`prove_claim`] cannot make a proof.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClaimError {
    /// The clearing step is not on the price grid.
    #[error("invalid clearing step: {0}")]
    ClearingStep(StepError),
    /// The bid has the wrong length or a non-canonical point.
    #[error("the bid has the wrong length or a non-canonical point")]
    MalformedBid,
    /// The secret does not open the bid.
    #[error("the bid secret does not belong to this bid")]
    WrongSecret,
    /// The bid says no at the clearing step.
    #[error("the bid says no at the clearing step")]
    NotWinning,
}

/// Proves that the step of `bid` is at most `clearing_step`, revealing nothing else. The running
/// time is the same for all winning steps.
pub fn prove_claim(
    key: &EncryptionKey,
    context: &Context,
    bid: &[u8],
    secret: &BidSecret,
    clearing_step: u16,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<Vec<u8>, ClaimError> {
    let statement = Statement::new(key, context, bid, clearing_step)?;
    let [ephemeral, element, folded_key] = statement.export_points();
    if RistrettoPoint::mul_base(&secret.randomness) != ephemeral {
        return Err(ClaimError::WrongSecret);
    }
    if secret.step > clearing_step {
        return Err(ClaimError::NotWinning);
    }

    let steps_per_element = u16::from(key.layout().steps_per_element());
    let mut index = 0;
    let mut value = Scalar::ZERO;
    for step in 0..=clearing_step {
        let is_last_element = step / steps_per_element == clearing_step / steps_per_element;
        let candidate = step % steps_per_element + u16::from(is_last_element) * steps_per_element;
        let is_selected = secret.step.ct_eq(&step);
        index.conditional_assign(&candidate, is_selected);
        value.conditional_assign(&statement.values[usize::from(candidate)], is_selected);
    }
    if secret.randomness * folded_key + RistrettoPoint::mul_base(&value) != element {
        return Err(ClaimError::WrongSecret);
    }
    let witness = Witness {
        index,
        randomness: &secret.randomness,
    };
    Ok(statement.prove(key, witness, rng))
}

/// Verifies a proof from [`prove_claim`]. The caller must know that `bid` is valid: this function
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
    let statement =
        Statement::new(key, context, bid, clearing_step).map_err(|_| BidError::Malformed)?;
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
    transcript: Transcript,
    /// `R`, `C` and `H`.
    points: PointBatch,
    values: Vec<Scalar>,
}

impl Statement {
    pub(super) fn new(
        key: &EncryptionKey,
        context: &Context,
        bid: &[u8],
        clearing_step: u16,
    ) -> Result<Self, ClaimError> {
        let layout = key.layout();
        let step_count = layout.step_count();
        if clearing_step >= step_count {
            return Err(ClaimError::ClearingStep(StepError {
                step: clearing_step,
                step_count,
            }));
        }
        if bid.len() != layout.bid_size() {
            return Err(ClaimError::MalformedBid);
        }
        let steps_per_element = usize::from(layout.steps_per_element());
        let last_element = usize::from(clearing_step) / steps_per_element;
        let last_digit = usize::from(clearing_step) % steps_per_element;
        let backend = key.get_backend();
        let ciphertext = (backend.decompress(bid[..FIELD_SIZE * (last_element + 2)].as_chunks().0))
            .map_err(|_| ClaimError::MalformedBid)?;
        // Both sequences have one leading point that is not folded: `R` and `G`.
        let sequences = [ciphertext.as_slice(), key.get_bases()];
        let ones = vec![PublicScalar::ONE; last_element];
        let sums = sequences
            .each_ref()
            .map(|points: &Points<'_>| [Terms::new(points.slice(1..last_element + 1), &ones)]);
        let mut folded = backend.sum_products(&sums);
        let mut last_points = sequences[0].select([last_element + 1]);
        last_points.append(&sequences[1].select([last_element + 1]));
        folded.subtract_each(&last_points);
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

    fn export_points(&self) -> [RistrettoPoint; 3] {
        let points = self.points.export_points();
        [points[0], points[1], points[2]]
    }

    pub(super) fn prove(
        self,
        key: &EncryptionKey,
        witness: Witness<'_>,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Vec<u8> {
        let [_, _, folded_key] = self.export_points();
        let Self {
            transcript, values, ..
        } = self;
        let shape = key.layout().claim_shape();
        let mut proof = Vec::with_capacity(shape.proof_size());
        one_of_many::append_proof(
            &mut proof,
            transcript,
            shape,
            &folded_key,
            &values,
            witness,
            rng,
        );
        proof
    }
}
