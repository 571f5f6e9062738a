//! What the exchange's manager sees of a round.

use serde_json::json;
use tally_protocol::SigningKey;
use tally_protocol::api::ErrorCode;

use crate::awards::{CARRIERS, connect_client, export_awards, run_as_carriers};
use crate::workspace::Workspace;

const LANES: &str = "lane_id,origin,destination,min_price,price_step,demand,currency
TIE,Reno,Boise,1000,100,2,USD
SHORT,Reno,Provo,1000,100,3,CAD
THIN,Reno,Ely,1000,100,1,USD
LARGE,Reno,Waco,1000,100,6,USD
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
    let options = "--step-count 16 --close +40s --claim-period 30s --bidder-list public";
    workspace.run_command(&format!("exchange create --lanes lanes.csv {options}"), 0);
    workspace
}

fn check_bidding_participation(workspace: &Workspace) {
    workspace.run_command("exchange withdraw-lane WRONG --round 1 --reason grid", 0);
    let line = "exchange participation --carriers silent.csv --lanes thin.csv";
    workspace.assert_output(line, 0, "Carriers without a bid: 1 of 6.");
    workspace.assert_private("silent.csv");
    assert_eq!(
        workspace.read_text("silent.csv"),
        "carrier_id,unclaimed_count,Phone,Origin\nF,0,555-F,Reno\n"
    );
    assert_eq!(
        workspace.read_text("thin.csv"),
        "lane_id,origin,destination,demand,bid_count,missing_count\nTHIN,Reno,Ely,1,1,4\nLARGE,Reno,Waco,6,5,1\n"
    );
    // Although the bidder list is public, only the exchange gets the counts.
    let error = tokio::runtime::Runtime::new()
        .expect("a runtime")
        .block_on(async {
            let (client, round) = connect_client(workspace).await;
            let key = SigningKey::from_seed(&[1; 32]);
            (client
                .get_participation(&round, &key, |counts| Some(counts.accepted))
                .await)
                .expect_err("the key is not the exchange's")
        });
    assert_eq!(error.code(), Some(ErrorCode::BadSignature), "{error}");
}

fn check_claim_participation(workspace: &Workspace) {
    let report = workspace.run_json("exchange participation", 0);
    assert_eq!(
        report["carriers"],
        json!([
            { "carrier_id": "E", "unclaimed_count": 2 },
            { "carrier_id": "C", "unclaimed_count": 1 },
            { "carrier_id": "D", "unclaimed_count": 1 },
        ])
    );
    assert_eq!(
        report["lanes"],
        json!([{
            "lane_id": "SHORT", "origin": "Reno", "destination": "Provo",
            "demand": 3, "bid_count": 5, "missing_count": 1,
        }])
    );
}

#[test]
fn exchange_sees_who_has_not_bid_or_claimed_and_exports_awards_with_contacts() {
    let workspace = open_round();
    workspace.keep_round_open(|| {
        workspace.write_file(
            "prices.csv",
            "lane_id,price\nTIE,1200\nSHORT,1500\nLARGE,1100\n",
        );
        run_as_carriers(&workspace, "submit prices.csv", &CARRIERS[..5]);
        workspace.write_file("prices.csv", "lane_id,price\nTHIN,1200\n");
        run_as_carriers(&workspace, "submit prices.csv", &["A"]);
        check_bidding_participation(&workspace);
    });
    run_as_carriers(&workspace, "claim --wait", &["A", "B"]);
    run_as_carriers(&workspace, "claim --lane TIE", &["C", "D"]);
    check_claim_participation(&workspace);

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
    workspace.assert_output("exchange participation", 1, "no round takes bids or claims");
}
