//! A carrier's commands on a committee of four node processes.

use std::fs;

use serde_json::{Value, json};

use crate::workspace::Workspace;

/// Returns `field` of every entry of `rows`.
pub fn list_field(rows: &Value, field: &str) -> Value {
    rows.as_array()
        .into_iter()
        .flatten()
        .map(|row| row[field].clone())
        .collect()
}

pub fn open_round(carrier_ids: &[&str], times: &str) -> Workspace {
    open_round_with_lanes(carrier_ids, times, "")
}

/// Does [`open_round`] with the `further_rows` of the lane sheet.
pub fn open_round_with_lanes(carrier_ids: &[&str], times: &str, further_rows: &str) -> Workspace {
    let mut workspace = Workspace::new();
    carrier_ids
        .iter()
        .for_each(|id| workspace.enrol_carrier(id));
    let lanes = "lane_id,origin,destination,min_price,price_step,demand\n007,x,y,100,10,2\nTIE,x,y,100,10,2\n";
    workspace.write_file("lanes.csv", format!("{lanes}{further_rows}"));
    workspace.start_committee(|_, _| ());
    workspace.run_command(&format!("exchange create --lanes lanes.csv {times}"), 0);
    workspace
}

#[test]
fn init_never_replaces_a_key() {
    let workspace = Workspace::new();
    let first = workspace.run_json("carrier init A", 0);
    assert_eq!(
        workspace.run_json("carrier init A", 0)["public_key"],
        first["public_key"]
    );
    fs::remove_file(workspace.get_path("carrier/secret.key")).unwrap();
    workspace.assert_output("carrier init A", 2, "restore the key");
}

#[test]
fn invalid_argument_is_reported_as_json() {
    let error = Workspace::new().run_json("carrier submit --timeout 30", 2)["error"].take();
    assert_eq!(error["code"], "invalid_input");
    assert!(
        error["message"].to_string().contains("--timeout"),
        "{error}"
    );
}

#[test]
fn sheet_is_checked_prepared_and_resumed_without_a_second_bid() {
    let mut workspace = open_round(&["carrier", "B", "C", "D", "E"], "--close +1h");
    workspace.run_command("carrier lanes sheet.xlsx", 0);
    workspace.assert_output("carrier lanes sheet.xlsx", 2, "--overwrite");
    workspace.assert_output("carrier submit sheet.xlsx", 2, "blank in every row");
    workspace.write_file("bad.csv", "lane;price\n7;1.850\nTIE;99\n");
    workspace.assert_output(
        "carrier submit bad.csv",
        2,
        "cell B3: price 99.00 is outside",
    );
    workspace.run_command("carrier init stranger --directory stranger", 0);
    workspace.assert_output(
        "carrier submit bad.csv --directory stranger",
        1,
        "not on the roster",
    );

    workspace.write_file("first.csv", "Lane;Price\n7;$101.00\n");
    assert_eq!(
        workspace.run_json("carrier prepare first.csv", 0)["bids"][0]["bid_price"],
        "110.00"
    );
    let prepared = workspace.run_json("carrier status", 3)["lanes"][0].take();
    assert_eq!(prepared["status"], "not_sent");
    let entries = fs::read_dir(workspace.get_path("carrier/rounds")).unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path());
    let book_path = paths
        .find(|path| path.extension().unwrap() == "bids")
        .unwrap();
    workspace.assert_private(book_path.to_str().unwrap());
    workspace.assert_private("sheet.xlsx");

    // Restoring the book after the send is what a crash before the verdict is saved leaves.
    let book = fs::read(&book_path).unwrap();
    let accepted = workspace.run_json("carrier submit", 0)["lanes"][0].take();
    fs::write(&book_path, book).unwrap();
    assert_eq!(
        workspace.run_json("carrier submit first.csv", 0)["lanes"][0]["id"],
        prepared["id"]
    );
    assert_eq!(accepted["id"], prepared["id"]);

    workspace.write_file("changed.csv", "lane,price\n007,120\n");
    workspace.assert_output(
        "carrier submit changed.csv",
        2,
        "110.00 was sent, but the new bid is 120.00",
    );
    fs::create_dir(workspace.get_path("copy")).unwrap();
    fs::copy(
        workspace.get_path("carrier/secret.key"),
        workspace.get_path("copy/secret.key"),
    )
    .unwrap();
    workspace.assert_output(
        "carrier submit changed.csv --directory copy",
        1,
        "refused: duplicate; the bid that counts is 110.00",
    );
    fs::remove_dir_all(workspace.get_path("copy/rounds")).unwrap();
    workspace.run_command("carrier prepare changed.csv --directory copy", 0);
    let import = format!("carrier import {} --directory copy", book_path.display());
    assert_eq!(workspace.run_json(&import, 0)["replaced"], json!(["007"]));
    assert_eq!(
        workspace.run_json("carrier status --directory copy", 0)["lanes"][0]["id"],
        accepted["id"]
    );

    (2..=4).for_each(|node| workspace.stop_node(node));
    workspace.assert_output("round status", 3, "node 1: round 1 takes bids");
    let status = workspace.run_json("round status", 3);
    assert_eq!(status["absent_nodes"], json!([2, 3, 4]));
    assert_eq!(status["unconfirmed_reports"][0]["phase"], "bidding");
    workspace.stop_node(1);
    workspace.write_file("second.csv", "lane,price\nTIE,120\n");
    let report = workspace.run_json("carrier submit second.csv --round 1 --timeout 1s", 3);
    assert_eq!(
        list_field(&report["lanes"], "status"),
        json!(["accepted", "unknown"])
    );
    workspace.write_file("second.csv", "lane,price\nTIE,130\n");
    workspace.assert_output("carrier prepare second.csv --round 1", 2, "120.00 was sent");
    workspace.assert_output("carrier verify", 0, "checked in round 1 (2 lanes): 1.");
}

#[test]
fn no_command_reports_a_cancelled_round_as_accepted() {
    let mut workspace = open_round(&["carrier", "B", "C", "D", "E"], "--close +1h");
    workspace.write_file("prices.csv", "lane_id,price\nTIE,200\n");
    workspace.assert_output(
        "carrier submit prices.csv",
        0,
        "run `tally carrier claim --wait`",
    );
    let report = workspace.run_json("carrier status --output receipts.csv", 0);
    assert_eq!(report["is_cancelled"], false);
    workspace.assert_output("carrier submit", 0, "1 accepted");
    workspace.run_command("exchange cancel --round 1 --reason storm", 0);
    workspace.wait_for_status(|status| status["round"] == 2);
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    let expected = "was cancelled, so none of its bids counts. Nothing was sent for round 2";
    assert_eq!(
        workspace.run_json("carrier status --offline", 0)["is_cancelled"],
        Value::Null
    );
    let assert_cancelled = |workspace: &Workspace, line: &str| {
        assert_eq!(workspace.run_json(line, 1)["is_cancelled"], true);
        workspace.assert_output(line, 1, "was cancelled, so none of its bids counts");
    };
    for command in [
        "status",
        "verify",
        "verify --receipts receipts.csv",
        "recover --round 1",
    ] {
        assert_cancelled(&workspace, &format!("carrier {command}"));
    }
    workspace.assert_output("carrier submit", 1, expected);
    (1..=4).for_each(|node| workspace.stop_node(node));
    assert_cancelled(&workspace, "carrier status");
}

#[test]
fn receipts_and_refusals_are_checked_against_the_archive_and_without_the_key() {
    let ids = ["A", "B", "C", "D", "E", "late"];
    let workspace = open_round(&ids, "--close +40s --claim-period 30s");
    for (id, price) in ids[..5].iter().zip([110, 120, 130, 140, 150]) {
        workspace.write_file(
            "prices.csv",
            format!("lane_id,price\n007,{price}\nTIE,200\n"),
        );
        workspace.run_command(&format!("carrier submit prices.csv --directory {id}"), 0);
    }
    workspace.run_command("round result --wait 2m", 0);
    workspace.assert_output(
        "carrier submit prices.csv --directory late",
        1,
        "refused: late",
    );

    let report = workspace.run_json("carrier claim --lane 007 --directory A", 0);
    assert_eq!(
        list_field(&report["claims"]["lanes"], "lane_id"),
        json!(["007"])
    );
    workspace.assert_output(
        "carrier claim --lane X --directory C",
        2,
        "is not a cleared lane",
    );

    workspace.run_command("round archive --require-checkpoint --wait 2m", 0);
    workspace.run_command("round archive --require-checkpoint --full", 0);
    for (id, exit_code, finding, forgery) in [
        ("A", 0, "certified for A", ["007,accepted", "TIE,accepted"]),
        (
            "late",
            1,
            "signed for this bid_id",
            [",late,", ",malformed,"],
        ),
    ] {
        for name in ["receipts.xlsx", "receipts.csv"] {
            workspace.run_command(
                &format!("carrier status --output {name} --directory {id}"),
                exit_code,
            );
            workspace.assert_output(&format!("carrier verify --receipts {name}"), 0, finding);
        }
        let verify = "carrier verify --receipts receipts.csv --archive round-1-full.archive";
        workspace.assert_output(&verify.replace("-full", ""), 2, "needs the full archive");
        workspace.run_command(verify, 0);
        workspace.write_file(
            "receipts.csv",
            workspace
                .read_text("receipts.csv")
                .replace(forgery[0], forgery[1]),
        );
        workspace.assert_output(verify, 1, "INVALID");
    }
    let edited = (workspace.read_text("receipts.csv"))
        .replace("007,refused", "TIE,refused")
        .replace(",malformed,", ",not_recorded_before_close,");
    workspace.write_file("receipts.csv", edited);
    let item = workspace.run_json("carrier verify --receipts receipts.csv", 0)["items"][0].take();
    assert_eq!(
        json!([item["lane_id"], item["unverified_lane_id"], item["reason"]]),
        json!([null, "TIE", "late"])
    );
    for (id, name, expected) in [
        ("A", "round-1-full", json!([true, true, true])),
        // The third item is a claim, which the public archive does not list.
        ("A", "round-1", json!([true, true, null])),
        ("late", "round-1-full", json!([false, false])),
        ("late", "round-1", json!([false, false])),
    ] {
        let command = format!("carrier verify --archive {name}.archive --directory {id}");
        let report = workspace.run_json(&command, 0);
        assert_eq!(list_field(&report["items"], "is_counted"), expected);
    }
}
