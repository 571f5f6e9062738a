//! Outages across a deadline, on a committee of four node processes.

use std::time::Duration;

use serde_json::{Value, json};
use tally_node::get_wall_time;

use crate::workspace::Workspace;

const CARRIERS: [&str; 5] = ["A", "B", "C", "D", "E"];

/// Returns a committee that takes bids, and its `close_time`.
fn open_round(options: &str) -> (Workspace, Value) {
    let mut workspace = Workspace::new();
    CARRIERS
        .into_iter()
        .for_each(|id| workspace.enrol_carrier(id));
    let lanes = "lane_id,origin,destination,min_price,price_step,demand\nL,x,y,100,10,2\n";
    workspace.write_file("lanes.csv", lanes);
    workspace.write_file("prices.csv", "lane_id,price\nL,120\n");
    workspace.start_committee(|_, _| ());
    let mut created =
        workspace.run_json(&format!("exchange create --lanes lanes.csv {options}"), 0);
    (workspace, created["close_time"].take())
}

fn sleep_past(deadline: &Value) {
    let end_ms = deadline.as_u64().expect("a time") + 2_000;
    std::thread::sleep(Duration::from_millis(
        end_ms.saturating_sub(get_wall_time().0),
    ));
}

/// Keeps every node down across `close_time`, and waits for the hold.
fn cause_hold(workspace: &mut Workspace, close_time: &Value) {
    (1..=4).for_each(|node| workspace.stop_node(node));
    sleep_past(close_time);
    (1..=4).for_each(|node| workspace.restart_node(node));
    workspace.wait_for_status(|status| status["hold"].is_object());
}

#[track_caller]
fn assert_archived_hold(workspace: &Workspace, close_time: &Value, end: &str) -> Value {
    let audit = workspace.run_json("round archive --round 1 --wait 2m", 0)["audit"].take();
    assert_eq!(
        audit["holds"],
        json!([{ "close_time": close_time, "end": end }])
    );
    audit
}

#[test]
fn exchange_extends_a_held_round() {
    let (mut workspace, close_time) = open_round("--close +12s");
    workspace.run_command("carrier submit prices.csv --directory A", 0);
    cause_hold(&mut workspace, &close_time);
    let extended = workspace.run_json("exchange extend --close +15s", 0);
    workspace.run_command("carrier submit prices.csv --directory B", 0);
    let audit = assert_archived_hold(&workspace, &close_time, "extended");
    assert_eq!(audit["bid_count"], 2);
    assert!(audit["seal_time"].as_u64() > extended["close_time"].as_u64());
}

#[test]
fn exchange_releases_a_held_round() {
    let (mut workspace, close_time) = open_round("--close +12s");
    workspace.assert_output("exchange release", 1, "round 1 is not in an outage hold");
    workspace.run_command("carrier submit prices.csv --directory A", 0);
    cause_hold(&mut workspace, &close_time);
    workspace.assert_output("round status", 0, "Held until");
    workspace.assert_output("round result", 3, "round 1 has no result yet");
    workspace.run_command("exchange release --round 1", 0);
    assert_eq!(
        assert_archived_hold(&workspace, &close_time, "released")["bid_count"],
        1
    );
}

#[test]
fn exchange_cancels_a_held_round() {
    let (mut workspace, close_time) = open_round("--close +10s");
    cause_hold(&mut workspace, &close_time);
    workspace.run_command("exchange cancel --round 1 --reason Outage", 0);
    assert_archived_hold(&workspace, &close_time, "cancelled");
}

#[test]
fn restarted_nodes_take_bids_and_serve_documents_without_a_quorum() {
    let (mut workspace, close_time) = open_round("--close +25s --claim-period 15s");
    let lose_quorum = |workspace: &mut Workspace| {
        (3..=4).for_each(|node| workspace.stop_node(node));
        (1..=2).for_each(|node| workspace.restart_node(node));
        workspace.wait_for_status(|status| status["live_node_count"] == 2);
    };
    lose_quorum(&mut workspace);
    std::thread::scope(|scope| {
        for id in CARRIERS {
            let (workspace, line) = (
                &workspace,
                format!("carrier submit prices.csv --directory {id} --timeout 5s"),
            );
            scope.spawn(move || workspace.run_command(&line, 3));
        }
    });
    sleep_past(&close_time);
    (3..=4).for_each(|node| workspace.restart_node(node));
    let result = workspace.run_json("round result --wait 2m", 0);
    let status = workspace.wait_for_status(|status| {
        status["claim_deadline"].is_u64() && status["key_holder_count"] == 0
    });

    lose_quorum(&mut workspace);
    sleep_past(&status["claim_deadline"]);
    assert_eq!(workspace.run_json("round result", 0), result);
    assert_eq!(
        workspace.run_json("round archive", 0)["audit"]["bid_count"],
        5
    );
    workspace.restart_node(3);
    workspace.wait_for_status(|status| status["claim_deadline"].as_u64() > Some(get_wall_time().0));
    workspace.run_command("carrier claim --reveal-price --directory A", 0);
}
