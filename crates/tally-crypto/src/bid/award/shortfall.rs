//! The exchange's proof that fewer declarers of a lane would haul than it needs (section 4.4).
//!
//! An opening of the total would show that too, but also by how many. If all declarers but one said
//! yes, that one would then know every other answer.

use curve25519_dalek::Scalar;

use super::linear::{Statement, Term, get_proof_size};
use super::{AnswerCounts, AnswerScheme, AwardKey, AwardSecret, Ciphertext};
use crate::Context;

/// The statement that a cleared lane is short.
#[derive(Clone, Copy, Debug)]
pub struct Shortfall<'a> {
    /// The round's key.
    pub key: &'a AwardKey,
    /// The lane's context.
    pub context: Context,
    /// The lane's demand, which is below `2^30`.
    pub demand: u32,
    /// The certified sum of all answers of the lane.
    pub total: Ciphertext,
}

fn list_terms(scheme: AnswerScheme, max_supply: u32) -> Vec<Term> {
    let create_term = |coefficient| Term::new(max_supply, [coefficient, Scalar::ZERO]);
    let mut terms = vec![create_term(-Scalar::ONE)];
    if scheme == AnswerScheme::Tiered {
        terms.push(create_term(Scalar::from(u32::MAX)));
    }
    terms
}

impl AwardKey {
    /// Returns the size in bytes of the shortfall proof of a lane with `demand`.
    pub fn get_shortfall_proof_size(&self, demand: u32) -> usize {
        get_proof_size(&list_terms(self.scheme(), demand.saturating_sub(1)))
    }
}

impl Shortfall<'_> {
    /// Proves the statement, given the `counts` of `total`. Returns `None` if it is false, or a point
    /// is not canonical.
    pub fn prove(&self, secret: &AwardSecret, counts: AnswerCounts) -> Option<Vec<u8>> {
        let excess = self.demand.checked_sub(counts.supply())?.checked_sub(1)?;
        let values = [excess, counts.cheaper_count];
        Some(
            self.create_statement()?
                .prove(&secret.answer_secret, &values),
        )
    }

    /// Returns whether `proof` shows that the lane is short.
    pub fn verify(&self, proof: &[u8]) -> bool {
        (self.create_statement()).is_some_and(|statement| statement.verify(self.key, proof))
    }

    pub(super) fn create_statement(&self) -> Option<Statement> {
        let max_supply = self.demand.checked_sub(1)?;
        let terms = list_terms(self.key.scheme(), max_supply);
        let mut transcript = (self.key).start_transcript("tally v3 shortfall", &self.context);
        transcript
            .append(&self.demand.to_le_bytes())
            .append(self.total.as_flattened());
        Statement::new(terms, &[(self.total, max_supply.into())], transcript)
    }
}
