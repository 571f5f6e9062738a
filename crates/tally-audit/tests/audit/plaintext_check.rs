//! Archives whose result only a plaintext check proves.

use tally_crypto::bid::{Decoder, ReportedElement, ReportedPlaintext};
use tally_crypto::threshold::{
    FoldedChunk, PlaintextCheck, WeightSeed, WeightedTotals, create_decryption_shares,
    decrypt_totals,
};
use tally_protocol::encoding::{encode, hash};
use tally_protocol::{Format, LANES_PER_CHUNK, LaneIndex, RecordBody, hash_plaintext};

use crate::fixture::*;

/// Replaces the share records by a check of the plaintexts, after `edit` has changed that of each chunk.
pub fn replace_shares(fixture: &mut Fixture, edit: impl Fn(usize, &mut ReportedPlaintext)) {
    let result = fixture.get_result().clone();
    let lanes = (0..).map(LaneIndex).zip(&result.lanes);
    let lanes: Vec<_> = lanes
        .filter(|(_, lane)| !lane.supply.is_empty())
        .map(|(index, _)| index)
        .collect();
    let (keys, decoder) = (&fixture.keys, Decoder::new(fixture.round.layout()));
    let (mut chunks, mut digests, mut records) = (Vec::new(), Vec::new(), Vec::new());
    for (chunk, lanes) in (0_u32..).zip(lanes.chunks(LANES_PER_CHUNK)) {
        let (totals, elements) = fixture.add_lane_bids(lanes);
        let closed_set = result.certificate.statement.closed_set;
        let context = hash("tally v1 share context", &(closed_set, chunk)).0;
        let entries = QUORUM.iter().zip(&fixture.shares[3 * chunk as usize..]);
        let share_sets = Vec::from_iter(entries.map(|(node, entry)| {
            let RecordBody::Shares { shares, .. } = get_record_body(entry) else {
                panic!("expected shares")
            };
            (*node, &shares[..])
        }));
        let decryption = decrypt_totals(keys, &decoder, &context, &totals, &elements, &share_sets)
            .expect("the shares are valid");
        let mut report = decoder.report_lanes(&decryption.lanes);
        edit(chunk as usize, &mut report);
        let totals = WeightedTotals::new(
            keys,
            &context,
            &totals,
            &elements,
            &WeightSeed::Hashed([0; 32]),
        );
        let folded = totals.and_then(|totals| FoldedChunk::new(&decoder, &totals, &report));
        chunks.push(folded.expect("the report is valid"));
        let plaintext = encode(&report);
        digests.push(hash_plaintext(&plaintext));
        records.push(sign_record(4, RecordBody::Plaintext { chunk, plaintext }));
    }
    let check = PlaintextCheck::new(keys, chunks.iter());
    for (node, share) in QUORUM.into_iter().zip(&fixture.key_shares) {
        let (plaintexts, rng) = (digests.clone(), &mut fixture.rng);
        let shares = create_decryption_shares(keys, share, &check.context, &check.totals, rng);
        let body = RecordBody::CheckShares { plaintexts, shares };
        records.push(sign_record(node, body));
    }
    fixture.shares = records;
}

fn create_fixture() -> Fixture {
    let mut fixture = Fixture::publish_result(4, &BIDS);
    replace_shares(&mut fixture, |_, _| {});
    fixture
}

/// Changes the record at `index` of the proof, and signs it as `node`.
fn forge_record(fixture: &mut Fixture, index: usize, node: u8, edit: impl FnOnce(&mut RecordBody)) {
    let mut body = get_record_body(&fixture.shares[index]).clone();
    edit(&mut body);
    fixture.shares[index] = sign_record(node, body);
}

#[test]
fn check_proves_the_result_of_either_archive() {
    let mut fixture = Fixture::complete_round();
    let expected = fixture.run_audit().unwrap();
    assert!(expected.has_lane_shares);
    replace_shares(&mut fixture, |_, _| {});
    let full = fixture.run_audit().unwrap();
    let public = crate::public::convert_to_public(fixture).run_audit();
    for report in [full, public.unwrap()] {
        assert!(!report.has_lane_shares);
        assert_eq!(report.result, expected.result);
    }
}

#[test]
fn check_covers_every_chunk() {
    let bids = Vec::from_iter(
        (0..3).flat_map(|carrier| (0..130).map(move |lane| (carrier, lane, Some(2)))),
    );
    let mut fixture = Fixture::publish_result(130, &bids);
    let share_records = fixture.shares.clone();
    replace_shares(&mut fixture, |_, _| {});
    assert!(!fixture.run_audit().unwrap().has_lane_shares);
    fixture.shares.swap(0, 1);
    fixture.assert_finding(&["plaintext of chunk 0 names another chunk"]);
    fixture.shares.remove(0);
    fixture.assert_finding(&["1 plaintexts; expected 2"]);

    fixture.shares = share_records;
    replace_shares(&mut fixture, |chunk, report| {
        report.0.drain(..chunk);
    });
    fixture.assert_finding(&["a plaintext is wrong"]);
}

#[test]
fn dishonest_quorum_cannot_prove_a_wrong_curve() {
    // Lane 1 has one bid, at the last of 16 steps. Both the plaintext and the result omit it.
    let mut fixture = Fixture::publish_result(4, &BIDS);
    replace_shares(&mut fixture, |_, report| {
        let entry = report.0.iter_mut().find(|entry| entry.0 == 11).unwrap();
        entry.1 = ReportedElement::Solved(0);
    });
    fixture.get_result().lanes[1].supply[15] = 0;
    fixture.recertify_result();
    fixture.assert_finding(&["a plaintext is wrong"]);

    let mut fixture = create_fixture();
    fixture.get_result().lanes[1].supply[15] = 0;
    fixture.recertify_result();
    fixture.assert_finding(&["lane \"L1\": supply at step 15 is 0, but the bids give 1"]);
}

#[test]
fn changed_check_record_names_the_node() {
    for (is_digest, expected) in [
        (false, "invalid for the re-added totals"),
        (true, "names other plaintexts"),
    ] {
        let mut fixture = create_fixture();
        forge_record(&mut fixture, 2, 2, |body| match body {
            RecordBody::CheckShares { plaintexts, .. } if is_digest => plaintexts[0].0[0] ^= 1,
            RecordBody::CheckShares { shares, .. } => shares[100] ^= 2,
            _ => panic!("expected check shares"),
        });
        fixture.assert_finding(&["node 2", expected]);
    }
}

#[test]
fn malformed_plaintext_names_the_node() {
    let mut fixture = create_fixture();
    forge_record(&mut fixture, 0, 4, |body| match body {
        RecordBody::Plaintext { plaintext, .. } => plaintext.push(0),
        _ => panic!("expected a plaintext"),
    });
    fixture.assert_finding(&["node 4", "is malformed"]);
}

#[test]
fn missing_repeated_or_further_check_records_fail() {
    let mut fixture = create_fixture();
    fixture.shares.push(fixture.shares[1].clone());
    fixture.assert_finding(&["expected the result, found a record of node 1"]);
    fixture.shares.remove(3);
    fixture.assert_finding(&["node 1", "appears twice"]);
    fixture.shares.pop();
    fixture.assert_finding(&["2 nodes were supplied"]);
}

#[test]
fn round_of_version_4_needs_the_shares_of_its_lanes() {
    let round = Fixture::open_round_with_format(4, Format::V4);
    let mut fixture = Fixture::close_round(round, &BIDS, &[]);
    assert!(fixture.run_audit().is_ok());
    replace_shares(&mut fixture, |_, _| {});
    fixture.assert_finding(&["no result before version 5"]);
}
