use tally_protocol::*;

use crate::fixture::*;

/// Returns every cleared lane of at most 12 bids, with each possible number of declarers.
fn list_lanes() -> impl Iterator<Item = (LaneSummary, DeclaredTotal)> {
    let sizes =
        (1..=12).flat_map(|bid_count| (1..=bid_count).map(move |supply| (bid_count, supply)));
    sizes.flat_map(|(bid_count, supply)| {
        let summary = LaneSummary {
            is_withdrawn: false,
            bid_count,
            clearing_step: Some(0),
            supply: Some(supply),
            cheaper_supply: 0,
        };
        let create_total = |declarer_count| DeclaredTotal {
            declarer_count,
            sum: Default::default(),
        };
        (0..=bid_count).map(move |count| (summary, create_total(count)))
    })
}

/// Returns each number of declarers that can have said yes.
fn list_yes_counts(summary: &LaneSummary, total: &DeclaredTotal) -> Vec<u32> {
    let (supply, non_declarer_count) = (
        summary.supply.expect("the lane is cleared"),
        summary.bid_count - total.declarer_count,
    );
    let counts = 0..=supply.min(total.declarer_count);
    counts
        .filter(|count| supply - count <= non_declarer_count)
        .collect()
}

#[test]
fn opened_count_leaves_two_answers_of_no_among_declarers_and_among_the_others() {
    for (summary, total) in list_lanes() {
        let leaves_two = |yes_count: &u32| {
            let no_count = total.declarer_count - yes_count;
            no_count >= 2 && summary.bid_count - summary.supply.unwrap() - no_count >= 2
        };
        let expected = list_yes_counts(&summary, &total).iter().all(leaves_two);
        assert_eq!(
            total.is_opened(&summary),
            expected,
            "{summary:?}, {total:?}"
        );
    }
}

#[test]
fn counts_without_an_opening_are_the_tightest_true_bounds() {
    let round = create_round(1);
    let demand = round.manifest().lanes[0].demand;
    for (summary, total) in list_lanes().filter(|(summary, _)| summary.supply >= Some(demand)) {
        let yes_counts = list_yes_counts(&summary, &total);
        let (min_count, max_count) = (yes_counts[0], yes_counts[yes_counts.len() - 1]);
        let expected = LaneCount {
            is_relisted: false,
            lane: LaneIndex(0),
            awarded: min_count.min(demand),
            unsuccessful: min_count.saturating_sub(demand),
            shortfall: demand.saturating_sub(max_count),
            undisclosed: max_count.min(demand) - min_count.min(demand),
        };
        assert_eq!(
            count_awards(&round, &[summary], &[total], None),
            Ok(vec![expected])
        );
    }
}

#[test]
fn missing_or_false_opening_is_refused() {
    let round = create_round(1);
    let (summary, total) = list_lanes()
        .find(|(summary, total)| total.is_opened(summary))
        .unwrap();
    for openings in [vec![], vec![vec![0; 56]]] {
        let checkpoint = Digest([0; 32]);
        let openings = LaneOpenings {
            relisted_lanes: Default::default(),
            checkpoint,
            openings,
        };
        assert_error(
            count_awards(&round, &[summary], &[total], Some(&openings)),
            "no valid count",
        );
    }
}

#[test]
fn opening_beyond_the_opened_lanes_is_refused() {
    let round = create_round(1);
    let (summary, total) = list_lanes()
        .find(|(summary, total)| !total.is_opened(summary))
        .unwrap();
    let count = |openings| {
        let checkpoint = Digest([0; 32]);
        let openings = LaneOpenings {
            relisted_lanes: Default::default(),
            checkpoint,
            openings,
        };
        count_awards(&round, &[summary], &[total], Some(&openings))
    };
    assert!(count(vec![]).is_ok());
    assert_error(count(vec![vec![0; 56]]), "1 more openings");
}
