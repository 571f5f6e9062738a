//! A `tally carrier submit` or `prepare` that is killed before it has sent anything.

#![allow(clippy::unwrap_used, reason = "helper functions of tests")]

use std::io::{Read, Write};

use crate::carrier::{list_field, open_round};
use crate::operators::wait_until;
use crate::workspace::Workspace;

/// Prepares a draft, and kills the `command` that replaces it before that saves its bids.
fn interrupt_replacement(command: &str) -> Workspace {
    let workspace = open_round(&["carrier", "B", "C", "D", "E"], "--close +1h");
    workspace.run_command("exchange cancel --round 1 --reason Small", 0);
    workspace.wait_for_round_everywhere(2);
    let write_sheet = |name, header: &str, lane_count, cells| {
        let rows = (0..lane_count).map(|index| format!("L{index},{cells}\n"));
        workspace.write_file(
            name,
            format!("lane_id,{header}\n{}", String::from_iter(rows)),
        );
    };
    write_sheet(
        "lanes.csv",
        "origin,destination,min_price,price_step,demand",
        600,
        "x,y,100,10,1",
    );
    write_sheet("draft.csv", "price", 600, "110");
    write_sheet("final.csv", "price", 500, "190");
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    workspace.run_command("carrier prepare draft.csv", 0);

    let mut command = workspace.create_command(&format!("carrier {command} final.csv"));
    // The command reports the discarded drafts before it saves the book, and a full pipe blocks that.
    let (mut reader, mut writer) = std::io::pipe().unwrap();
    command.stderr(writer.try_clone().unwrap());
    std::thread::spawn(move || writer.write_all(&vec![0; 4 << 20]));
    reader.read_exact(&mut [0]).unwrap();
    let mut submit = command.spawn().unwrap();
    let is_confirmed = wait_until(|| {
        let mut files = std::fs::read_dir(workspace.get_path("carrier/rounds"))
            .unwrap()
            .flatten();
        let is_saved =
            files.any(|file| file.path().extension().is_some_and(|name| name == "offers"));
        (is_saved || submit.try_wait().unwrap().is_some()).then_some(is_saved)
    });
    submit.kill().and_then(|()| submit.wait()).unwrap();
    assert!(
        is_confirmed,
        "the sheet was not saved before its encryption"
    );

    workspace
}

#[test]
fn interrupted_prepare_leaves_no_prices_to_send() {
    let workspace = interrupt_replacement("prepare");
    let lanes = workspace.run_json("carrier status", 3)["lanes"].take();
    assert_eq!(lanes, serde_json::json!([]));
    workspace.assert_output("carrier submit", 2, "pass their sheet again");
}

#[test]
fn resumed_submit_sends_the_confirmed_sheet_and_not_the_draft() {
    let workspace = interrupt_replacement("submit");
    let prices = list_field(
        &workspace.run_json("carrier submit", 0)["lanes"],
        "bid_price",
    );
    assert_eq!(prices, serde_json::json!(vec!["190.00"; 500]));
}

#[test]
fn new_sheet_reports_the_confirmed_prices_that_it_discards() {
    let workspace = interrupt_replacement("submit");
    let sheet = workspace.read_text("final.csv");
    let first_rows = Vec::from_iter(sheet.lines().take(2));
    workspace.write_file("short.csv", first_rows.join("\n"));
    let expected = "interrupted `submit` discarded because the sheet has no price for them";
    workspace.assert_output("carrier submit short.csv", 0, expected);
}
