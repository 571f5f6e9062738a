//! The commands of the exchange that need no committee.

use serde_json::json;

use crate::workspace::Workspace;

#[test]
fn roster_changes_are_repeatable_and_all_or_nothing() {
    let workspace = Workspace::new();
    workspace.enrol_carrier("007");
    workspace.run_command("carrier init 007 --directory new", 0);
    workspace.run_command("carrier init B --directory B", 0);
    let original = workspace.read_text("roster.csv");

    let report = workspace.run_json(
        "exchange roster enrol B/enrolment.toml new/enrolment.toml absent.toml",
        2,
    );
    let errors = report["error"]["input_errors"].as_array().unwrap();
    assert_eq!(
        errors
            .iter()
            .map(|error| &error["file"])
            .collect::<Vec<_>>(),
        ["new/enrolment.toml", "absent.toml"]
    );
    workspace.assert_output(
        "exchange roster rekey B/enrolment.toml",
        2,
        "\"B\" is not on the roster",
    );
    workspace.assert_output(
        "exchange roster suspend 007 7",
        2,
        "\"7\" is not on the roster",
    );
    workspace.assert_output(
        "exchange roster enrol 007/enrolment.toml",
        0,
        "Enrolled 0, unchanged 1",
    );
    assert_eq!(workspace.read_text("roster.csv"), original);

    workspace.assert_output("exchange roster suspend 007", 0, "0 active and 1 suspended");
    workspace.assert_output("exchange roster rekey new/enrolment.toml", 0, "Re-keyed 1");
    let carrier = workspace.run_json("exchange roster list", 0)["carriers"][0].take();
    assert_eq!(
        (&carrier["id"], &carrier["status"]),
        (&json!("007"), &json!("suspended"))
    );
    assert!(
        workspace
            .read_text("new/enrolment.toml")
            .contains(carrier["public_key"].as_str().unwrap())
    );
    workspace.assert_output(
        "exchange roster reinstate 007",
        0,
        "1 active and 0 suspended",
    );
    assert!(!workspace.get_path("roster.csv.1.bak").exists());
}

#[test]
fn concurrent_enrolments_are_all_kept() {
    let workspace = Workspace::new();
    std::thread::scope(|scope| {
        for index in 0..12 {
            let workspace = &workspace;
            scope.spawn(move || workspace.enrol_carrier(&format!("C{index}")));
        }
    });
    assert_eq!(
        workspace.run_json("exchange roster list --output roster.xlsx", 0)["row_count"],
        12
    );
}

#[test]
fn roster_with_a_note_is_backed_up_before_an_edit() {
    let workspace = Workspace::new();
    workspace.enrol_carrier("A");
    let annotated = workspace
        .read_text("roster.csv")
        .replace("status", "status,phone")
        .replace("active", "active,555")
        + "Note: checked in March\n";
    workspace.write_file("roster.csv", &annotated);
    workspace.assert_output("exchange roster suspend A", 0, "roster.csv.1.bak");
    assert_eq!(workspace.read_text("roster.csv.1.bak"), annotated);
    assert!(
        workspace
            .read_text("roster.csv")
            .ends_with(",suspended,555\n")
    );
}

#[test]
fn dry_run_reports_the_errors_of_both_files_and_then_the_round() {
    let workspace = Workspace::new();
    let command =
        "exchange create --lanes week.csv --close 2100-01-01T00:00-06:00 --min-bids 3 --dry-run";
    workspace.write_file(
        "week.csv",
        "lane_id;origin;destination;min_price;price_step;demand\nA;x;y;1.850;5;0\n",
    );
    workspace.write_file("roster.csv", "carrier_id,public_key\nA,12\n");
    let report = workspace.run_json(command, 2);
    let errors = report["error"]["input_errors"].as_array().unwrap().iter();
    let locations: Vec<_> = errors
        .map(|error| json!([error["file"], error["cell"]]))
        .collect();
    assert_eq!(
        json!(locations),
        json!([["week.csv", "D2"], ["week.csv", "F2"], ["roster.csv", "B2"]])
    );

    workspace.write_file(
        "week.csv",
        workspace.read_text("week.csv").replace(";0\n", ";2\n"),
    );
    workspace.write_file("roster.csv", "carrier_id,public_key\n");
    ["A", "B", "C", "D"]
        .into_iter()
        .for_each(|id| workspace.enrol_carrier(id));
    workspace.run_command("exchange roster suspend D", 0);
    let command = format!("{command} --decimal-separator comma");
    let round = workspace.run_json(&command, 0);
    assert_eq!(round["lanes"][0]["min_price"], "1850.00");
    assert_eq!(
        (&round["carrier_count"], &round["close_time"]),
        (&json!(3), &json!(4_102_466_400_000u64))
    );
    assert_eq!(round["outage_hold_ms"], 600_000);
    let wider = workspace.run_json(&format!("{command} --steps-per-element 3"), 0);
    assert_eq!([&round["bid_size"], &wider["bid_size"]], [2_944, 3_648]);
    workspace.assert_output(&command, 0, "Fri 2100-01-01 06:00:00 +00:00");
    workspace.assert_output(&command.replace("2100", "2001"), 2, "ago");
}
