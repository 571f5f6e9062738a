use super::super::declaration::{list_pairs, prove_pair};
use super::*;
use crate::bid::one_of_many::Witness;
use crate::bid::{BidInput, verify_bids};

#[test]
fn every_step_declares_its_answer_at_every_clearing_step_in_every_layout() {
    // With 9 or 10 steps, the slot of "no at every step" is inside the last element or beyond it.
    for (step_count, steps_per_element) in [(9, 1), (9, 2), (9, 3), (10, 3), (8, 4), (10, 4)] {
        for scheme in SCHEMES {
            let mut round = TestRound::new(step_count, steps_per_element, scheme);
            let mut declarers = Vec::new();
            for clearing_step in 0..step_count {
                for step in (0..step_count).map(Some).chain([None]) {
                    let declarer = round.create_declarer(1, step, clearing_step);
                    let expected = match (step, scheme) {
                        (Some(step), AnswerScheme::Tiered) if step < clearing_step => {
                            Answer::Cheaper
                        }
                        (Some(step), _) if step <= clearing_step => Answer::Yes,
                        _ => Answer::No,
                    };
                    assert_eq!(
                        round.decrypt_lane(std::slice::from_ref(&declarer)),
                        [expected]
                    );
                    assert_eq!(declarer.declaration.len(), round.key.declaration_size());
                    declarers.push(declarer);
                }
            }
            let inputs: Vec<_> = declarers.iter().map(Declarer::to_input).collect();
            assert_eq!(round.verify_inputs(&inputs), vec![Ok(()); inputs.len()]);
        }
    }
}

#[test]
fn no_index_proves_a_false_or_undecryptable_answer() {
    for (steps_per_element, scheme) in (1..=4).flat_map(|k| SCHEMES.map(|scheme| (k, scheme))) {
        let mut round = TestRound::new(10, steps_per_element, scheme);
        for step in 0..10 {
            let honest = round.create_declarer(1, Some(step), 5);
            let true_answer = Answer::from_slot(scheme, step, 5).to_plaintext();
            let answers = Answer::ALL.map(Answer::to_plaintext);
            let mut valid_count = 0;
            for answer in answers.into_iter().chain([Scalar::from(2u8), -Scalar::ONE]) {
                for (index, [value, _]) in (0..).zip(list_pairs(&round.key, 5)) {
                    let witness = Witness {
                        index,
                        randomness: &honest.secret.randomness,
                    };
                    let (key, rng) = (&round.key, &mut round.rng);
                    let bytes =
                        &prove_pair(key, &honest.context, 5, &[value, answer], witness, rng);
                    let input = DeclarationInput {
                        bytes,
                        ..honest.to_input()
                    };
                    if verify_declarations(key, &[input], rng) == [Ok(())] {
                        assert_eq!(answer, true_answer);
                        valid_count += 1;
                    }
                }
            }
            assert_eq!(valid_count, 1);
        }
    }
}

#[test]
fn declaration_is_bound_to_its_context_bid_step_and_key() {
    let mut round = TestRound::new(16, 3, AnswerScheme::Binary);
    let honest = round.create_declarer(1, Some(2), 7);
    let other = round.create_declarer(1, Some(3), 7);
    let input = honest.to_input();
    let inputs = [
        DeclarationInput {
            context: [2; 32],
            ..input
        },
        DeclarationInput {
            clearing_step: 8,
            ..input
        },
        DeclarationInput {
            folded_bid: other.folded_bid,
            ..input
        },
        DeclarationInput {
            folded_bid: [input.folded_bid[0], other.folded_bid[1]],
            ..input
        },
    ];
    assert_eq!(
        round.verify_inputs(&inputs),
        [Err(BidError::InvalidProof); 4]
    );
    let verdicts = TestRound::new(16, 3, AnswerScheme::Tiered).verify_inputs(&[input]);
    assert_eq!(verdicts, [Err(BidError::InvalidProof)]);
}

#[test]
fn changed_field_fails_only_its_own_declaration() {
    let mut round = TestRound::new(256, 4, AnswerScheme::Tiered);
    let honest = round.create_declarer(1, Some(200), 255);
    let other = round.create_declarer(2, None, 0);
    let mut cases = vec![
        (honest.declaration[1..].to_vec(), BidError::Malformed),
        (Vec::new(), BidError::Malformed),
    ];
    for start in (0..honest.declaration.len()).step_by(32) {
        let (mut replaced, mut non_canonical) =
            (honest.declaration.clone(), honest.declaration.clone());
        replaced[start..start + 32].copy_from_slice(&other.declaration[start..start + 32]);
        non_canonical[start + 31] |= 0x80;
        cases.extend([
            (replaced, BidError::InvalidProof),
            (non_canonical, BidError::Malformed),
        ]);
    }
    let (mut inputs, mut expected) = (Vec::new(), Vec::new());
    for (bytes, error) in &cases {
        inputs.extend([
            DeclarationInput {
                bytes,
                ..honest.to_input()
            },
            other.to_input(),
        ]);
        expected.extend([Err(*error), Ok(())]);
    }
    assert_eq!(round.verify_inputs(&inputs), expected);
    assert_eq!(round.verify_inputs(&[]), []);
}

#[test]
fn folding_a_batch_with_any_hints_equals_folding_each_bid() {
    let mut round = TestRound::new(256, 3, AnswerScheme::Binary);
    let declarers: Vec<_> = (0..18)
        .map(|carrier| round.create_declarer(carrier, Some(100), u16::from(carrier) * 15))
        .collect();
    let inputs = Vec::from_iter(declarers.iter().map(|declarer| BidInput {
        context: declarer.context,
        bytes: &declarer.bid,
        hints: &[],
    }));
    let verified = verify_bids(&round.bid_key, &inputs, &mut round.rng);
    // Correct hints, those of another bid, and none.
    let get_hints = |index: usize| match index % 3 {
        2 => &[][..],
        offset => verified.get_hints(index + offset).unwrap(),
    };
    let bids: Vec<_> = (declarers.iter().enumerate())
        .map(|(index, declarer)| (&declarer.bid[..], get_hints(index), declarer.clearing_step))
        .collect();
    let expected = declarers
        .iter()
        .map(|declarer| declarer.folded_bid)
        .collect();
    assert_eq!(fold_bids(&round.bid_key, &bids), Ok(expected));
    assert_eq!(fold_bids(&round.bid_key, &[]), Ok(Vec::new()));
    assert_eq!(
        fold_bids(&round.bid_key, &[(bids[0].0, &[], 256)]),
        Err(BidError::Malformed)
    );
}

#[test]
fn degenerate_award_keys_are_refused() {
    let [first, second] = TestRound::new(4, 1, AnswerScheme::Binary)
        .secret
        .get_public_keys();
    for keys in [[first, first], [[0; 32], second], [first, [0xff; 32]]] {
        assert_eq!(AwardKey::validate_public_keys(&keys), Err(AwardKeyError));
    }
}
