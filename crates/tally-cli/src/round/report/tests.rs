//! The analysis, on constructed timings of four nodes with threshold 3.

use tally_protocol::Timestamp;
use tally_protocol::api::timings::{MachineTimings, Span};

use super::causes::CauseKind;
use super::*;
use Activity::*;
use Step::*;

const CLOSE_MS: u64 = 1_000_000;

/// A step, an activity and its duration in milliseconds.
type Part = (Step, Activity, u32);

const NORMAL: [Part; 4] = [
    (Bidding, Waiting, 10_000),
    (Closing, Waiting, 2200),
    (Decrypting, Computing, 800),
    (Claiming, Waiting, 60_000),
];

/// Returns spans that start 10 s before the close.
fn create_spans(parts: &[Part]) -> Vec<Span> {
    let (mut spans, mut start, mut is_after_start) = (Vec::new(), CLOSE_MS - 10_000, false);
    for &(step, activity, duration_ms) in parts {
        let deadline = Timestamp(if step < Claiming {
            CLOSE_MS
        } else {
            2 * CLOSE_MS
        });
        let select =
            |expected, key: &str| (activity == expected).then(|| (key.to_owned(), duration_ms));
        spans.extend((activity != Down).then(|| Span {
            duration_ms,
            is_after_start,
            activity_ms: [(activity, duration_ms)].into(),
            wait_ms: select(Waiting, "seals").into_iter().collect(),
            cpu_ms: select(Computing, "worker").into_iter().collect(),
            cpu_capacity_milli: 2000,
            received_mbit_s: if activity == Computing { 100 } else { 0 },
            ..Span::create_marker(Timestamp(start), step, Some(deadline))
        }));
        (start, is_after_start) = (start + u64::from(duration_ms), activity == Down);
    }
    spans
}

fn create_timelines(nodes: impl IntoIterator<Item = Vec<Span>>) -> Vec<Timeline> {
    let create = |(node, spans)| Timeline::new(NodeId(node), MachineTimings { machine: 0, spans });
    (1..).zip(nodes).map(create).collect()
}

fn analyse(nodes: &[&[Part]]) -> Report {
    let timelines = create_timelines(nodes.iter().map(|parts| create_spans(parts)));
    let create_missing = |node| MissingNode {
        node: NodeId(node),
        error: String::new(),
    };
    let missing_nodes = (nodes.len() as u8 + 1..=4).map(create_missing).collect();
    Report::new(RoundId(1), 3, &timelines, missing_nodes)
}

/// Returns each cause's kind, whole seconds and nodes.
fn list_causes(report: &Report) -> Vec<(CauseKind, i64, Vec<u8>)> {
    let summarize = |cause: &causes::Cause| {
        let nodes = cause.nodes.iter().map(|node| node.0).collect();
        (cause.kind, (cause.duration_ms + 500) / 1000, nodes)
    };
    report.causes.iter().map(summarize).collect()
}

/// Returns [`NORMAL`] with `parts` before the set is closed.
fn insert_parts(parts: &[Part]) -> Vec<Part> {
    [&NORMAL[..2], parts, &NORMAL[2..]].concat()
}

#[test]
fn normal_round_has_its_times_and_no_cause() {
    let later = insert_parts(&[(Closing, Disk, 200)]);
    let report = analyse(&[&NORMAL, &NORMAL, &NORMAL, &later]);
    assert_eq!(
        (report.result_ms, report.cpu_limit_ms),
        (Some(3000), Some(400))
    );
    assert_eq!(list_causes(&report), []);
    let closing = &report.phases[1];
    assert_eq!(
        [closing.median_ms, closing.p90_ms, closing.last_ms],
        [2200, 2400, 2400].map(Some)
    );
    assert_eq!(closing.activities, [(Disk, 0.022), (Waiting, 0.978)].into());
    assert_eq!(closing.waits["seals"], 0.978);
    assert_eq!(report.phases[3].cpus["worker"], 1.0);
}

#[test]
fn lost_quorum_names_the_absent_nodes() {
    let [waiting, down, paused] =
        [NoQuorum, Down, Paused].map(|activity| insert_parts(&[(Closing, activity, 20_000)]));
    let expected = [(CauseKind::LostQuorum, 20, vec![3, 4])];
    assert_eq!(
        list_causes(&analyse(&[&waiting, &waiting, &down, &paused])),
        expected
    );
    assert_eq!(list_causes(&analyse(&[&waiting, &waiting])), expected);
    let split = analyse(&[&waiting[..]; 4]);
    assert!(split.causes[0].detail.ends_with("the network was split"));
    let unfinished = analyse(&[&waiting[..3]; 2]);
    assert_eq!(
        (unfinished.result_ms, list_causes(&unfinished)),
        (None, expected.into())
    );
}

#[test]
fn restarts_in_turn_are_no_lost_quorum() {
    let nodes = [0, 1, 2, 3].map(|index| {
        let bidding = [
            (Waiting, 1000 + 2000 * index),
            (Down, 2000),
            (Waiting, 7000 - 2000 * index),
        ];
        [
            &bidding.map(|(activity, time_ms)| (Bidding, activity, time_ms)),
            &NORMAL[1..],
        ]
        .concat()
    });
    assert_eq!(
        list_causes(&analyse(&nodes.each_ref().map(Vec::as_slice))),
        []
    );
}

#[test]
fn delay_of_all_machines_is_named_by_its_step() {
    for (part, expected) in [
        ((Verifying, Computing, 8000), CauseKind::Overload),
        ((Closing, Sending, 8000), CauseKind::Overload),
        ((Closing, Hold, 8000), CauseKind::Hold),
        ((Decrypting, Sending, 7200), CauseKind::Decryption),
    ] {
        let report = analyse(&[&insert_parts(&[part])[..]; 4]);
        assert_eq!(list_causes(&report), [(expected, 8, Vec::new())]);
    }
}

#[test]
fn idle_machines_that_replicate_long_after_the_close_have_overloaded_links() {
    let list_kinds = |busy_ms: u32| {
        let mut spans =
            create_spans(&[&[NORMAL[0], (Closing, Waiting, busy_ms)], &NORMAL[1..]].concat());
        spans[..2]
            .iter_mut()
            .for_each(|span| span.received_mbit_s = 30);
        let report = Report::new(RoundId(1), 3, &create_timelines(vec![spans; 4]), Vec::new());
        list_causes(&report)
    };
    assert_eq!(list_kinds(8000), [(CauseKind::Overload, 8, Vec::new())]);
    assert_eq!(list_kinds(400), []);
}

#[test]
fn lag_of_one_machine_is_named_by_what_it_did() {
    let catching_up = [(Closing, Down, 2000), (Verifying, Computing, 4000)];
    for (parts, expected) in [
        (&[(Verifying, CpuWait, 6000)][..], CauseKind::SlowMachine),
        (&[(Closing, Disk, 6000)], CauseKind::SlowMachine),
        (&[(Verifying, Computing, 6000)], CauseKind::MoreWork),
        (&[(Closing, NoQuorum, 6000)], CauseKind::Fault),
        (&catching_up, CauseKind::Fault),
        (&[(Closing, Waiting, 6000)], CauseKind::WaitingForOthers),
    ] {
        let report = analyse(&[&NORMAL, &insert_parts(parts), &NORMAL, &NORMAL]);
        assert_eq!(list_causes(&report), [(expected, 6, vec![2])]);
        assert_eq!(report.phases[3].late_machines[0].cause.kind, expected);
    }
}

#[test]
fn busy_machine_is_not_called_waiting_because_the_others_are_as_busy() {
    let others = insert_parts(&[(Verifying, CpuWait, 2000), (Decrypting, CpuWait, 6000)]);
    let own = insert_parts(&[(Verifying, CpuWait, 8000)]);
    let causes = list_causes(&analyse(&[&others, &others, &others, &own]));
    assert!(
        causes.contains(&(CauseKind::SlowMachine, 6, vec![4])),
        "{causes:?}"
    );
}

#[test]
fn slow_machine_that_the_quorum_needs_is_named() {
    let waiting = insert_parts(&[(Decrypting, Waiting, 6000)]);
    let report = analyse(&[
        &waiting,
        &waiting,
        &insert_parts(&[(Verifying, CpuWait, 6000)]),
    ]);
    assert_eq!(list_causes(&report), [(CauseKind::SlowMachine, 6, vec![3])]);
}

#[test]
fn cancellation_is_no_result() {
    let report = analyse(&[&[NORMAL[0], NORMAL[1], (Cancelled, Waiting, 100)][..]; 4]);
    assert!(report.is_cancelled && report.result_ms.is_none());
}

#[test]
fn false_timings_of_one_node_neither_move_the_median_nor_reach_the_terminal() {
    for start in [0, CLOSE_MS, u64::MAX] {
        let mut false_spans = create_spans(&NORMAL);
        for span in &mut false_spans {
            (span.start, span.deadline) = (Timestamp(start), Some(Timestamp(start)));
            (span.duration_ms, span.cpu_capacity_milli) = (u32::MAX, 0);
            span.wait_ms = [("\x1b[2J<script>".to_owned(), u32::MAX)].into();
        }
        let timelines = create_timelines(
            [NORMAL; 3]
                .map(|parts| create_spans(&parts))
                .into_iter()
                .chain([false_spans]),
        );
        let report = Report::new(RoundId(1), 3, &timelines, Vec::new());
        assert_eq!(report.result_ms, Some(3000));
        let plot = Plot {
            timelines: &timelines,
            period: report.plot_period.clone().unwrap(),
            close_time: CLOSE_MS as f64,
        };
        assert!(!(report.format_text() + &plot.draw_text()).contains('\x1b'));
        assert!(!plot.draw_svg(&report.format_title()).contains("script"));
    }
}
