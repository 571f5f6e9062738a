//! A roster command loses no other's change, and leaves a roster that the next can read.

use tally_protocol::{EnrolmentRequest, SigningKey};

use crate::workspace::Workspace;

#[test]
fn request_whose_id_the_roster_cannot_hold_or_a_person_would_misread_changes_nothing() {
    let workspace = Workspace::new();
    workspace.enrol_carrier("MC-100001");
    let original = workspace.read_text("roster.csv");
    for id in [
        "1.23457E+11",
        "M\u{fffd}ller",
        "\u{200b}",
        "MC-\u{202e}200001",
        "MC-O100001",
        "MC-1000 01",
        "#1001",
    ] {
        let request = EnrolmentRequest::new(id, &SigningKey::from_seed(&[1; 32])).unwrap();
        workspace.write_file("request.toml", request.to_toml());
        let report = workspace.run_json("exchange roster enrol request.toml", 2);
        assert_eq!(report["error"]["input_errors"][0]["file"], "request.toml");
        assert_eq!(workspace.read_text("roster.csv"), original, "{id:?}");
    }
}

#[test]
fn carrier_whose_id_looks_commented_out_can_be_suspended() {
    let workspace = Workspace::new();
    ["1001", "204233"]
        .iter()
        .for_each(|id| workspace.enrol_carrier(id));
    let roster = workspace.read_text("roster.csv");
    workspace.write_file("roster.csv", roster.replace("\n1001,", "\n#1001,"));
    workspace.assert_output("exchange roster list", 2, "commented out");
    workspace.run_command("exchange roster suspend #1001", 0);
    workspace.run_command("exchange roster list", 0);
}

#[cfg(unix)]
#[test]
fn commands_share_one_file_and_one_lock_through_a_symbolic_link() {
    let workspace = Workspace::new();
    std::os::unix::fs::symlink("roster.csv", workspace.get_path("link.csv")).unwrap();
    std::thread::scope(|scope| {
        for (index, name) in ["link.csv", "roster.csv"].repeat(6).into_iter().enumerate() {
            let workspace = &workspace;
            scope.spawn(move || {
                workspace.run_command(&format!("carrier init C{index} --directory {index}"), 0);
                let line = format!("exchange roster enrol {index}/enrolment.toml --roster {name}");
                workspace.run_command(&line, 0);
            });
        }
    });
    let report = workspace.run_json("exchange roster list", 0);
    assert_eq!(report["carriers"].as_array().unwrap().len(), 12);
    assert!(!workspace.get_path("link.csv.lock").exists());
}

#[test]
fn commands_keep_the_exchanges_own_columns() {
    let workspace = Workspace::new();
    let key = SigningKey::from_seed(&[1; 32]).public_key();
    let details = "\"Müller, Jo\",0049 30 123,jo@example.com";
    let roster = format!("Contact,Phone,E-mail,Carrier,Key\n{details},A,{key}\n");
    workspace.write_file("roster.csv", roster);
    workspace.enrol_carrier("B");
    workspace.run_command("carrier init A --directory new", 0);
    for command in ["rekey new/enrolment.toml", "suspend A", "reinstate A"] {
        workspace.run_command(&format!("exchange roster {command}"), 0);
    }
    workspace.run_command("exchange roster list --output copy.xlsx", 0);
    workspace.run_command(
        "exchange roster list --roster copy.xlsx --output copy.csv",
        0,
    );
    let text = workspace.read_text("roster.csv");
    assert_eq!(workspace.read_text("copy.csv"), text);
    let lines = Vec::from_iter(text.trim_start_matches('\u{feff}').lines());
    assert_eq!(
        lines[0],
        "carrier_id,public_key,status,revoked_keys,Contact,Phone,E-mail"
    );
    assert!(
        lines[1].ends_with(&format!(",active,{key},{details}")),
        "{text}"
    );
    assert!(lines[2].ends_with(",active,,,,"), "{text}");
    assert!(!workspace.get_path("roster.csv.2.bak").exists());
}

#[test]
fn export_has_one_column_with_each_carriers_shard() {
    let workspace = Workspace::new();
    let keys = [1, 2, 3, 4].map(|seed| SigningKey::from_seed(&[seed; 32]).public_key());
    let rows = String::from_iter((0..4).map(|index| format!("C{index},{}\n", keys[index])));
    workspace.write_file("roster.csv", format!("carrier_id,public_key\n{rows}"));
    workspace.run_command("exchange roster list --shards 2 --output two.csv", 0);
    let command = "exchange roster list --roster two.csv --shards 16";
    workspace.run_command(&format!("{command} --output sixteen.csv"), 0);
    let (text, report) = (
        workspace.read_text("sixteen.csv"),
        workspace.run_json(command, 0),
    );
    let lines = Vec::from_iter(text.lines());
    assert!(lines[0].ends_with("public_key,status,shard"), "{text}");
    for (index, key) in keys.iter().enumerate() {
        let shard = tally_protocol::ShardIndex::select(key, 16.try_into().unwrap());
        assert_eq!(lines[index + 1], format!("C{index},{key},active,{shard}"));
        assert_eq!(report["carriers"][index]["shard"], shard.0);
    }
}

#[test]
fn key_of_small_order_is_refused_with_its_cell() {
    let workspace = Workspace::new();
    let valid = SigningKey::from_seed(&[1; 32]).public_key();
    let identity_point = format!("01{}", "00".repeat(31));
    let roster = format!("carrier_id,public_key\nA,{valid}\nB,{identity_point}\n");
    workspace.write_file("roster.csv", roster);
    let report = workspace.run_json("exchange roster list", 2).to_string();
    assert!(
        report.contains("B3") && report.contains("small order"),
        "{report}"
    );
}
