//! `submit --at` and `--claim`, which stay until their work is done.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::{Value, json};
use tally_protocol::get_wall_time;

use crate::carrier::{list_field, open_round_with_lanes};

#[test]
fn submit_follows_an_extension_sends_the_latest_prices_and_claims() {
    let ids = ["A", "B", "C", "D", "E"];
    let workspace = open_round_with_lanes(&ids, "--close +40s --claim-period 20s", "");
    workspace.write_file("prices.csv", "lane_id,price\n007,300\n");
    workspace.write_file("final.csv", "lane_id,price\n007,200\nTIE,200\n");
    let first_close = workspace.run_json("round status", 0)["close_time"].take();
    let line =
        "--json carrier submit prices.csv --at close-15s --claim --calendar A.ics --directory A";
    let mut command = workspace.create_command(line);
    let streams = command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut process = streams.spawn().unwrap();
    let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
    let mut wait_for_message = |text| assert!(lines.any(|line| line.unwrap().contains(text)));
    wait_for_message("NOT SENT");
    workspace.run_command("exchange extend --close +50s", 0);
    wait_for_message("NOT SENT");
    workspace.run_command("carrier prepare final.csv --directory A", 0);
    for id in &ids[1..] {
        workspace.run_command(&format!("carrier submit prices.csv --directory {id}"), 0);
    }
    let close = workspace.run_json("round status", 0)["close_time"].take();
    assert!(close.as_u64() > first_close.as_u64());
    wait_for_message("it claims the bids after the result");
    assert!(get_wall_time().0 >= close.as_u64().unwrap() - 15_000);

    let output = process.wait_with_output().unwrap();
    let document: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(0), "{document}");
    let prices = list_field(&document["lanes"], "bid_price");
    assert_eq!(prices, json!(["200.00", "200.00"]));
    assert_eq!(document["accepted_count"], 2);
    assert_eq!(document["claim"]["claims"]["accepted_count"], 1);
    let start = jiff::Timestamp::from_millisecond(close.as_i64().unwrap()).unwrap();
    let start = start.strftime("DTSTART:%Y%m%dT%H%M%SZ").to_string();
    assert!(workspace.read_text("A.ics").contains(&start));

    workspace.wait_for_status(|status| status["round"] == 2);
    workspace.run_command("carrier awards --output A.csv --directory A", 3);
    assert!(workspace.read_text("A.csv").contains(",claimed,no,"));
    workspace.run_command("exchange award --round 1", 0);
    workspace.run_command("carrier awards --output A.csv --directory A", 0);
    let table = workspace.read_text("A.csv");
    assert!(
        table.contains("1,007,x,y,,200.00,300.00,awarded,yes,"),
        "{table}"
    );
    workspace.assert_private("A.csv");
}

#[test]
fn late_send_time_sends_nothing_and_json_errors_name_their_lanes() {
    let workspace = open_round_with_lanes(&["A", "B", "C", "D", "E"], "--close +1h", "");
    workspace.write_file("prices.csv", "lane_id,price\n007,300\nTIE,300\n");
    let submit = "carrier submit prices.csv --directory A";
    workspace.assert_output(&format!("{submit} --at +2h"), 2, "before the close");
    workspace.assert_output(
        &format!("{submit} --calendar prices.csv"),
        2,
        "must end in .ics",
    );
    let status = workspace.run_json("carrier status --calendar A.ics --directory A", 3);
    assert_eq!(status["not_sent_count"], 2);
    assert!(workspace.read_text("A.ics").contains("BEGIN:VALARM"));
    workspace.run_command("carrier submit --at close-2h --directory A", 0);

    workspace.write_file("prices.csv", "lane_id,price\n007,400\nTIE,400\n");
    let list_lanes = |line| {
        list_field(
            &workspace.run_json(line, 2)["error"]["lane_errors"],
            "lane_id",
        )
    };
    assert_eq!(list_lanes(submit), json!(["007", "TIE"]));
    assert_eq!(
        list_lanes("carrier claim --wait --lane X --directory A"),
        json!(["X"])
    );
}

#[test]
fn cancellation_ends_the_wait_for_the_send_time() {
    let workspace = open_round_with_lanes(&["A", "B", "C", "D", "E"], "--close +1h", "");
    workspace.write_file("prices.csv", "lane_id,price\n007,300\n");
    let line = "carrier submit prices.csv --at close-1m --claim --directory A";
    let mut process = (workspace
        .create_command(line)
        .stderr(Stdio::piped())
        .spawn())
    .unwrap();
    let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("NOT SENT")));
    workspace.run_command("exchange cancel --round 1 --reason Wrong", 0);
    assert!(lines.any(|line| line.unwrap().contains("was cancelled")));
    assert_eq!(process.wait().unwrap().code(), Some(1));
}
