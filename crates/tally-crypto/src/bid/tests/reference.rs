//! A plain verifier that follows the specification one equation at a time. It shares no hashing,
//! parsing or arithmetic shortcuts with the batch verifier.

use super::*;

/// The intermediate values of a successful verification.
pub(super) struct Trace {
    pub(super) coefficients: Vec<Scalar>,
    pub(super) key: RistrettoPoint,
    pub(super) element: RistrettoPoint,
    pub(super) challenge: Scalar,
    pub(super) responses: Vec<Vec<Scalar>>,
    pub(super) value: Scalar,
}

fn hash_items(domain: &str, items: &[&[u8]], output_size: usize) -> Vec<u8> {
    let mut hasher = blake3::Hasher::new_derive_key(domain);
    for item in items {
        hasher
            .update(&(item.len() as u64).to_le_bytes())
            .update(item);
    }
    let mut output = vec![0; output_size];
    hasher.finalize_xof().fill(&mut output);
    output
}

pub(super) fn derive_generators(count: usize) -> Vec<RistrettoPoint> {
    let stream = hash_items("tally v1 bid generators", &[b"generators"], 64 * count);
    stream
        .as_chunks()
        .0
        .iter()
        .map(RistrettoPoint::from_uniform_bytes)
        .collect()
}

fn derive_key_digest(round: &TestRound) -> Vec<u8> {
    let items: [&[u8]; 5] = [
        &round.layout.step_count().to_le_bytes(),
        &[round.layout.steps_per_element()],
        &round.layout.carrier_count().to_le_bytes(),
        &round.public_keys.concat(),
        b"digest",
    ];
    hash_items("tally v1 bid key", &items, 32)
}

fn parse_points(bytes: &[u8]) -> Result<Vec<RistrettoPoint>, BidError> {
    let parse = |field: &[u8; 32]| CompressedRistretto(*field).decompress();
    bytes
        .as_chunks()
        .0
        .iter()
        .map(|field| parse(field).ok_or(BidError::Malformed))
        .collect()
}

pub(super) fn verify_bid(
    round: &TestRound,
    context: &Context,
    bid: &[u8],
) -> Result<Trace, BidError> {
    let layout = round.layout;
    if bid.len() != layout.bid_size() {
        return Err(BidError::Malformed);
    }
    let (ciphertext, proof) = bid.split_at(layout.ciphertext_size());
    let domain = "tally v1 bid proof";
    let items: [&[u8]; 4] = [
        &derive_key_digest(round),
        context,
        ciphertext,
        b"coefficients",
    ];
    let stream = hash_items(domain, &items, 16 * layout.element_count());
    let coefficients: Vec<Scalar> = stream
        .as_chunks()
        .0
        .iter()
        .map(|bytes| u128::from_le_bytes(*bytes).into())
        .collect();

    let radices: Vec<usize> = layout.bid_shape().radices().collect();
    let k = usize::from(layout.steps_per_element());
    let get_value = |slot: usize| match coefficients.get(slot / k) {
        Some(coefficient) => coefficient * Scalar::from(layout.base().pow((slot % k) as u32)),
        None => Scalar::ZERO,
    };
    let values: Vec<Scalar> = (0..radices.iter().product()).map(get_value).collect();
    verify_proof(
        round,
        ciphertext,
        coefficients,
        &radices,
        &values,
        (domain, &items),
        proof,
    )
}

pub(super) fn verify_claim(
    round: &TestRound,
    context: &Context,
    bid: &[u8],
    clearing_step: u16,
    proof: &[u8],
) -> Result<Trace, BidError> {
    let layout = round.layout;
    if proof.len() != layout.claim_proof_size() || clearing_step >= layout.step_count() {
        return Err(BidError::Malformed);
    }
    let k = usize::from(layout.steps_per_element());
    let (last_element, last_digit) = (
        usize::from(clearing_step) / k,
        usize::from(clearing_step) % k,
    );
    let mut coefficients = vec![Scalar::ONE; last_element];
    coefficients.push(-Scalar::ONE);
    let get_power = |digit: usize| Scalar::from(layout.base().pow(digit as u32));
    let get_value = |index: usize| match index.checked_sub(k) {
        None => get_power(index),
        Some(digit) if digit <= last_digit => -get_power(digit),
        Some(_) => Scalar::ONE,
    };
    let values: Vec<Scalar> = (0..2 * k).map(get_value).collect();
    let items: [&[u8]; 4] = [
        &derive_key_digest(round),
        context,
        bid,
        &clearing_step.to_le_bytes(),
    ];
    let ciphertext = &bid[..layout.ciphertext_size()];
    let transcript = ("tally v1 award claim", &items[..]);
    verify_proof(
        round,
        ciphertext,
        coefficients,
        &[2 * k],
        &values,
        transcript,
        proof,
    )
}

fn verify_proof(
    round: &TestRound,
    ciphertext: &[u8],
    coefficients: Vec<Scalar>,
    radices: &[usize],
    values: &[Scalar],
    (domain, items): (&str, &[&[u8]]),
    proof: &[u8],
) -> Result<Trace, BidError> {
    let fold_points = |points: &[RistrettoPoint]| -> RistrettoPoint {
        coefficients
            .iter()
            .zip(points)
            .map(|(coefficient, point)| coefficient * point)
            .sum()
    };
    let ciphertext = parse_points(ciphertext)?;
    let (key, element) = (
        fold_points(&round.key_points),
        fold_points(&ciphertext[1..]),
    );

    let digit_count = radices.len();
    let (commitment_bytes, scalar_bytes) = proof.split_at(32 * (2 + 2 * digit_count));
    let commitments = parse_points(commitment_bytes)?;
    let scalars: Option<Vec<Scalar>> = (scalar_bytes.as_chunks().0.iter())
        .map(|bytes| Scalar::from_canonical_bytes(*bytes).into_option())
        .collect();
    let mut scalars = scalars.ok_or(BidError::Malformed)?;
    let wide = hash_items(
        domain,
        &[items, &[commitment_bytes, b"challenge"]].concat(),
        64,
    );
    let x = Scalar::from_bytes_mod_order_wide(&wide.try_into().unwrap());

    let mut responses = Vec::new();
    for radix in radices {
        let mut digit: Vec<Scalar> = scalars.drain(..radix - 1).collect();
        digit.insert(0, x - digit.iter().sum::<Scalar>());
        responses.push(digit);
    }
    let [z_a, z] = scalars.try_into().unwrap();
    let evaluate_slot = |(mut slot, value): (usize, &Scalar)| {
        let mut product = *value;
        for digit in responses.iter().rev() {
            product *= digit[slot % digit.len()];
            slot /= digit.len();
        }
        product
    };
    let value: Scalar = values.iter().enumerate().map(evaluate_slot).sum();

    let generators = derive_generators(2 * radices.iter().sum::<usize>());
    let opening: RistrettoPoint = (responses.iter().flatten().zip(generators.chunks(2)))
        .map(|(f, pair)| f * pair[0] + f * (x - f) * pair[1])
        .sum();
    let evaluate_points = |leading, lower: &[RistrettoPoint]| {
        lower
            .iter()
            .rfold(leading, |sum: RistrettoPoint, point| sum * x + point)
    };
    let (ephemerals, elements) = commitments[2..].split_at(digit_count);
    let is_valid = commitments[0] + x * commitments[1] == opening + z_a * G
        && evaluate_points(ciphertext[0], ephemerals) == z * G
        && evaluate_points(element, elements) == z * key + value * G;
    let trace = Trace {
        coefficients,
        key,
        element,
        challenge: x,
        responses,
        value,
    };
    is_valid.then_some(trace).ok_or(BidError::InvalidProof)
}
