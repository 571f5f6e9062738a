//! Reported plaintexts, and their check against the totals.

use curve25519_dalek::RistrettoPoint;
use tally_crypto::bid::{Decoder, ReportedElement, ReportedPlaintext};
use tally_crypto::threshold::*;

use crate::decryption::{CONTEXT, Round};
use crate::fixture::{Committee, borrow_messages, create_rng};

/// Returns a round, and its decryption from shares.
fn decrypt_round(candidate_limit: u64) -> (Round, Decryption) {
    let mut round = Round::new(Committee::generate(4, 3, 4));
    round.decoder = Decoder::new(round.decoder.layout()).with_candidate_limit(candidate_limit);
    let decryption = round.decrypt(&round.create_shares(1..=3)).unwrap();
    (round, decryption)
}

fn fold_chunk(round: &Round, report: &ReportedPlaintext) -> Option<FoldedChunk> {
    let keys = &round.committee.keys;
    let totals = WeightedTotals::new(
        keys,
        &CONTEXT,
        &round.totals,
        &round.elements,
        &WeightSeed::Secret([5; 32]),
    )?;
    FoldedChunk::new(&round.decoder, &totals, report)
}

/// Checks one chunk for each of `reports`, all with the totals of `round`.
fn run_check(round: &Round, reports: &[&ReportedPlaintext]) -> Result<[u8; 32], ThresholdError> {
    let chunks = Vec::from_iter(reports.iter().map(|each| fold_chunk(round, each).unwrap()));
    let keys = &round.committee.keys;
    let check = PlaintextCheck::new(keys, chunks.iter());
    let shares = [4, 1, 3].map(|node| {
        let (share, rng) = (round.committee.get_share(node), &mut create_rng(1));
        let bytes = create_decryption_shares(keys, share, &check.context, &check.totals, rng);
        (node, bytes)
    });
    check.verify(keys, &borrow_messages(&shares))
}

#[test]
fn checked_report_equals_the_decryption_from_shares() {
    for candidate_limit in [0, 5, u64::MAX] {
        let (round, decryption) = decrypt_round(candidate_limit);
        let report = round.decoder.report_lanes(&decryption.lanes);
        assert_eq!(run_check(&round, &[&report, &report]), Ok(decryption.seed));
        let lanes = fold_chunk(&round, &report).unwrap().lanes;
        for (lane, expected) in lanes.into_iter().zip(&round.histograms) {
            assert_eq!(&lane.complete_histogram(expected).unwrap(), expected);
        }
    }
}

#[test]
fn report_does_not_depend_on_which_hard_elements_the_decoder_solved() {
    let ((round, unsolved), (_, solved)) = (decrypt_round(0), decrypt_round(u64::MAX));
    assert_ne!(unsolved.lanes, solved.lanes);
    assert_eq!(
        round.decoder.report_lanes(&unsolved.lanes),
        round.decoder.report_lanes(&solved.lanes)
    );
}

#[test]
fn any_wrong_element_fails_the_check() {
    for candidate_limit in [0, u64::MAX] {
        let (round, decryption) = decrypt_round(candidate_limit);
        let report = round.decoder.report_lanes(&decryption.lanes);
        let wrong_point = RistrettoPoint::mul_base(&9_u64.into()).compress().0;
        let wrong_elements = [
            ReportedElement::Solved(9),
            ReportedElement::Hard(wrong_point),
        ];
        for (index, element) in (0..8).flat_map(|index| wrong_elements.map(|each| (index, each))) {
            let mut wrong = report.clone();
            wrong.0.retain(|entry| entry.0 != index);
            wrong.0.push((index, element));
            wrong.0.sort_by_key(|entry| entry.0);
            let verdict = run_check(&round, &[&report, &wrong]);
            assert!(
                matches!(verdict, Err(ThresholdError::UndecodableTotal { .. })),
                "element {index}: {verdict:?}"
            );
        }
    }
}

#[test]
fn opposite_errors_of_two_keys_lanes_or_chunks_do_not_cancel() {
    let (round, decryption) = decrypt_round(u64::MAX);
    let add_errors = |errors: &[(u16, i64)]| {
        let mut report = round.decoder.report_lanes(&decryption.lanes);
        for (index, error) in errors {
            let entry = report.0.iter_mut().find(|entry| entry.0 == *index);
            let Some((_, ReportedElement::Solved(value))) = entry else {
                panic!("element {index} must have bids");
            };
            *value = value.wrapping_add_signed(*error);
        }
        report
    };
    assert!(run_check(&round, &[&add_errors(&[])]).is_ok());
    let second_index = round.decoder.report_lanes(&decryption.lanes).0[1].0;
    assert!(
        second_index < 4,
        "the first lane must have two elements with bids"
    );
    assert!(run_check(&round, &[&add_errors(&[(0, 1), (second_index, -1)])]).is_err());
    assert!(run_check(&round, &[&add_errors(&[(0, 1), (4, -1)])]).is_err());
    assert!(run_check(&round, &[&add_errors(&[(0, 1)]), &add_errors(&[(0, -1)])]).is_err());
}

#[test]
fn malformed_reports_are_refused() {
    let (round, _) = decrypt_round(u64::MAX);
    let one = ReportedElement::Solved(1);
    for entries in [
        vec![(8, one)],
        vec![(2, one), (2, one)],
        vec![(3, one), (2, one)],
        vec![(0, ReportedElement::Hard([0xff; 32]))],
    ] {
        assert!(fold_chunk(&round, &ReportedPlaintext(entries)).is_none());
    }
}

#[test]
fn chunk_without_lanes_gives_the_seed() {
    let (mut round, decryption) = decrypt_round(u64::MAX);
    round.totals.clear();
    let verdict = run_check(&round, &[&ReportedPlaintext::default()]);
    assert_eq!(verdict, Ok(decryption.seed));
}

#[test]
fn report_is_implausible_if_it_calls_every_easy_element_hard() {
    let is_plausible = |round: &Round, report: &ReportedPlaintext| {
        let lanes = fold_chunk(round, report).unwrap().lanes;
        lanes.iter().all(|lane| round.decoder.is_plausible(lane))
    };
    for candidate_limit in [0, 5, 50, 500, u64::MAX] {
        let (round, decryption) = decrypt_round(candidate_limit);
        assert!(is_plausible(
            &round,
            &round.decoder.report_lanes(&decryption.lanes)
        ));
    }
    let ((round, decryption), (hard_round, _)) = (decrypt_round(u64::MAX), decrypt_round(0));
    let inflated = hard_round.decoder.report_lanes(&decryption.lanes);
    assert_eq!(run_check(&round, &[&inflated]), Ok(decryption.seed));
    assert!(!is_plausible(&round, &inflated));
}

#[test]
fn shares_do_not_depend_on_the_weights() {
    let (round, decryption) = decrypt_round(0);
    let (keys, report) = (
        &round.committee.keys,
        round.decoder.report_lanes(&decryption.lanes),
    );
    let [first, second] = [WeightSeed::Secret([1; 32]), WeightSeed::Hashed([2; 32])].map(|seed| {
        let totals =
            WeightedTotals::new(keys, &CONTEXT, &round.totals, &round.elements, &seed).unwrap();
        let chunk = FoldedChunk::new(&round.decoder, &totals, &report).unwrap();
        let check = PlaintextCheck::new(keys, [&chunk].into_iter());
        (check.context, check.totals)
    });
    assert_eq!(first, second);
}
