//! The exchange's proof that others fill a lane's demand before a declarer (section 4.3).
//!
//! It writes the plaintexts of the certified sums as linear functions of a few small numbers, in a
//! way that is possible only for a declarer that is outranked, and proves knowledge of their bits.
//! So the loser learns no count. The bit commitments are those of the one-of-many proof. As in the
//! equality proof, the challenge is sent instead of what it determines, and proving is deterministic.

use std::sync::LazyLock;

use curve25519_dalek::constants::RISTRETTO_BASEPOINT_POINT;
use curve25519_dalek::traits::{MultiscalarMul, VartimeMultiscalarMul};
use curve25519_dalek::{RistrettoPoint, Scalar};
use zeroize::Zeroizing;

use super::equality::{CHALLENGE_SIZE, derive_challenge};
use super::{AnswerCounts, AnswerScheme, AwardSecret, Position};
use crate::bid::FIELD_SIZE;
use crate::bid::one_of_many::derive_generators;
use crate::encoding::{parse_point, parse_scalar};
use crate::transcript::Transcript;

/// Four numbers of 32 bits.
const MAX_BIT_COUNT: usize = 128;

static GENERATORS: LazyLock<Vec<RistrettoPoint>> =
    LazyLock::new(|| derive_generators(MAX_BIT_COUNT));

/// The public numbers of a cleared lane. Both are below `2^30`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneBounds {
    /// The lane's demand.
    pub demand: u32,
    /// The number of its bids that say yes at the clearing step.
    pub supply: u32,
}

/// One hidden number.
struct Term {
    bit_count: u32,
    /// Its coefficients in the plaintexts of `ahead` and of `total`.
    coefficients: [Scalar; 2],
}

impl LaneBounds {
    /// Returns the hidden numbers, or `None` if the lane can have no loser.
    fn list_terms(self, scheme: AnswerScheme) -> Option<Vec<Term>> {
        let create_term = |max_value: u32, coefficients| Term {
            bit_count: u32::BITS - max_value.leading_zeros(),
            coefficients,
        };
        let max_excess = self.supply.checked_sub(self.demand)?.checked_sub(1)?;
        let (zero, one, shift) = (Scalar::ZERO, Scalar::ONE, Scalar::from(1u64 << 32));
        let mut terms = vec![create_term(max_excess, [one, zero])];
        if scheme == AnswerScheme::Tiered {
            let max_cheaper_count = self.demand.saturating_sub(1);
            terms.extend([
                create_term(max_excess, [zero, one]),
                create_term(max_cheaper_count, [-one, shift - one]),
                create_term(max_cheaper_count, [shift, zero]),
            ]);
        }
        Some(terms)
    }

    /// Returns the values of the terms. They are in range only for a declarer that is outranked.
    fn list_values(self, [ahead, total]: [AnswerCounts; 2]) -> [u32; 4] {
        [
            (ahead.yes_count.wrapping_add(total.cheaper_count)).wrapping_sub(self.demand),
            total.supply().wrapping_sub(self.demand).wrapping_sub(1),
            total.cheaper_count,
            ahead.cheaper_count,
        ]
    }

    /// Returns the size in bytes of a proof, which is 0 if the lane can have no loser.
    pub(super) fn get_proof_size(self, scheme: AnswerScheme) -> usize {
        self.list_terms(scheme).map_or(0, |terms| {
            let bit_count: u32 = terms.iter().map(|term| term.bit_count).sum();
            CHALLENGE_SIZE + FIELD_SIZE * (3 + bit_count as usize)
        })
    }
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

struct Statement {
    terms: Vec<Term>,
    relations: Vec<Relation>,
    transcript: Transcript,
}

impl Statement {
    fn new(position: &Position<'_>) -> Option<Self> {
        let (key, bounds) = (position.key, position.bounds);
        let terms = bounds.list_terms(key.scheme())?;
        let sums = [position.ahead, position.total];
        let create_relation = |index: usize| {
            let list_weights = |term: &Term| {
                let coefficient = term.coefficients[index];
                (0..term.bit_count).map(move |bit| coefficient * Scalar::from(1u64 << bit))
            };
            Some(Relation {
                ephemeral: parse_point(&sums[index][0])?,
                masked: parse_point(&sums[index][1])?,
                offset: Scalar::from(u64::from(bounds.demand) + index as u64),
                weights: terms.iter().flat_map(list_weights).collect(),
            })
        };
        let sum_count = 1 + usize::from(key.scheme() == AnswerScheme::Tiered);
        let relations = (0..sum_count).map(create_relation).collect::<Option<_>>()?;
        let mut transcript = key.start_transcript("tally v2 loss", &position.context);
        transcript
            .append(&bounds.demand.to_le_bytes())
            .append(&bounds.supply.to_le_bytes())
            .append(sums.as_flattened().as_flattened());
        Some(Self {
            terms,
            relations,
            transcript,
        })
    }
}

/// Proves that `position` is outranked, given the `counts` of its `ahead` and `total`. Returns
/// `None` if the lane can have no loser, or a point of `position` is not canonical.
pub(super) fn prove_loss(
    position: &Position<'_>,
    secret: &AwardSecret,
    counts: [AnswerCounts; 2],
) -> Option<Vec<u8>> {
    let statement = Statement::new(position)?;
    let values = position.bounds.list_values(counts);
    let bits = (statement.terms.iter().zip(values))
        .flat_map(|(term, value)| (0..term.bit_count).map(move |bit| (value >> bit & 1).into()));
    let bits = Zeroizing::new(bits.collect::<Vec<Scalar>>());
    Some(prove_bits(statement, &secret.answer_secret, &bits))
}

fn prove_bits(mut statement: Statement, secret: &Scalar, bits: &[Scalar]) -> Vec<u8> {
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

    let commit = |blinding: &Scalar, get_pair: fn(&Scalar, &Scalar) -> [Scalar; 2]| {
        let pairs = (bits.iter().zip(masks)).flat_map(|(bit, mask)| get_pair(bit, mask));
        let scalars = Zeroizing::new([*blinding].into_iter().chain(pairs).collect::<Vec<_>>());
        RistrettoPoint::multiscalar_mul(&*scalars, &GENERATORS[..scalars.len()])
    };
    let bit_commitment = commit(bit_blinding, |bit, mask| {
        [*bit, mask * (Scalar::ONE - bit - bit)]
    });
    let bit_commitment = bit_commitment.compress().0;
    let commitments = [
        commit(mask_blinding, |_, mask| [*mask, -(mask * mask)]),
        RistrettoPoint::mul_base(secret_nonce),
    ];
    let relation_commitments = statement.relations.iter().map(|relation| {
        secret_nonce * relation.ephemeral + RistrettoPoint::mul_base(&relation.combine(masks))
    });
    statement.transcript.append(&bit_commitment);
    let challenge = derive_challenge(
        statement.transcript,
        commitments.into_iter().chain(relation_commitments),
    );

    let mut proof = [&challenge.to_le_bytes()[..], &bit_commitment].concat();
    let pairs = [(bit_blinding, mask_blinding), (secret, secret_nonce)];
    for (witness, nonce) in pairs.into_iter().chain(bits.iter().zip(masks)) {
        proof.extend((Scalar::from(challenge) * witness + nonce).as_bytes());
    }
    proof
}

/// Returns whether `proof` shows that `position` is outranked.
pub(super) fn verify_loss(position: &Position<'_>, proof: &[u8]) -> bool {
    proof.len() == position.bounds.get_proof_size(position.key.scheme())
        && check_challenge(position, proof) == Some(true)
}

/// Returns `None` if the lane can have no loser, or a field is not canonical.
fn check_challenge(position: &Position<'_>, proof: &[u8]) -> Option<bool> {
    let mut statement = Statement::new(position)?;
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
            [generator, position.key.answer_key],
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

/// Proves a loss with arbitrary scalars as the bits, as a dishonest exchange could.
#[cfg(test)]
pub(super) fn forge_loss(
    position: &Position<'_>,
    secret: &AwardSecret,
    bits: &[Scalar],
) -> Vec<u8> {
    prove_bits(
        Statement::new(position).unwrap(),
        &secret.answer_secret,
        bits,
    )
}
