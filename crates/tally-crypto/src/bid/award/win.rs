//! The exchange's proof that a yes ranks within a lane's demand (section 4.5).
//!
//! It is the complement of the loss proof, so the winner learns no count either.

use curve25519_dalek::Scalar;

use super::linear::{Statement, Term, get_proof_size};
use super::{AnswerCounts, AnswerScheme, AwardSecret, LaneBounds, Position};

/// Returns the hidden numbers, or `None` if every yes wins.
fn list_terms(bounds: LaneBounds, scheme: AnswerScheme) -> Option<Vec<Term>> {
    let max_count = (bounds.demand.checked_sub(1)).filter(|_| bounds.supply > bounds.demand)?;
    let (zero, one, shift) = (Scalar::ZERO, Scalar::ONE, Scalar::from(1u64 << 32));
    let mut terms = vec![Term::new(max_count, [-one, zero])];
    if scheme == AnswerScheme::Tiered {
        terms.extend([
            Term::new(max_count, [-one, shift]),
            Term::new(max_count, [shift, zero]),
            Term::new(bounds.supply, [zero, one]),
        ]);
    }
    Some(terms)
}

/// Returns the size in bytes of a proof, which is 0 if every yes wins.
pub(super) fn get_win_proof_size(bounds: LaneBounds, scheme: AnswerScheme) -> usize {
    list_terms(bounds, scheme).map_or(0, |terms| get_proof_size(&terms))
}

pub(super) fn create_statement(position: &Position<'_>) -> Option<Statement> {
    let terms = list_terms(position.bounds, position.key.scheme())?;
    position.create_statement("tally v4 win", terms, [position.bounds.demand - 1, 0])
}

/// Proves that a yes at `position` wins, given the counts of its `ahead` and `total`. Returns `None`
/// if every yes wins, or a point of `position` is not canonical.
pub(super) fn prove_win(
    position: &Position<'_>,
    secret: &AwardSecret,
    [ahead, total]: [AnswerCounts; 2],
) -> Option<Vec<u8>> {
    let statement = create_statement(position)?;
    let values = [
        (position.bounds.demand - 1).wrapping_sub(ahead.yes_count + total.cheaper_count),
        total.cheaper_count,
        ahead.cheaper_count,
        total.yes_count,
    ];
    Some(statement.prove(&secret.answer_secret, &values))
}

/// Returns whether `proof` shows that a yes at `position` wins.
pub(super) fn verify_win(position: &Position<'_>, proof: &[u8]) -> bool {
    create_statement(position).is_some_and(|statement| statement.verify(position.key, proof))
}
