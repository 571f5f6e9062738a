//! What the exchange's manager sees of a round.

use serde_json::json;

use crate::awards::{CARRIERS, export_awards, run_as_carriers};
use crate::workspace::Workspace;

const LANES: &str = "lane_id,origin,destination,min_price,price_step,demand,currency
TIE,Reno,Boise,1000,100,2,USD
SHORT,Reno,Provo,1000,100,3,CAD
THIN,Reno,Ely,1000,100,1,USD
WRONG,Reno,Elko,1000,100,1,USD
";

/// Opens a round for six carriers, each with a phone number on the roster.
fn open_round() -> Workspace {
    let mut workspace = Workspace::new();
    CARRIERS.iter().for_each(|id| workspace.enrol_carrier(id));
    let roster = workspace.read_text("roster.csv");
    let add_columns = |line: &str| match line.split_once(',') {
        Some(("carrier_id", _)) => format!("{line},Phone,Origin\n"),
        _ => format!("{line},555-{},Reno\n", &line[..1]),
    };
    workspace.write_file(
        "roster.csv",
        String::from_iter(roster.lines().map(add_columns)),
    );
    workspace.write_file("lanes.csv", LANES);
    workspace.start_committee(|_, _| ());
    let options = "--step-count 16 --close +40s --claim-period 30s";
    workspace.run_command(&format!("exchange create --lanes lanes.csv {options}"), 0);
    workspace
}

#[test]
fn awards_have_the_route_the_spend_the_contacts_and_the_backups() {
    let workspace = open_round();
    workspace.keep_round_open(|| {
        workspace.write_file("prices.csv", "lane_id,price\nTIE,1200\nSHORT,1500\n");
        run_as_carriers(&workspace, "submit prices.csv", &CARRIERS[..5]);
    });
    run_as_carriers(&workspace, "claim --wait", &["A", "B"]);
    run_as_carriers(&workspace, "claim --lane TIE", &["C", "D"]);

    let line = "exchange award --wait 2m --output sheet.csv --ranking ranking.csv";
    let report = workspace.run_json(line, 0);
    assert_eq!(
        report["spend"],
        json!({ "CAD": "3000.00", "USD": "2400.00" })
    );
    let suffixes = [
        ",Reno,Boise,1200.00,USD",
        ",Reno,Boise,1200.00,USD",
        "1,Reno,Boise,,USD",
        "2,Reno,Boise,,USD",
        ",Reno,Provo,1500.00,CAD",
        ",Reno,Provo,1500.00,CAD",
        ",Reno,Provo,,CAD",
    ];
    // That table is in the order of the draw.
    let plain_rows = export_awards(&workspace, "");
    assert_eq!(plain_rows.lines().count(), suffixes.len());
    let mut expected = "lane_id,clearing_price,status,carrier_id,count,backup_rank,origin,destination,spend,currency,Phone,roster Origin\n".to_owned();
    for (row, suffix) in plain_rows.lines().zip(suffixes) {
        expected += &match row.split(',').nth(3) {
            Some("") | None => format!("{row},{suffix},,\n"),
            Some(id) => format!("{row},{suffix},555-{id},Reno\n"),
        };
    }
    assert_eq!(workspace.read_text("sheet.csv"), expected);
    let ranking = workspace.read_text("ranking.csv");
    assert!(ranking.ends_with("\nE,1,1,555-E,Reno\n"), "{ranking}");
}
