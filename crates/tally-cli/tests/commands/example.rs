//! The Python example for integrators, on a committee of four node processes.

use std::io::{BufRead, BufReader, Read};
use std::path::Path;
use std::process::{Command, Stdio};

use serde_json::json;

use crate::carrier::{list_field, open_round_with_lanes};

#[test]
fn python_example_bids_reconciles_receipts_and_reads_awards() {
    let ids = ["A", "B", "C", "D", "E"];
    let workspace = open_round_with_lanes(
        &ids,
        "--close +40s --claim-period 30s",
        "OTHER,x,y,100,10,2\n",
    );
    workspace.write_file("prices.csv", "lane_id,price\n007,300\nTIE,300\n");
    for id in &ids[1..] {
        workspace.run_command(&format!("carrier submit prices.csv --directory {id}"), 0);
    }
    workspace.run_command("carrier restore A/secret.key --directory laptop", 0);
    workspace.write_file("laptop.csv", "lane_id,price\nTIE,400\nOTHER,500\n");
    workspace.run_command("carrier submit laptop.csv --directory laptop", 0);
    let binary_directory = Path::new(env!("CARGO_BIN_EXE_tally")).parent().unwrap();
    let search_path = std::env::var_os("PATH").unwrap();
    let search_path = [binary_directory.into()]
        .into_iter()
        .chain(std::env::split_paths(&search_path));
    let mut command = Command::new("python3");
    command
        .arg(concat!(
            env!("CARGO_MANIFEST_DIR"),
            "/../../examples/bid.py"
        ))
        // The laptop's bid makes the second a duplicate, which must not stop a continued run.
        .args(["007=101.50", "TIE=200"])
        .env("PATH", std::env::join_paths(search_path).unwrap())
        .env("TALLY_COMMITTEE", workspace.get_path("committee.toml"))
        .env("TALLY_CARRIER_DIRECTORY", workspace.get_path("A"))
        .env("PYTHONUNBUFFERED", "1")
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    let mut interrupted = command.spawn().expect("python3 starts");
    let stdout = interrupted.stdout.as_mut().unwrap();
    stdout.read_exact(&mut [0]).expect("it prints the receipts");
    interrupted
        .kill()
        .and_then(|()| interrupted.wait())
        .unwrap();
    workspace.run_command("carrier claim --wait 3m --directory A", 1);
    workspace.wait_for_status(|status| status["round"] == 2);
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    let mut example = command.spawn().expect("python3 starts");
    let mut first_byte = [0];
    example
        .stdout
        .as_mut()
        .unwrap()
        .read_exact(&mut first_byte)
        .unwrap();
    let next_bids = workspace.run_json("carrier status --round 2 --offline --directory A", 0);
    // The example would wait for the notices without a limit.
    let award = workspace
        .create_command("exchange award --round 1")
        .output()
        .unwrap();
    if !award.status.success() || next_bids["accepted_count"] != 0 {
        example.kill().unwrap();
    }
    let output = example.wait_with_output().unwrap();
    // It fails only because it has made no bid in the open round.
    assert_eq!(output.status.code(), Some(1), "{award:?} {next_bids}");
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(message.contains("No bid was made in round 2"), "{message}");
    assert_eq!(
        String::from_utf8([&first_byte, &output.stdout[..]].concat()).unwrap(),
        "007: requested 101.50, bid 110.00, accepted\nTIE: requested 200, bid 400.00, accepted\n\
         OTHER: requested None, bid 500.00, accepted\n\
         007: awarded at 300.00\nTIE: above_clearing_price at 300.00\nOTHER: no_clearing_price at None\n"
    );
    let lanes = &workspace.run_json("carrier status --round 1 --offline --directory A", 0)["lanes"];
    assert_eq!(
        list_field(lanes, "is_unconfirmed"),
        json!([false, true, true])
    );

    // The run of round 2 is still alive when that of round 3 starts.
    let start_run = |command: &mut Command| {
        let mut run = command.spawn().unwrap();
        run.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        run
    };
    let mut explicit = Command::new("python3");
    let variables = command
        .get_envs()
        .map(|(name, value)| (name, value.unwrap()));
    explicit
        .args(command.get_args())
        .arg("--new")
        .envs(variables);
    let second = start_run(explicit.stdout(Stdio::piped()));
    let mut pause = Command::new("sh");
    pause
        .args(["-c", &format!("kill -STOP {}", second.id())])
        .status()
        .unwrap();
    workspace.run_command("exchange cancel --round 2 --reason Wrong", 0);
    workspace.wait_for_round_everywhere(3);
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    for mut run in [start_run(&mut command), second] {
        run.kill().and_then(|()| run.wait()).unwrap();
    }
    // Of three interrupted runs, the latest round's has neither the oldest nor the newest file.
    let mut names = (std::fs::read_dir(workspace.get_path("A")).unwrap())
        .map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let name = names.find(|name| name.starts_with("3-")).unwrap();
    workspace.write_file(&format!("A/1{}", &name[1..]), "");
    let mut restart = start_run(&mut command);
    let mut lines = BufReader::new(restart.stderr.take().unwrap()).lines();
    let message = lines.find(|line| line.as_ref().unwrap().starts_with("Continuing"));
    restart.kill().and_then(|()| restart.wait()).unwrap();
    let bids = workspace.run_json("carrier status --round 3 --offline --directory A", 0);
    // This ends the `claim --wait` that the last run may have started.
    workspace.run_command("exchange cancel --round 3 --reason Wrong", 0);
    workspace.wait_for_round_everywhere(4);
    assert_eq!(bids["accepted_count"], 2);
    assert!(message.unwrap().unwrap().contains("the run of round 3."));
}
