use bytes::Bytes;
use tally_crypto::Backend;

use super::*;
use crate::harness::{Harness, ROUND};
use crate::shard_replica::fixture::{
    certify, create_cancellation, create_result, create_sharded_round,
};

fn wrap<T>(value: T) -> Part<T> {
    Part(Some(Arc::new(value)))
}

fn concatenate(pieces: Vec<Bytes>) -> Bytes {
    pieces.concat().into()
}

fn create_control_report(harness: &Harness) -> ControlReport {
    let round = create_sharded_round(harness);
    ControlReport {
        directive: Some(Directive::CloseBids),
        opened_at: Timestamp(7),
        result: wrap(create_result(&round)),
        manifest: Part(Some(round.certified().manifest.clone())),
        round: Part(Some(round)),
        ..harness.replica.get_control_report()
    }
}

fn decode_control_report(
    harness: &Harness,
    bytes: Bytes,
    previous: Option<&ControlReport>,
) -> Result<ControlReport, ReportError> {
    ControlReport::decode(bytes, previous, &harness.committee, Backend::detect())
}

#[test]
fn keys_follow_a_manifest_that_the_link_has_carried() {
    let (harness, _) = Harness::start_voting();
    let open = create_control_report(&harness);
    let preparing = ControlReport {
        round: Part(None),
        result: Part(None),
        ..open.clone()
    };
    let first = decode_control_report(&harness, concatenate(preparing.encode(None)), None).unwrap();
    let bytes = concatenate(open.encode(Some(&preparing)));
    let second = decode_control_report(&harness, bytes, Some(&first)).unwrap();
    let round = second.round().unwrap();
    assert_eq!(round.certified(), open.round().unwrap().certified());
    assert!(first.manifest == Part(Some(round.certified().manifest.clone())));
}

#[test]
fn link_carries_the_round_and_the_result_once() {
    let (harness, _) = Harness::start_voting();
    let first = create_control_report(&harness);
    let first_bytes = concatenate(first.encode(None));
    let received = decode_control_report(&harness, first_bytes.clone(), None).unwrap();
    assert_eq!(concatenate(received.encode(None)), first_bytes);
    assert_eq!(
        (received.result(), received.status()),
        (first.result(), first.status())
    );

    let second = ControlReport {
        directive: Some(Directive::CloseClaims),
        ..first.clone()
    };
    assert!(second != first);
    let bytes = concatenate(second.encode(Some(&first)));
    assert!(bytes.len() < 100, "{} bytes", bytes.len());
    let expected = ControlReport {
        directive: second.directive,
        ..received.clone()
    };
    assert!(decode_control_report(&harness, bytes.clone(), Some(&received)).unwrap() == expected);
    assert!(decode_control_report(&harness, bytes, None).is_err());
}

#[test]
fn report_with_an_uncertified_result_is_refused() {
    let (harness, _) = Harness::start_voting();
    let mut report = create_control_report(&harness);
    Arc::make_mut(report.result.0.as_mut().unwrap()).lanes[0]
        .bids
        .bid_count += 1;
    let decoded = decode_control_report(&harness, concatenate(report.encode(None)), None);
    assert!(matches!(decoded, Err(ReportError::Result(_))));
}

#[test]
fn link_carries_a_summary_once_and_refuses_every_truncation() {
    let (harness, _) = Harness::start_voting();
    let summary = Summary::new(
        ItemKind::Claim,
        vec![vec![1; 300].into(), vec![2; 5].into()],
    );
    let statement = SummaryStatement {
        round: ROUND,
        kind: ItemKind::Claim,
        digest: summary.digest(),
    };
    let mut report = ShardReport::default();
    report.summaries[ItemKind::Claim as usize] = SummaryReport {
        summary: wrap(summary.clone()),
        certificate: wrap(certify(&harness.committee, statement)),
    };
    let bytes = concatenate(report.encode(None));
    let received = ShardReport::decode(bytes.clone(), None).unwrap();
    assert_eq!(received.summaries[1].summary.as_deref(), Some(&summary));
    assert_eq!(concatenate(received.encode(None)), bytes);
    assert!(
        (0..bytes.len()).all(|length| ShardReport::decode(bytes.slice(..length), None).is_err())
    );
    assert!(ShardReport::decode(concatenate(vec![bytes, vec![0].into()]), None).is_err());

    let repeated = concatenate(report.encode(Some(&report)));
    assert!(repeated.len() < 200, "{} bytes", repeated.len());
    assert!(ShardReport::decode(repeated, Some(&received)).unwrap() == received);
}

#[test]
fn summary_is_reported_only_once_the_coordinator_can_bound_its_size() {
    let (harness, _) = Harness::start_voting();
    let with_result = create_control_report(&harness);
    let with_round = ControlReport {
        result: Part(None),
        ..with_result.clone()
    };
    let in_next_round = ControlReport {
        round_id: RoundId(ROUND.0 + 1),
        ..with_result.clone()
    };
    for (control, expected) in [
        (ControlReport::default(), [false, false]),
        (with_round, [true, false]),
        (with_result, [true, true]),
        (in_next_round, [false, false]),
    ] {
        let create_report = |kind| SummaryReport {
            summary: wrap(Summary::new(kind, Vec::new())),
            certificate: Part(None),
        };
        let mut report = ShardReport {
            round_id: ROUND,
            summaries: KINDS.map(create_report),
            ..ShardReport::default()
        };
        report.omit_early_summaries(&control);
        assert_eq!(
            report.summaries.map(|each| each.summary.0.is_some()),
            expected
        );
        assert!(ShardReport::get_max_size(&control) < 2 << 20);
    }
}

#[test]
fn host_creates_a_replica_only_for_a_running_round_with_that_shard() {
    let (harness, _) = Harness::start_voting();
    let (report, end) = (
        create_control_report(&harness),
        create_cancellation(&harness.committee),
    );
    let is_found = |report: &ControlReport, shard, checkpoints: &[_]| {
        (report.find_shard_round(ShardIndex(shard), checkpoints)).is_some()
    };
    assert_eq!(
        [1, 2].map(|shard| is_found(&report, shard, &[])),
        [true, false]
    );
    assert!(!is_found(&report, 0, std::slice::from_ref(&end)));
    let ended = ControlReport {
        checkpoint: wrap(end),
        ..report.clone()
    };
    let shared_log = ControlReport {
        round: Part(Some(harness.create_round())),
        ..report
    };
    assert!(!is_found(&ended, 0, &[]) && !is_found(&shared_log, 0, &[]));
}
