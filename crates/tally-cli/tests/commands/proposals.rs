//! What becomes of the exchange's proposals, on a committee of four node processes.

use axum::response::IntoResponse;
use serde_json::{Value, json};
use tally_node::NodeConfig;

use crate::proxy::Proxies;
use crate::rounds::prepare_exchange;
use crate::workspace::Workspace;

const CREATE: &str = "exchange create --lanes lanes.csv --close 2100-01-01T00:00Z";

fn start_workspace(max_period_days: u32) -> Workspace {
    let mut workspace = prepare_exchange();
    workspace.start_committee(|_, config| config.policy.max_period_days = max_period_days);
    workspace
}

fn find_proposal(status: &Value, report: &Value) -> Value {
    let mut proposals = status["proposals"].as_array().into_iter().flatten();
    let proposal = proposals.find(|proposal| proposal["digest"] == report["proposal"]["digest"]);
    proposal.cloned().unwrap_or_default()
}

/// A wider policy has the effect of the time that brings a close within `max_period_days`.
#[test]
fn declined_proposal_stays_declined_after_restarts_until_operators_approve_it() {
    let mut workspace = start_workspace(15);
    let declined = workspace.run_json(CREATE, 1);
    let count_objections = |status: &Value| {
        let proposal = find_proposal(status, &declined);
        proposal["objections"].as_array().map_or(0, Vec::len)
    };
    workspace.wait_for_status(|status| count_objections(status) == 4);
    for node in 1..=4 {
        let name = format!("node-{node}.toml");
        let config = workspace.read_text(&name);
        let widened = config.replace("max_period_days = 15", "max_period_days = 40000");
        workspace.write_file(&name, widened);
        workspace.restart_node(node);
    }
    workspace.wait_for_status(|status| status["live_node_count"] == 4);

    // Nodes answer in the order of the log, so they have reviewed the first proposal by now.
    let later = workspace.wait_for_json(&format!("{CREATE} --min-bids 3"), |report| {
        report["proposal"].is_object() || report.to_string().contains("already has a manifest")
    });
    assert_eq!(later["proposal"]["decision"], "declined", "{later}");
    let status = workspace.run_json("round status", 0);
    assert_eq!(find_proposal(&status, &declined)["approvals"], json!([]));

    let digest = declined["proposal"]["digest"].as_str().unwrap();
    for node in 1..=3 {
        let line = format!("node approve {digest} --config node-{node}.toml");
        workspace.wait_for_json(&line, |report| report["approved"] == digest);
    }
    workspace.wait_for_status(|status| status["phase"] == "bidding");
}

#[test]
fn repeated_commands_report_the_close_that_the_round_has() {
    let workspace = start_workspace(40_000);
    workspace.run_command(CREATE, 0);
    let [first, second] =
        [2, 3].map(|day| format!("exchange extend --close 2100-01-0{day}T00:00Z"));
    workspace.run_command(&first, 0);
    let close_time = workspace.run_json(&second, 0)["close_time"].take();
    workspace.wait_for_json("status", |status| {
        status.to_string().matches("\"is_adopted\":true").count() == 3 * 4
    });

    let report = workspace.run_json(&first, 1);
    assert_eq!(report["proposal"]["decision"], "superseded");
    assert_eq!(report["close_time"], close_time);
    workspace.assert_output(&first, 1, "a close cannot move back");
    assert_eq!(workspace.run_json(&second, 0)["close_time"], close_time);
    assert_eq!(workspace.run_json(CREATE, 0)["close_time"], close_time);
}

#[test]
fn proposal_that_another_has_overtaken_is_not_reported_as_pending_or_adopted() {
    let mut workspace = prepare_exchange();
    workspace.start_committee(|_, config| {
        config.policy.max_period_days = 40_000;
        config.policy.require_operator_approval = true;
    });
    let propose = |line: &str| {
        let report = workspace.run_json(&format!("{line} --timeout 0s"), 3);
        report["proposal"]["digest"].as_str().unwrap().to_owned()
    };
    let assert_overtaken = |loser: &str, winner: &str, summary: &str| {
        let digest = propose(winner);
        std::thread::scope(|scope| {
            let waiting = scope.spawn(|| workspace.run_json(loser, 1));
            workspace.wait_for_status(|status| status.to_string().contains(summary));
            for node in 1..=3 {
                let line = format!("node approve {digest} --config node-{node}.toml");
                workspace.wait_for_json(&line, |report| report["approved"] == *digest);
            }
            assert_eq!(waiting.join().unwrap()["proposal"]["decision"], "expired");
        });
    };
    assert_overtaken(&format!("{CREATE} --title Loser"), CREATE, "Loser");
    let cancel = |reason| format!("exchange cancel --round 1 --reason {reason}");
    assert_overtaken(&cancel("Unused"), &cancel("Certified"), "Unused");
    workspace.wait_for_status(|status| status["round"] == 2);
    workspace.assert_output(&cancel("Certified"), 0, "Round 1 was cancelled");
    workspace.assert_output(&cancel("Unused"), 1, "can no longer take effect");
    let line = "exchange extend --round 1 --close 2100-01-02T00:00Z";
    workspace.assert_output(line, 1, "can no longer take effect");
    let line = "exchange extend --round 1 --by 1h";
    workspace.assert_output(line, 1, "the committee is in round 2");
}

#[test]
fn proposal_that_a_cut_off_node_took_is_resent_to_another() {
    let mut workspace = start_workspace(40_000);
    workspace.run_command(CREATE, 0);
    // Node 4 listens on another port, and dials one on which nobody listens.
    let [unused, listened, _] = workspace.reserve_addresses();
    let mut config: NodeConfig = toml::from_str(&workspace.read_text("node-4.toml")).unwrap();
    config.peer_listen = listened;
    config.peer_addresses = (1..=3).map(|peer| (peer, unused.to_string())).collect();
    workspace.write_file("node-4.toml", config.to_toml().unwrap());
    let wait_until_all_report = |workspace: &Workspace, text: &str| {
        workspace.wait_for_json("status", |status| {
            status.to_string().matches(text).count() == 4
        })
    };
    wait_until_all_report(&workspace, "\"is_admitting\":true");
    workspace.restart_node(4);
    wait_until_all_report(&workspace, "\"is_admitting\"");

    // Each command starts at a random node, so 24 miss that one with a probability of 0.1%.
    for minute in 2..26 {
        let line = format!("exchange extend --close 2100-01-01T00:{minute:02}Z");
        workspace.run_command(&line, 0);
    }
}

#[test]
fn adopted_withdrawals_leave_room_for_further_ones() {
    let workspace = start_workspace(40_000);
    let rows = String::from_iter((0..70).map(|id| format!("L{id},x,y,100,10,1\n")));
    workspace.write_file("lanes.csv", workspace.read_text("lanes.csv") + &rows);
    workspace.run_command(CREATE, 0);
    for id in 0..65 {
        let line = format!("exchange withdraw-lane L{id} --round 1 --reason Grid");
        workspace.run_command(&line, 0);
    }
    workspace.wait_for_status(|status| status["withdrawn_lanes"][64] == "L64");
}

#[test]
fn approval_that_a_restart_would_lose_is_not_confirmed() {
    let mut workspace = start_workspace(15);
    let digest = workspace.run_json(CREATE, 1)["proposal"]["digest"].take();
    workspace.wait_for_json("node proposals --config node-1.toml", |proposals| {
        proposals[0]["digest"] == digest
    });
    (2..=4).for_each(|node| workspace.stop_node(node));
    let line = format!(
        "node approve {} --config node-1.toml",
        digest.as_str().unwrap()
    );
    workspace.assert_output(&line, 3, "not in the log yet");
}

#[test]
fn creation_of_a_round_that_is_cancelled_in_key_generation_is_superseded() {
    let mut workspace = prepare_exchange();
    workspace.start_committee(|_, config| {
        config.policy.max_period_days = 40_000;
        config.limits.key_generation_timeout_ms = 600_000;
    });
    workspace.stop_node(4);
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| workspace.run_json(CREATE, 1));
        workspace.wait_for_status(|status| status["phase"] == "key_generation");
        workspace.run_command("exchange cancel --round 1 --reason Grid", 0);
        let next = scope.spawn(|| workspace.run_json(CREATE, 1));
        workspace
            .wait_for_status(|status| status["round"] == 2 && status["phase"] == "key_generation");
        workspace.run_command("exchange cancel --round 2 --reason Grid", 0);
        for (round, command) in [(1, waiting), (2, next)] {
            assert_eq!(command.join().unwrap()["proposal"]["round"], round);
        }
    });
}

#[test]
fn creation_waits_until_the_nodes_have_left_a_cancelled_round() {
    let mut workspace = prepare_exchange();
    let proxies = Proxies::start_committee(&mut workspace);
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    let mut status = proxies.get_bidding_status();
    (status["phase"], status["certificate"]) = (json!("cancelled"), Value::Null);
    workspace.run_command("exchange cancel --round 1 --reason Grid", 0);
    workspace.wait_for_round_everywhere(2);
    // The nodes show that phase too briefly for a test.
    let mut request_count = 0;
    proxies.intercept_requests(move |node, uri| {
        request_count += 1;
        status["node"] = json!(node);
        (uri.path() == "/v1/status" && request_count <= 12)
            .then(|| status.to_string().into_response())
    });
    let report = workspace.run_json("exchange create --lanes lanes.csv --close +2h", 0);
    assert_eq!(report["proposal"]["round"], 2);
}

#[test]
fn proposal_that_its_first_node_confirms_and_drops_is_resent_to_another() {
    let mut workspace = prepare_exchange();
    let proxies = Proxies::start_committee(&mut workspace);
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    let mut first_node = None;
    proxies.intercept_requests(move |node, uri| {
        (uri.path() == "/v1/proposals" && *first_node.get_or_insert(node) == node)
            .then(|| "{}".into_response())
    });
    workspace.run_command("exchange extend --by 1h", 0);
}

#[test]
fn amendments_of_a_cancelled_round_fail_without_its_manifest_or_its_archive() {
    let mut workspace = start_workspace(40_000);
    workspace.run_command("exchange cancel --round 1 --reason Holiday", 0);
    workspace.wait_for_round_everywhere(2);
    let assert_amendments_fail = |workspace: &Workspace| {
        for amendment in [
            "withdraw-lane L --reason Grid",
            "release",
            "extend --close +1h",
        ] {
            workspace.run_command(&format!("exchange {amendment} --round 1"), 1);
            workspace.run_command(&format!("exchange {amendment} --round 0"), 2);
        }
    };
    assert_amendments_fail(&workspace);
    workspace.delete_archives(1);
    assert_amendments_fail(&workspace);
}
