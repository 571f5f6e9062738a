//! Verdicts do not depend on hints or on the other bids of a batch.

use std::ops::Range;

use proptest::prelude::*;

use super::*;
use crate::bid::residuals::bisect_ranges;

#[test]
fn opposite_errors_in_two_bids_do_not_cancel() {
    let mut round = TestRound::new(8, 3, 6);
    let (bid, _) = round.encrypt_step(Some(3));
    for index in round.count_bid_points()..bid.len() / FIELD_SIZE {
        let offset = Scalar::random(&mut round.rng);
        let batch = [
            shift_scalar(&bid, index, offset),
            bid.clone(),
            shift_scalar(&bid, index, -offset),
        ];
        let verified = round.verify_batch(&batch);
        let verdicts = [0, 1, 2].map(|index| verified.get_verdict(index));
        assert_eq!(
            verdicts,
            [
                Err(BidError::InvalidProof),
                Ok(()),
                Err(BidError::InvalidProof)
            ]
        );
    }
}

#[test]
fn opposite_errors_in_two_equations_of_one_bid_do_not_cancel() {
    // `R` is off by `G`, so the ephemeral equation is off by `x³·G`. Shifting `z_A` by `±x³` puts
    // the same or the opposite error into the digit equation.
    let mut round = TestRound::new(8, 3, 6);
    let randomness = Scalar::random(&mut round.rng);
    let mut bid = shift_point(&encrypt::encrypt_slot(&round.key, 2, &randomness), 0, G);
    let (transcript, _) = statement::derive_coefficients(&round.key, &CONTEXT, &bid);
    let witness = Witness {
        index: 2,
        randomness: &randomness,
    };
    encrypt::append_validity_proof(&mut bid, &round.key, &CONTEXT, witness, &mut round.rng);
    let proof = &bid[round.layout.ciphertext_size()..];
    let responses = one_of_many::Responses::parse(round.layout.bid_shape(), transcript, proof);
    let x: Scalar = responses
        .unwrap()
        .get_digit(0)
        .iter()
        .copied()
        .map(Scalar::from)
        .sum();
    for offset in [x * x * x, -(x * x * x)] {
        let forged = shift_scalar(&bid, bid.len() / FIELD_SIZE - 2, offset);
        assert_eq!(
            round.verify_one(CONTEXT, &forged),
            Err(BidError::InvalidProof)
        );
    }
}

/// Runs the search on `is_invalid`. Returns what it found and the sizes of the ranges it summed.
fn trace_search(is_invalid: &[bool]) -> (Vec<usize>, Vec<usize>) {
    let mut range_sizes = Vec::new();
    let sum_range = |range: Range<usize>| {
        is_invalid[range]
            .iter()
            .filter(|&&flag| flag)
            .map(|_| G)
            .sum()
    };
    let total = Backend::PORTABLE.import_points(&[sum_range(0..is_invalid.len())]);
    range_sizes.extend((!is_invalid.is_empty()).then_some(is_invalid.len()));
    let found = bisect_ranges(is_invalid.len(), total, |ranges| {
        range_sizes.extend(ranges.iter().map(Range::len));
        Backend::PORTABLE.import_points(&ranges.iter().cloned().map(sum_range).collect::<Vec<_>>())
    });
    (found, range_sizes)
}

#[test]
fn the_search_for_invalid_bids_has_bounded_work() {
    // The pattern of invalid bids, the number of ranges summed, and the number of bids in them.
    type Case = (fn(usize) -> bool, usize, usize);
    let cases: [Case; 6] = [
        (|_| false, 1, 256),
        (|index| index == 0, 9, 256 + 255),
        (|index| index == 255, 9, 256 + 255),
        (|index| index % 10 == 3, 110, 256 + 5 * 128 + 26 * 7),
        (|index| index >= 128, 129, 256 + 128 + 7 * 64),
        (|_| true, 256, 256 + 8 * 128),
    ];
    for (pattern, range_count, bid_count) in cases {
        let (_, range_sizes) = trace_search(&(0..256).map(pattern).collect::<Vec<_>>());
        assert_eq!(range_sizes.len(), range_count, "{range_sizes:?}");
        assert_eq!(range_sizes.iter().sum::<usize>(), bid_count);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn the_search_finds_exactly_the_invalid_indices(
        is_invalid in prop::collection::vec(prop::bool::weighted(0.2), 0..200),
    ) {
        let expected: Vec<_> = (0..is_invalid.len()).filter(|&index| is_invalid[index]).collect();
        let (found, range_sizes) = trace_search(&is_invalid);
        prop_assert_eq!(found, expected);
        let count = is_invalid.len();
        prop_assert!(range_sizes.len() <= count);
        // After the whole batch, each level of the tree sums at most half of the bids.
        let level_count = count.next_power_of_two().ilog2() as usize;
        prop_assert!(range_sizes.iter().sum::<usize>() <= count + level_count * count / 2);
    }

    #[test]
    fn batch_verdicts_match_the_reference_verifier(
        step_count in 2..40u16,
        steps_per_element in 1..=4u8,
        cases in prop::collection::vec(any::<(u16, Option<prop::sample::Index>)>(), 0..16),
    ) {
        let mut round = TestRound::new(step_count, steps_per_element, 100);
        let mut bids = Vec::new();
        for (step, flipped_bit) in &cases {
            let step = Some(step % (step_count + 1)).filter(|&step| step < step_count);
            let (mut bid, _) = round.encrypt_step(step);
            if let Some(bit) = flipped_bit.map(|bit| bit.index(8 * bid.len())) {
                bid[bit / 8] ^= 1 << (bit % 8);
            }
            bids.push(bid);
        }
        let inputs: Vec<_> = (bids.iter())
            .map(|bytes| BidInput { context: CONTEXT, bytes, hints: &[] })
            .collect();
        let verified = round.verify_inputs(&inputs);
        for (index, bid) in bids.iter().enumerate() {
            let expected = reference::verify_bid(&round, &CONTEXT, bid).map(drop);
            prop_assert_eq!(verified.get_verdict(index), expected);
            prop_assert_eq!(expected.is_ok(), cases[index].1.is_none());
        }
    }

    /// A false plaintext with an otherwise honest proof fails only the element equation, so these
    /// batches reach the search of both stages.
    #[test]
    fn forged_and_corrupted_bids_are_found_in_any_mix(kinds in prop::collection::vec(0..4u8, 0..40)) {
        let mut round = TestRound::new(8, 3, 6);
        let (valid, _) = round.encrypt_step(Some(3));
        let forged = round.forge_bid(&[Scalar::from(2u8), Scalar::ZERO, Scalar::ZERO], 0);
        let corrupted = shift_scalar(&valid, valid.len() / FIELD_SIZE - 1, Scalar::ONE);
        let choices = [forged, corrupted, valid.clone(), valid];
        let bids: Vec<_> = kinds.iter().map(|&kind| choices[usize::from(kind)].clone()).collect();
        let verified = round.verify_batch(&bids);
        for (index, &kind) in kinds.iter().enumerate() {
            let expected = if kind < 2 { Err(BidError::InvalidProof) } else { Ok(()) };
            prop_assert_eq!(verified.get_verdict(index), expected);
        }
    }
}
