//! Decoding of lane totals.

use proptest::prelude::*;

use super::*;

pub(super) fn encode_histogram(layout: BidLayout, histogram: &[u32]) -> Vec<RistrettoPoint> {
    let encode_element = |counts: &[u32]| {
        let terms = counts.iter().zip(layout.digit_weights());
        let plaintext: u128 = terms
            .map(|(&count, weight)| u128::from(count) * u128::from(weight))
            .sum();
        RistrettoPoint::mul_base(&plaintext.into())
    };
    histogram
        .chunks(layout.steps_per_element().into())
        .map(encode_element)
        .collect()
}

/// Decodes all of `elements` locally, and checks that every backend gives the same result.
fn decode_elements(
    layout: BidLayout,
    elements: &[RistrettoPoint],
    bid_count: u32,
) -> Result<Vec<u32>, DecodeError> {
    let elements = Backend::detect().import_points(elements);
    let decode = |backend| {
        Decoder::with_backend(layout, backend)
            .with_candidate_limit(u64::MAX)
            .decode_lane(&elements, bid_count)?
            .get_histogram()
    };
    let mut results: Vec<_> = Backend::list_supported().into_iter().map(decode).collect();
    results.dedup();
    assert_eq!(results.len(), 1, "backends disagree: {results:?}");
    results.remove(0)
}

/// Decodes a lane on which every carrier bids, with the given `(step, count)` pairs.
fn assert_full_lane_decodes(steps_per_element: u8, counts: &[(usize, u32)]) {
    let carrier_count = counts.iter().map(|(_, count)| count).sum();
    let layout = BidLayout::new(256, steps_per_element, carrier_count).unwrap();
    let mut histogram = vec![0; 256];
    for &(step, count) in counts {
        histogram[step] = count;
    }
    let elements = encode_histogram(layout, &histogram);
    assert_eq!(
        decode_elements(layout, &elements, carrier_count),
        Ok(histogram)
    );
}

#[test]
fn the_worst_lane_of_40_000_carriers_decodes() {
    assert_full_lane_decodes(3, &[(99, 13_312), (100, 13_312), (101, 13_376)]);
}

#[test]
fn a_lane_of_400_000_carriers_decodes() {
    assert_full_lane_decodes(2, &[(0, 199_999), (1, 200_000), (255, 1)]);
}

#[test]
fn every_carrier_at_one_step_does_not_overflow_a_digit() {
    for steps_per_element in 1..=4 {
        for step in [0, 1, 2, 3, 255] {
            assert_full_lane_decodes(steps_per_element, &[(step, 200)]);
        }
    }
}

#[test]
fn totals_that_no_bids_produce_are_errors() {
    let layout = BidLayout::new(256, 3, 40_000).unwrap();

    let mut rng = ChaCha20Rng::seed_from_u64(2);
    let random: Vec<_> = (0..86).map(|_| RistrettoPoint::random(&mut rng)).collect();
    assert_eq!(
        decode_elements(layout, &random, 10_000),
        Err(DecodeError::NoSolution(10_000))
    );

    let mut elements = encode_histogram(layout, &[1; 256]);
    assert_eq!(
        decode_elements(layout, &elements, 255),
        Err(DecodeError::NoSolution(255))
    );
    let too_many = DecodeError::TooManyBids {
        bid_count: 40_001,
        carrier_count: 40_000,
    };
    assert_eq!(decode_elements(layout, &elements, 40_001), Err(too_many));
    let wrong_length = DecodeError::ElementCount {
        expected: 86,
        actual: 85,
    };
    assert_eq!(
        decode_elements(layout, &elements[1..], 256),
        Err(wrong_length)
    );
    elements[5] = -G;
    assert_eq!(
        decode_elements(layout, &elements, 300),
        Err(DecodeError::NoSolution(300))
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn any_histogram_decodes(
        steps_per_element in 1..=4u8,
        histogram in prop::collection::vec(prop_oneof![Just(0u32), 0..5u32, 0..70u32], 2..14),
        no_count in 0..3u32,
    ) {
        let bid_count = histogram.iter().sum::<u32>() + no_count;
        let layout = BidLayout::new(histogram.len() as u16, steps_per_element, bid_count).unwrap();
        let elements = encode_histogram(layout, &histogram);
        prop_assert_eq!(decode_elements(layout, &elements, bid_count), Ok(histogram));
    }
}
