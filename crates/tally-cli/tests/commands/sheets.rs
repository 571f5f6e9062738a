//! Sheets from the exchange's lane list to a carrier's preview.

use std::fs;

use serde_json::json;

use crate::workspace::Workspace;

#[test]
fn enrolment_skips_other_files_and_refuses_an_id_that_reads_the_same() {
    let workspace = Workspace::new();
    fs::create_dir_all(workspace.get_path("requests/processed")).unwrap();
    workspace.write_file("requests/Thumbs.db", [0xd0; 20_000]);
    workspace.assert_output("exchange roster enrol requests", 2, "no request file");
    for (id, directory, code, expected) in [
        ("MC-17", "first", 0, "Enrolled 1, unchanged 0"),
        (
            "mc17",
            "second",
            2,
            "reads the same as the enrolled carrier \"MC-17\"",
        ),
    ] {
        workspace.run_command(&format!("carrier init {id} --directory {directory}"), 0);
        let request = workspace.read_text(&format!("{directory}/enrolment.toml"));
        workspace.write_file("requests/new.txt", request);
        workspace.assert_output("exchange roster enrol requests", code, expected);
    }
    workspace.write_file("requests/damaged.toml", "carrier_id =");
    workspace.assert_output("exchange roster enrol requests", 2, "2 errors");
}

#[test]
fn lane_details_reach_the_sheet_and_the_preview() {
    let mut workspace = Workspace::new();
    for id in ["carrier", "B", "C", "D", "E"] {
        workspace.enrol_carrier(id);
    }
    workspace.write_file(
        "lanes.csv",
        "lane_id,origin,destination,min_price,price_step,demand,Equipment,Budget\n1,Reno,Boise,900,5,2,Reefer,1234\n",
    );
    workspace.start_committee(|_, _| ());
    let create = "exchange create --lanes lanes.csv --close +1h --currency usd";
    workspace.assert_output(create, 0, "column \"Budget\" may be confidential");
    workspace.run_command("carrier lanes sheet.csv", 0);
    let sheet = workspace.read_text("sheet.csv");
    assert_eq!(
        sheet,
        "lane_id,origin,destination,demand,min_price,max_price,price_step,Equipment,currency,price\n\
         1,Reno,Boise,2,900.00,2175.00,5.00,Reefer,USD,\n"
    );
    let sheet = sheet.replace("USD,", "USD,\"$1,201\"");
    workspace.write_file("sheet.csv", &sheet);
    let bid = workspace.run_json("carrier preview sheet.csv", 0)["bids"][0].take();
    assert_eq!(
        json!([bid["bid_price"], bid["currency"], bid["details"]]),
        json!(["1205.00", "USD", { "Equipment": "Reefer" }])
    );
    workspace.assert_output("carrier preview sheet.csv", 0, "Reefer");
    workspace.write_file("sheet.csv", sheet.replace("Boise", "Tulsa"));
    workspace.assert_output(
        "carrier submit sheet.csv",
        2,
        "differs from that of lane \"1\"",
    );
}
