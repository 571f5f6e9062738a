use tally_protocol::encoding::{decode, encode};
use tally_protocol::*;

use crate::fixture::*;

#[test]
fn excerpt_proves_exactly_the_groups_of_its_lanes() {
    let round = create_round(35);
    let set = create_set(&round, &Vec::from_iter((0..35).map(|lane| lane % 3)));
    let lanes = set.clear_lanes(round.manifest(), Vec::<Vec<u32>>::new());
    let summary = set.summarize(ROUND, &lanes, Digest([0; 32]), &RoundEvents::default());
    let certificate = certify_statement(round.committee(), summary);
    let overview = PublishedResult { lanes, certificate }.get_overview();
    let source = ExcerptSource::new(overview.clone());
    let requested = [34, 9, 10].map(LaneIndex);
    let excerpt = source.create_excerpt(&requested).unwrap();

    let expected = (8..16).chain(32..35);
    let expected = expected.map(|lane| (LaneIndex(lane), overview.summaries.lanes[lane as usize]));
    assert_eq!(excerpt.verify(&round, &requested), Ok(expected.collect()));
    for other in [&[34, 1][..], &[9], &[34, 9, 17]] {
        let lanes = Vec::from_iter(other.iter().copied().map(LaneIndex));
        assert_error(excerpt.verify(&round, &lanes), "different lane results");
    }
    assert_eq!(source.create_excerpt(&[LaneIndex(35)]), Err(LaneIndex(35)));
    let bytes = encode(&excerpt);
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1;
        if let Ok(changed) = decode::<ResultExcerpt>(&changed) {
            assert!(changed.verify(&round, &requested).is_err(), "byte {index}");
        }
    }
}
