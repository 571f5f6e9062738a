//! Lanes with `max_units`, whose items have one bid or declaration per unit.

use tally_protocol::{Item, ItemKind, LaneStatus};

use crate::fixture::*;
use crate::public::convert_to_public;

fn complete_round() -> Fixture {
    Fixture::finish_round(Fixture::open_round_with_units())
}

/// Returns edits of an item with 3 parts, each with a part of the finding that it causes.
fn list_edits(Item { lane, bytes }: Item) -> [(Item, &'static str); 4] {
    let parts = Vec::from_iter(bytes.chunks(bytes.len() / 3));
    [
        (&[0, 1][..], "wrong length"),
        (&[0, 1, 2, 2], "wrong length"),
        (&[0, 1, 1], "proof"),
        (&[0, 2, 1], "proof"),
    ]
    .map(|(units, expected)| {
        let bytes = Vec::from_iter(units.iter().map(|unit| parts[*unit]))
            .concat()
            .into();
        (Item { lane, bytes }, expected)
    })
}

#[test]
fn supply_counts_units_and_min_bids_counts_carriers() {
    for fixture in [complete_round(), convert_to_public(complete_round())] {
        let report = fixture.run_audit().unwrap();
        assert_eq!((report.count_bids(), report.count_claims()), (10, 4));
        let lanes = &report.result.unwrap().lanes;
        assert_eq!(
            lanes[0].supply,
            [0, 0, 1, 1, 1, 5, 5, 5, 6, 8, 8, 8, 9, 9, 9, 9]
        );
        // Two carriers offer 5 units on this lane, in 8 bids.
        assert_eq!(lanes[2].status(), LaneStatus::Withheld);
    }
}

#[test]
fn each_unit_has_its_own_rank() {
    let (_, declarations) = complete_round().run_audit().unwrap().declarations.unwrap();
    let lane = &declarations.lanes[0];
    let mut carriers = Vec::from_iter(lane.declarers.iter().map(|declarer| declarer.0.0));
    assert!(carriers.chunk_by(PartialEq::eq).count() > 4);
    carriers.sort_unstable();
    assert_eq!(carriers, [0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3]);
    assert_eq!(lane.non_declarers.len(), 1);
}

#[test]
fn bid_needs_one_valid_part_per_unit() {
    let mut fixture = complete_round();
    for (item, expected) in list_edits(fixture.encrypt_bid((5, 0, Some(1))).0) {
        fixture.bids.push(sign_item(5, ItemKind::Bid, item));
        fixture.assert_finding(&["\"C5\"", expected]);
        fixture.bids.pop();
    }
}

#[test]
fn claim_needs_one_valid_part_per_unit() {
    let mut fixture = complete_round();
    for (item, expected) in list_edits(fixture.create_claim(4, 0, 5)) {
        fixture.claims.push(sign_item(4, ItemKind::Claim, item));
        fixture.assert_finding(&["\"C4\"", expected]);
        fixture.claims.pop();
    }
}
