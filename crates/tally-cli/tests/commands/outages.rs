//! Outages across a deadline, and lost or restored directories, on a committee of four node processes.

use std::fs;
use std::path::Path;
use std::time::Duration;

use axum::http::StatusCode;
use axum::response::IntoResponse;
use serde_json::{Value, json};
use tally_client::Client;
use tally_node::get_wall_time;
use tally_protocol::key_file::read_key_file;
use tally_protocol::{Committee, Motion, Proposal, RoundId, SignedProposal, Timestamp};
use tokio::runtime::Runtime;

use crate::operators::wait_until;
use crate::proxy::Proxies;
use crate::workspace::Workspace;

const CARRIERS: [&str; 5] = ["A", "B", "C", "D", "E"];

fn prepare_workspace() -> Workspace {
    let workspace = Workspace::new();
    CARRIERS
        .into_iter()
        .for_each(|id| workspace.enrol_carrier(id));
    let lanes = "lane_id,origin,destination,min_price,price_step,demand\nL,x,y,100,10,2\n";
    workspace.write_file("lanes.csv", lanes);
    workspace.write_file("prices.csv", "lane_id,price\nL,120\n");
    workspace
}

fn start_committee() -> Workspace {
    let mut workspace = prepare_workspace();
    workspace.start_committee(|_, _| ());
    workspace
}

/// Returns the `close_time` of the round, which takes bids.
fn create_round(workspace: &Workspace, options: &str) -> Value {
    let line = format!("exchange create --lanes lanes.csv {options}");
    workspace.run_json(&line, 0)["close_time"].take()
}

fn open_round(options: &str) -> (Workspace, Value) {
    let workspace = start_committee();
    let close_time = create_round(&workspace, options);
    (workspace, close_time)
}

fn submit_bid(workspace: &Workspace, carrier: &str) {
    let line = format!("carrier submit prices.csv --directory {carrier}");
    workspace.run_command(&line, 0);
}

fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir(destination).expect("a new directory");
    for entry in fs::read_dir(source).expect("a directory") {
        let entry = entry.expect("a directory entry");
        let (source, destination) = (entry.path(), destination.join(entry.file_name()));
        if source.is_dir() {
            copy_directory(&source, &destination);
        } else {
            fs::copy(source, destination).expect("a readable file");
        }
    }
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
    let (mut workspace, close_time) = open_round("--close +40s --outage-hold 10m");
    submit_bid(&workspace, "A");
    cause_hold(&mut workspace, &close_time);
    let extended = workspace.run_json("exchange extend --close +40s", 0);
    submit_bid(&workspace, "B");
    let expected = workspace.wait_for_extended_close(&close_time, &extended["close_time"]);
    let audit = workspace.run_json("round archive --round 1 --wait 2m", 0)["audit"].take();
    assert_eq!(audit["holds"], expected);
    assert_eq!(audit["bid_count"], 2);
    assert!(audit["seal_time"].as_u64() > extended["close_time"].as_u64());
}

/// Makes the polls and resends that follow the next proposal fail until round 1 has ended.
fn hide_statuses_until_the_end(workspace: &Workspace, proxies: &Proxies) {
    let checkpoints = [1, 2, 3, 4].map(|node| format!("keys-{node}/last-checkpoint"));
    let checkpoints = checkpoints.map(|name| workspace.get_path(&name));
    let (mut is_proposed, mut is_polling) = (false, false);
    proxies.intercept_requests(move |_, uri| {
        let is_proposal = uri.path().ends_with("/proposals");
        let is_status = uri.path() == "/v1/status";
        is_proposed |= is_proposal;
        is_polling |= is_proposed && is_status;
        let has_ended = checkpoints.iter().all(|path| path.exists());
        (is_polling && !has_ended && (is_status || is_proposal))
            .then(|| StatusCode::BAD_GATEWAY.into_response())
    });
}

#[test]
fn release_that_no_node_approved_before_the_hold_expired_is_reported_as_expired() {
    let mut workspace = prepare_workspace();
    let proxies = Proxies::start_committee(&mut workspace);
    let close_time = create_round(
        &workspace,
        "--close +40s --claim-period 1s --outage-hold 30s",
    );
    for node in 1..=4 {
        let mut config = workspace.load_config(node);
        config.policy.require_operator_approval = true;
        workspace.write_file(&format!("node-{node}.toml"), config.to_toml().unwrap());
    }
    cause_hold(&mut workspace, &close_time);
    hide_statuses_until_the_end(&workspace, &proxies);
    let report = workspace.run_json("exchange release --round 1 --timeout 5m", 1);
    assert_eq!(report["proposal"]["decision"], "expired");
    assert_archived_hold(&workspace, &close_time, "expired");
}

#[test]
fn release_is_reported_as_adopted_if_the_round_ends_between_two_polls() {
    let mut workspace = prepare_workspace();
    let proxies = Proxies::start_committee(&mut workspace);
    let close_time = create_round(
        &workspace,
        "--close +40s --outage-hold 10m --claim-period 1s",
    );
    cause_hold(&mut workspace, &close_time);
    hide_statuses_until_the_end(&workspace, &proxies);
    let report = workspace.run_json("exchange release --round 1", 0);
    assert_eq!(report["proposal"]["decision"], "adopted");
}

#[test]
fn exchange_releases_a_held_round() {
    let (mut workspace, close_time) = open_round("--close +40s --outage-hold 10m");
    workspace.assert_output("exchange release", 1, "round 1 is not in an outage hold");
    submit_bid(&workspace, "A");
    cause_hold(&mut workspace, &close_time);
    workspace.assert_output("round status", 0, "Held until");
    workspace.assert_output("round result", 3, "had an outage at its close");
    let line = "carrier lanes sheet.csv --directory B";
    workspace.assert_output(line, 0, "counts only if the exchange extends it");
    let line = "carrier submit prices.csv --directory B --timeout 20s";
    workspace.assert_output(line, 3, "The round is held after an outage");
    workspace.run_command("carrier restore A/secret.key --directory new", 0);
    let report = workspace.run_json("carrier status --directory new", 0);
    assert_eq!(report["lanes"][0]["bid_price"], "120.00");
    workspace.run_command("exchange release --round 1", 0);
    assert_eq!(
        assert_archived_hold(&workspace, &close_time, "released")["bid_count"],
        1
    );
}

#[test]
fn release_that_precedes_the_decision_leaves_the_hold_in_the_archive() {
    let (mut workspace, close_time) = open_round("--close +40s --outage-hold 10m");
    (1..=4).for_each(|node| workspace.stop_node(node));
    sleep_past(&close_time);
    (1..=2).for_each(|node| workspace.restart_node(node));
    // The command waits for a quorum, and then races the decision.
    let runtime = Runtime::new().unwrap();
    let committee = Committee::from_toml(&workspace.read_text("committee.toml")).unwrap();
    let key = read_key_file(&workspace.get_path("exchange.key")).unwrap();
    let motion = Motion::Release {
        close_time: Timestamp(close_time.as_u64().unwrap()),
    };
    let round = RoundId(1);
    let signed = SignedProposal::new(&committee, &key, Proposal { round, motion });
    let client = runtime.block_on(async { Client::new(committee).unwrap() });
    wait_until(|| runtime.block_on(client.post_proposal(&signed, |_| 0)).ok());
    workspace.restart_node(3);
    assert_archived_hold(&workspace, &close_time, "released");
}

#[test]
fn repeats_of_adopted_amendments_succeed_in_the_claim_period_and_after_the_round() {
    let workspace = &mut start_committee();
    workspace.write_file(
        "lanes.csv",
        workspace.read_text("lanes.csv") + "M,x,y,100,10,2\n",
    );
    create_round(
        workspace,
        "--close +40s --outage-hold 10m --claim-period 15s",
    );
    let close_time = (get_wall_time().0 / 1_000 + 42) * 1_000;
    let close = jiff::Timestamp::from_millisecond(close_time as i64).unwrap();
    let lines = [
        &format!("exchange extend --round 1 --close {close}"),
        "exchange withdraw-lane M --round 1 --reason Grid",
        "exchange release --round 1",
    ];
    (lines[..2].iter()).for_each(|line| _ = workspace.run_command(line, 0));
    cause_hold(workspace, &json!(close_time));
    workspace.run_command(lines[2], 0);
    for step in ["result --wait 2m", "archive --require-checkpoint --wait 2m"] {
        workspace.run_command(&format!("round {step} --round 1"), 0);
        for line in lines {
            let report = workspace.run_json(line, 0);
            assert_eq!(report["proposal"]["decision"], "adopted", "{line}");
        }
    }
    // Its lane is withdrawn, but by another proposal.
    let report = workspace.run_json("exchange withdraw-lane M --round 1 --reason Other", 1);
    assert_eq!(report["proposal"]["decision"], "expired");

    workspace.wait_for_round_everywhere(2);
    workspace.delete_archives(1);
    for line in &lines[..2] {
        let report = workspace.run_json(line, 0);
        assert_eq!(report["proposal"]["decision"], "adopted", "{line}");
    }
    workspace.assert_output(lines[2], 3, "only its archive tells");
    for line in [
        "exchange withdraw-lane L M --round 1 --reason Grid",
        "exchange extend --round 1 --close +1h",
    ] {
        let report = workspace.run_json(line, 1);
        assert_eq!(report["proposal"]["decision"], "expired", "{line}");
    }
    let report = workspace.run_json("exchange extend --round 1 --close +1h", 1);
    assert_eq!(report["close_time"], close_time);
    let earlier = jiff::Timestamp::from_millisecond(close_time as i64 - 1).unwrap();
    let line = format!("exchange extend --round 1 --close {earlier}");
    workspace.assert_output(&line, 1, "closed later");
}

#[test]
fn repeated_release_does_not_end_the_hold_of_a_later_close() {
    let (mut workspace, close_time) = open_round("--close +40s --outage-hold 10m");
    for node in 1..=4 {
        let mut config = workspace.load_config(node);
        config.policy.require_operator_approval = true;
        workspace.write_file(&format!("node-{node}.toml"), config.to_toml().unwrap());
    }
    let propose = |workspace: &Workspace, line: &str| {
        let line = format!("{line} --timeout 1s");
        let is_logged = |report: &Value| report["proposal"]["answers"].is_object();
        workspace.wait_for_json(&line, is_logged)["proposal"].take()
    };
    let approve = |workspace: &Workspace, proposal: &Value| {
        let digest = proposal["digest"].as_str().unwrap();
        for node in 1..=3 {
            let line = format!("node approve {digest} --config node-{node}.toml");
            workspace.wait_for_json(&line, |report| report["error"].is_null());
        }
    };
    let line = "exchange release --round 1";
    cause_hold(&mut workspace, &close_time);
    let first = propose(&workspace, line);
    let close_time = (get_wall_time().0 / 1_000 + 40) * 1_000;
    let close = jiff::Timestamp::from_millisecond(close_time as i64).unwrap();
    let extension = propose(&workspace, &format!("exchange extend --close {close}"));
    approve(&workspace, &extension);
    workspace.wait_for_status(|status| status["close_time"] == close_time);
    cause_hold(&mut workspace, &json!(close_time));

    workspace.assert_output(&format!("{line} --timeout 1s"), 1, "without --round");
    let second = propose(&workspace, "exchange release");
    assert_ne!(second["digest"], first["digest"]);
    approve(&workspace, &second);
    let repeat = workspace.run_json(line, 0);
    assert_eq!(repeat["proposal"]["digest"], second["digest"]);
}

#[test]
#[should_panic(expected = "known issue: the repeat of a lost release ends a later hold")]
fn known_issue_repeat_of_a_release_that_no_node_received_ends_a_later_hold() {
    let mut workspace = prepare_workspace();
    let proxies = Proxies::start_committee(&mut workspace);
    let close_time = create_round(&workspace, "--close +40s --outage-hold 10m");
    cause_hold(&mut workspace, &close_time);
    proxies.intercept_requests(|_, uri| {
        (uri.path() == "/v1/proposals").then(|| StatusCode::BAD_GATEWAY.into_response())
    });
    workspace.run_command("exchange release --round 1", 3);
    proxies.intercept_requests(|_, _| None);
    let close_time = workspace.run_json("exchange extend --close +40s", 0)["close_time"].take();
    cause_hold(&mut workspace, &close_time);
    let repeat = workspace.wait_for_json("exchange release --round 1", |report| {
        report["error"]["code"] != "unavailable"
    });
    assert_ne!(
        repeat["proposal"]["decision"], "adopted",
        "known issue: the repeat of a lost release ends a later hold"
    );
}

#[test]
#[should_panic(expected = "known issue: a release stays unknown after retention")]
fn known_issue_repeated_release_stays_unknown_after_retention() {
    let (mut workspace, close_time) =
        open_round("--close +40s --outage-hold 10m --claim-period 1s");
    cause_hold(&mut workspace, &close_time);
    workspace.run_command("exchange release", 0);
    workspace.wait_for_round_everywhere(2);
    workspace.delete_archives(1);
    let repeat = workspace.wait_for_json("exchange release --round 1", |report| {
        report["proposal"].is_object() || report.to_string().contains("only its archive tells")
    });
    assert_eq!(
        repeat["proposal"]["decision"], "adopted",
        "known issue: a release stays unknown after retention"
    );
}

#[test]
fn exchange_cancels_a_held_round() {
    let (mut workspace, close_time) = open_round("--close +40s --outage-hold 10m");
    cause_hold(&mut workspace, &close_time);
    workspace.run_command("exchange cancel --round 1 --reason Outage", 0);
    assert_archived_hold(&workspace, &close_time, "cancelled");
}

#[test]
fn restarted_nodes_take_bids_and_serve_documents_without_a_quorum() {
    let (mut workspace, close_time) =
        open_round("--close +40s --outage-hold 10m --claim-period 30s");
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
                format!("carrier submit prices.csv --directory {id} --timeout 15s"),
            );
            scope.spawn(move || workspace.run_command(&line, 3));
        }
    });
    sleep_past(&close_time);
    (3..=4).for_each(|node| workspace.restart_node(node));
    workspace.release_hold_after_stall(&close_time);
    let result = workspace.run_json("round result --wait 2m", 0);
    let status = workspace.wait_for_status(|status| {
        status["claim_deadline"].is_u64() && status["key_holder_count"] == 0
    });

    lose_quorum(&mut workspace);
    sleep_past(&status["claim_deadline"]);
    workspace.assert_output("round status", 0, "the claim period is suspended");
    assert_eq!(workspace.run_json("round result", 0), result);
    let line = "carrier awards --directory B";
    workspace.assert_output(line, 3, "plus any time without a quorum");
    assert_eq!(
        workspace.run_json("round archive", 0)["audit"]["bid_count"],
        5
    );
    workspace.restart_node(3);
    workspace.wait_for_status(|status| status["claim_deadline"].as_u64() > Some(get_wall_time().0));
    workspace.run_command("carrier claim --directory A", 0);
}

fn lose_key_shares(workspace: &mut Workspace) {
    // A repair needs three holders, and two are left.
    (1..=2).for_each(|node| workspace.stop_node(node));
    for node in 1..=2 {
        let [keys, lost_keys] =
            ["keys", "lost"].map(|name| workspace.get_path(&format!("{name}-{node}")));
        fs::rename(&keys, &lost_keys).expect("the key directory exists");
        fs::create_dir(&keys).expect("a new directory");
        fs::rename(lost_keys.join("identity"), keys.join("identity")).expect("an identity");
        workspace.restart_node(node);
    }
}

/// Voids round 1 with `option`, after checking that the nodes refuse `other_option`.
fn void_round(workspace: &Workspace, option: &str, other_option: &str) {
    workspace.wait_for_status(|status| {
        (status["delay_reason"].as_str()).is_some_and(|reason| reason.contains("can void"))
    });
    let [line, other_line] = [option, other_option]
        .map(|option| format!("exchange void --round 1 --reason Lost --timeout 1s{option}"));
    workspace.assert_output(&other_line, 1, "--late");
    workspace.assert_output(&line, 3, "tally node approve");
    let report = workspace.wait_for_json(&line, |report| report["proposal"]["answers"].is_object());
    let digest = report["proposal"]["digest"].as_str().expect("a digest");
    for node in 1..=3 {
        let line = format!("node approve {digest} --config node-{node}.toml");
        workspace.wait_for_json(&line, |report| report["error"].is_null());
    }
}

#[test]
fn void_after_shares_are_released_is_late_and_says_so() {
    let (mut workspace, close_time) = open_round("--close +40s --outage-hold 10m");
    submit_bid(&workspace, "A");
    cause_hold(&mut workspace, &close_time);
    // Nodes 1 to 3 must approve this, and they first state that they hold shares at the close.
    workspace.stop_node(4);
    workspace.run_command("exchange withdraw-lane L --round 1 --reason Wrong", 0);
    workspace.restart_node(4);
    lose_key_shares(&mut workspace);
    workspace
        .wait_for_status(|status| status["live_node_count"] == 4 && status["hold"].is_object());
    workspace.run_command("exchange release --round 1", 0);
    void_round(&workspace, " --late", "");
    let audit = workspace.run_json("round archive --round 1 --wait 2m", 0)["audit"].take();
    assert_eq!(audit["cancellation_kind"], "late_void");
    assert_eq!(audit["defaulters"], json!([1, 2]));
    workspace.assert_output("round result --round 1", 1, "any node may know its result");
    for command in [
        "status --output a.csv",
        "verify",
        "verify --receipts a.csv",
        "awards",
    ] {
        let line = format!("carrier {command} --directory A");
        workspace.assert_output(&line, 1, "any node may know its result");
    }
}

#[test]
fn round_with_too_few_key_shares_raises_an_alarm_and_is_voided() {
    let (mut workspace, _) = open_round("--close +40s");
    submit_bid(&workspace, "A");
    lose_key_shares(&mut workspace);
    workspace.wait_for_status(|status| status["lacks_key_shares"] == true);
    workspace.assert_output("round status", 0, "cancel it before the close");

    void_round(&workspace, "", " --late");
    let expected = "was voided, and no decryption share was released";
    workspace.assert_output("round archive --round 1 --wait 2m", 0, expected);
    workspace.assert_output("round result --round 1", 1, expected);
    create_round(&workspace, "--close +1h");
    submit_bid(&workspace, "A");
}

/// Node 4 is gone with its share, and node 1 has none. A void needs a second node without one.
#[test]
fn round_whose_holder_is_gone_is_voided_once_another_holder_deletes_its_share() {
    let (mut workspace, _) = open_round("--close +40s --outage-hold 0s");
    submit_bid(&workspace, "A");
    workspace.stop_node(4);
    let delete_share = |workspace: &mut Workspace, node| {
        workspace.stop_node(node);
        for entry in fs::read_dir(workspace.get_path(&format!("keys-{node}/round-1"))).unwrap() {
            let entry = entry.unwrap();
            if entry.file_name().to_string_lossy().starts_with("secrets-") {
                fs::remove_file(entry.path()).unwrap();
            }
        }
        workspace.restart_node(node);
    };
    delete_share(&mut workspace, 1);
    workspace.wait_for_json("exchange void --round 1 --reason Lost", |report| {
        report.to_string().contains("too few nodes have stated")
    });
    delete_share(&mut workspace, 2);
    void_round(&workspace, "", " --late");
    workspace.assert_output("round archive --round 1 --wait 2m", 0, "was voided");
}

/// Nodes 2 and 3 return with data from before the last bid, and meet node 4, which missed that bid.
#[test]
fn restored_data_directories_do_not_reopen_an_ended_round() {
    let (mut workspace, _) = open_round("--close +40s --claim-period 1s");
    submit_bid(&workspace, "A");
    (2..=4).for_each(|node| workspace.stop_node(node));
    let directories = [2, 3]
        .map(|node| ["data", "backup"].map(|name| workspace.get_path(&format!("{name}-{node}"))));
    for [data, backup] in &directories {
        copy_directory(data, backup);
    }
    (2..=3).for_each(|node| workspace.restart_node(node));
    workspace.wait_for_status(|status| status["live_node_count"] == 3);
    submit_bid(&workspace, "B");
    workspace.wait_for_status(|status| status["round"] == 2 && status["live_node_count"] == 3);

    (1..=3).for_each(|node| workspace.stop_node(node));
    for [data, backup] in &directories {
        fs::remove_dir_all(data).expect("the data directory exists");
        fs::rename(backup, data).expect("the backup exists");
    }
    (2..=4).for_each(|node| workspace.restart_node(node));
    // They need not become ready: only node 1 may still have the records of round 2's first blocks.
    workspace.wait_for_json("status", |report| {
        (1..4).all(|index| report["nodes"][index]["status"]["round"] == 2)
    });
    workspace.restart_node(1);
    workspace.wait_for_status(|status| status["live_node_count"] == 4);
    let archive = workspace.run_json("round archive --round 1 --wait 2m", 0);
    assert_eq!(archive["audit"]["bid_count"], 2);
}

/// Only node 4 has the bid, and the second command does not know that it was the entry node.
#[test]
fn bid_on_an_entry_node_that_misses_the_close_is_not_called_late() {
    let (mut workspace, close_time) = open_round("--close +40s --outage-hold 0s");
    workspace.run_command("carrier prepare prices.csv --directory A", 0);
    (1..=3).for_each(|node| workspace.stop_node(node));
    workspace.run_command("carrier submit --directory A --timeout 15s", 3);
    workspace.stop_node(4);
    sleep_past(&close_time);
    (1..=3).for_each(|node| workspace.restart_node(node));
    workspace.run_command("round result --wait 2m", 0);
    workspace.restart_node(4);
    workspace.wait_for_status(|status| status["live_node_count"] == 4);
    let line = "carrier submit --directory A";
    workspace.assert_output(line, 1, "not_recorded_before_close");
}
