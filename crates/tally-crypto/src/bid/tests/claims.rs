//! The verifier of version 1 claims.

use super::*;

impl TestRound {
    /// Returns the proof that would be honest if the folded bid held the value at `index`.
    pub(super) fn forge_claim(
        &mut self,
        bid: &[u8],
        secret: &BidSecret,
        clearing_step: u16,
        index: u16,
    ) -> Vec<u8> {
        let claim::Statement {
            transcript,
            points,
            values,
        } = claim::Statement::new(&self.key, &CONTEXT, bid, clearing_step).unwrap();
        let (shape, key) = (self.layout.claim_shape(), points.export_points()[2]);
        let witness = Witness {
            index,
            randomness: &secret.randomness,
        };
        let mut proof = Vec::new();
        one_of_many::append_proof(
            &mut proof,
            transcript,
            shape,
            &key,
            &values,
            witness,
            &mut self.rng,
        );
        proof
    }

    /// Returns the claim of a bid that says yes at `clearing_step`.
    pub(super) fn prove_claim(
        &mut self,
        bid: &[u8],
        secret: &BidSecret,
        clearing_step: u16,
    ) -> Vec<u8> {
        let k = u16::from(self.layout.steps_per_element());
        let index = secret.step % k + k * u16::from(secret.step / k == clearing_step / k);
        self.forge_claim(bid, secret, clearing_step, index)
    }
}

#[test]
fn a_claim_can_be_proved_exactly_when_the_bid_wins() {
    for steps_per_element in 1..=4 {
        let mut round = TestRound::new(8, steps_per_element, 6);
        for step in (0..8).map(Some).chain([None]) {
            let (bid, secret) = round.encrypt_step(step);
            for clearing in 0..8 {
                let is_provable = (0..=2 * u16::from(steps_per_element)).any(|index| {
                    let proof = round.forge_claim(&bid, &secret, clearing, index);
                    verify_claim(&round.key, &CONTEXT, &bid, clearing, &proof).is_ok()
                });
                assert_eq!(is_provable, step.is_some_and(|step| step <= clearing));
            }
        }
    }
}

#[test]
fn a_claim_is_bound_to_its_statement_and_to_every_field() {
    let mut round = TestRound::new(256, 3, 40_000);
    let (bid, secret) = round.encrypt_step(Some(17));
    let (other_bid, _) = round.encrypt_step(Some(17));
    let proof = round.prove_claim(&bid, &secret, 254);
    let key = &round.key;
    assert_eq!(verify_claim(key, &CONTEXT, &bid, 254, &proof), Ok(()));

    let (invalid, malformed) = (Err(BidError::InvalidProof), Err(BidError::Malformed));
    assert_eq!(verify_claim(key, &[8; 32], &bid, 254, &proof), invalid);
    assert_eq!(
        verify_claim(key, &CONTEXT, &other_bid, 254, &proof),
        invalid
    );
    assert_eq!(verify_claim(key, &CONTEXT, &bid, 253, &proof), invalid);
    assert_eq!(verify_claim(key, &CONTEXT, &bid, 256, &proof), malformed);
    assert_eq!(
        verify_claim(key, &CONTEXT, &bid[1..], 254, &proof),
        malformed
    );
    assert_eq!(
        verify_claim(key, &CONTEXT, &bid, 254, &proof[1..]),
        malformed
    );
    for index in 0..proof.len() / FIELD_SIZE {
        let changed = change_field(&proof, index, 4);
        assert_eq!(verify_claim(key, &CONTEXT, &bid, 254, &changed), invalid);
        for changed in list_non_canonical(&proof, index, 4) {
            assert_eq!(verify_claim(key, &CONTEXT, &bid, 254, &changed), malformed);
        }
    }
}
