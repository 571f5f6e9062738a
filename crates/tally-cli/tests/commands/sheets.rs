//! Sheets from the exchange's lane list to a carrier's preview.

use std::fs;
use std::io::{Cursor, Write};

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
fn download_has_only_known_details_and_is_checked_against_its_round() {
    let mut workspace = Workspace::new();
    for id in ["carrier", "B", "C", "D", "E"] {
        workspace.enrol_carrier(id);
    }
    workspace.write_file(
        "DRAFT.csv",
        "lane_id,origin,destination,min_price,price_step,demand,Equipment,Walk-away,Max we will pay,Customer\n\
         1,Reno,Boise,900,5,2,Reefer,1234,1300,Acme\n",
    );
    workspace.start_committee(|_, _| ());
    let create = "exchange create --lanes DRAFT.csv --close +1h --currency usd";
    let options = "--dry-run --publish-column customer --title Week";
    let terms = workspace.run_json(&format!("{create} {options}"), 0);
    assert_eq!(terms["detail_names"], json!(["Equipment", "Customer"]));
    assert_eq!(terms["title"], "Week");
    workspace.assert_output(create, 0, "column \"Walk-away\" is not a known lane detail");
    assert_eq!(
        workspace.run_json("carrier lanes sheet.csv", 0)["title"],
        "1 lane"
    );
    let sheet = workspace.read_text("sheet.csv");
    assert_eq!(
        sheet,
        "lane_id,origin,destination,demand,min_price,max_price,price_step,round_id,Equipment,currency,price\n\
         1,Reno,Boise,2,900.00,2175.00,5.00,1,Reefer,USD,\n"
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

    workspace.write_file("sheet.csv", &sheet);
    workspace.run_command("exchange cancel --round 1 --reason storm", 0);
    workspace.wait_for_status(|status| status["round"] == 2);
    workspace.run_command(create, 0);
    for command in ["prepare", "submit --yes", "submit --from-round 3"] {
        let expected = "downloaded for round 1, not for round 2";
        workspace.assert_output(&format!("carrier {command} sheet.csv"), 2, expected);
    }
    let report = workspace.run_json("carrier submit sheet.csv --from-round 1", 0);
    assert_eq!(
        json!([report["round"], report["accepted_count"]]),
        json!([2, 1])
    );
    workspace.run_command("carrier status --output receipts.csv", 0);
    let receipts = workspace.read_text("receipts.csv");
    for (id, exit_code, expected) in [("001", 0, "certified for"), ("2", 1, "for another lane")] {
        workspace.write_file(
            "receipts.csv",
            receipts.replace("\n1,", &format!("\n{id},")),
        );
        workspace.assert_output(
            "carrier verify --receipts receipts.csv",
            exit_code,
            expected,
        );
    }

    for (id, code, exit_code, expected) in [
        (44, "_-&quot;R$&quot; * #,##0.00_-", 2, "price is in BRL"),
        (164, "#,##0 &quot;₽&quot;", 2, "price is in RUB"),
        (164, "#,##0 &quot;Ft&quot;", 2, "price is in HUF"),
        (164, "[=0]&quot;-&quot;;#,##0.00", 0, "already sent"),
    ] {
        workspace.write_file("sheet.xlsx", create_formatted_sheet(id, code).unwrap());
        workspace.assert_output("carrier preview sheet.xlsx", exit_code, expected);
    }
}

/// Returns a workbook that bids 1205 on lane 1, in a number format with this `id` and XML `code`.
fn create_formatted_sheet(id: u32, code: &str) -> anyhow::Result<Vec<u8>> {
    let mut workbook = rust_xlsxwriter::Workbook::new();
    let format = rust_xlsxwriter::Format::new().set_num_format("0.000");
    (workbook
        .add_worksheet()
        .write_row(0, 0, ["lane", "price"])?)
    .write(1, 0, "1")?
    .write_with_format(1, 1, 1205, &format)?;
    let mut source = zip::ZipArchive::new(Cursor::new(workbook.save_to_buffer()?))?;
    let mut target = zip::ZipWriter::new(Cursor::new(Vec::new()));
    for index in 0..source.len() {
        let part = source.by_index(index)?;
        let name = String::from_utf8(part.name_raw().to_vec())?;
        let text = std::io::read_to_string(part)?
            .replace("numFmtId=\"164\"", &format!("numFmtId=\"{id}\""))
            .replace("\"0.000\"", &format!("\"{code}\""));
        target.start_file(name, zip::write::SimpleFileOptions::default())?;
        target.write_all(text.as_bytes())?;
    }
    Ok(target.finish()?.into_inner())
}

#[test]
fn replaced_key_stays_revoked() {
    let workspace = Workspace::new();
    fs::create_dir(workspace.get_path("requests")).unwrap();
    let create_request = |name: &str| {
        let key =
            workspace.run_json(&format!("carrier init A --directory {name}"), 0)["public_key"]
                .take();
        let request = workspace.read_text(&format!("{name}/enrolment.toml"));
        workspace.write_file(&format!("requests/{name}.toml"), request);
        key.as_str().unwrap().to_owned()
    };
    let old_key = create_request("old");
    workspace.run_command("exchange roster enrol requests", 0);
    let new_key = create_request("new");
    workspace.assert_output("exchange roster rekey requests/new.toml", 0, "Re-keyed: A");
    let roster = workspace.read_text("roster.csv");
    assert_eq!(
        roster,
        format!("carrier_id,public_key,status,revoked_keys\nA,{new_key},active,{old_key}\n")
    );

    for command in ["rekey", "enrol"] {
        for (path, exit_code) in [("requests", 0), ("requests/old.toml", 2)] {
            let expected = "this key of carrier \"A\" was replaced, and stays revoked";
            workspace.assert_output(
                &format!("exchange roster {command} {path}"),
                exit_code,
                expected,
            );
        }
    }
    assert_eq!(workspace.read_text("roster.csv"), roster);
    workspace.write_file("roster.csv", roster.replace(&new_key, &old_key));
    workspace.assert_output("exchange roster list", 2, "among the revoked_keys of row 2");
}

#[test]
fn hidden_roster_row_causes_a_warning() -> anyhow::Result<()> {
    let workspace = Workspace::new();
    let report = workspace.run_json("carrier init A --directory first", 0);
    let mut workbook = rust_xlsxwriter::Workbook::new();
    let rows = [["id", "key"], ["A", report["public_key"].as_str().unwrap()]];
    workbook
        .add_worksheet()
        .write_row_matrix(0, 0, rows)?
        .set_row_hidden(1)?;
    workspace.write_file("roster.xlsx", workbook.save_to_buffer()?);
    let expected = "hidden rows taken as carriers: 1, from row 2 on";
    workspace.assert_output("exchange roster list --roster roster.xlsx", 0, expected);
    Ok(())
}

#[test]
fn other_carrier_and_zero_capacity_are_refused_and_a_note_needs_confirmation() {
    let mut workspace = Workspace::new();
    for id in ["carrier", "B", "C", "D", "E"] {
        workspace.enrol_carrier(id);
    }
    let lanes = "lane_id,origin,destination,min_price,price_step,demand\nL1,Reno,Boise,900,5,2\n";
    workspace.write_file("lanes.csv", lanes);
    workspace.start_committee(|_, _| ());
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    let write_row = |row: &str| {
        let header = "carrier_id;lane_id;price;capacity;notes";
        workspace.write_file("sheet.csv", format!("{header}\n{row}\n"));
    };
    for (row, expected) in [
        ("B;L1;1000;1;", "cell A2: the row names the carrier \"B\""),
        ("carrier;L1;1000;0;", "cell D2: column \"capacity\" has"),
    ] {
        write_row(row);
        workspace.assert_output("carrier submit --yes sheet.csv", 2, expected);
    }
    write_row("carrier;L1;1000;3;decided against");
    for command in ["prepare", "submit"] {
        let report = workspace.run_json(&format!("carrier {command} sheet.csv"), 2);
        let errors = &report["error"]["input_errors"];
        assert_eq!([&errors[0]["cell"], &errors[1]["cell"]], ["D2", "E2"]);
    }
    let expected = "Warning: sheet.csv: cell E2: \"decided against\" is not interpreted";
    for command in ["preview", "prepare --yes", "submit --yes"] {
        workspace.assert_output(&format!("carrier {command} sheet.csv"), 0, expected);
    }
    assert_eq!(workspace.run_json("carrier status", 0)["accepted_count"], 1);
}
