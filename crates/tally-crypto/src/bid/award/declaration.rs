//! An encrypted answer, with the proof that it is the answer of the carrier's bid (section 3).
//!
//! The answer is encrypted with the bid's own `r`, as if it were one more element: `D = r·X + y·G`.
//! A coefficient `λ`, hashed from the statement, joins it to the folded bid `(R, C)`. Then
//! `(R, C + λ·D)` encrypts `v + λ·y` under `H + λ·X`, and a one-of-many proof shows that `(v, y)`
//! is one of the `2k + 1` consistent pairs.

use std::ops::Range;

use curve25519_dalek::{RistrettoPoint, Scalar};
use rand_core::CryptoRng;
use subtle::{ConditionallySelectable, ConstantTimeEq};
use tally_kernel::PublicScalar;
use zeroize::Zeroizing;

use super::fold::get_element_index;
use super::{Answer, AwardKey, Ciphertext};
use crate::Context;
use crate::bid::one_of_many::{self, Responses, Witness};
use crate::bid::residuals::Residuals;
use crate::bid::{BidError, BidSecret, StepError};
use crate::secret::NonceRng;
use crate::transcript::Transcript;

/// `R`, `D`, `A`, `B`, `R_0` and `E_0`.
const DECLARATION_POINT_COUNT: usize = 6;

/// Those, then `C`.
const POINT_COUNT: usize = DECLARATION_POINT_COUNT + 1;

/// Returns the encrypted answer that starts `declaration`, unless it is too short.
pub fn get_declared_ciphertext(declaration: &[u8]) -> Option<Ciphertext> {
    declaration.as_chunks().0.first_chunk().copied()
}

/// Returns every `[v, y]`: the plaintext of a folded bid, and that of its answer.
pub(super) fn list_pairs(key: &AwardKey, clearing_step: u16) -> Vec<[Scalar; 2]> {
    let steps_per_element = u16::from(key.layout.steps_per_element());
    let weights = key.layout.digit_weights().map(Scalar::from);
    let values = (weights.clone())
        .chain(weights.map(|weight| -weight))
        .chain([Scalar::ZERO]);
    // The pairs are ordered like the slots of an earlier element, element `g` and a later one.
    let clearing_index = steps_per_element + clearing_step % steps_per_element;
    let get_answer = |index| Answer::from_slot(key.scheme(), index, clearing_index);
    (values.zip(0..))
        .map(|(value, index)| [value, get_answer(index).to_plaintext()])
        .collect()
}

/// Returns the transcript up to the proof, and `λ`.
fn derive_coefficient(
    key: &AwardKey,
    context: &Context,
    clearing_step: u16,
    folded_bid: &Ciphertext,
    masked_answer: &[u8; 32],
) -> (Transcript, Scalar) {
    let mut transcript = key.start_transcript("tally v2 declaration", context);
    let coefficient = transcript
        .append(&clearing_step.to_le_bytes())
        .append(folded_bid.as_flattened())
        .append(masked_answer)
        .derive_scalar("coefficient");
    (transcript, coefficient)
}

/// Returns the declaration of the bid that `secret` opens. Its size, and the time to make it, are
/// the same for every answer.
pub fn prove_declaration(
    key: &AwardKey,
    context: &Context,
    secret: &BidSecret,
    clearing_step: u16,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<Vec<u8>, StepError> {
    let step_count = key.layout.step_count();
    if clearing_step >= step_count {
        return Err(StepError {
            step: clearing_step,
            step_count,
        });
    }
    let steps_per_element = u16::from(key.layout.steps_per_element());
    let element_start = clearing_step - clearing_step % steps_per_element;
    let slot = Zeroizing::new(secret.get_slot(step_count));
    let mut index = Zeroizing::new(2 * steps_per_element);
    for candidate in 0..element_start + steps_per_element {
        let offset = u16::from(candidate >= element_start) * steps_per_element;
        index.conditional_assign(
            &(offset + candidate % steps_per_element),
            slot.ct_eq(&candidate),
        );
    }
    let mut pair = Zeroizing::new([Scalar::ZERO; 2]);
    for (candidate, [value, answer]) in (0..).zip(list_pairs(key, clearing_step)) {
        pair[0].conditional_assign(&value, index.ct_eq(&candidate));
        pair[1].conditional_assign(&answer, index.ct_eq(&candidate));
    }
    let witness = Witness {
        index: *index,
        randomness: &secret.randomness,
    };
    Ok(prove_pair(key, context, clearing_step, &pair, witness, rng))
}

/// Encrypts `[v, y]`, and proves that it is the pair at the index of `witness`.
pub(super) fn prove_pair(
    key: &AwardKey,
    context: &Context,
    clearing_step: u16,
    [value, answer]: &[Scalar; 2],
    witness: Witness<'_>,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Vec<u8> {
    let shape = key.proof_shape();
    let key_index = shape.generators().len() + 1 + get_element_index(key.layout, clearing_step);
    let folded_key = key.verifier_points.select([key_index]).export_points()[0];
    let randomness = witness.randomness;
    let [ephemeral, element, masked_answer] = [
        RistrettoPoint::mul_base(randomness),
        randomness * folded_key + RistrettoPoint::mul_base(value),
        randomness * key.answer_key + RistrettoPoint::mul_base(answer),
    ]
    .map(|point| point.compress().0);
    let (transcript, coefficient) = derive_coefficient(
        key,
        context,
        clearing_step,
        &[ephemeral, element],
        &masked_answer,
    );
    let values: Vec<Scalar> = (list_pairs(key, clearing_step).iter())
        .map(|[value, answer]| value + coefficient * answer)
        .collect();
    let joined_key = folded_key + coefficient * key.answer_key;
    let rng = &mut NonceRng::new(&[randomness.as_bytes(), coefficient.as_bytes()], rng);
    let mut declaration = [ephemeral, masked_answer].concat();
    one_of_many::append_proof(
        &mut declaration,
        transcript,
        shape,
        &joined_key,
        &values,
        witness,
        rng,
    );
    declaration
}

/// One declaration for [`verify_declarations`].
#[derive(Clone, Copy, Debug)]
pub struct DeclarationInput<'a> {
    /// The context that the declaration must have been made for.
    pub context: Context,
    /// The lane's clearing step.
    pub clearing_step: u16,
    /// The carrier's accepted bid, [folded](super::fold_bids) at `clearing_step`.
    pub folded_bid: Ciphertext,
    /// The encoded declaration.
    pub bytes: &'a [u8],
}

/// The three equations of one proof, weighted and added.
struct WeightedEquations {
    /// The coefficients of the declaration's [`POINT_COUNT`] points.
    points: [PublicScalar; POINT_COUNT],
    /// The coefficients of the generators, then of `X`.
    shared_points: Vec<PublicScalar>,
    /// The index `g` of the folded key, and its coefficient.
    folded_key: (usize, PublicScalar),
}

/// `pair_lists` has [`list_pairs`] of each step of an element. Returns `None` if a scalar of the proof is
/// not canonical.
fn weigh_equations(
    key: &AwardKey,
    pair_lists: &[Vec<[PublicScalar; 2]>],
    input: &DeclarationInput<'_>,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Option<WeightedEquations> {
    let [_, masked_answer] = get_declared_ciphertext(input.bytes)?;
    let step = input.clearing_step;
    let (transcript, coefficient) =
        derive_coefficient(key, &input.context, step, &input.folded_bid, &masked_answer);
    let coefficient = PublicScalar::from(coefficient);
    let proof = &input.bytes[size_of::<Ciphertext>()..];
    let responses = Responses::parse(key.proof_shape(), transcript, proof)?;
    let (mut value, mut answer) = (PublicScalar::ZERO, PublicScalar::ZERO);
    let pairs = &pair_lists[usize::from(step) % pair_lists.len()];
    for (pair, &response) in pairs.iter().zip(responses.get_digit(0)) {
        for (sum, &factor) in [&mut value, &mut answer].into_iter().zip(pair) {
            if factor != PublicScalar::ZERO {
                *sum += factor * response;
            }
        }
    }
    value += coefficient * answer;

    let mut weights = [[0; 16]; 3];
    rng.fill_bytes(weights.as_flattened_mut());
    let [weights @ .., element_weight] = weights.map(|bytes| u128::from_le_bytes(bytes).into());
    let first = responses.weigh_commitment_equations(weights);
    let second = responses.weigh_element_equation(value, element_weight);
    let mut shared_points = first.generators;
    shared_points[0] += second.base;
    shared_points.push(second.key * coefficient);
    Some(WeightedEquations {
        points: [
            first.points[0],
            second.element * coefficient,
            first.points[1],
            first.points[2],
            first.points[3],
            second.commitments[0],
            second.element,
        ],
        shared_points,
        folded_key: (get_element_index(key.layout, step), second.key),
    })
}

/// Verifies `inputs` as one batch, and returns the verdict on each, which does not depend on the
/// others. The submitters must be unable to predict `rng`.
pub fn verify_declarations(
    key: &AwardKey,
    inputs: &[DeclarationInput<'_>],
    rng: &mut (impl CryptoRng + ?Sized),
) -> Vec<Result<(), BidError>> {
    let candidates: Vec<_> = (inputs.iter().enumerate())
        .filter(|(_, input)| input.bytes.len() == key.declaration_size())
        .filter(|(_, input)| input.clearing_step < key.layout.step_count())
        .collect();
    let mut encodings = Vec::with_capacity(candidates.len() * POINT_COUNT);
    for (_, input) in &candidates {
        encodings.extend_from_slice(&input.bytes.as_chunks().0[..DECLARATION_POINT_COUNT]);
        encodings.push(input.folded_bid[1]);
    }
    let (points, invalid_indices) = key
        .verifier_points
        .get_backend()
        .decompress_each(&encodings);
    let mut is_canonical = vec![true; candidates.len()];
    for index in invalid_indices {
        is_canonical[index / POINT_COUNT] = false;
    }

    let convert_pairs = |step| {
        Vec::from_iter((list_pairs(key, step).into_iter()).map(|pair| pair.map(PublicScalar::from)))
    };
    let pair_lists = Vec::from_iter((0..key.layout.steps_per_element().into()).map(convert_pairs));
    let mut verdicts = vec![Err(BidError::Malformed); inputs.len()];
    let (mut input_indices, mut equations, mut rows) = (Vec::new(), Vec::new(), Vec::new());
    for (row, &(input_index, input)) in candidates.iter().enumerate() {
        let Some(weighted) =
            weigh_equations(key, &pair_lists, input, rng).filter(|_| is_canonical[row])
        else {
            continue;
        };
        if !input.bytes.starts_with(&input.folded_bid[0]) {
            verdicts[input_index] = Err(BidError::InvalidProof);
            continue;
        }
        verdicts[input_index] = Ok(());
        input_indices.push(input_index);
        equations.push(weighted);
        let (start, end) = (row * POINT_COUNT, (row + 1) * POINT_COUNT);
        rows.push([points.slice(start..end - 1), points.slice(end - 1..end)]);
    }
    let sum_shared_scalars = |range: Range<usize>| {
        let mut sums = vec![PublicScalar::ZERO; key.verifier_points.len()];
        for equation in &equations[range] {
            for (sum, &scalar) in sums.iter_mut().zip(&equation.shared_points) {
                *sum += scalar;
            }
            let (element_index, scalar) = equation.folded_key;
            sums[equation.shared_points.len() + element_index] += scalar;
        }
        sums
    };
    let residuals = Residuals {
        shared_points: key.verifier_points.as_slice(),
        sum_shared_scalars: &sum_shared_scalars,
        points: rows,
        scalars: equations
            .iter()
            .flat_map(|equation| equation.points)
            .collect(),
    };
    for index in residuals.find_invalid(residuals.sum_all()) {
        verdicts[input_indices[index]] = Err(BidError::InvalidProof);
    }
    verdicts
}
