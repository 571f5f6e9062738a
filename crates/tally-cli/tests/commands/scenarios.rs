//! The fault scenarios with 4 node processes, and the commands that check their output.

use serde_json::Value;

use crate::workspace::Workspace;

/// Returns the number of cases and of violations of the check `name`.
fn get_counts(report: &Value, name: &str) -> [u64; 2] {
    let checks = report["checks"].as_array().expect("a list of checks");
    let check = checks
        .iter()
        .find(|check| check["name"] == name)
        .expect(name);
    ["case_count", "violation_count"].map(|field| check[field].as_u64().expect(field))
}

fn assert_disks_were_checked(outcome: &Value) {
    for name in [
        "receipted_bid_is_on_signer_disks",
        "votes_do_not_conflict",
        "shares_are_for_the_closed_set",
        "secrets_are_erased",
    ] {
        let [case_count, _] = get_counts(&outcome["report"], name);
        assert!(case_count > 0, "{name} has no case in {}", outcome["name"]);
    }
}

#[test]
fn promises_hold_under_faults_and_a_lost_segment_is_noticed() {
    let workspace = Workspace::new();
    let outcomes = workspace.run_json("testnet scenarios small --jobs 3 --keep --output runs", 0);
    let outcomes = outcomes.as_array().expect("a list of outcomes");
    assert_eq!(outcomes.len(), 4);
    outcomes.iter().for_each(assert_disks_were_checked);
    let held = (outcomes.iter()).find(|outcome| outcome["name"] == "small-outage-hold");
    let report = &held.expect("the scenario has run")["report"];
    assert_eq!(get_counts(report, "outage_holds_the_result"), [1, 0]);

    // Any two nodes include a signer of every receipt.
    let run = "runs/small-split";
    for node in ["node-1", "node-2"] {
        let segment = workspace.get_path(&format!("{run}/nodes/{node}/data/round-1/batches-0"));
        std::fs::remove_file(segment).expect("the node has a segment");
        let options =
            format!("--config {run}/nodes/{node}/node.toml --output {run}/inventories/{node}");
        workspace.run_command(&format!("testnet inventory {options}"), 0);
    }
    let report = workspace.run_json(&format!("testnet check {run}"), 1);
    assert!(get_counts(&report, "receipted_bid_is_on_signer_disks")[1] > 0);

    // The same disks break no promise if a fault emptied them, but their nodes have not caught up.
    workspace.write_file(
        "faults.csv",
        "at_ms,action,nodes\n0,kill,1-2\n0,wipe,1-2\n0,restart,1-2\n",
    );
    let report = workspace.run_json(&format!("testnet check {run} --faults faults.csv"), 1);
    assert_eq!(
        get_counts(&report, "receipted_bid_is_on_signer_disks")[1],
        0
    );
    assert_eq!(get_counts(&report, "result_holder_has_every_bid"), [4, 2]);
}

#[test]
fn promises_hold_under_faults_of_single_shards() {
    let workspace = Workspace::new();
    let outcomes = workspace.run_json("testnet scenarios shards-small --jobs 2 --output runs", 0);
    let outcomes = outcomes.as_array().expect("a list of outcomes");
    assert_eq!(outcomes.len(), 5);
    outcomes.iter().for_each(assert_disks_were_checked);
    let held = (outcomes.iter()).find(|outcome| outcome["name"] == "shards-small-outage-hold");
    let report = &held.expect("the scenario has run")["report"];
    assert_eq!(get_counts(report, "outage_holds_the_result"), [1, 0]);
}

#[test]
fn invalid_input_is_named() {
    let workspace = Workspace::new();
    workspace.assert_output(
        "testnet scenarios flood",
        2,
        "no scenario's name starts with \"flood\"",
    );
    workspace.assert_output("testnet scenarios split-11 --list", 0, "An 11/10 split");
    workspace.assert_output("testnet check missing", 2, "missing/committee.toml");
}
