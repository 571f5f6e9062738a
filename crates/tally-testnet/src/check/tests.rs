//! Plants one fault at a time in a correct run, and expects the check to name it.

use tally_protocol::{
    Certificate, Committee, CommitteeFile, Digest, ItemId, LaneResult, LaneSet, Member, NodeId,
    NodeSet, PublishedResult, Reason, ResultSummary, RoundId, SigningKey, Timestamp,
};

use super::*;
use crate::conditions::Conditions;
use crate::replay::RoundOptions;
use crate::run::{CrowdRecord, Generator, RowAnswer, RowOutcome, RunRecord};
use crate::timeline::{Liveness, Timeline};
use crate::workload::tests::read_bids;
use crate::workload::{NodeAction, Workload};

const CLOSE_TIME_MS: f64 = 1e6;
const ROWS: &str = "-900,a,007,100,valid\n-900,b,007,101,valid\n-900,c,007,,valid\n\
                    -800,a,007,102,valid\n-700,d,007,100,invalid_proof\n-600,e,B,1,valid\n\
                    500,b,007,101,resend\n500,f,007,100,valid\n";
const REFUSALS: [Option<Reason>; 8] = [
    None,
    None,
    None,
    Some(Reason::Duplicate),
    Some(Reason::InvalidProof),
    None,
    None,
    Some(Reason::Late),
];

struct Fixture {
    workload: Workload,
    committee: Committee,
    record: RunRecord,
    outcomes: Vec<Option<RowOutcome>>,
    result: Option<Vec<LaneResult>>,
    counted_set: Option<CountedSet>,
}

fn create_committee() -> Committee {
    let get_key = |seed| SigningKey::from_seed(&[seed; 32]).public_key();
    let create_member = |seed| Member {
        name: String::new(),
        public_key: get_key(seed),
        peer_address: String::new(),
        api_url: String::new(),
        api_certificate: None,
        succession_key: None,
    };
    let members = (1..=4).map(create_member).collect();
    let file = CommitteeFile {
        version: 1,
        threshold: 3,
        first_round: RoundId(1),
        exchange_key: get_key(0),
        members,
    };
    Committee::new(file).unwrap()
}

impl Fixture {
    fn new() -> Self {
        let workload = read_bids(ROWS).unwrap();
        let get_id = |index| ItemId([workload.get_source_index(index) as u8; 32]);
        let create_outcome = |index: usize| {
            let sent_at_ms = workload.rows[index].send_at_ms as f64;
            let answer = Some(RowAnswer {
                at_ms: 4_500.0,
                refusal: REFUSALS[index],
            });
            Some(RowOutcome {
                bid_id: get_id(index),
                sent_at_ms,
                answer,
            })
        };
        let get_pair = |index: usize| (workload.rows[index].carrier, workload.rows[index].lane);
        let create_lane = |bid_count, supply, clearing_step| LaneResult {
            is_withdrawn: false,
            bids: LaneSet {
                bid_count,
                digest: Digest([0; 32]),
            },
            supply,
            clearing_step,
        };
        let supply = (0..256).map(|step| if step < 2 { 1 } else { 2 }).collect();
        Self {
            committee: create_committee(),
            record: RunRecord {
                close_time: Timestamp(CLOSE_TIME_MS as u64),
                generator: Generator::WHOLE,
                clock_skew_ms: 0,
                max_rtt_ms: 80,
                key_generation_ms: 0.0,
                encryption_ms: 0.0,
                close_to_closed_set_ms: Some(4_200.0),
                close_to_certified_ms: Some(5_000.0),
                close_to_result_ms: Some(5_100.0),
                was_held: false,
                liveness: Liveness::Required,
                delay_reason: None,
                timelines: vec![Timeline::new(Conditions::new(4))],
                archive_error: None,
                node_usage: Vec::new(),
                crowd: None,
            },
            outcomes: (0..REFUSALS.len()).map(create_outcome).collect(),
            result: Some(vec![
                create_lane(3, supply, Some(2)),
                create_lane(1, Vec::new(), None),
            ]),
            counted_set: Some(
                [0, 1, 2, 5]
                    .map(|index| (get_pair(index), get_id(index)))
                    .into(),
            ),
            workload,
        }
    }

    fn set_refusal(&mut self, index: usize, refusal: Option<Reason>) {
        self.outcomes[index].as_mut().unwrap().answer = Some(RowAnswer {
            at_ms: 4_500.0,
            refusal,
        });
    }

    fn get_lane(&mut self, index: usize) -> &mut LaneResult {
        &mut self.result.as_mut().unwrap()[index]
    }

    fn add_fault(&mut self, at_ms: f64, node: u8, action: NodeAction) {
        let timeline = &mut self.record.timelines[0];
        let mut conditions = timeline.get_final_conditions().clone();
        conditions.apply_action(NodeId(node), action).unwrap();
        timeline.add_change(CLOSE_TIME_MS + at_ms, conditions);
    }

    /// Makes the only bid of lane `B` end as `not_recorded_before_close`.
    fn lose_bid(&mut self) {
        self.set_refusal(5, Some(Reason::NotRecordedBeforeClose));
        self.counted_set
            .as_mut()
            .unwrap()
            .retain(|(_, lane), _| lane.0 == 0);
        self.get_lane(1).bids.bid_count = 0;
    }

    fn check_promises(&self) -> Findings {
        let options = RoundOptions {
            min_bids: 3,
            ..RoundOptions::default()
        };
        let digest = Digest([0; 32]);
        let result = self.result.clone().map(|lanes| PublishedResult {
            lanes,
            certificate: Certificate {
                statement: ResultSummary {
                    round: RoundId(1),
                    closed_set: digest,
                    lanes: digest,
                    seed: digest,
                    events: None,
                },
                signatures: Vec::new(),
            },
        });
        let uplink = self.record.crowd.as_ref().and_then(|crowd| crowd.uplink);
        let observations = Observations {
            workload: &self.workload,
            committee: &self.committee,
            round: RoundId(1),
            manifest: &options.create_manifest(&self.workload, 1).unwrap().into(),
            record: &self.record,
            outcomes: &self.outcomes,
            result: result.as_ref(),
            counted_set: self.counted_set.as_ref(),
            uploads: &UploadSchedule::new(&self.workload.rows, 1_000, uplink),
            was_held: self.record.was_held,
        };
        observations.check_promises()
    }
}

#[test]
fn correct_run_has_no_violation() {
    let findings = Fixture::new().check_promises();
    assert_eq!(findings.violations, []);
    assert_eq!(
        (findings.on_time_uncounted, findings.exact_lane_count),
        (0, 2)
    );
}

#[test]
fn each_planted_fault_is_reported() {
    type Case = (fn(&mut Fixture), Promise, &'static str);
    let cases: [Case; 17] = [
        (
            |run| run.get_lane(0).supply[7] = 3,
            Promise::P1,
            "at step 7, supply is 3; expected 2",
        ),
        (
            |run| run.get_lane(0).clearing_step = Some(3),
            Promise::P1,
            "clearing_step",
        ),
        (
            |run| run.get_lane(1).bids.bid_count = 2,
            Promise::P1,
            "bid_count is 2; expected 1",
        ),
        (
            |run| run.counted_set.as_mut().unwrap().clear(),
            Promise::P1,
            "not in the archive",
        ),
        (
            |run| run.set_refusal(3, None),
            Promise::P2,
            "are accepted or counted",
        ),
        (
            |run| run.set_refusal(7, None),
            Promise::P2,
            "sent at 500 ms) is late but is accepted",
        ),
        (
            |run| run.set_refusal(6, Some(Reason::Late)),
            Promise::P2,
            "sent at 500 ms) was refused as late",
        ),
        (
            |run| run.set_refusal(2, Some(Reason::Duplicate)),
            Promise::P2,
            "refused as duplicate but is in the archive",
        ),
        (
            |run| run.set_refusal(7, Some(Reason::Duplicate)),
            Promise::P2,
            "sent at 500 ms) as duplicate",
        ),
        (
            |run| run.set_refusal(3, Some(Reason::InvalidProof)),
            Promise::P2,
            "sent at -800 ms) as invalid_proof",
        ),
        (
            |run| run.outcomes[7].as_mut().unwrap().answer = None,
            Promise::P2,
            "no verdict",
        ),
        (
            |run| run.get_lane(1).supply = vec![1; 256],
            Promise::P3,
            "step_count is 256",
        ),
        (
            |run| run.record.close_to_closed_set_ms = Some(-5.0),
            Promise::P3,
            "the closed set at -5 ms",
        ),
        (|run| run.result = None, Promise::P5, "no result"),
        (
            |run| (1..=2).for_each(|node| run.add_fault(-1.0, node, NodeAction::Pause)),
            Promise::P5,
            "no quorum",
        ),
        (
            |run| run.set_refusal(4, None),
            Promise::P6,
            "sent at -700 ms) is invalid",
        ),
        (
            Fixture::lose_bid,
            Promise::P7,
            "sent at -600 ms) reached a node in time",
        ),
    ];
    for (plant_fault, promise, text) in cases {
        let mut run = Fixture::new();
        plant_fault(&mut run);
        let violations = run.check_promises().violations;
        let is_expected =
            |actual: &Violation| actual.promise == promise && actual.message.contains(text);
        assert!(
            violations.iter().any(is_expected),
            "expected {text:?} in {violations:?}"
        );
    }
}

#[test]
fn bid_may_be_lost_with_its_entry_node() {
    let mut run = Fixture::new();
    run.lose_bid();
    run.add_fault(-500.0, 1, NodeAction::Kill);
    let findings = run.check_promises();
    assert_eq!(
        (findings.violations, findings.on_time_uncounted),
        (Vec::new(), 1)
    );
}

/// Returns a run of separate clients on other machines, in which the bid on lane `B` is sent at
/// `send_at_ms`, takes 500 ms to upload and is refused as late.
fn create_run_with_late_bid(send_at_ms: i64) -> Fixture {
    let mut run = Fixture::new();
    run.lose_bid();
    run.set_refusal(5, Some(Reason::Late));
    run.workload.rows[5].send_at_ms = send_at_ms;
    run.record.timelines.clear();
    run.record.crowd = Some(CrowdRecord {
        uplink: "16".parse().ok(),
        pages: Vec::new(),
    });
    run
}

#[test]
fn uncounted_timely_bid_is_a_violation_unless_the_result_was_held() {
    let check_run = |run: &Fixture| {
        let findings = run.check_promises();
        let promises = findings.violations.iter().map(|found| found.promise);
        (findings.timely_uncounted, Vec::from_iter(promises))
    };
    assert_eq!(check_run(&create_run_with_late_bid(-1_499)), (0, vec![]));
    let mut run = create_run_with_late_bid(-1_500);
    assert_eq!(check_run(&run), (1, vec![Promise::P7]));
    run.record.was_held = true;
    assert_eq!(check_run(&run), (1, vec![]));
}

#[test]
fn row_without_a_verdict_is_a_violation_on_other_machines_and_after_a_hold() {
    let mut run = create_run_with_late_bid(-600);
    run.record.was_held = true;
    run.outcomes[5].as_mut().unwrap().answer = None;
    let violations = run.check_promises().violations;
    assert_eq!(violations.len(), 1);
    assert!(violations[0].message.contains("no verdict"));
}

#[test]
fn only_a_weak_quorum_of_slow_clocks_may_admit_a_late_bid() {
    let mut run = Fixture::new();
    run.outcomes[5].as_mut().unwrap().sent_at_ms = 900.0;
    assert_eq!(run.check_promises().violations.len(), 1);
    run.add_fault(-9_000.0, 1, NodeAction::Clock(-3_600_000));
    assert_eq!(run.check_promises().violations.len(), 1);
    run.add_fault(-9_000.0, 2, NodeAction::Clock(-1_000));
    assert_eq!(run.check_promises().violations, []);
    run.outcomes[5].as_mut().unwrap().sent_at_ms = 1_100.0;
    assert_eq!(run.check_promises().violations.len(), 1);
}

#[test]
fn no_clock_excuses_a_result_before_the_true_close() {
    let mut run = Fixture::new();
    (1..=4).for_each(|node| run.add_fault(-30_000.0, node, NodeAction::Clock(3_600_000)));
    run.record.close_to_result_ms = Some(-23_000.0);
    let violations = run.check_promises().violations;
    assert_eq!(
        Vec::from_iter(violations.iter().map(|violation| violation.promise)),
        [Promise::P3]
    );
}

#[test]
fn other_generators_rows_bound_the_curve() {
    let mut run = Fixture::new();
    (run.outcomes[1], run.outcomes[6], run.counted_set) = (None, None, None);
    let findings = run.check_promises();
    assert_eq!(findings.violations, []);
    assert_eq!(
        (findings.exact_lane_count, findings.predicted_lane_count),
        (1, 2)
    );
    run.get_lane(0).supply[0] = 0;
    assert!(
        run.check_promises().violations[0]
            .message
            .contains("at step 0")
    );
}

#[test]
fn result_is_required_only_of_a_quorum_of_share_holders() {
    let get_liveness = |run: &Fixture, without_share: NodeSet| {
        let timeline = &run.record.timelines[0];
        timeline.get_liveness(&run.committee, NodeSet::default(), without_share, 0.0)
    };
    let mut run = Fixture::new();
    run.add_fault(0.0, 1, NodeAction::Pause);
    assert_eq!(get_liveness(&run, NodeId(2).into()), Liveness::Required);
    run.add_fault(1.0, 2, NodeAction::Kill);
    assert_eq!(get_liveness(&run, NodeSet::default()), Liveness::Impossible);
    run.add_fault(2.0, 2, NodeAction::WipeKeys);
    run.add_fault(3.0, 2, NodeAction::Restart);
    assert_eq!(get_liveness(&run, NodeId(2).into()), Liveness::Possible);
    assert_eq!(get_liveness(&run, NodeSet::default()), Liveness::Required);
}
