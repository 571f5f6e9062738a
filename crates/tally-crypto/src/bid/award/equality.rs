//! A short proof that several discrete logarithms are equal (section 4.1).
//!
//! Unlike the proof of a decryption share, it carries the challenge in place of the commitments,
//! and is deterministic, so that the exchange posts the same bytes each time that it runs.

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use zeroize::Zeroizing;

use crate::PointBytes;
use crate::encoding::parse_scalar;
use crate::transcript::Transcript;

pub(super) const CHALLENGE_SIZE: usize = 16;

/// The challenge and the response.
pub(super) const PROOF_SIZE: usize = CHALLENGE_SIZE + 32;

/// Proves that `witness` is the logarithm of its multiples of `G` and of each of `bases`.
/// `transcript` must already determine the bases and those multiples.
pub(super) fn prove_equality(
    transcript: Transcript,
    witness: &Scalar,
    bases: &[RistrettoPoint],
) -> Vec<u8> {
    let mut nonce_transcript = Zeroizing::new(Transcript::new("tally v2 equality nonce"));
    nonce_transcript
        .append(witness.as_bytes())
        .append(&transcript.clone().derive_digest("statement"));
    let nonce = Zeroizing::new(nonce_transcript.derive_scalar("nonce"));
    let commitments = bases.iter().map(|base| base * *nonce);
    let commitments = [RistrettoPoint::mul_base(&nonce)]
        .into_iter()
        .chain(commitments);
    let challenge = derive_challenge(transcript, commitments);
    let response = *nonce + Scalar::from(challenge) * witness;
    [&challenge.to_le_bytes()[..], response.as_bytes()].concat()
}

/// Returns whether `proof` shows that `public_key = w·G`, and that `image = w·base` for each
/// `[base, image]` of `pairs`.
pub(super) fn verify_equality(
    transcript: Transcript,
    public_key: RistrettoPoint,
    pairs: &[[RistrettoPoint; 2]],
    proof: &[u8],
) -> bool {
    let Some((challenge, response)) = proof.split_first_chunk() else {
        return false;
    };
    let Some(response) = response.try_into().ok().and_then(parse_scalar) else {
        return false;
    };
    let challenge = u128::from_le_bytes(*challenge);
    let scalars = [response, -Scalar::from(challenge)];
    let key_pair = [RISTRETTO_BASEPOINT_POINT, public_key];
    let commitments = ([&key_pair].into_iter().chain(pairs))
        .map(|pair| RistrettoPoint::vartime_multiscalar_mul(scalars, pair));
    derive_challenge(transcript, commitments) == challenge
}

pub(super) fn derive_challenge(
    transcript: Transcript,
    commitments: impl Iterator<Item = RistrettoPoint>,
) -> u128 {
    hash_commitments(transcript, commitments.map(|point| point.compress().0))
}

/// [`derive_challenge`] of encoded `commitments`.
pub(super) fn hash_commitments(
    mut transcript: Transcript,
    commitments: impl Iterator<Item = PointBytes>,
) -> u128 {
    for commitment in commitments {
        transcript.append(&commitment);
    }
    let mut challenge = [0; CHALLENGE_SIZE];
    transcript.derive_stream("challenge").fill(&mut challenge);
    u128::from_le_bytes(challenge)
}
