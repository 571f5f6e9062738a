use std::fs;
use std::path::Path;

use tally_audit::{ArchiveState, write_bids_csv, write_curves_csv, write_results_csv};
use tally_protocol::{
    CancellationKind, CarrierIndex, Committee, LaneIndex, LaneStatus, NodeId, RecordBody,
};

use crate::fixture::*;

fn capture_text(write: impl FnOnce(&mut Vec<u8>) -> std::io::Result<()>) -> String {
    let mut bytes = Vec::new();
    write(&mut bytes).expect("a vector accepts every write");
    String::from_utf8(bytes).expect("the CSV is UTF-8")
}

#[test]
fn completed_round_passes_with_the_plaintext_curves() {
    let report = Fixture::complete_round().run_audit().unwrap();
    assert_eq!(report.state(), ArchiveState::Completed);
    assert_eq!(
        (report.close_time, report.extension_count),
        (Some(EXTENDED_CLOSE_TIME), 1)
    );
    assert_eq!(report.disqualified_dealers, NodeId(4).into());
    let claimants: Vec<_> = report.claims.iter().map(|claim| claim.carrier).collect();
    assert_eq!(claimants, [0, 1, 2, 3].map(CarrierIndex));

    let mut expected_bids = BIDS.map(|(carrier, lane, _)| (lane, u32::from(carrier)));
    expected_bids.sort();
    let actual_bids: Vec<_> = report
        .bids
        .iter()
        .map(|bid| (bid.lane.0, bid.carrier.0))
        .collect();
    assert_eq!(actual_bids, expected_bids);

    let (round, result) = (report.round.unwrap(), report.result.unwrap());
    assert_eq!(
        result.lanes[0].supply,
        [0, 0, 1, 1, 1, 3, 3, 3, 3, 4, 4, 4, 4, 4, 4, 4]
    );
    assert_eq!(
        capture_text(|output| write_results_csv(output, round.manifest(), &result.lanes)),
        "lane_id,status,bid_count,demand,clearing_price,supply\n\
         L0,cleared,5,2,1062.50,3\nL1,uncleared,3,2,,1\nL2,withheld,2,2,,\nL3,no_bids,0,2,,\n"
    );
    let curves = capture_text(|output| write_curves_csv(output, round.manifest(), &result.lanes));
    assert_eq!(curves.lines().count(), 1 + 2 * 16);
    assert!(curves.starts_with("lane_id,step,price,supply\nL0,0,1000.00,0\nL0,1,1012.50,0\n"));
}

#[test]
fn archive_that_ends_before_the_checkpoint_says_so() {
    let mut fixture = Fixture::complete_round();
    fixture.checkpoint = None;
    assert_eq!(
        fixture.run_audit().unwrap().state(),
        ArchiveState::ResultPublished
    );
    fixture.claims.clear();
    assert_eq!(
        fixture.run_audit().unwrap().state(),
        ArchiveState::ResultPublished
    );
}

#[test]
fn round_without_bids_passes() {
    let report = Fixture::publish_result(2, &[]).run_audit().unwrap();
    assert!(report.bids.is_empty());
    assert!(
        report
            .result
            .unwrap()
            .lanes
            .iter()
            .all(|lane| lane.status() == LaneStatus::NoBids)
    );
}

#[test]
fn round_of_several_batches_and_chunks_passes() {
    let create_bids = |carrier| (0..200).map(move |lane| (carrier, lane, Some(lane as u16 % 16)));
    let bids: Vec<_> = (0..4).flat_map(create_bids).collect();
    let mut fixture = Fixture::publish_result(200, &bids);
    let report = fixture.run_audit().unwrap();
    assert_eq!(report.bids.len(), 800);
    for (index, lane) in report.result.unwrap().lanes.iter().enumerate() {
        assert_eq!(lane.clearing_step, Some(index as u16 % 16));
    }
    fixture.shares.remove(1);
    fixture.assert_finding(&["chunk 0 (lanes \"L0\" to \"L127\"): 2 nodes"]);
}

#[test]
fn round_cancelled_in_any_phase_passes_as_cancelled() {
    let fixture = Fixture::open_round(1);
    let first_approval = fixture.find_record(1, |body| {
        matches!(body, RecordBody::TransportKey { sequence: 1, .. })
    });
    let first_dealing = fixture.find_record(1, |body| matches!(body, RecordBody::Dealing(_)));
    for record_count in [
        0,
        first_approval,
        first_dealing,
        first_dealing + 2,
        usize::MAX,
    ] {
        let mut fixture = Fixture::open_round(1);
        fixture.records.truncate(record_count);
        fixture.certified.take_if(|_| record_count != usize::MAX);
        fixture.cancel_round();
        let report = fixture.run_audit().unwrap();
        assert_eq!(
            (report.state(), report.round_id),
            (ArchiveState::Cancelled, ROUND)
        );
        assert_eq!(report.cancellation.unwrap().reason, "Wrong lanes");
        fixture.checkpoint = None;
        assert_eq!(
            fixture.run_audit().unwrap().state(),
            ArchiveState::CancellationApproved
        );
    }
}

#[test]
fn archives_of_released_versions_pass() {
    let vectors = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/spec/vectors");
    for (path, expected) in [
        ("archive-v1/completed.archive", ArchiveState::Completed),
        ("archive-v1/cancelled.archive", ArchiveState::Cancelled),
        ("archive-v2/completed.archive", ArchiveState::Completed),
        ("archive-v2/cancelled.archive", ArchiveState::Cancelled),
        ("archive-v2/voided.archive", ArchiveState::Cancelled),
        ("archive-v3/completed.archive", ArchiveState::Completed),
        ("archive-v3/public.archive", ArchiveState::Completed),
        (
            "archive-v3/withdrawn.archive",
            ArchiveState::ResultPublished,
        ),
        ("archive-v3/cancelled.archive", ArchiveState::Cancelled),
        ("archive-v3/voided.archive", ArchiveState::Cancelled),
        ("archive-v3/voided-late.archive", ArchiveState::Cancelled),
    ] {
        let path = vectors.join(path);
        let text = fs::read_to_string(path.with_file_name("committee.toml")).unwrap();
        let committee = Committee::from_toml(&text).unwrap();
        let report = audit_bytes(&committee, &fs::read(&path).unwrap()).unwrap();
        assert_eq!(report.state(), expected, "{path:?}");
        assert!(!report.has_certified_events, "{path:?}");
    }
}

#[test]
fn archives_of_version_4_pass() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/spec/vectors/archive-v4");
    let text = fs::read_to_string(path.join("committee.toml")).unwrap();
    let committee = Committee::from_toml(&text).unwrap();
    for (name, expected) in [
        ("completed", ArchiveState::Completed),
        ("public", ArchiveState::Completed),
        ("withdrawn", ArchiveState::ResultPublished),
        ("held", ArchiveState::ResultPublished),
        ("cancelled", ArchiveState::Cancelled),
        ("voided", ArchiveState::Cancelled),
        ("voided-late", ArchiveState::Cancelled),
    ] {
        let archive = fs::read(path.join(format!("{name}.archive"))).unwrap();
        let report = audit_bytes(&committee, &archive).unwrap();
        assert_eq!(report.state(), expected, "{name}");
        assert!(report.has_certified_events, "{name}");
    }
}

/// `UPDATE_VECTORS=1` rewrites these files.
#[test]
fn committed_archives_pass() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/spec/vectors/archive");
    let is_update = std::env::var_os("UPDATE_VECTORS").is_some();
    let load_file = |name: &str, generated: &[u8]| {
        if is_update {
            fs::create_dir_all(&directory).unwrap();
            fs::write(directory.join(name), generated).unwrap();
        }
        fs::read(directory.join(name)).unwrap()
    };
    let text = load_file("committee.toml", create_committee().to_toml().as_bytes());
    let committee = Committee::from_toml(str::from_utf8(&text).unwrap()).unwrap();

    let mut cancelled = Fixture::open_round(4);
    cancelled.cancel_round();
    let archive = load_file("cancelled.archive", &cancelled.encode_archive());
    assert_eq!(
        audit_bytes(&committee, &archive).unwrap().state(),
        ArchiveState::Cancelled
    );

    let archive = load_file("voided.archive", &Fixture::void_round().encode_archive());
    let report = audit_bytes(&committee, &archive).unwrap();
    assert_eq!(report.cancellation.unwrap().kind, CancellationKind::Void);

    let archive = load_file(
        "voided-late.archive",
        &Fixture::void_round_late().encode_archive(),
    );
    let cancellation = audit_bytes(&committee, &archive)
        .unwrap()
        .cancellation
        .unwrap();
    assert_eq!(
        (cancellation.kind, cancellation.defaulters),
        (CancellationKind::LateVoid, NodeId(3).into())
    );

    let withdrawn = Fixture::publish_result_without(4, &BIDS, &[LaneIndex(0), LaneIndex(3)]);
    let archive = load_file("withdrawn.archive", &withdrawn.encode_archive());
    let result = audit_bytes(&committee, &archive).unwrap().result.unwrap();
    let flags: Vec<_> = result.lanes.iter().map(|lane| lane.is_withdrawn).collect();
    assert_eq!(flags, [true, false, false, true]);
    assert!(result.lanes[0].supply.is_empty() && !result.lanes[1].supply.is_empty());

    let held = Fixture::close_round(Fixture::open_round(4).hold_closes(), &BIDS, &[]);
    let archive = load_file("held.archive", &held.encode_archive());
    assert_eq!(audit_bytes(&committee, &archive).unwrap().holds.len(), 2);

    let mut checked = Fixture::complete_round();
    crate::plaintext_check::replace_shares(&mut checked, |_, _| {});
    let archive = load_file("checked.archive", &checked.encode_archive());
    assert!(!audit_bytes(&committee, &archive).unwrap().has_lane_shares);

    let public = crate::public::convert_to_public(Fixture::complete_round());
    let archive = load_file("public.archive", &public.encode_archive());
    assert!(audit_bytes(&committee, &archive).unwrap().is_public());

    for (name, open) in [
        ("sharded", Fixture::open_sharded_round()),
        ("units", Fixture::open_round_with_units()),
    ] {
        let full = Fixture::finish_round(open);
        let archive = load_file(&format!("{name}.archive"), &full.encode_archive());
        assert_eq!(audit_bytes(&committee, &archive).unwrap().count_bids(), 10);
        let public = crate::public::convert_to_public(full).encode_archive();
        let archive = load_file(&format!("{name}-public.archive"), &public);
        assert!(audit_bytes(&committee, &archive).unwrap().is_public());
    }

    let archive = load_file(
        "completed.archive",
        &Fixture::complete_round().encode_archive(),
    );
    let report = audit_bytes(&committee, &archive).unwrap();
    assert_eq!(report.state(), ArchiveState::Completed);
    let (round, result) = (report.round.unwrap(), report.result.unwrap());
    let (manifest, lanes) = (round.manifest(), &result.lanes);
    let ranking = &report.declarations.unwrap().1.lanes[0].declarers;
    let declarers: String = ranking
        .iter()
        .map(|(carrier, _)| format!("L0,C{carrier}\n"))
        .collect();
    for (name, text) in [
        (
            "results.csv",
            capture_text(|output| write_results_csv(output, manifest, lanes)),
        ),
        (
            "curves.csv",
            capture_text(|output| write_curves_csv(output, manifest, lanes)),
        ),
        (
            "bids.csv",
            capture_text(|output| write_bids_csv(output, Some(manifest), &report.bids)),
        ),
        ("declarers.csv", format!("lane_id,carrier_id\n{declarers}")),
    ] {
        assert_eq!(load_file(name, text.as_bytes()), text.as_bytes(), "{name}");
    }
}
