//! The Python example for integrators, on a committee of four node processes.

use std::path::Path;
use std::process::{Command, Stdio};

use crate::carrier::open_round;

#[test]
fn python_example_bids_reconciles_receipts_and_reads_awards() {
    let ids = ["A", "B", "C", "D", "E"];
    let workspace = open_round(&ids, "--close +40s --claim-period 30s");
    workspace.write_file("prices.csv", "lane_id,price\n007,300\nTIE,300\n");
    for id in &ids[1..] {
        workspace.run_command(&format!("carrier submit prices.csv --directory {id}"), 0);
    }
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_tally")).parent().unwrap();
    let search_path = std::env::var_os("PATH").unwrap();
    let search_path = [binary_directory.into()]
        .into_iter()
        .chain(std::env::split_paths(&search_path));
    let mut example = Command::new("python3")
        .arg(concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../examples/bid.py"
        ))
        .args(["007=101.50", "TIE=400"])
        .env("PATH", std::env::join_paths(search_path).unwrap())
        .env("TALLY_COMMITTEE", workspace.get_path("committee.toml"))
        .env("TALLY_CARRIER_DIRECTORY", workspace.get_path("A"))
        .stdout(Stdio::piped())
        .spawn()
        .expect("python3 starts");
    // The example would wait for the notices without a limit.
    let award = workspace
        .create_command("exchange award --wait 3m")
        .output()
        .unwrap();
    if !award.status.success() {
        example.kill().unwrap();
    }
    let output = example.wait_with_output().unwrap();
    assert!(output.status.success(), "{award:?}");
    assert_eq!(
        String::from_utf8(output.stdout).unwrap(),
        "007: requested 101.50, bid 110.00, accepted\nTIE: requested 400, bid 400.00, accepted\n\
         007: awarded at 300.00\nTIE: above_clearing_price at 300.00\n"
    );
}
