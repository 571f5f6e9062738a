//! A week with several shards, through the documented commands and the service.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::TcpListener;
use std::process::{Child, Stdio};

use serde_json::json;
use tally_protocol::key_file::create_key_file;
use tally_protocol::{Committee, Member, Placements, ShardIndex, SigningKey};

use crate::awards::{list_outcomes, run_as_carriers};
use crate::carrier::list_field;
use crate::service::run_example_week;
use crate::workspace::Workspace;

const SHARD_COUNT: u8 = 3;
/// The carrier with index `i` is in shard `i % SHARD_COUNT`.
const CARRIER_IDS: [&str; 6] = ["A", "B", "C", "D", "E", "F"];
/// With so many lanes, a carrier downloads an excerpt of the result.
const LANE_COUNT: usize = 1_500;

/// A `tally testnet up`, whose nodes end with it.
struct Testnet(Child);

impl Drop for Testnet {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

fn start_testnet(workspace: &Workspace, process_count: usize) -> Testnet {
    let options = format!("--nodes 4 --rtt-ms 0 --processes-per-node {process_count}");
    let mut command = workspace.create_command(&format!("testnet up committee {options}"));
    let mut testnet = Testnet(command.stdout(Stdio::piped()).spawn().expect("it starts"));
    let mut line = String::new();
    let mut reader = BufReader::new(testnet.0.stdout.as_mut().expect("a pipe"));
    reader.read_line(&mut line).expect("UTF-8");
    assert!(line.contains("are running"), "{line}");
    for name in ["committee.toml", "exchange.key"] {
        let source = workspace.get_path(&format!("committee/{name}"));
        fs::copy(source, workspace.get_path(name)).expect(name);
    }
    testnet
}

fn write_carriers_and_lanes(workspace: &Workspace) {
    let mut keys = (1..=u8::MAX).map(|seed| SigningKey::from_seed(&[seed; 32]));
    let mut roster = "carrier_id,public_key\n".to_owned();
    for (id, index) in CARRIER_IDS.into_iter().zip(0..) {
        let shard_count = SHARD_COUNT.try_into().expect("it is not 0");
        let is_in_shard = |key: &SigningKey| {
            ShardIndex::select(&key.public_key(), shard_count).0 == index % SHARD_COUNT
        };
        let key = keys.find(is_in_shard).expect("a key");
        create_key_file(&workspace.get_path(&format!("{id}/secret.key")), &key).expect("a file");
        roster += &format!("{id},{}\n", key.public_key());
        let [rising, falling] = [11 + u32::from(index), 16 - u32::from(index)];
        let prices = format!("lane_id,price\nL7,{rising}00\nL1400,{falling}00\n");
        workspace.write_file(&format!("{id}.csv"), prices);
    }
    workspace.write_file("roster.csv", roster);
    let lanes =
        String::from_iter((0..LANE_COUNT).map(|index| format!("L{index},x,y,1000,100,2\n")));
    let header = "lane_id,origin,destination,min_price,price_step,demand";
    workspace.write_file("lanes.csv", format!("{header}\n{lanes}"));
}

/// Bids as carrier E, whose shard is on each firm's second machine, while no coordinator answers.
fn submit_without_coordinators(workspace: &Workspace) {
    let text = fs::read_to_string(workspace.get_path("committee.toml")).expect("a file");
    let committee = Committee::from_toml(&text).expect("it is valid");
    let name = format!("E/rounds/{:.12}-1.placements", committee.id());
    workspace.wait_for_json("carrier prepare E.csv --directory E", |_| {
        let mut placements = Placements::default();
        let bytes = fs::read(workspace.get_path(&name)).unwrap_or_default();
        placements.merge(&committee, &bytes).is_ok() && placements.iter().count() == 4
    });
    let silent_listener = TcpListener::bind("127.0.0.1:0").expect("a port");
    let silent_url = format!(
        "http://{}\"",
        silent_listener.local_addr().expect("it is bound")
    );
    let replace_url =
        |text: String, member: &Member| text.replace(&format!("{}\"", member.api_url), &silent_url);
    let text = committee.file().members.iter().fold(text, replace_url);
    assert_eq!(text.matches(&silent_url).count(), 4);
    workspace.write_file("unreachable.toml", text);
    let line = "carrier submit --round 1 --committee unreachable.toml --directory E";
    assert_eq!(workspace.run_json(line, 0)["accepted_count"], 2);
}

fn run_week(process_count: usize) {
    let workspace = Workspace::new();
    write_carriers_and_lanes(&workspace);
    let _testnet = start_testnet(&workspace, process_count);
    let terms = format!("--shards {SHARD_COUNT} --step-count 16 --close +40s --claim-period 30s");
    let round = workspace.run_json(&format!("exchange create --lanes lanes.csv {terms}"), 0);
    assert_eq!(round["shard_count"], SHARD_COUNT);
    workspace.write_file("late.csv", "lane_id,price\nL9,1200\n");
    workspace.keep_round_open(|| {
        if process_count == 2 {
            submit_without_coordinators(&workspace);
        }
        run_as_carriers(&workspace, "submit %.csv", &CARRIER_IDS);
        workspace.run_command("carrier prepare late.csv --directory B", 0);
        workspace.wait_for_status(|status| status["accepted_bid_count"] == 12);
        workspace.wait_for_json("exchange participation", |report| {
            report["carriers"] == json!([])
        });
    });

    // Each shard has two of a lane's six bids, which is below `min_bids`.
    workspace.run_command("round result --wait 2m", 0);
    workspace.run_command("carrier restore E/secret.key --directory second", 0);
    let claim = workspace.run_json("carrier claim --confirm-recovered --directory second", 0);
    assert_eq!(claim["claims"]["accepted_count"], 2);
    run_as_carriers(&workspace, "claim", &["A", "B", "C", "D", "F"]);
    let awards = workspace.run_json("carrier awards --directory A", 3);
    let prices = list_field(&awards["lanes"], "clearing_price");
    assert_eq!(prices, json!(["1200.00", "1200.00"]));
    workspace.run_command("exchange award --wait 2m", 0);
    let (won, lost) = ("awarded", "above_clearing_price");
    for (directory, expected) in [("A", [won, lost]), ("C", [lost; 2]), ("E", [lost, won])] {
        assert_eq!(list_outcomes(&workspace, directory, 0), json!(expected));
    }
    workspace.run_command("carrier awards --export F.award --directory F", 0);
    workspace.run_command("carrier verify --award F.award", 0);

    let submit = workspace.run_json("carrier submit --round 1 --directory B", 1);
    let reasons = list_field(&submit["lanes"], "reason");
    assert_eq!(reasons, json!([null, "late", null]));
    workspace.run_command("carrier status --output B-receipts.csv --directory B", 1);
    let report = workspace.run_json("carrier verify --receipts B-receipts.csv", 0);
    assert_eq!(
        list_field(&report["items"], "shard"),
        json!([null, 1, null])
    );
    workspace.run_command("round archive --round 1 --output archive", 0);
    let stored = workspace.run_json("audit archive", 0);
    assert_eq!(workspace.run_json("round audit", 0)["audit"], stored);
    workspace.run_command("round audit --list-bids counted.csv", 2);
    let full = workspace.run_json("round audit --full --list-bids counted.csv", 0)["audit"].take();
    assert_eq!(
        json!([full["is_public"], full["state"], full["claim_count"]]),
        json!([false, "completed", 12])
    );
    let counted = fs::read_to_string(workspace.get_path("counted.csv")).expect("a file");
    assert_eq!(counted.lines().count(), 1 + 12);
    run_as_carriers(&workspace, "verify --archive archive", &CARRIER_IDS[..4]);
}

#[test]
fn week_runs_with_the_shards_in_one_process() {
    run_week(1);
}

#[test]
fn week_runs_on_two_machines_of_each_firm() {
    run_week(2);
}

#[test]
fn service_runs_a_week_on_two_machines_of_each_firm() {
    let mut workspace = Workspace::new();
    let _testnet = start_testnet(&workspace, 2);
    run_example_week(&mut workspace, SHARD_COUNT);
}
