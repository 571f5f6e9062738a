//! Commands whose nodes are out of date, unreachable for a while, slow or lying.

#![allow(clippy::unwrap_used, reason = "helper functions of tests")]

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};
use std::time::Duration;

use axum::body::Body;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use futures_util::{StreamExt, stream};
use serde_json::Value;
use tally_protocol::archive::{Entry, FrameReader};
use tally_protocol::encoding::{decode, encode_versioned};

use crate::proxy::Proxies;
use crate::workspace::Workspace;

const CARRIERS: [&str; 5] = ["carrier", "B", "C", "D", "E"];
const SHORT_ROUND: &str = "--close +40s --claim-period 40s";

fn start_committee() -> (Workspace, Proxies) {
    let mut workspace = Workspace::new();
    for id in CARRIERS {
        workspace.enrol_carrier(id);
    }
    workspace.write_file(
        "lanes.csv",
        "lane_id,origin,destination,min_price,price_step,demand\nL,x,y,100,10,2\nM,x,z,100,10,2\n",
    );
    workspace.write_file("prices.csv", "lane_id,price\nL,120\n");
    let proxies = Proxies::start_committee(&mut workspace);
    (workspace, proxies)
}

/// Opens a round, in which the carrier in each of `directories` bids.
fn run_bidding(workspace: &Workspace, times: &str, directories: &[&str]) {
    workspace.run_command(&format!("exchange create --lanes lanes.csv {times}"), 0);
    workspace.keep_round_open(|| {
        for name in directories {
            workspace.run_command(&format!("carrier submit prices.csv --directory {name}"), 0);
        }
    });
}

fn fail_requests(proxies: &Proxies, path: &'static str) {
    proxies.intercept_requests(move |_, uri| {
        uri.path()
            .contains(path)
            .then(|| StatusCode::BAD_GATEWAY.into_response())
    });
}

fn start_claim(workspace: &Workspace, options: &str) -> Child {
    let mut command =
        workspace.create_command(&format!("--json carrier claim --wait 3m {options}"));
    command
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap()
}

/// Waits until `command` has printed `text` on standard error, or returns `false` at its end.
fn wait_for_message(command: &mut Child, text: &str) -> bool {
    let mut lines = BufReader::new(command.stderr.as_mut().unwrap()).lines();
    lines.any(|line| line.unwrap().contains(text))
}

#[track_caller]
fn assert_declared(command: Child, expected_round: u64) {
    let output = command.wait_with_output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(report["claims"]["round"], expected_round);
    assert_eq!(report["claims"]["accepted_count"], 1);
}

#[test]
fn one_node_does_not_pass_a_cancelled_round_off_as_the_current_one() {
    let (workspace, proxies) = start_committee();
    run_bidding(&workspace, "--close +1h", &["carrier", "B"]);
    let stale_status = proxies.get_bidding_status();
    workspace.run_command("exchange cancel --round 1 --reason Wrong", 0);
    workspace.wait_for_round_everywhere(2);
    run_bidding(&workspace, "--close +1h", &[]);
    for (line, code, text) in [
        (
            "carrier submit prices.csv",
            1,
            "Nothing was sent for round 2",
        ),
        ("carrier lanes sheet.csv", 0, "lanes of round 2"),
        ("round result", 3, "round 2 has no result yet"),
    ] {
        proxies.replace_first_status(set_time(stale_status.clone()));
        let output = workspace.create_command(line).output().unwrap();
        let actual = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        // On a busy machine, another node's status can arrive first.
        let has_bid = actual.contains("Bids in round 2");
        assert!(
            has_bid || (output.status.code() == Some(code) && actual.contains(text)),
            "{actual}"
        );
    }

    let mut cut_off_status = set_time(stale_status);
    cut_off_status["peers"] = serde_json::json!([]);
    proxies.replace_first_status(cut_off_status);
    let output = (workspace
        .create_command("carrier submit prices.csv --directory B")
        .output())
    .unwrap();
    // If the other nodes take over a second, the command finds out only after its upload.
    let (stream, expected) = match output.status.code() {
        Some(0) => (&output.stdout, "Bids in round 2"),
        Some(1) => (&output.stderr, "Nothing was sent for round 2"),
        _ => panic!("{output:?}"),
    };
    assert!(
        String::from_utf8_lossy(stream).contains(expected),
        "{output:?}"
    );
}

fn set_time(mut status: Value) -> Value {
    status["time"] = tally_node::get_wall_time().0.into();
    status
}

#[test]
fn unattended_claim_outlasts_a_false_status_a_lock_and_failing_nodes() {
    let (workspace, proxies) = start_committee();
    run_bidding(&workspace, "--close +40s --claim-period 1h", &CARRIERS);
    let mut status = proxies.get_bidding_status();
    (status["round"], status["certificate"]) = (2.into(), Value::Null);
    proxies.replace_first_status(status);
    assert_declared(start_claim(&workspace, "--round 1"), 1);

    let lock = File::create(workspace.get_path("B/lock")).unwrap();
    lock.lock().unwrap();
    let mut claim = start_claim(&workspace, "--directory B");
    wait_for_message(&mut claim, "another tally command");
    lock.unlock().unwrap();
    assert_declared(claim, 1);

    for (name, path) in [("C", "/result"), ("D", "/v1/submissions")] {
        fail_requests(&proxies, path);
        let mut claim = start_claim(&workspace, &format!("--directory {name} --timeout 3s"));
        wait_for_message(&mut claim, "Trying again");
        proxies.intercept_requests(|_, _| None);
        assert_declared(claim, 1);
    }
}

#[test]
fn claim_that_starts_in_an_outage_does_not_settle_for_the_saved_round() {
    let (workspace, proxies) = start_committee();
    run_bidding(&workspace, SHORT_ROUND, &CARRIERS);
    assert_declared(start_claim(&workspace, "--round 1"), 1);
    workspace.wait_for_status(|status| status["round"] == 2);
    workspace.run_command("carrier restore carrier/secret.key --directory laptop", 0);
    run_bidding(
        &workspace,
        "--close +40s --claim-period 1h",
        &["laptop", "B", "C", "D", "E"],
    );
    workspace.keep_round_open(|| {
        workspace.assert_output("carrier claim", 3, "round 2 has no result yet")
    });

    fail_requests(&proxies, "/v1/status");
    workspace.assert_output("carrier claim", 3, "whether round 1 is the latest");
    let mut claim = start_claim(&workspace, "--confirm-recovered");
    wait_for_message(&mut claim, "too few nodes answer");
    proxies.intercept_requests(|_, _| None);
    assert_declared(claim, 2);
}

#[test]
fn other_devices_bids_are_neither_hidden_nor_downloaded_first_or_twice() {
    let (workspace, proxies) = start_committee();
    for (id, name) in [("carrier", "laptop"), ("B", "second"), ("C", "restored")] {
        workspace.run_command(
            &format!("carrier restore {id}/secret.key --directory {name}"),
            0,
        );
    }
    workspace.write_file("more.csv", "lane_id,price\nM,120\n");
    workspace.write_file("other.csv", "lane_id,price\nL,190\n");
    run_bidding(&workspace, "--close +40s --claim-period 1h", &CARRIERS);
    workspace.run_command("carrier submit more.csv --directory laptop", 0);
    fail_requests(&proxies, "/v1/submissions");
    workspace.run_command(
        "carrier submit other.csv --directory second --timeout 1s",
        3,
    );
    let mut is_first_list = true;
    proxies.intercept_requests(move |_, uri| {
        let is_list = uri
            .query()
            .is_some_and(|query| query.contains("known_bids"));
        (is_list && std::mem::take(&mut is_first_list))
            .then(|| encode_versioned(&Vec::<u8>::new()).into_response())
    });
    let report = workspace.run_json("carrier status --directory second", 0);
    assert_eq!(report["lanes"][0]["bid_price"], "120.00");

    workspace.run_command("carrier recover --directory restored", 0);
    workspace.run_command(
        "carrier submit prices.csv --round 1 --directory restored",
        0,
    );
    assert_declared(start_claim(&workspace, "--directory restored"), 1);
    fail_requests(&proxies, "/v1/submissions");
    assert_declared(start_claim(&workspace, "--directory C"), 1);

    let (sender, targets) = std::sync::mpsc::channel();
    proxies.intercept_requests(move |_, uri| {
        sender.send(uri.to_string()).ok()?;
        // The lists stall until the saved bid is declared.
        let body = Body::from_stream(stream::pending::<Result<String, String>>());
        (uri.to_string().contains("known_claims=0")).then(|| body.into_response())
    });
    let mut claim = start_claim(&workspace, "--round 1");
    assert!(
        !wait_for_message(&mut claim, "may be missing"),
        "it waited until the lists failed"
    );
    assert_declared(claim, 1);
    let lists = Vec::from_iter(targets.try_iter().filter(|uri| uri.contains("known_bids")));
    assert!(lists.last().unwrap().contains("known_bids=2"), "{lists:?}");

    fail_requests(&proxies, "/v1/submissions");
    workspace.run_command("carrier claim --directory D --timeout 1s", 3);
    proxies.intercept_requests(|_, _| None);
    let preview = workspace.run_json("carrier claim --directory D --dry-run", 0);
    assert_eq!(preview["lanes"][0]["lane_id"], "L");
}

#[test]
fn status_that_never_ends_does_not_block_a_command() {
    let (workspace, proxies) = start_committee();
    proxies.intercept_requests(|node, _| {
        let send_byte = |_| async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            Ok::<_, String>(" ")
        };
        (node == 1).then(|| Body::from_stream(stream::iter(0..60).then(send_byte)).into_response())
    });
    // If the headers are late, the request fails before the body that is under test.
    let report = workspace.wait_for_json("status", |report| {
        !report["nodes"][0]
            .to_string()
            .contains("no response within")
    });
    assert!(
        report["nodes"][0]
            .to_string()
            .contains("did not end within"),
        "{report}"
    );
}

#[test]
fn warning_about_a_withdrawal_needs_no_request_before_the_upload() {
    let (workspace, proxies) = start_committee();
    run_bidding(&workspace, "--close +1h", &[]);
    workspace.run_command("exchange withdraw-lane L --round 1 --reason Wrong", 0);
    workspace.wait_for_json("status", |report| {
        (0..4).all(|index| report["nodes"][index]["status"]["withdrawn_lanes"][0] == 0)
    });
    let mut is_status_blocked = false;
    proxies.intercept_requests(move |_, uri| {
        is_status_blocked |= uri.path().contains("/carriers/");
        is_status_blocked &= uri.path() != "/v1/submissions";
        (is_status_blocked && uri.path() == "/v1/status")
            .then(|| StatusCode::BAD_GATEWAY.into_response())
    });
    workspace.assert_output("carrier submit prices.csv", 0, "has withdrawn these lanes");
}

#[test]
fn waiting_claim_declares_its_cleared_lanes_and_rejects_an_unknown_one_at_once() {
    let (workspace, _proxies) = start_committee();
    run_bidding(&workspace, "--close +40s --claim-period 1h", &CARRIERS);
    let line = "carrier claim --wait 10m --lane L --lane";
    workspace.assert_output(&format!("{line} typo"), 2, "is not a lane of round 1");
    let report = workspace.run_json(&format!("{line} M"), 0);
    assert_eq!(report["claims"]["accepted_count"], 1);
}

#[test]
fn ended_round_is_neither_replaced_by_an_earlier_archive_nor_shown_as_the_latest() {
    let (workspace, proxies) = start_committee();
    run_bidding(&workspace, SHORT_ROUND, &["carrier"]);
    workspace.wait_for_round_everywhere(2);
    std::thread::scope(|scope| {
        for _ in 0..8 {
            scope
                .spawn(|| workspace.run_command("round archive --round 1 --require-checkpoint", 0));
        }
    });
    let archive = std::fs::read(workspace.get_path("round-1.archive")).unwrap();
    let mut reader = FrameReader::new(&archive[..]).unwrap();
    let mut frames = Vec::from_iter(std::iter::from_fn(|| reader.read_frame().unwrap()));
    frames.retain(|frame| !matches!(decode(frame), Ok(Entry::Checkpoint(_))));
    let last = frames.last().unwrap();
    let offset = archive
        .windows(last.len())
        .rposition(|bytes| bytes == &last[..]);
    let early_archive = archive[..offset.unwrap() + last.len()].to_vec();
    proxies.intercept_requests(move |_, uri| {
        (uri.path().ends_with("/archive")).then(|| early_archive.clone().into_response())
    });
    for options in ["", " --require-checkpoint --output other.archive"] {
        let line = format!("round archive --round 1{options}");
        workspace.assert_output(&line, 3, "has no checkpoint");
    }
    assert!(std::fs::read(workspace.get_path("round-1.archive")).unwrap() == archive);

    workspace.run_command("carrier submit", 0);
    workspace.run_command("exchange cancel --round 2 --reason Wrong", 0);
    workspace.wait_for_round_everywhere(3);
    workspace.assert_output("carrier submit", 1, "Nothing was sent for round 2");
}
