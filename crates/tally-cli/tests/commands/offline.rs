//! What a carrier's commands say from their saved files, with and without nodes.

use serde_json::{Value, json};

use crate::awards::list_outcomes;
use crate::carrier::open_round;
use crate::lanes::claim_without_the_floor_bidder;

#[test]
fn saved_round_hides_no_amendment_and_is_not_assumed_to_run() {
    let mut workspace = open_round(&["carrier", "B", "C", "D", "E"], "--close +1h");
    workspace.write_file("prices.csv", "lane_id,price\nTIE,120\n");
    workspace.run_command("carrier prepare prices.csv", 0);
    workspace.run_command("exchange withdraw-lane TIE --round 1 --reason Wrong", 0);
    let close_time = workspace.run_json("exchange extend --close +2h", 0)["close_time"].take();
    workspace.wait_for_json("status", |report| {
        (0..4).all(|index| report["nodes"][index]["status"]["close_time"] == close_time)
    });
    let lanes = "carrier lanes sheet.csv --overwrite --round 1";
    let report = workspace.run_json(lanes, 0);
    assert_eq!(report["withdrawn_lanes"], json!(["TIE"]));
    assert_eq!(report["close_time"], close_time);
    workspace.assert_output("carrier submit", 0, "has withdrawn these lanes");

    (1..=3).for_each(|node| workspace.stop_node(node));
    assert_eq!(workspace.run_json(lanes, 0)["withdrawn_lanes"], Value::Null);
    for line in ["carrier status", "carrier verify"] {
        workspace.assert_output(line, 3, "too few nodes");
        workspace.run_command(&format!("{line} --offline"), 0);
    }
}

#[test]
fn final_awards_stay_final_after_an_unopened_round_and_offline() {
    let mut workspace = claim_without_the_floor_bidder("");
    workspace.run_command("exchange award --relist SHORT", 0);
    workspace.run_command("exchange cancel --round 2 --reason Holiday", 0);
    workspace.wait_for_status(|status| status["round"] == 3);
    let expected = json!(["relisted", "awarded", "awarded"]);
    assert_eq!(list_outcomes(&workspace, "B --export B.award", 0), expected);
    workspace.assert_output(
        "carrier awards --directory A --export A.award",
        1,
        "no notice",
    );

    workspace.wait_for_json("status", |report| {
        report["nodes"][3]["status"]["round"] == 3
    });
    (1..=3).for_each(|node| workspace.stop_node(node));
    workspace.run_command("round result --round 1 --wait 20s", 0);
    workspace.stop_node(4);
    assert_eq!(list_outcomes(&workspace, "B", 0), expected);
    let key = workspace.run_json("exchange key show", 0)["public_key"].take();
    let assemble = "committee assemble firm-1.toml firm-2.toml firm-3.toml --output other.toml";
    workspace.run_command(
        &format!("{assemble} --exchange-key {}", key.as_str().unwrap()),
        0,
    );
    let line = "carrier verify --award B.award --committee other.toml";
    workspace.assert_output(line, 1, "tally committee update");
}

#[test]
fn import_lists_the_unsent_prices_that_it_adds() {
    let workspace = open_round(&["carrier", "B", "C", "D", "E"], "--close +1h");
    workspace.write_file("prices.csv", "lane_id,price\nTIE,120\n");
    workspace.run_command("carrier prepare prices.csv", 0);
    workspace.run_command("carrier restore carrier/secret.key --directory laptop", 0);
    let fingerprint = workspace.run_json("committee show", 0)["fingerprint"].take();
    let path = format!(
        "carrier/rounds/{:.12}-1.bids",
        fingerprint.as_str().unwrap()
    );
    let line = format!("carrier import {path} --directory laptop");
    workspace.assert_output(&line, 0, "120.00");
}
