//! Honest bids, from encryption to the decoded histogram.

use super::*;

#[test]
fn bids_verify_and_sum_to_their_histogram() {
    for steps_per_element in 1..=4 {
        for step_count in [2, 3, 7, 8, 12, 27, 255, 256] {
            let mut round = TestRound::new(step_count, steps_per_element, 6);
            let last = step_count - 1;
            let steps = [Some(0), Some(last / 2), Some(last), Some(last), None, None];
            let bids = steps.map(|step| round.encrypt_step(step).0);
            let verified = round.verify_batch(&bids);

            let mut total = LaneTotal::new(round.layout);
            let mut expected = vec![0; step_count.into()];
            for (index, step) in steps.into_iter().enumerate() {
                assert_eq!(bids[index].len(), round.layout.bid_size());
                assert_eq!(verified.get_verdict(index), Ok(()));
                total.add_verified(&verified, index);
                if let Some(step) = step {
                    expected[usize::from(step)] += 1;
                }
            }
            let elements = round.decrypt_elements(&total.to_bytes());
            assert_eq!(
                Decoder::new(round.layout)
                    .decode_lane(&elements, 6)
                    .unwrap()
                    .get_histogram(),
                Ok(expected)
            );
        }
    }
}

/// An operator knows from the full archives which carrier left the lane.
#[test]
#[should_panic(expected = "known issue: two weeks' totals give the price of a carrier that left")]
fn known_issue_totals_of_two_weeks_reveal_one_price() {
    let decrypt_week = |steps: &[u16]| {
        let mut round = TestRound::new(8, 1, 6);
        let bids = Vec::from_iter(steps.iter().map(|step| round.encrypt_step(Some(*step)).0));
        let (verified, mut total) = (round.verify_batch(&bids), LaneTotal::new(round.layout));
        (0..bids.len()).for_each(|index| total.add_verified(&verified, index));
        let elements = round.decrypt_elements(&total.to_bytes());
        let lane = Decoder::new(round.layout).decode_lane(&elements, bids.len() as u32);
        lane.unwrap().get_histogram().unwrap()
    };
    let steps = [5, 1, 2, 2, 4, 7];
    let (first, second) = (decrypt_week(&steps), decrypt_week(&steps[1..]));
    assert_ne!(
        first
            .iter()
            .zip(&second)
            .position(|(first, second)| first != second),
        Some(steps[0].into()),
        "known issue: two weeks' totals give the price of a carrier that left"
    );
}

#[test]
fn bad_public_keys_are_refused() {
    let round = TestRound::new(8, 2, 6);
    let replace_key = |index: usize, bytes| {
        let mut keys = round.public_keys.clone();
        keys[index] = bytes;
        EncryptionKey::new(round.layout, &keys).unwrap_err()
    };
    assert_eq!(replace_key(1, [0xff; 32]), KeyError::NonCanonical(1));
    assert_eq!(replace_key(2, [0; 32]), KeyError::Degenerate(2));
    assert_eq!(
        replace_key(3, round.public_keys[0]),
        KeyError::Degenerate(3)
    );
    let error = EncryptionKey::new(round.layout, &round.public_keys[1..]).unwrap_err();
    assert_eq!(
        error,
        KeyError::KeyCount {
            expected: 4,
            actual: 3
        }
    );
}

#[test]
fn every_step_encrypts_to_its_own_slot() {
    let mut round = TestRound::new(256, 3, 40_000);
    let decoder = Decoder::new(round.layout);
    // 256 bids also cross the point at which the prover switches to fixed-base tables.
    let bids: Vec<_> = (0..256)
        .map(|step| round.encrypt_step(Some(step)).0)
        .collect();
    let verified = round.verify_batch(&bids);
    for (step, bid) in bids.iter().enumerate() {
        assert_eq!(verified.get_verdict(step), Ok(()));
        let elements = round.decrypt_elements(&bid[..round.layout.ciphertext_size()]);
        let expected: Vec<u32> = (0..256).map(|other| u32::from(other == step)).collect();
        assert_eq!(
            decoder.decode_lane(&elements, 1).unwrap().get_histogram(),
            Ok(expected)
        );
    }
}

#[test]
fn every_layout_can_index_no_at_every_step() {
    for steps_per_element in 1..=4 {
        for step_count in 2..=256 {
            let layout = BidLayout::new(step_count, steps_per_element, 10).unwrap();
            let shape = layout.bid_shape();
            assert!(shape.value_count() > step_count.into());
            assert!(shape.value_count() >= layout.element_count() * usize::from(steps_per_element));
            assert_eq!(
                shape.generators().len(),
                1 + 2 * shape.radices().sum::<usize>()
            );
        }
    }
}

#[test]
fn layouts_out_of_range_are_refused() {
    assert_eq!(BidLayout::new(1, 3, 10), Err(LayoutError::StepCount(1)));
    assert_eq!(BidLayout::new(257, 3, 10), Err(LayoutError::StepCount(257)));
    assert_eq!(
        BidLayout::new(256, 0, 10),
        Err(LayoutError::StepsPerElement(0))
    );
    assert_eq!(
        BidLayout::new(256, 5, 10),
        Err(LayoutError::StepsPerElement(5))
    );
    for (carrier_count, expected) in [
        (60_000, 4),
        (60_001, 3),
        (500_000, 3),
        (500_001, 2),
        (u32::MAX, 1),
    ] {
        assert_eq!(BidLayout::choose_steps_per_element(carrier_count), expected);
        assert!(BidLayout::new(256, expected, carrier_count).is_ok());
        let is_allowed = BidLayout::new(256, expected + 1, carrier_count).is_ok();
        assert_eq!(is_allowed, expected == 3);
    }
}

#[test]
fn a_step_outside_the_grid_is_refused() {
    let mut round = TestRound::new(8, 3, 6);
    for step in [8, u16::MAX] {
        let result = encrypt_bid(
            &round.key,
            &RootSecret::from_seed(&[1; 32]),
            &CONTEXT,
            Some(step),
            &mut round.rng,
        );
        assert_eq!(
            result.unwrap_err(),
            StepError {
                step,
                step_count: 8
            }
        );
    }
}

#[test]
fn secrets_round_trip_and_are_redacted() {
    let mut round = TestRound::new(8, 3, 6);
    for step in [Some(5), None] {
        let (_, secret) = round.encrypt_step(step);
        let bytes = secret.to_bytes();
        let decoded = BidSecret::from_bytes(&bytes).unwrap();
        assert_eq!(
            (decoded.step(), decoded.randomness),
            (step, secret.randomness)
        );
        assert_eq!(format!("{secret:?}"), "BidSecret(<redacted>)");

        let wrong_version = [&[2], &bytes[1..]].concat();
        let non_canonical = [&bytes[..3], &[0xff; 32]].concat();
        for malformed in [&bytes[..34], &wrong_version, &non_canonical, &[]] {
            assert_eq!(BidSecret::from_bytes(malformed).unwrap_err(), SecretError);
        }
    }
}

#[test]
fn encoded_addition_matches_verified_addition_and_subtraction_reverses_it() {
    let mut round = TestRound::new(8, 3, 6);
    let bids = [Some(1), Some(6)].map(|step| round.encrypt_step(step).0);
    let ciphertext_size = round.layout.ciphertext_size();
    let verified = round.verify_batch(&bids);
    let mut expected = LaneTotal::new(round.layout);
    expected.add_verified(&verified, 0);
    expected.add_verified(&verified, 1);

    let mut total = LaneTotal::new(round.layout);
    total.add_encoded(&bids[0]).unwrap();
    total.add_encoded(&bids[1][..ciphertext_size]).unwrap();
    assert_eq!(total.add_encoded(&bids[0][1..]), Err(BidError::Malformed));
    let non_canonical = replace_field(&bids[0], 3, [0xff; 32]);
    assert_eq!(total.add_encoded(&non_canonical), Err(BidError::Malformed));
    assert_eq!(total, expected);
    total.subtract_encoded(&bids[0]).unwrap();
    assert_eq!(total.to_bytes(), bids[1][..ciphertext_size]);
}

#[test]
fn root_secret_recovers_every_step_of_its_own_bids_only() {
    let TestRound { key, mut rng, .. } = TestRound::new(256, 3, 5);
    let [root, other_root] = [[1; 32], [2; 32]].map(|seed| RootSecret::from_seed(&seed));
    for step in (0..256).map(Some).chain([None]) {
        let (bid, secret) = encrypt_bid(&key, &root, &CONTEXT, step, &mut rng).unwrap();
        let recovered = recover_bid_secret(&key, &root, &CONTEXT, &bid).unwrap();
        assert_eq!(recovered.step(), step);
        assert_eq!(recovered.to_bytes(), secret.to_bytes());
        assert!(recover_bid_secret(&key, &other_root, &CONTEXT, &bid).is_none());
        assert!(recover_bid_secret(&key, &root, &[8; 32], &bid).is_none());
    }
}

#[test]
fn repeated_rng_output_repeats_no_field_across_steps_or_contexts() {
    let TestRound { key, rng, .. } = TestRound::new(8, 3, 5);
    let root = RootSecret::from_seed(&[1; 32]);
    let mut fields = std::collections::BTreeSet::new();
    for (context, step) in [(CONTEXT, 1), (CONTEXT, 2), ([8; 32], 1)] {
        let (bid, _) = encrypt_bid(&key, &root, &context, Some(step), &mut rng.clone()).unwrap();
        for field in bid.as_chunks::<FIELD_SIZE>().0 {
            assert!(fields.insert(*field));
        }
    }
}

#[test]
fn a_cached_total_is_restored_unless_it_is_corrupt() {
    let mut round = TestRound::new(8, 3, 6);
    let [mut total, mut restored] = [(); 2].map(|()| LaneTotal::new(round.layout));
    total.add_encoded(&round.encrypt_step(Some(2)).0).unwrap();
    let bytes = total.to_cache_bytes();
    for corrupt in [&bytes[1..], &replace_field(&bytes, 3, [1; FIELD_SIZE])] {
        assert_eq!(restored.add_cache_bytes(corrupt), Err(BidError::Malformed));
    }
    restored.add_cache_bytes(&bytes).unwrap();
    assert_eq!(restored.to_bytes(), total.to_bytes());
}
