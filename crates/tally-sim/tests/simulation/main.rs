//! Named scenarios and generated seeds. Every run checks all promises; each test adds what is
//! specific to its scenario.

mod amendments;
mod arrivals;
mod clocks;
mod close;
mod collusion;
mod crashes;
mod deadlines;
mod decryption;
mod faults;
mod key_shares;
mod known_issues;
mod malicious;
mod outages;
mod overload;
mod parallel;
mod quorum;
mod rare_schedules;
mod regressions;
mod restarts;
mod rounds;
mod seeds;
mod shards;
mod timely_bids;
mod units;
mod verdicts;
mod withdrawals;

use tally_protocol::NodeSet;
use tally_sim::{Damage, Fault, FaultEnd, Milestone, Report, Scenario};

/// Returns 21 nodes with a threshold of 14, and no faults.
fn create_full_committee(seed: u64) -> Scenario {
    Scenario::new(seed, 21, 14)
}

fn end_at(milestone: Milestone) -> FaultEnd {
    FaultEnd::At(milestone.offset_by(0))
}

fn lose_both_directories(nodes: NodeSet) -> Fault {
    Fault::Crash {
        nodes,
        data: Damage::Empty,
        key: Damage::Empty,
    }
}

/// Runs `scenario`, which must keep every promise. `RUST_LOG` selects the events to print.
#[track_caller]
fn run_scenario(scenario: &Scenario) -> Report {
    let subscriber = tracing_subscriber::fmt()
        .without_time()
        .with_ansi(false)
        .with_test_writer();
    let _ = subscriber
        .with_env_filter(tracing_subscriber::EnvFilter::from_default_env())
        .try_init();
    scenario
        .run()
        .unwrap_or_else(|violation| panic!("{violation}\n{scenario:?}"))
}

/// Runs `scenario`, which must also start every fault and end every round.
#[track_caller]
fn run_to_end(scenario: &Scenario) -> Report {
    let report = run_scenario(scenario);
    assert_eq!(
        report.fault_count,
        scenario.faults.len() as u64,
        "{report:?}\n{scenario:?}"
    );
    assert_eq!(report.stall_count, 0, "{report:?}\n{scenario:?}");
    let ended_count = report.result_count + report.cancellation_count;
    assert_eq!(
        ended_count,
        scenario.rounds.len() as u64,
        "{report:?}\n{scenario:?}"
    );
    report
}

/// Like [`run_to_end`], for rounds that must have a result with bids in it.
#[track_caller]
fn run_to_result(scenario: &Scenario) -> Report {
    let report = run_to_end(scenario);
    assert_eq!(report.cancellation_count, 0);
    assert!(report.counted_bid_count > 0, "{report:?}\n{scenario:?}");
    report
}

fn get_interval_ms(report: &Report, start: Milestone, end: Milestone) -> u64 {
    let [start, end] = [start, end].map(|milestone| {
        report
            .get_time(milestone)
            .expect("the run reaches the milestone")
    });
    (end - start).as_millis() as u64
}
