//! Changed, copied and dishonestly proved bids.

use tally_kernel::PublicScalar;

use super::*;
use crate::bid::one_of_many::Responses;

const INVALID: Result<(), BidError> = Err(BidError::InvalidProof);

#[test]
fn changing_any_field_invalidates_the_proof() {
    let mut round = TestRound::new(256, 3, 40_000);
    let (bid, _) = round.encrypt_step(Some(100));
    assert_eq!(round.verify_one(CONTEXT, &bid), Ok(()));
    for index in 0..bid.len() / FIELD_SIZE {
        let changed = change_field(&bid, index, round.count_bid_points());
        assert_eq!(
            round.verify_one(CONTEXT, &changed),
            INVALID,
            "field {index}"
        );
    }
}

/// A field that the hash omits still breaks an equation when changed alone, so the previous test
/// cannot detect weak Fiat-Shamir. This one observes the challenge itself.
#[test]
fn the_challenge_depends_on_every_statement_field_and_commitment() {
    let mut round = TestRound::new(8, 3, 6);
    let (bid, _) = round.encrypt_step(Some(4));
    let layout = round.layout;
    let get_challenge = |key: &EncryptionKey, context: &Context, bid: &[u8]| {
        let (ciphertext, proof) = bid.split_at(layout.ciphertext_size());
        let (transcript, _) = statement::derive_coefficients(key, context, ciphertext);
        let responses = Responses::parse(layout.bid_shape(), transcript, proof).unwrap();
        responses.get_digit(0).iter().copied().sum::<PublicScalar>()
    };
    let original = get_challenge(&round.key, &CONTEXT, &bid);

    assert_ne!(get_challenge(&round.key, &[8; 32], &bid), original);
    for index in 0..round.count_bid_points() {
        assert_ne!(
            get_challenge(&round.key, &CONTEXT, &shift_point(&bid, index, G)),
            original
        );
    }
    for index in 0..layout.element_count() {
        let keys = shift_point(&round.public_keys.concat(), index, G);
        let key = EncryptionKey::new(layout, keys.as_chunks().0).unwrap();
        assert_ne!(get_challenge(&key, &CONTEXT, &bid), original);
    }
    // Each of these layouts also has three elements.
    for (step_count, steps_per_element, carrier_count) in [(7, 3, 6), (6, 2, 6), (8, 3, 7)] {
        let other = BidLayout::new(step_count, steps_per_element, carrier_count).unwrap();
        let key = EncryptionKey::new(other, &round.public_keys).unwrap();
        assert_ne!(get_challenge(&key, &CONTEXT, &bid), original);
    }
}

#[test]
fn a_copied_or_rerandomized_bid_is_refused() {
    let mut round = TestRound::new(8, 3, 6);
    let (bid, _) = round.encrypt_step(Some(4));
    assert_eq!(round.verify_one([8; 32], &bid), INVALID);

    // Adjusts `z` so that all three equations would hold if the challenge stayed the same.
    let challenge = reference::verify_bid(&round, &CONTEXT, &bid)
        .unwrap()
        .challenge;
    let offset = Scalar::random(&mut round.rng);
    let last_field = bid.len() / FIELD_SIZE - 1;
    let mut copy = shift_scalar(&bid, last_field, offset * challenge * challenge * challenge);
    for (index, base) in [G].iter().chain(&round.key_points).enumerate() {
        copy = shift_point(&copy, index, offset * base);
    }
    assert_eq!(round.verify_one(CONTEXT, &copy), INVALID);
    assert_eq!(round.verify_one([8; 32], &copy), INVALID);
}

#[test]
fn a_non_canonical_encoding_in_any_field_is_malformed() {
    let mut round = TestRound::new(256, 3, 40_000);
    let (bid, _) = round.encrypt_step(Some(9));
    let point_count = round.count_bid_points();
    let mut malformed: Vec<_> = (0..bid.len() / FIELD_SIZE)
        .flat_map(|index| list_non_canonical(&bid, index, point_count))
        .collect();
    malformed.extend([Vec::new(), bid[1..].to_vec(), [&bid[..], &[0; 32]].concat()]);
    let verified = round.verify_batch(&malformed);
    for index in 0..malformed.len() {
        assert_eq!(
            verified.get_verdict(index),
            Err(BidError::Malformed),
            "case {index}"
        );
    }
}

#[test]
fn a_plaintext_outside_the_set_has_no_proof_at_any_index() {
    let mut round = TestRound::new(8, 3, 6);
    let encode = |elements: [i32; 3]| {
        elements.map(|element| Scalar::from((element + 1000) as u64) - Scalar::from(1000u64))
    };
    // The forging prover is sound as a test tool: it succeeds on plaintexts in the set.
    for (elements, index) in [([0, 7, 0], 4), ([0, 0, 0], 9)] {
        let bid = round.forge_bid(&encode(elements), index);
        assert_eq!(round.verify_one(CONTEXT, &bid), Ok(()));
    }
    let plaintexts = [
        [2, 0, 0],   // two bids at one step
        [8, 0, 0],   // two steps of one element
        [1, 1, 0],   // two elements
        [-1, 0, 0],  // removes another carrier's bid
        [2, -1, 0],  // sums to one
        [1, -1, 0],  // sums to zero
        [343, 0, 0], // one digit past the element
    ];
    for elements in plaintexts {
        // The last index selects no value at all.
        for index in 0..=round.layout.bid_shape().value_count() as u16 {
            let bid = round.forge_bid(&encode(elements), index);
            assert_eq!(
                round.verify_one(CONTEXT, &bid),
                INVALID,
                "{elements:?} at {index}"
            );
        }
    }
}

#[test]
fn an_ephemeral_point_unrelated_to_the_elements_is_refused() {
    let mut round = TestRound::new(8, 3, 6);
    let randomness = Scalar::random(&mut round.rng);
    let mut bid = shift_point(&encrypt::encrypt_slot(&round.key, 2, &randomness), 0, G);
    let witness = Witness {
        index: 2,
        randomness: &randomness,
    };
    encrypt::append_validity_proof(&mut bid, &round.key, &CONTEXT, witness, &mut round.rng);
    assert_eq!(round.verify_one(CONTEXT, &bid), INVALID);
}

#[test]
fn an_all_zero_bid_is_refused() {
    let mut round = TestRound::new(8, 3, 6);
    assert_eq!(
        round.verify_one(CONTEXT, &vec![0; round.layout.bid_size()]),
        INVALID
    );
}

#[test]
fn generators_are_the_hashed_ones() {
    let generators = BidLayout::new(256, 3, 6).unwrap().bid_shape().generators();
    assert_eq!(generators[0], G);
    assert_eq!(generators[1..], reference::derive_generators(40));
}
