//! `tally audit`, and `tally round` on an archive.

use std::fs;

use crate::workspace::Workspace;

fn copy_vectors(name: &str) -> Workspace {
    let workspace = Workspace::new();
    let directory = &format!(
        "{}/../../docs/spec/vectors/{name}",
        env!("CARGO_MANIFEST_DIR")
    );
    for entry in fs::read_dir(directory).expect(directory).flatten() {
        fs::copy(entry.path(), workspace.get_path("").join(entry.file_name())).expect(directory);
    }
    workspace
}

#[test]
fn valid_archive_passes_and_lists_its_bids() {
    let workspace = copy_vectors("archive");
    let summary = workspace.run_json(
        "audit completed.archive --require-checkpoint --list-bids counted.csv",
        0,
    );
    assert_eq!(
        (&summary["state"], &summary["bid_count"]),
        (&"completed".into(), &10.into())
    );
    assert_eq!(
        workspace.read_text("counted.csv"),
        workspace.read_text("bids.csv")
    );
    workspace.assert_output("audit cancelled.archive", 0, "round 7 was cancelled");
}

#[test]
fn exit_codes_separate_invalid_unreadable_and_incomplete_archives() {
    let workspace = copy_vectors("archive");
    let mut archive = fs::read(workspace.get_path("completed.archive")).unwrap();
    // The frame of a 3-of-4 checkpoint has 453 bytes.
    workspace.write_file("open.archive", &archive[..archive.len() - 453]);
    workspace.assert_output(
        "audit open.archive",
        0,
        "ends before the claims are certified",
    );
    workspace.run_command("audit open.archive --require-checkpoint", 3);
    workspace.assert_output(
        "round awards --archive open.archive",
        3,
        "download it again",
    );

    *archive.last_mut().unwrap() ^= 1;
    workspace.write_file("changed.archive", archive);
    let report = workspace.run_json("audit changed.archive --list-bids counted.csv", 1);
    assert_eq!(report["finding"]["subject"], "checkpoint");
    assert!(!workspace.get_path("counted.csv").exists());
    workspace.assert_output(
        "round result --archive changed.archive",
        1,
        "signature of node 3",
    );

    workspace.assert_output("audit absent.archive", 2, "cannot read absent.archive");
    workspace.assert_output(
        "audit completed.archive --committee bids.csv",
        2,
        "--committee bids.csv",
    );
}

#[test]
fn tables_of_a_version_1_archive_match_the_vectors() {
    let workspace = copy_vectors("archive-v1");
    for (command, expected) in [("result", "results.csv"), ("curves", "curves.csv")] {
        workspace.run_command(
            &format!("round {command} --archive completed.archive --output out.csv"),
            0,
        );
        assert_eq!(
            workspace.read_text("out.csv"),
            workspace.read_text(expected)
        );
    }
    let awards = workspace.run_json("round awards --archive completed.archive", 0);
    let rows = awards["rows"]
        .as_array()
        .unwrap()
        .iter()
        .filter(|row| row["status"] == "awarded");
    let winners: String = rows
        .map(|row| format!("L0,{}\n", row["carrier_id"].as_str().unwrap()))
        .collect();
    assert_eq!(
        format!("lane_id,carrier_id\n{winners}"),
        workspace.read_text("winners.csv")
    );
    assert_eq!(
        workspace.run_json("round curves --archive completed.archive --lane L1", 0)["row_count"],
        16
    );
    workspace.assert_output(
        "round curves --archive completed.archive --lane L9",
        2,
        "no lane \"L9\"",
    );
    workspace.assert_output(
        "round result --archive cancelled.archive",
        1,
        "was cancelled",
    );
}
