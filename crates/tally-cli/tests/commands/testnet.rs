//! `tally testnet` on four node processes.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::workspace::Workspace;

const LOCAL_COMMITTEE: &str = "--nodes 4 --threshold 3 --rtt-ms 10-30";

const LANES: &str = "lane_id,origin,destination,min_price,price_step,demand
007,\"Reno, NV\",Boise,100,0.5,2
thin,A,B,1,1,1
short,A,C,1,1,9
empty,A,D,1,1,1
";

/// Each row, and its expected reason or `accepted`.
const BIDS: [(&str, &str); 18] = [
    ("-15000,a,007,99,valid", "accepted"),
    ("-15000,b,007,100.51,valid", "accepted"),
    ("-15000,a,007,200,valid", "duplicate"),
    ("-15000,a,thin,5,valid", "accepted"),
    ("-15000,c,007,100,invalid_proof", "invalid_proof"),
    ("-15000,c,007,227.5,valid", "accepted"),
    ("-15000,c,007,227.5,resend", "accepted"),
    ("-14900,d,007,227.51,valid", "accepted"),
    ("-14900,e,007,,valid", "accepted"),
    ("-14800,a,short,1,valid", "accepted"),
    ("-14800,b,short,1,valid", "accepted"),
    ("-14800,c,short,1,valid", "accepted"),
    ("-14800,d,short,1,valid", "accepted"),
    ("-14800,e,short,2,valid", "accepted"),
    ("-14700,f,thin,3,invalid_proof", "invalid_proof"),
    ("200,f,007,100,valid", "late"),
    ("300,b,007,100.51,resend", "accepted"),
    ("300,a,007,200,resend", "duplicate"),
];

fn write_workload(workspace: &Workspace, faults: &str) {
    let rows: String = BIDS.iter().map(|(row, _)| format!("{row}\n")).collect();
    workspace.write_file("lanes.csv", LANES);
    workspace.write_file(
        "bids.csv",
        format!("send_at_ms,carrier_id,lane_id,price,kind\n{rows}"),
    );
    workspace.write_file("faults.csv", format!("at_ms,action,nodes,value\n{faults}"));
}

fn read_columns(workspace: &Workspace, name: &str) -> Vec<Vec<String>> {
    let text = workspace.read_text(name);
    text.lines()
        .skip(1)
        .map(|line| line.split(',').map(String::from).collect())
        .collect()
}

fn assert_expected_outputs(workspace: &Workspace) {
    let outcomes = read_columns(workspace, "run/outcomes.csv");
    let actual: Vec<_> = outcomes
        .iter()
        .map(|row| if row[2].is_empty() { &row[1] } else { &row[2] })
        .collect();
    assert_eq!(actual, BIDS.map(|(_, expected)| expected));
    assert_eq!(
        outcomes[16][3], outcomes[1][3],
        "a resend has the bid_id of its first row"
    );

    let expected =
        "lane_id,status,bid_count,demand,clearing_price,supply\n007,cleared,5,2,101.00,2\n";
    assert!(workspace.read_text("run/results.csv").starts_with(expected));
    let statuses: Vec<_> = read_columns(workspace, "run/results.csv")
        .into_iter()
        .map(|row| row[1].clone())
        .collect();
    assert_eq!(statuses, ["cleared", "withheld", "uncleared", "no_bids"]);
    let curves = read_columns(workspace, "run/curves.csv");
    assert_eq!(curves.len(), 2 * 256);
    assert_eq!(
        [0, 1, 2, 254, 255].map(|step| curves[step][3].as_str()),
        ["1", "1", "2", "2", "3"]
    );

    workspace.run_command(
        "audit run/archive --committee run/committee.toml --list-bids counted.csv",
        0,
    );
    assert_eq!(read_columns(workspace, "counted.csv").len(), 11);
}

/// Every node is paused from before the upload until after the close. The connections are open by then.
#[test]
fn upload_that_nodes_read_after_the_close_counts_by_its_arrival() {
    let workspace = Workspace::new();
    write_workload(&workspace, "-4500,pause,1-4,\n200,resume,1-4,\n");
    let rows = (0..40).map(|index| format!("-15000,early-{index},007,100,valid\n"));
    let rows = String::from_iter(rows) + "-4000,a,007,99,valid\n";
    workspace.write_file(
        "bids.csv",
        format!("send_at_ms,carrier_id,lane_id,price,kind\n{rows}"),
    );
    let summary = workspace.run_json("testnet replay . --output run --nodes 4 --rtt-ms 0", 0);
    assert_eq!(summary["accepted_count"], 41);
}

#[test]
fn replay_gives_each_kind_of_row_its_outcome() {
    let workspace = Workspace::new();
    write_workload(&workspace, "");
    let summary = workspace.run_json(
        &format!("testnet replay . --output run {LOCAL_COMMITTEE}"),
        0,
    );
    assert_expected_outputs(&workspace);
    assert_eq!(
        summary,
        serde_json::from_str::<Value>(&workspace.read_text("run/summary.json")).unwrap()
    );
    assert_eq!(summary["on_time_uncounted"], 0);
    let record: Value = serde_json::from_str(&workspace.read_text("run/run.json")).unwrap();
    assert_eq!(record["timeline"]["initial"][3]["process"], "running");
    for name in [
        "receipt_p50_ms",
        "receipt_p99_ms",
        "receipt_max_ms",
        "close_to_result_ms",
        "node_cpu_seconds_max",
        "node_peak_rss_bytes_max",
    ] {
        assert!(
            summary[name].as_f64().is_some_and(|value| value > 0.0),
            "{name}"
        );
    }
    assert_eq!(find_node_processes(&workspace), BTreeMap::new());
}

#[test]
fn replay_declares_every_bid_and_checks_the_awards() {
    assert_declarations_are_checked("--shards 1");
}

#[test]
fn replay_declares_the_bids_of_every_shard() {
    assert_declarations_are_checked("--processes-per-node 2");
}

fn assert_declarations_are_checked(layout: &str) {
    let workspace = Workspace::new();
    let options = "--bids 300 --carriers 30 --lanes 10 --max-demand 10 --duration-ms 1000 --lead-ms 0 --margin-ms 10000";
    workspace.run_command(&format!("testnet generate . {options}"), 0);
    let options = "--declare-ms 500 --non-declarer-percent 10 --claim-period-ms 30000";
    workspace.run_command(
        &format!("testnet replay . --output run {LOCAL_COMMITTEE} {layout} {options}"),
        0,
    );
    let summary: Value =
        serde_json::from_str(&workspace.read_text("run/declarations.json")).expect("JSON");
    let decisions = summary["decisions"].as_object().expect("a map").values();
    let decided_count: u64 = decisions
        .map(|each| each["count"].as_u64().expect("a count"))
        .sum();
    assert!((200..300).contains(&decided_count), "{summary}");
    assert_eq!(summary["accepted_count"], decided_count);
    assert_eq!(summary["declaration_count"], decided_count);
}

#[test]
fn separate_clients_get_the_same_outcomes_and_the_result_after_a_node_fails() {
    let workspace = Workspace::new();
    write_workload(&workspace, "-15500,kill,1,\n");
    let clients = "--clients separate --uplink-kbit 1000-5000 --idle-pages 14";
    let summary = workspace.run_json(
        &format!("testnet replay . --output run {LOCAL_COMMITTEE} {clients}"),
        0,
    );
    assert_expected_outputs(&workspace);
    assert!(
        workspace
            .read_text("run/committee.toml")
            .contains("https://")
    );
    let crowd = &summary["crowd"];
    assert_eq!(crowd["page_count"], 6 + 14);
    assert_eq!(crowd["pages_without_result"], 0);
    assert!(crowd["connections_per_page"].as_f64() >= Some(1.0));
    assert!(crowd["sent_to_payload_ratio"].as_f64() > Some(1.0));
}

#[test]
fn rolled_back_node_completes_the_quorum() {
    let workspace = Workspace::new();
    let faults = "-15500,snapshot,1,\n-15500,slow,3,100\n-1000,kill,1,\n-900,rollback,1,\n\
                  -500,pause,2,\n1000,partition,3|4,\n2000,heal,,\n7000,restart,1,\n";
    write_workload(&workspace, faults);
    let summary = workspace.run_json(
        &format!("testnet replay . --output run {LOCAL_COMMITTEE}"),
        0,
    );
    assert_expected_outputs(&workspace);
    assert_eq!(summary["liveness"], "required");
}

#[test]
fn nothing_is_published_without_a_quorum() {
    let workspace = Workspace::new();
    write_workload(&workspace, "-5000,pause,1 leader,\n");
    let summary = workspace.run_json("testnet replay . --output run --nodes 4 --rtt-ms 0", 0);
    assert_eq!(
        (&summary["liveness"], &summary["close_to_closed_set_ms"]),
        (&"impossible".into(), &Value::Null)
    );
    assert_eq!(read_columns(&workspace, "run/results.csv").len(), 0);
    assert_eq!(
        read_columns(&workspace, "run/outcomes.csv")[15][1],
        "unknown"
    );
    assert_eq!(find_node_processes(&workspace), BTreeMap::new());
}

/// Kills the process when a test fails.
struct ChildGuard(Child);

impl Drop for ChildGuard {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn start_committee(workspace: &Workspace) -> ChildGuard {
    let mut command = workspace.create_command(&format!("testnet up committee {LOCAL_COMMITTEE}"));
    let mut child = ChildGuard(
        command
            .stdout(Stdio::piped())
            .spawn()
            .expect("the binary starts"),
    );
    let mut line = String::new();
    BufReader::new(child.0.stdout.as_mut().expect("a pipe"))
        .read_line(&mut line)
        .expect("UTF-8");
    assert!(line.contains("are running"), "{line}");
    child
}

#[test]
fn generators_share_a_running_committee() {
    let workspace = Workspace::new();
    write_workload(&workspace, "");
    let _committee = start_committee(&workspace);
    std::thread::scope(|scope| {
        for number in 1..=2 {
            let line = format!(
                "testnet replay . --committee committee --generator {number}/2 --output run-{number}"
            );
            let workspace = &workspace;
            scope.spawn(move || workspace.run_json(&line, 0));
        }
    });
    workspace.assert_output("testnet merge . run-1 --output run", 2, "generator 1/1");
    let summary = workspace.run_json("testnet merge . run-2 run-1 --output run", 0);
    assert_expected_outputs(&workspace);
    assert_eq!(
        (&summary["exact_lane_count"], &summary["audit_passed"]),
        (&4.into(), &true.into())
    );

    // The same outputs break a promise for a workload in which one price is different.
    workspace.write_file(
        "bids.csv",
        workspace.read_text("bids.csv").replace(",99,", ",150,"),
    );
    workspace.assert_output(
        "testnet merge . run-1 run-2 --output run",
        1,
        "BROKEN P1: lane \"007\"",
    );
}

#[test]
fn merge_checks_generators_that_skip_their_checks() {
    let workspace = Workspace::new();
    write_workload(&workspace, "");
    let _committee = start_committee(&workspace);
    std::thread::scope(|scope| {
        for number in 1..=2 {
            let line = format!(
                "testnet replay . --committee committee --generator {number}/2 --output run-{number} \
                 --skip-checks --roster-size 50"
            );
            let workspace = &workspace;
            scope.spawn(move || workspace.run_json(&line, 0));
        }
    });
    let has_result = |name| workspace.get_path(name).join("result.bin").exists();
    assert_eq!(["run-1", "run-2"].map(has_result), [true, false]);
    let summary = workspace.run_json("testnet merge . run-2 run-1 --output run", 0);
    assert_expected_outputs(&workspace);
    assert_eq!(summary["exact_lane_count"], 4);
}

/// Returns the command line of each node process that was started in `workspace`, by process id.
fn find_node_processes(workspace: &Workspace) -> BTreeMap<String, String> {
    let directory = workspace
        .get_path(".")
        .canonicalize()
        .expect("the workspace exists");
    let entries = std::fs::read_dir("/proc")
        .expect("Linux has /proc")
        .flatten();
    let read_process = |entry: std::fs::DirEntry| {
        entry
            .path()
            .join("cwd")
            .read_link()
            .ok()
            .filter(|path| *path == directory)?;
        let line = std::fs::read_to_string(entry.path().join("cmdline")).ok()?;
        line.contains("\0node\0")
            .then(|| (entry.file_name().display().to_string(), line))
    };
    entries.filter_map(read_process).collect()
}

fn send_signal(signal: &str, process_id: &str) {
    let status = Command::new("sh")
        .args(["-c", &format!("kill -{signal} {process_id}")])
        .status();
    assert!(status.expect("sh starts").success());
}

#[test]
fn no_node_outlives_its_parent() {
    for signal in ["INT", "KILL"] {
        let workspace = Workspace::new();
        let mut committee = start_committee(&workspace);
        let nodes = find_node_processes(&workspace);
        assert_eq!(nodes.len(), 4);
        send_signal("STOP", nodes.keys().next().unwrap());
        send_signal(signal, &committee.0.id().to_string());
        assert_eq!(committee.0.wait().unwrap().success(), signal == "INT");
        let deadline = Instant::now() + Duration::from_secs(60);
        while !find_node_processes(&workspace).is_empty() {
            assert!(
                Instant::now() < deadline,
                "a node is left after SIG{signal}"
            );
            std::thread::sleep(Duration::from_millis(20));
        }
    }
}

#[test]
fn invalid_input_is_refused_before_a_node_starts() {
    let workspace = Workspace::new();
    let cases = [
        (
            "0,kill,5,",
            "--nodes 4",
            "node 5 is not in a committee of 4",
        ),
        ("0,kill,1.2,", "--nodes 4", "process 1.2 does not exist"),
        (
            "0,kill,1.2,\n0,wipe,1,",
            "--nodes 4 --processes-per-node 2",
            "needs a killed node",
        ),
        ("", "--shards 17", "shard_count is 17"),
        ("0,wipe,1,", "--nodes 4", "needs a killed node"),
        ("", "--nodes 4 --threshold 2", "threshold is 2"),
        (
            "",
            "--nodes 4 --node-config limits.unknown=1",
            "unknown field",
        ),
        ("", "--rtt-ms 80-30", "ascending range"),
        ("", "--generator 1/2", "--committee"),
    ];
    for (faults, options, expected) in cases {
        write_workload(&workspace, faults);
        workspace.assert_output(
            &format!("testnet replay . --output run {options}"),
            2,
            expected,
        );
    }
    assert!(!workspace.get_path("run/logs").exists());
}

#[test]
fn init_gives_nodes_on_one_host_separate_ports() {
    let workspace = Workspace::new();
    let line = "testnet init committee --hosts alpha,bravo,alpha --node-config worker_count=2";
    assert_eq!(workspace.run_json(line, 0)["threshold"], 2);
    let config =
        tally_node::NodeConfig::load(&workspace.get_path("committee/node-3/node.toml")).unwrap();
    assert_eq!(
        (config.api_listen.port(), config.worker_count),
        (7_404, Some(2))
    );
    assert_eq!(
        config.load_committee().unwrap().file().members[2].api_url,
        "http://alpha:7404"
    );
    workspace.assert_output(line, 2, "not empty");
}

#[test]
fn init_links_the_machines_of_a_node() {
    let workspace = Workspace::new();
    workspace.run_json(
        "testnet init committee --hosts alpha,bravo+alpha+delta --tls",
        0,
    );
    let load_config = |name: &str| {
        tally_node::NodeConfig::load(
            &workspace.get_path(&format!("committee/node-{name}/node.toml")),
        )
        .unwrap()
    };
    let (coordinator, machine) = (load_config("2"), load_config("2.2"));
    let urls = Vec::from_iter(coordinator.machines.iter().map(|machine| &machine.api_url));
    assert_eq!(urls, ["https://alpha:7404", "https://delta:7401"]);
    assert_eq!(machine.api_listen.port(), 7_404);
    let identity = coordinator.load_committee().unwrap().file().members[1].public_key;
    assert_eq!(machine.coordinator.as_ref().unwrap().public_key, identity);
    assert!(!machine.identity_path().exists());
    workspace.assert_output(
        "testnet init other --hosts alpha,bravo+",
        2,
        "empty host name",
    );
}

#[test]
fn round_is_extended_while_key_generation_waits_for_a_node() {
    let workspace = Workspace::new();
    write_workload(&workspace, "");
    let faults = "at_ms,action,nodes,value,phase\n0,kill,1,,awaiting_manifest\n";
    workspace.write_file("faults.csv", faults);
    let setting = "--node-config limits.key_generation_timeout_ms=10000";
    let line = format!("testnet replay . --output run {LOCAL_COMMITTEE} {setting}");
    workspace.assert_output(&line, 0, "extending the round");
    assert_expected_outputs(&workspace);
}
