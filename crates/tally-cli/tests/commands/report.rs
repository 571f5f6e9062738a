//! `tally round report`, the log and the metrics, after an outage of real nodes.

#![allow(clippy::unwrap_used, reason = "helper functions of tests")]

use std::fs::File;
use std::net::SocketAddr;
use std::process::Command;
use std::time::Duration;

use serde_json::{Value, json};
use tally_node::get_wall_time;

use crate::operators::wait_until;
use crate::rounds::prepare_exchange;
use crate::stalls::{has_stalled, sum_metric};
use crate::workspace::Workspace;

const OUTAGE_MS: u64 = 8000;

fn restart_with_log(workspace: &mut Workspace, node: usize) {
    workspace.stop_node(node);
    let log = File::create(workspace.get_path(&format!("log-{node}"))).unwrap();
    let mut command = workspace.create_command(&format!("node --config node-{node}.toml"));
    workspace.nodes[node - 1] = command.stderr(log).spawn().unwrap();
}

fn send_signal(workspace: &Workspace, node: usize, name: &str) {
    let command = format!("kill -{name} {}", workspace.nodes[node - 1].id());
    assert!(
        Command::new("sh")
            .args(["-c", &command])
            .status()
            .unwrap()
            .success()
    );
}

fn sleep_until(time_ms: u64) {
    std::thread::sleep(Duration::from_millis(
        time_ms.saturating_sub(get_wall_time().0),
    ));
}

fn get_admin_address(workspace: &Workspace, node: usize) -> SocketAddr {
    workspace.load_config(node).admin_listen.unwrap()
}

fn get_metric(workspace: &Workspace, node: usize, series: &str) -> f64 {
    sum_metric(get_admin_address(workspace, node), series).expect(series)
}

/// With `has_other_pauses`, the machine has paused more nodes than the test.
fn assert_outage_is_explained(report: &Value, has_other_pauses: bool) {
    let mut causes = report["causes"].as_array().unwrap().iter();
    let cause = causes.find(|cause| cause["kind"] == "lost_quorum");
    let cause = cause.unwrap_or_else(|| panic!("{report:#}"));
    let detail = cause["detail"].as_str().unwrap();
    if has_other_pauses {
        let is_named = detail.contains("down: node 3; paused: node") && detail.ends_with('4');
        assert!(is_named, "{report:#}");
    } else {
        assert_eq!(cause["nodes"], json!([3, 4]), "{report:#}");
        assert!(
            detail.ends_with("down: node 3; paused: node 4"),
            "{report:#}"
        );
    }
    assert!(
        cause["duration_ms"].as_u64() >= Some(OUTAGE_MS - 1000),
        "{report:#}"
    );
    assert!(
        report["result_ms"].as_u64() >= Some(OUTAGE_MS),
        "{report:#}"
    );
}

#[test]
fn lost_quorum_is_explained_after_the_round_has_ended_and_every_node_has_restarted() {
    let mut workspace = prepare_exchange();
    workspace.start_committee(|_, _| ());
    workspace.assert_output(
        "round report",
        1,
        "no answering node has timings of round 1",
    );
    [1, 4]
        .into_iter()
        .for_each(|node| restart_with_log(&mut workspace, node));
    let line = "exchange create --lanes lanes.csv --close +40s --claim-period 5s --outage-hold 0s";
    let close_ms = workspace.run_json(line, 0)["close_time"].as_u64().unwrap();
    workspace.write_file("prices.csv", "lane_id,price\nFULL,120\n");
    workspace.run_command("carrier submit prices.csv --directory A", 0);
    // A node has the timings of a round only from its next sample.
    workspace.wait_for_json("round report", |report| report["error"].is_null());
    workspace.assert_output("round report", 0, "Round 1 has not closed");
    workspace.assert_output("round report --plot plot.svg", 2, "--plot needs");

    sleep_until(close_ms - 10_000);
    workspace.stop_node(3);
    send_signal(&workspace, 4, "STOP");
    sleep_until(get_wall_time().0.max(close_ms) + OUTAGE_MS);
    send_signal(&workspace, 4, "CONT");
    workspace.restart_node(3);
    workspace.wait_for_json("round report --round 1", |report| {
        let phases = report["phases"].as_array().into_iter().flatten();
        phases
            .last()
            .is_some_and(|last| last["phase"] == "concluding" && last["last_ms"].is_i64())
    });
    assert!(get_metric(&workspace, 1, "tally_result_seconds ") >= OUTAGE_MS as f64 / 1000.0);
    assert!(
        get_metric(
            &workspace,
            1,
            "tally_activity_seconds_total{activity=\"no_quorum\"}"
        ) > 1.0
    );
    assert!(get_metric(&workspace, 4, "tally_stalls_total{part=\"process\"}") >= 1.0);
    let has_warning = |name, text| {
        let log = workspace.read_text(name);
        let mut warnings = log.lines().filter(|line| line.contains("WARN"));
        warnings.any(|line| line.contains(text)).then_some(())
    };
    wait_until(|| {
        has_warning("log-1", "round=1 phase=Bidding reason=\"waiting for live").or(has_warning(
            "log-1",
            "round=1 phase=Closing reason=\"waiting for live",
        ))
    });
    wait_until(|| has_warning("log-4", "the process did not run"));

    let has_other_pauses = (1..=3).any(|node| has_stalled(get_admin_address(&workspace, node)));
    (1..=4).for_each(|node| workspace.restart_node(node));
    workspace.wait_for_status(|status| status["live_node_count"] == 4);
    assert_outage_is_explained(&workspace.run_json("round report", 0), has_other_pauses);
    workspace.assert_output("round report --round 1 --plot plot.svg", 0, "xxxx");
    assert!(
        workspace
            .read_text("plot.svg")
            .contains("Round 1 had its result")
    );
    (1..=4).for_each(|node| workspace.stop_node(node));
    workspace.assert_output("round report --round 1", 3, "no node has sent its timings");
}
