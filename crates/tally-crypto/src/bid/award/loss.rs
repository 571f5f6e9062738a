//! The exchange's proof that others fill a lane's demand before a declarer (section 4.3).
//!
//! It writes the plaintexts of the certified sums as linear functions of a few small numbers, in a
//! way that is possible only for a declarer that is outranked, and proves knowledge of their bits.
//! So the loser learns no count.

use curve25519_dalek::Scalar;

use super::linear::{Statement, Term, get_proof_size};
use super::{AnswerCounts, AnswerScheme, AwardSecret, Position};

/// The public numbers of a cleared lane. Both are below `2^30`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneBounds {
    /// The lane's demand.
    pub demand: u32,
    /// The number of its bids that say yes at the clearing step.
    pub supply: u32,
}

impl LaneBounds {
    /// Returns the hidden numbers, or `None` if the lane can have no loser.
    fn list_terms(self, scheme: AnswerScheme) -> Option<Vec<Term>> {
        let max_excess = self.supply.checked_sub(self.demand)?.checked_sub(1)?;
        let (zero, one, shift) = (Scalar::ZERO, Scalar::ONE, Scalar::from(1u64 << 32));
        let mut terms = vec![Term::new(max_excess, [one, zero])];
        if scheme == AnswerScheme::Tiered {
            let max_cheaper_count = self.demand.saturating_sub(1);
            terms.extend([
                Term::new(max_excess, [zero, one]),
                Term::new(max_cheaper_count, [-one, shift - one]),
                Term::new(max_cheaper_count, [shift, zero]),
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
        self.list_terms(scheme)
            .map_or(0, |terms| get_proof_size(&terms))
    }
}

impl Position<'_> {
    /// Returns the statement that `ahead`, and with tiered answers `total`, are `terms` plus `offsets`.
    pub(super) fn create_statement(
        &self,
        domain: &'static str,
        terms: Vec<Term>,
        offsets: [u32; 2],
    ) -> Option<Statement> {
        let mut transcript = self.key.start_transcript(domain, &self.context);
        transcript
            .append(&self.bounds.demand.to_le_bytes())
            .append(&self.bounds.supply.to_le_bytes())
            .append([self.ahead, self.total].as_flattened().as_flattened());
        let sums = [
            (self.ahead, offsets[0].into()),
            (self.total, offsets[1].into()),
        ];
        let sum_count = 1 + usize::from(self.key.scheme() == AnswerScheme::Tiered);
        Statement::new(terms, &sums[..sum_count], transcript)
    }
}

fn create_statement(position: &Position<'_>) -> Option<Statement> {
    let terms = position.bounds.list_terms(position.key.scheme())?;
    let demand = position.bounds.demand;
    position.create_statement("tally v2 loss", terms, [demand, demand + 1])
}

/// Proves that `position` is outranked, given the `counts` of its `ahead` and `total`. Returns
/// `None` if the lane can have no loser, or a point of `position` is not canonical.
pub(super) fn prove_loss(
    position: &Position<'_>,
    secret: &AwardSecret,
    counts: [AnswerCounts; 2],
) -> Option<Vec<u8>> {
    let values = position.bounds.list_values(counts);
    Some(create_statement(position)?.prove(&secret.answer_secret, &values))
}

/// Returns whether `proof` shows that `position` is outranked.
pub(super) fn verify_loss(position: &Position<'_>, proof: &[u8]) -> bool {
    create_statement(position).is_some_and(|statement| statement.verify(position.key, proof))
}

/// Proves a loss with arbitrary scalars as the bits, as a dishonest exchange could.
#[cfg(test)]
pub(super) fn forge_loss(
    position: &Position<'_>,
    secret: &AwardSecret,
    bits: &[Scalar],
) -> Vec<u8> {
    super::linear::prove_bits(
        create_statement(position).unwrap(),
        &secret.answer_secret,
        bits,
    )
}
