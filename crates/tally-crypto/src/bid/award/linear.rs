//! The exchange's proof that the plaintexts of sums are linear functions of a few small numbers
//! (section 4.3).
//!
//! It proves knowledge of the numbers' bits, with the bit commitments of the one-of-many proof. As in
//! the equality proof, the challenge is sent instead of what it determines, and proving is deterministic.

use std::sync::LazyLock;

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::traits::VartimeMultiscalarMul;
use curve25519_dalek::{RistrettoPoint, Scalar};
use tally_kernel::{Backend, BaseTable};
use zeroize::Zeroizing;

use super::equality::{CHALLENGE_SIZE, derive_challenge, hash_commitments};
use super::{AwardKey, Ciphertext};
use crate::bid::FIELD_SIZE;
use crate::bid::one_of_many::derive_generators;
use crate::encoding::{parse_point, parse_scalar};
use crate::transcript::Transcript;

/// Four numbers of 32 bits.
const MAX_BIT_COUNT: usize = 128;

static GENERATORS: LazyLock<Vec<RistrettoPoint>> =
    LazyLock::new(|| derive_generators(MAX_BIT_COUNT));
/// It takes up to 8 MB, and only the exchange builds it.
static GENERATOR_TABLE: LazyLock<BaseTable> =
    LazyLock::new(|| BaseTable::new(&Backend::detect().import_points(&GENERATORS)));

/// One hidden number.
pub(super) struct Term {
    bit_count: u32,
    /// Its coefficients in the plaintexts of the first and of the second sum.
    coefficients: [Scalar; 2],
}

impl Term {
    pub fn new(max_value: u32, coefficients: [Scalar; 2]) -> Self {
        Self {
            bit_count: u32::BITS - max_value.leading_zeros(),
            coefficients,
        }
    }
}

/// Returns the size in bytes of a proof with `terms`.
pub(super) fn get_proof_size(terms: &[Term]) -> usize {
    let bit_count: u32 = terms.iter().map(|term| term.bit_count).sum();
    CHALLENGE_SIZE + FIELD_SIZE * (3 + bit_count as usize)
}

/// The relation `D − x·R = (offset + Σ weights[j]·bit[j])·G` for one certified sum `(R, D)`.
struct Relation {
    ephemeral: RistrettoPoint,
    masked: RistrettoPoint,
    offset: Scalar,
    weights: Vec<Scalar>,
}

impl Relation {
    fn combine(&self, scalars: &[Scalar]) -> Scalar {
        let products = self.weights.iter().zip(scalars);
        products.map(|(weight, scalar)| weight * scalar).sum()
    }
}

pub(super) struct Statement {
    terms: Vec<Term>,
    relations: Vec<Relation>,
    transcript: Transcript,
}

impl Statement {
    /// `sums` are one or two ciphertexts, each with its offset. `transcript` must determine all of
    /// the statement. Returns `None` if a point is not canonical.
    pub fn new(
        terms: Vec<Term>,
        sums: &[(Ciphertext, u64)],
        transcript: Transcript,
    ) -> Option<Self> {
        let create_relation = |(index, (sum, offset)): (usize, &(Ciphertext, u64))| {
            let list_weights = |term: &Term| {
                let coefficient = term.coefficients[index];
                (0..term.bit_count).map(move |bit| coefficient * Scalar::from(1u64 << bit))
            };
            Some(Relation {
                ephemeral: parse_point(&sum[0])?,
                masked: parse_point(&sum[1])?,
                offset: Scalar::from(*offset),
                weights: terms.iter().flat_map(list_weights).collect(),
            })
        };
        let relations = sums
            .iter()
            .enumerate()
            .map(create_relation)
            .collect::<Option<_>>()?;
        Some(Self {
            terms,
            relations,
            transcript,
        })
    }

    /// Returns the proof for the `values` of the terms. It is invalid if they do not fit the sums.
    pub fn prove(self, secret: &Scalar, values: &[u32]) -> Vec<u8> {
        let bits = (self.terms.iter().zip(values)).flat_map(|(term, value)| {
            (0..term.bit_count).map(move |bit| (value >> bit & 1).into())
        });
        let bits = Zeroizing::new(bits.collect::<Vec<Scalar>>());
        prove_bits(self, secret, &bits)
    }

    pub fn verify(self, key: &AwardKey, proof: &[u8]) -> bool {
        proof.len() == get_proof_size(&self.terms)
            && check_challenge(self, key, proof) == Some(true)
    }
}

pub(super) fn prove_bits(mut statement: Statement, secret: &Scalar, bits: &[Scalar]) -> Vec<u8> {
    let mut nonces = Zeroizing::new(Transcript::new("tally v2 loss nonces"));
    nonces
        .append(secret.as_bytes())
        .append(&statement.transcript.clone().derive_digest("statement"));
    for bit in bits {
        nonces.append(bit.as_bytes());
    }
    let nonces = (0..3 + bits.len()).map(|_| nonces.derive_scalar("nonce"));
    let nonces = Zeroizing::new(nonces.collect::<Vec<_>>());
    let (mask_blinding, bit_blinding, secret_nonce) = (&nonces[0], &nonces[1], &nonces[2]);
    let masks = &nonces[3..];

    // The table doubles its results.
    let list_halves = |blinding: &Scalar, get_pair: fn(&Scalar, &Scalar) -> [Scalar; 2]| {
        let pairs = (bits.iter().zip(masks)).flat_map(|(bit, mask)| get_pair(bit, mask));
        let mut halves = Zeroizing::new(Vec::with_capacity(1 + 2 * bits.len()));
        halves.extend(([*blinding].into_iter().chain(pairs)).map(|scalar| scalar.div_by_2()));
        halves
    };
    let encodings = GENERATOR_TABLE.encode_doubled_combinations(&[
        &list_halves(bit_blinding, |bit, mask| {
            [*bit, mask * (Scalar::ONE - bit - bit)]
        }),
        &list_halves(mask_blinding, |_, mask| [*mask, -(mask * mask)]),
        &*Zeroizing::new([secret_nonce.div_by_2()]),
    ]);
    let (bit_commitment, commitments) = (encodings[0], encodings.into_iter().skip(1));
    let relation_commitments = statement.relations.iter().map(|relation| {
        let masked_sum = RistrettoPoint::mul_base(&relation.combine(masks));
        (secret_nonce * relation.ephemeral + masked_sum)
            .compress()
            .0
    });
    statement.transcript.append(&bit_commitment);
    let challenge = hash_commitments(
        statement.transcript,
        commitments.chain(relation_commitments),
    );

    let mut proof = [&challenge.to_le_bytes()[..], &bit_commitment].concat();
    let pairs = [(bit_blinding, mask_blinding), (secret, secret_nonce)];
    for (witness, nonce) in pairs.into_iter().chain(bits.iter().zip(masks)) {
        proof.extend((Scalar::from(challenge) * witness + nonce).as_bytes());
    }
    proof
}

/// Returns `None` if a field is not canonical.
fn check_challenge(mut statement: Statement, key: &AwardKey, proof: &[u8]) -> Option<bool> {
    let (challenge, fields) = proof.split_first_chunk()?;
    let (bit_commitment, scalars) = fields.as_chunks().0.split_first()?;
    let scalars: Vec<_> = scalars.iter().map(parse_scalar).collect::<Option<_>>()?;
    let ([blinding_response, secret_response], responses) = scalars.split_first_chunk()?;
    let expected = u128::from_le_bytes(*challenge);
    let (challenge, generator) = (Scalar::from(expected), RISTRETTO_BASEPOINT_POINT);

    let pairs =
        (responses.iter()).flat_map(|response| [*response, response * (challenge - response)]);
    let scalars: Vec<_> = [-challenge, *blinding_response]
        .into_iter()
        .chain(pairs)
        .collect();
    let points = [
        &[parse_point(bit_commitment)?],
        &GENERATORS[..scalars.len() - 1],
    ]
    .concat();
    let commitments = [
        RistrettoPoint::vartime_multiscalar_mul(scalars, points),
        RistrettoPoint::vartime_multiscalar_mul(
            [*secret_response, -challenge],
            [generator, key.answer_key],
        ),
    ];
    let relation_commitments = statement.relations.iter().map(|relation| {
        let value = relation.combine(responses) + challenge * relation.offset;
        RistrettoPoint::vartime_multiscalar_mul(
            [*secret_response, value, -challenge],
            [relation.ephemeral, generator, relation.masked],
        )
    });
    statement.transcript.append(bit_commitment);
    let commitments = commitments.into_iter().chain(relation_commitments);
    Some(derive_challenge(statement.transcript, commitments) == expected)
}
