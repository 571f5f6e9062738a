//! The public archive, and what a mirror can do to it.

use tally_audit::ArchiveState;
use tally_crypto::bid::LaneTotal;
use tally_protocol::archive::Entry;
use tally_protocol::{ClosedSetBuilder, ItemId, ItemKind, LaneIndex};

use crate::fixture::*;

/// Returns the entry with the sorted `ciphertexts` of `lane`.
pub fn create_entry(fixture: &Fixture, lane: u32, mut ciphertexts: Vec<Vec<u8>>) -> Entry {
    ciphertexts.sort_by_key(|each| fixture.round.hash_ciphertext_run(LaneIndex(lane), each));
    Entry::Ciphertexts(LaneIndex(lane), ciphertexts.concat())
}

pub fn list_ciphertexts(fixture: &Fixture, lane: u32) -> Vec<Vec<u8>> {
    let items = fixture.encrypted_bids.iter().map(|(_, item, _)| item);
    (items.filter(|item| item.lane.0 == lane))
        .map(|item| fixture.round.extract_ciphertexts(&item.bytes).to_vec())
        .collect()
}

/// Converts `fixture`, a complete round, to its public archive. `bids[1 + l]` is the entry of lane `l`.
pub fn convert_to_public(mut fixture: Fixture) -> Fixture {
    let totals = fixture
        .run_audit()
        .expect("the round is valid")
        .declared_totals;
    let totals = totals.expect("the round is complete");
    let mut builder = ClosedSetBuilder::new(4);
    for (carrier, item, _) in &fixture.encrypted_bids {
        let key = get_carrier_key(*carrier).public_key();
        let id = ItemId::new(ItemKind::Bid, ROUND, &key, item.lane, &item.bytes);
        builder.select_shard(fixture.get_shard(*carrier));
        builder.add_bid(item.lane, &id);
    }
    let lanes =
        [0, 1, 2].map(|lane| create_entry(&fixture, lane, list_ciphertexts(&fixture, lane)));
    fixture.bids = [
        &[Entry::IdDigests(builder.list_id_digests(&fixture.round))][..],
        &lanes,
    ]
    .concat();
    (fixture.clearing_steps, fixture.claims) = (None, vec![Entry::DeclaredTotals(totals)]);
    fixture
}

#[test]
fn public_archive_gives_the_same_result_and_lists_each_bid_on_its_lane() {
    let full = Fixture::complete_round().run_audit().unwrap();
    let mut fixture = convert_to_public(Fixture::complete_round());
    let report = fixture.run_audit().unwrap();
    assert!(report.is_public() && !full.is_public());
    assert!(report.bids.is_empty() && report.claims.is_empty());
    assert_eq!(report.state(), ArchiveState::Completed);
    assert_eq!((report.count_bids(), report.count_claims()), (10, 4));
    assert_eq!(report.result, full.result);

    let ciphertexts = report.ciphertexts.unwrap();
    for (_, item, _) in &fixture.encrypted_bids {
        let contains_bid =
            |lane: &u32| ciphertexts.contains_bid(&fixture.round, LaneIndex(*lane), &item.bytes);
        assert_eq!(Vec::from_iter((0..5).filter(contains_bid)), [item.lane.0]);
    }

    fixture.checkpoint = None;
    let report = fixture.run_audit().unwrap();
    assert_eq!(report.state(), ArchiveState::ResultPublished);
    assert_eq!(report.declared_totals, None);
}

#[test]
fn other_summands_of_the_same_total_are_refused() {
    let mut fixture = convert_to_public(Fixture::complete_round());
    let add_all = |ciphertexts: &[Vec<u8>]| {
        let mut total = LaneTotal::new(fixture.round.layout());
        (ciphertexts.iter()).for_each(|each| total.add_encoded(each).unwrap());
        total.to_bytes()
    };
    let original = list_ciphertexts(&fixture, 0);
    let altered = [&[add_all(&original[..2]), add_all(&[])], &original[2..]].concat();
    assert_eq!(add_all(&altered), add_all(&original));
    fixture.bids[1] = create_entry(&fixture, 0, altered);
    fixture.assert_finding(&["lane \"L0\"", "5 bids are not those that the result counts"]);
}

#[test]
fn replaced_ciphertext_of_a_withheld_lane_is_refused() {
    let mut fixture = convert_to_public(Fixture::complete_round());
    let mut altered = list_ciphertexts(&fixture, 2);
    altered[0] = altered[1].clone();
    fixture.bids[3] = create_entry(&fixture, 2, altered);
    fixture.assert_finding(&["lane \"L2\"", "2 bids are not those"]);
}

#[test]
fn malformed_and_unordered_entries_name_the_lane() {
    let mut fixture = convert_to_public(Fixture::complete_round());
    let size = fixture.round.layout().ciphertext_size();
    for (lane, bytes, expected) in [
        (
            1,
            vec![0; size],
            "\"L1\": its ciphertexts are not in ascending order",
        ),
        (
            3,
            vec![0xff; size],
            "\"L3\": a ciphertext has an invalid point",
        ),
        (3, vec![0; size + 1], "expected a positive multiple"),
        (3, Vec::new(), "expected a positive multiple"),
        (4, vec![0; size], "\"#4\": the round has no such lane"),
    ] {
        fixture
            .bids
            .push(Entry::Ciphertexts(LaneIndex(lane), bytes));
        fixture.assert_finding(&[expected]);
        fixture.bids.pop();
    }
}

#[test]
fn checkpoint_must_certify_the_declared_totals() {
    let mut fixture = convert_to_public(Fixture::complete_round());
    let Entry::DeclaredTotals(totals) = &mut fixture.claims[0] else {
        panic!("the entry has the totals");
    };
    totals[0].declarer_count += 1;
    fixture.assert_finding(&["checkpoint", "result and declared totals"]);
    fixture.claims.clear();
    fixture.assert_finding(&["checkpoint", "result and declared totals"]);
}
