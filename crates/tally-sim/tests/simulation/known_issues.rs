//! Open bugs of the close and of uploads. Each test states the expected behaviour, and fails. Where a
//! test has a control run without the trigger, that run must pass.

use std::time::Duration;

use tally_protocol::NodeId;
use tally_sim::Milestone::{Close, Open, Shares};
use tally_sim::{Fault, MaliciousBehaviour, Promise, Report, Scenario, select_nodes};

use crate::overload::{create_crowd, extend_run, limit_links};
use crate::{end_at, run_to_result};

/// Returns whether `scenario` loses a bid inside the proviso of P7.
fn violates_p7(scenario: Scenario) -> bool {
    violates_promise(scenario, Promise::P7)
}

/// Returns whether `scenario` violates `promise`. It must keep the other promises.
fn violates_promise(scenario: Scenario, promise: Promise) -> bool {
    let violation = scenario.run().err();
    violation
        .inspect(|violation| assert_eq!(violation.promise, promise, "{violation}"))
        .is_some()
}

/// Returns whether a client of `scenario` accepts a status in which the result is held.
fn is_result_held(scenario: Scenario) -> bool {
    let statuses = run_to_result(&scenario).statuses;
    statuses.iter().any(|accepted| accepted.status.is_held)
}

/// Returns how long before the close the first bid was sent that is not accepted.
fn get_max_loss_lead(report: &Report) -> Duration {
    let close_time = report.get_time(Close).expect("the round opens");
    close_time.saturating_sub(report.first_unaccepted_bid_time.unwrap_or(close_time))
}

#[test]
#[should_panic(expected = "known issue: batches beyond a peer's credit displace timely bids")]
fn known_issue_malicious_node_floods_the_links() {
    let create_control = |seed| {
        limit_links(
            Scenario {
                grace_ms: 1_000,
                ..Scenario::new(seed, 4, 3)
            },
            300_000,
            10_000,
        )
    };
    run_to_result(&create_control(0));
    let create_flood = |seed| Scenario {
        malicious: vec![(NodeId(3), MaliciousBehaviour::LateBidInjection)],
        ..create_control(seed)
    };
    assert!(
        !(0..48).map(create_flood).any(violates_p7),
        "known issue: batches beyond a peer's credit displace timely bids"
    );
}

#[test]
#[should_panic(expected = "known issue: censors make a bid late in an overload")]
fn known_issue_client_stays_with_censors_in_an_overload() {
    let run_overload = |seed, censor_count| {
        let mut scenario = create_crowd(seed);
        scenario.rounds[0].lane_count = 33;
        let censors =
            (1..=censor_count).map(|number| (NodeId(number), MaliciousBehaviour::WithheldBatch));
        scenario.malicious = censors.collect();
        let workers = Fault::SlowWorkers(scenario.nodes(), 3_000);
        get_max_loss_lead(&run_to_result(&scenario.with_fault(
            Open.offset_by(0),
            end_at(Shares),
            workers,
        )))
    };
    let failover_time = Duration::from_secs(4);
    assert!(run_overload(0, 0) < failover_time);
    assert!(
        (0..32).all(|seed| run_overload(seed, 3) < failover_time),
        "known issue: censors make a bid late in an overload"
    );
}

#[test]
#[should_panic(expected = "known issue: clients cannot leave paused nodes for saturated ones")]
fn known_issue_paused_nodes_make_bids_late_at_a_saturated_api() {
    let run_overload = |seed, paused_count| {
        let mut scenario = create_crowd(seed);
        (scenario.api_cost_factor, scenario.rounds[0].lane_count) = (400, 33);
        let workers = Fault::SlowWorkers(scenario.nodes(), 3_000);
        let pause = Fault::Pause(select_nodes(1..=paused_count));
        let scenario = scenario
            .with_fault(Open.offset_by(0), end_at(Shares), workers)
            .with_fault(Close.offset_by(-5_000), end_at(Shares), pause);
        get_max_loss_lead(&run_to_result(&scenario))
    };
    let failover_time = Duration::from_secs(3);
    assert!(run_overload(1, 0) < failover_time);
    assert!(
        (1..=16).all(|seed| run_overload(seed, 2) < failover_time),
        "known issue: clients cannot leave paused nodes for saturated ones"
    );
}

#[test]
#[should_panic(expected = "known issue: clients alone can force a hold")]
fn known_issue_clients_delay_the_result_of_healthy_nodes() {
    let create_scenario = |seed| {
        let mut scenario = Scenario {
            api_cost_factor: 800,
            ..create_crowd(seed)
        };
        scenario.rounds[0].outage_hold_ms = 60_000;
        extend_run(scenario)
    };
    let mut control = create_scenario(1);
    control.rounds[0].carrier_count = 3;
    assert!(!is_result_held(control));
    assert!(
        !(1..=16).map(create_scenario).any(is_result_held),
        "known issue: clients alone can force a hold"
    );
}

#[test]
#[should_panic(expected = "known issue: an invalid bid is also refused as late")]
fn known_issue_nodes_give_different_reasons_for_an_invalid_bid() {
    for seed in 0..64 {
        let mut scenario = Scenario::new(seed, 7, 5);
        scenario.rounds[0].carrier_count = 60;
        assert_eq!(
            run_to_result(&scenario).conflicting_reason_count,
            0,
            "known issue: an invalid bid is also refused as late"
        );
    }
}
