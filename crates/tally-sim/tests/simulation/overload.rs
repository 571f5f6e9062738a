//! More bids before the close than the links can carry and the workers can verify.

use std::time::Duration;

use tally_sim::{Fault, FaultEnd, Milestone, Report, Scenario};

use crate::{end_at, run_to_result};

/// A link with this buffer is one FIFO queue: no acknowledgement overtakes a batch.
const UNBOUNDED_BUFFER_MS: u64 = 60_000;

/// Runs a large round in which each node verifies about 90 bids a second, a tenth of the burst,
/// until `slow_workers_end`. Every admitted bid must count, and a third must have been held.
#[track_caller]
fn run_overloaded_round(
    mut scenario: Scenario,
    bytes_per_second: u64,
    buffer_ms: u64,
    slow_workers_end: FaultEnd,
) -> Report {
    scenario.enlarge_first_round();
    let (nodes, start) = (scenario.nodes(), Milestone::Open.offset_by(0));
    let links = Fault::LimitedBandwidth {
        nodes,
        bytes_per_second,
        buffer_ms,
    };
    let scenario = scenario
        .with_fault(start, end_at(Milestone::Shares), links)
        .with_fault(start, slow_workers_end, Fault::SlowWorkers(nodes, 3_000));
    let report = run_to_result(&scenario);
    assert_eq!(report.counted_bid_count, report.admitted_bid_count);
    assert!(report.admitted_bid_count > 4_000, "{report:?}");
    assert!(
        report.held_bid_count * 3 > report.admitted_bid_count,
        "{report:?}"
    );
    let grace = Duration::from_millis(scenario.grace_ms.into());
    assert!(report.max_link_backlog > grace, "{report:?}");
    report
}

/// The held batches of all nodes take longer than the grace period to pass a link, so an id that is
/// sent after them is late.
#[test]
fn ids_of_held_batches_do_not_queue_behind_the_batches() {
    run_overloaded_round(
        Scenario::new(1, 7, 5),
        500_000,
        UNBOUNDED_BUFFER_MS,
        end_at(Milestone::Shares),
    );
}

#[test]
fn batches_that_trail_their_ids_by_several_grace_periods_are_counted() {
    let report = run_overloaded_round(
        Scenario::new(1, 4, 3),
        250_000,
        300,
        end_at(Milestone::Shares),
    );
    assert!(
        report.max_link_backlog > Duration::from_secs(6),
        "{report:?}"
    );
    assert_eq!(report.guaranteed_bid_count, report.admitted_bid_count);
}
