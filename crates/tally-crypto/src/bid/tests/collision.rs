//! The shared search for hard elements, and the check of a claimed histogram.

use rand_core::Rng;

use super::decoding::encode_histogram;
use super::*;

/// Decodes a lane with `counts` in its slots, leaving elements of more than a few bids unsolved.
fn decode_partially(
    layout: BidLayout,
    backend: Backend,
    counts: &[u32],
) -> (Decoder, LanePlaintext) {
    let decoder = Decoder::with_backend(layout, backend).with_candidate_limit(20);
    let elements = backend.import_points(&encode_histogram(layout, counts));
    let lane = decoder.decode_lane(&elements, counts.iter().sum()).unwrap();
    assert_eq!(lane.get_histogram(), Err(DecodeError::Unsolved));
    (decoder, lane)
}

/// Runs parties on all backends in turn, with `corrupt` applied to what the odd ones send, until all
/// have `counts`. Returns the number of turns of each.
fn count_turns(
    layout: BidLayout,
    counts: &[u32],
    party_count: usize,
    corrupt: fn(&mut Vec<Trail>),
) -> usize {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let create_party = |backend| {
        let (decoder, lane) = decode_partially(layout, backend, counts);
        (CollisionSearch::new(&decoder, vec![lane]), Walks::new(125))
    };
    let mut parties: Vec<_> = Backend::list_supported()
        .into_iter()
        .rev()
        .cycle()
        .take(party_count)
        .map(create_party)
        .collect();
    let mut turn_count = 0;
    while parties.iter().any(|party| party.0.count_unsolved() > 0) {
        for sender in 0..party_count {
            let (search, walks) = &mut parties[sender];
            search.direct_walks(walks);
            walks.run_steps(&mut rng as &mut dyn Rng);
            let mut trails = search.collect_trails(walks);
            if sender % 2 == 1 {
                corrupt(&mut trails);
            }
            for receiver in (0..party_count).filter(|&receiver| receiver != sender) {
                let solutions = parties[receiver].0.add_trails(sender as u8, &trails);
                parties[sender].0.add_solutions(solutions);
            }
        }
        turn_count += 1;
    }
    for (search, _) in parties {
        assert_eq!(search.get_histograms(), Ok(vec![counts.to_vec()]));
    }
    turn_count
}

#[test]
fn every_corner_of_the_search_space_is_solved() {
    for (steps_per_element, carrier_count) in [(1, 100_000), (2, 50_000), (3, 2_000), (4, 500)] {
        let layout = BidLayout::new(12, steps_per_element, carrier_count).unwrap();
        for step in 0..steps_per_element.into() {
            let mut counts = [0; 12];
            counts[step] = carrier_count;
            count_turns(layout, &counts, 1, |_| ());
        }
    }
}

/// Eight independent searches would gain a factor of √8 at best.
#[test]
fn parties_on_different_backends_divide_the_work() {
    let layout = BidLayout::new(64, 4, 60_000).unwrap();
    let counts: Vec<_> = (0..64).map(|step| 30 + step * 37 % 50).collect();
    let [alone, shared] =
        [1, 8].map(|party_count| count_turns(layout, &counts, party_count, |_| ()));
    assert!(alone > 5 * shared, "{alone} turns alone, {shared} shared");
}

#[test]
fn plaintexts_beyond_64_bits_are_solved_reported_and_checked() {
    let layout = BidLayout::new(8, 4, 500_000).unwrap();
    let counts = [3, 0, 40, 300, 10, 20, 0, 160];
    count_turns(layout, &counts, 2, |_| ());

    let elements = Backend::detect().import_points(&encode_histogram(layout, &counts));
    let decoder = Decoder::new(layout);
    let lane = decoder.decode_lane(&elements, 600).unwrap();
    assert_eq!(lane.get_histogram(), Ok(counts.to_vec()));
    let report = decoder.report_lanes(std::slice::from_ref(&lane));
    assert!(matches!(report.0[0].1, ReportedElement::SolvedWide(_)));
    assert_eq!(decoder.parse_report(&report, &[600]), Some(vec![lane]));
    let narrow = ReportedPlaintext(vec![(0, ReportedElement::SolvedWide(u64::MAX.into()))]);
    assert_eq!(decoder.parse_report(&narrow, &[600]), None);

    let counts = [0, 0, 0, 499_000, 0, 1, 2, 997];
    let (_, lane) = decode_partially(layout, Backend::detect(), &counts);
    assert_eq!(lane.complete_histogram(&counts), Ok(counts.to_vec()));
}

#[test]
fn silent_and_lying_parties_change_no_histogram() {
    let layout = BidLayout::new(8, 4, 40_000).unwrap();
    let counts = [90, 0, 70, 31, 0, 0, 200, 1];
    count_turns(layout, &counts, 3, Vec::clear);
    count_turns(layout, &counts, 3, |trails| {
        for (index, trail) in trails.iter_mut().enumerate() {
            trail.fingerprint %= 64;
            trail.element = [None, Some(0), Some(1), Some(2), Some(u32::MAX)][index % 5];
        }
    });
}

#[test]
fn a_plaintext_with_too_many_bids_is_no_histogram() {
    let layout = BidLayout::new(4, 4, 60_000).unwrap();
    let decoder = Decoder::new(layout).with_candidate_limit(0);
    let elements = Backend::detect().import_points(&[RistrettoPoint::mul_base(&u64::MAX.into())]);
    let mut search = CollisionSearch::new(
        &decoder,
        vec![decoder.decode_lane(&elements, 60_000).unwrap()],
    );
    for (plaintext, expected) in [
        (1, DecodeError::Unsolved),
        (u64::MAX.into(), DecodeError::NoSolution(60_000)),
    ] {
        search.add_solutions(vec![Solution {
            element: 0,
            plaintext,
        }]);
        assert_eq!(search.get_histograms(), Err(expected));
    }
}

#[test]
fn only_the_true_counts_complete_a_histogram() {
    // The last element has 0 to 3 unpublished slots.
    for step_count in 5..=8 {
        let layout = BidLayout::new(step_count, 4, 60_000).unwrap();
        let counts = [7, 20_000, 0, 30_000, 9_000, 300, 200, 100];
        let (_, lane) = decode_partially(layout, Backend::detect(), &counts);
        let expected = &counts[..step_count.into()];
        assert_eq!(
            lane.clone().complete_histogram(expected),
            Ok(expected.to_vec())
        );
        let mut claims = vec![
            Vec::new(),
            vec![u32::MAX; 9],
            [&[60_008, 19_999], &expected[2..]].concat(),
        ];
        for step in 0..expected.len() {
            let mut claim = expected.to_vec();
            claim[step] ^= 1;
            claims.push(claim);
        }
        for claim in claims {
            let result = lane.clone().complete_histogram(&claim);
            assert!(
                matches!(result, Err(DecodeError::WrongCounts { .. })),
                "{claim:?} gave {result:?}"
            );
        }
    }
}
