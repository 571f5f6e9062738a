use proptest::collection::vec;
use proptest::prelude::*;
use tally_protocol::*;

use crate::fixture::*;

#[test]
fn each_lane_gets_its_status() {
    let lanes = create_result(&create_round(4)).lanes;
    let statuses: Vec<_> = lanes.iter().map(|lane| lane.status().code()).collect();
    assert_eq!(statuses, ["cleared", "uncleared", "withheld", "no_bids"]);
    assert_eq!(
        (&lanes[0].supply[..], lanes[0].clearing_step),
        (&[1, 1, 3, 4][..], Some(2))
    );
}

#[test]
fn chunks_hold_exactly_the_lanes_with_min_bids() {
    let round = create_round(600);
    let bid_counts: Vec<_> = (0..600).map(|lane| 2 + lane % 2).collect();
    let set = create_set(&round, &bid_counts);
    assert_eq!(
        set.chunks.iter().map(Vec::len).collect::<Vec<_>>(),
        [128, 128, 44]
    );
    assert_eq!(
        set.chunks.concat(),
        (1..600).step_by(2).map(LaneIndex).collect::<Vec<_>>()
    );
    assert_ne!(set.get_share_context(0), set.get_share_context(1));

    let thin_set = create_set(&round, &[2; 600]);
    assert_eq!(thin_set.chunks, [[]]);
    assert_ne!(thin_set.get_share_context(0), set.get_share_context(0));
}

#[test]
fn changed_result_is_refused() {
    let round = create_round(4);
    let verify_changed = |change: fn(&mut PublishedResult)| {
        let mut result = create_result(&round);
        change(&mut result);
        result.verify(&round)
    };
    assert_eq!(verify_changed(|_| ()), Ok(()));
    assert_error(
        verify_changed(|result| result.lanes[0].supply[0] += 1),
        "different lane results",
    );
    assert_error(
        verify_changed(|result| result.lanes[0].clearing_step = None),
        "different lane results",
    );
    assert_error(
        verify_changed(|result| result.lanes[2].bids.bid_count += 1),
        "different bids",
    );
    assert_error(
        verify_changed(|result| result.lanes.truncate(3)),
        "different bids",
    );
    assert_error(
        verify_changed(|result| result.certificate.statement.seed.0[0] ^= 1),
        "not certified",
    );
    assert_error(
        create_result(&round).verify(&create_round(5)),
        "different bids",
    );
}

#[test]
fn claim_list_without_one_claim_is_refused() {
    let round = create_round(4);
    let (result, claims) = (create_result(&round), create_claims(0, 0..3));
    let conclusion = Conclusion::completed(result.certificate.statement, &claims);
    let checkpoint = certify_statement(
        round.committee(),
        Checkpoint {
            round: ROUND,
            conclusion,
        },
    );
    let mut published = PublishedClaims { claims, checkpoint };
    assert_eq!(published.verify(&round, &result), Ok(()));
    published.claims.pop();
    assert_error(published.verify(&round, &result), "different claims");
}

#[test]
fn draw_is_uniform_over_seeds() {
    let round = create_round(4);
    let (mut result, claims, mut win_counts) =
        (create_result(&round), create_claims(0, 0..4), [0; 4]);
    for index in 0..4_000u32 {
        result.certificate.statement.seed = encoding::hash("test seed", &index);
        for winner in &draw_awards(round.manifest(), &result, &claims)[0].winners {
            win_counts[winner.0 as usize] += 1;
        }
    }
    // The mean is 2,000, and the standard deviation 32.
    assert!(
        win_counts
            .iter()
            .all(|count| (1_850..2_150).contains(count)),
        "{win_counts:?}"
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn clearing_matches_a_direct_count(steps in vec(0..5u16, 3..30), demand in 1..30u32) {
        let round = create_round(1);
        let mut manifest = round.manifest().clone();
        manifest.lanes[0].demand = demand;
        let count_steps = |range: std::ops::RangeInclusive<u16>| {
            steps.iter().filter(|step| range.contains(step)).count() as u32
        };
        let histogram = (0..4).map(|step| count_steps(step..=step)).collect();
        let lanes = create_set(&round, &[steps.len() as u32]).clear_lanes(&manifest, [histogram]);
        prop_assert_eq!(&lanes[0].supply, &[0, 1, 2, 3].map(|step| count_steps(0..=step)));
        prop_assert_eq!(lanes[0].clearing_step, (0..4).find(|step| count_steps(0..=*step) >= demand));
    }

    #[test]
    fn awards_partition_the_claims_in_any_order(
        shuffled in (0..8u32).prop_flat_map(|count| Just(create_claims(0, 0..count)).prop_shuffle()),
    ) {
        let (round, claim_count) = (create_round(4), shuffled.len() as u32);
        let (result, sorted) = (create_result(&round), create_claims(0, 0..claim_count));
        let awards = draw_awards(round.manifest(), &result, &shuffled);
        prop_assert_eq!(&awards, &draw_awards(round.manifest(), &result, &sorted));
        let [LaneAward { winners, unsuccessful, shortfall, .. }] = &awards[..] else {
            panic!("only lane 0 is cleared");
        };
        prop_assert_eq!((winners.len() as u32, *shortfall), (claim_count.min(2), 2 - claim_count.min(2)));
        let mut carriers = [&winners[..], unsuccessful].concat();
        carriers.sort();
        prop_assert_eq!(carriers, (0..claim_count).map(CarrierIndex).collect::<Vec<_>>());
    }
}

#[test]
fn overview_and_curves_verify_without_the_other_curves() {
    let round = create_round(4);
    let result = create_result(&round);
    let overview = result.get_overview();
    assert_eq!(overview.verify(&round), Ok(()));
    let rows = overview.summaries.lanes.iter();
    assert_eq!(
        Vec::from_iter(rows.map(|lane| (lane.status(), lane.supply, lane.cheaper_supply))),
        [
            (LaneStatus::Cleared, Some(3), 1),
            (LaneStatus::Uncleared, Some(1), 0),
            (LaneStatus::Withheld, None, 0),
            (LaneStatus::NoBids, None, 0),
        ]
    );
    let mut forged = overview.clone();
    forged.summaries.lanes[0].clearing_step = Some(1);
    assert_error(forged.verify(&round), "lane results");

    let mut curve = LaneCurve {
        lane: LaneIndex(1),
        result: result.lanes[1].clone(),
        path: build_curve_tree(&result.lanes).get_path(1),
    };
    assert_eq!(overview.verify_curve(&curve), Ok(()));
    curve.result.supply[0] += 1;
    assert_error(overview.verify_curve(&curve), "curves");
}
