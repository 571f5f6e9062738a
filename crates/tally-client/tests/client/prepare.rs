//! Bids from answers, and the split into submissions.

use tally_client::{PrepareError, prepare_bid_from_answers, sign_submissions};
use tally_protocol::{Item, ItemKind, LaneIndex, SubmissionError};

use crate::fixture::*;

#[test]
fn answers_must_be_monotone_and_complete() {
    let round = create_round(&create_offline_committee(), ROUND);
    let prepare = |lane, answers: Vec<bool>| {
        let carrier = get_carrier_key();
        prepare_bid_from_answers(
            &round,
            &carrier,
            LaneIndex(lane),
            &answers,
            &mut create_rng(),
        )
        .map(|bid| bid.secret.step())
    };
    let create_answers = |yes_steps: std::ops::Range<usize>| {
        (0..256).map(|step| yes_steps.contains(&step)).collect()
    };
    assert_eq!(prepare(0, create_answers(0..256)), Ok(Some(0)));
    assert_eq!(prepare(0, create_answers(255..256)), Ok(Some(255)));
    assert_eq!(prepare(0, create_answers(0..0)), Ok(None));
    assert_eq!(
        prepare(0, create_answers(10..200)),
        Err(PrepareError::NotMonotone {
            yes_step: 10,
            no_step: 200
        })
    );
    assert_eq!(
        prepare(0, vec![true; 255]),
        Err(PrepareError::AnswerCount {
            actual: 255,
            expected: 256
        })
    );
    assert_eq!(
        prepare(3, create_answers(0..256)),
        Err(PrepareError::UnknownLane(LaneIndex(3)))
    );
}

#[test]
fn items_of_a_lane_stay_together_and_in_order() -> Result<(), SubmissionError> {
    let committee = create_offline_committee();
    let sign = |items: &[Item]| {
        sign_submissions(&committee, &get_carrier_key(), ItemKind::Bid, ROUND, items)
    };
    let create_item = |lane, content| Item {
        lane: LaneIndex(lane),
        bytes: vec![content].into(),
    };
    let items: Vec<_> = [2, 1, 2]
        .into_iter()
        .flat_map(|content| (0..100).map(move |lane| create_item(lane, content)))
        .collect();
    let submissions = sign(&items)?;
    assert_eq!(
        submissions
            .iter()
            .map(|submission| submission.items().len())
            .collect::<Vec<_>>(),
        [63, 63, 63, 63, 48]
    );
    let sent: Vec<_> = submissions
        .iter()
        .flat_map(|submission| submission.items())
        .map(|(_, item)| item.clone())
        .collect();
    let expected: Vec<_> = (0..100)
        .flat_map(|lane| [2, 1, 2].map(|content| create_item(lane, content)))
        .collect();
    assert_eq!(sent, expected);
    assert_eq!(sign(&vec![create_item(0, 0); 300])?.len(), 2);
    assert!(sign(&[])?.is_empty());
    Ok(())
}
