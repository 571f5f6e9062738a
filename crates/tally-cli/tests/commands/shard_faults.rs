//! Amendments and outages of one shard that race the close, on four nodes with two processes each.

use std::collections::BTreeMap;
use std::num::NonZeroU8;
use std::time::Duration;

use serde_json::{Value, json};
use tally_node::get_wall_time;
use tally_protocol::key_file::read_key_file;
use tally_protocol::{Manifest, NodeId, ShardIndex};
use tally_testnet::deployment::{Deployment, NodeAddresses, get_process_name};

use crate::workspace::Workspace;

const FIRM_COUNT: u8 = 4;
/// Shard j runs in each node's process with index j.
const SHARD_COUNT: NonZeroU8 = NonZeroU8::new(2).unwrap();
const CARRIERS_PER_SHARD: usize = 3;

/// An open round of one lane, which is published only if it has bids of both shards.
struct ShardedRound {
    workspace: Workspace,
    /// The carriers of each shard that have not bid yet.
    carriers: [Vec<String>; 2],
    close_time_ms: u64,
}

impl ShardedRound {
    fn open(outage_hold: &str) -> Self {
        let mut workspace = Workspace::new();
        let mut create_addresses = || {
            let [peer, api, admin] = workspace.reserve_addresses();
            NodeAddresses {
                peer_listen: peer,
                api_listen: api,
                admin_listen: admin,
                peer_address: peer.to_string(),
                api_address: api.to_string(),
                peer_overrides: BTreeMap::new(),
            }
        };
        let nodes = (0..FIRM_COUNT).map(|_| vec![create_addresses(), create_addresses()]);
        let nodes = Vec::from_iter(nodes);
        let settings =
            ["worker_count=1", "policy.min_bids=4"].map(|text| text.parse().expect("TOML"));
        Deployment::create(&workspace.get_path("."), &nodes, None, false, &settings)
            .expect("an empty directory");
        for process_index in 0..2 {
            for node in 1..=FIRM_COUNT {
                let process = spawn_process(&workspace, node, process_index);
                workspace.nodes.push(process);
            }
        }
        let lanes = "lane_id,origin,destination,min_price,price_step,demand\nL,x,y,100,10,2\n";
        workspace.write_file("lanes.csv", lanes);
        workspace.write_file("prices.csv", "lane_id,price\nL,120\n");
        let carriers = enrol_carriers(&workspace);
        workspace.wait_for_status(|status| status["live_node_count"] == FIRM_COUNT);
        let mut round = Self {
            workspace,
            carriers,
            close_time_ms: 0,
        };
        round.create_round(outage_hold);
        round
    }

    fn create_round(&mut self, outage_hold: &str) {
        let terms = format!("--close +40s --shards 2 --min-bids 4 --outage-hold {outage_hold}");
        let line = format!("exchange create --lanes lanes.csv {terms}");
        self.close_time_ms = get_close_time_ms(&self.workspace.run_json(&line, 0));
    }

    /// Submits the bid of one more carrier of each shard, and checks that it is accepted.
    fn submit_in_each_shard(&mut self) {
        for ids in &mut self.carriers {
            let id = ids.pop().expect("a carrier without a bid");
            let line = format!("carrier submit prices.csv --directory {id}");
            self.workspace.run_command(&line, 0);
        }
    }

    /// Leaves shard 1 without a quorum, while the coordinators and shard 0 keep running.
    fn stop_second_shard(&mut self) {
        for node in 1..=FIRM_COUNT {
            self.workspace.stop_node(usize::from(FIRM_COUNT + node));
        }
        assert!(
            get_wall_time().0 < self.close_time_ms,
            "the set-up ended after the close"
        );
    }

    fn start_second_shard(&mut self) {
        for node in 1..=FIRM_COUNT {
            let process = spawn_process(&self.workspace, node, 1);
            self.workspace.nodes[usize::from(FIRM_COUNT + node) - 1] = process;
        }
    }

    /// Sleeps until `offset_ms` after the round's first close.
    fn sleep_until(&self, offset_ms: i64) {
        let end_ms = self.close_time_ms.saturating_add_signed(offset_ms);
        let duration_ms = end_ms.saturating_sub(get_wall_time().0);
        std::thread::sleep(Duration::from_millis(duration_ms));
    }

    /// Keeps shard 1 down until shard 0 has had the time to close, and checks that the round has not.
    fn stop_second_shard_across_close(&mut self) {
        self.stop_second_shard();
        self.sleep_until(i64::from(Manifest::DEFAULT_GRACE_MS) + 4_000);
        self.workspace.run_command("round result", 3);
    }

    fn audit_archive(&self) -> Value {
        let line = "round archive --round 1 --wait 2m";
        self.workspace.run_json(line, 0)["audit"].take()
    }

    /// Checks that the lane's published curve has exactly `expected` bids.
    #[track_caller]
    fn assert_counted(&self, expected: u64) {
        let result = self.workspace.run_json("round result --wait 2m", 0);
        let lane = &result["rows"][0];
        assert_eq!(lane["bid_count"], expected, "{result:#}");
        assert_eq!(lane["supply"], expected, "{result:#}");
        assert_eq!(self.audit_archive()["bid_count"], expected);
    }
}

fn get_close_time_ms(report: &Value) -> u64 {
    report["close_time"].as_u64().expect("a close time")
}

fn spawn_process(workspace: &Workspace, node: u8, process_index: usize) -> std::process::Child {
    let name = get_process_name(NodeId(node), process_index);
    let line = format!("node --config node-{name}/node.toml --log error");
    let mut command = workspace.create_command(&line);
    command.spawn().expect("the binary starts")
}

/// Enrols carriers until each shard has [`CARRIERS_PER_SHARD`], and returns them by shard.
fn enrol_carriers(workspace: &Workspace) -> [Vec<String>; 2] {
    let mut carriers = [Vec::new(), Vec::new()];
    for id in (0..).map(|number| format!("C{number}")) {
        workspace.enrol_carrier(&id);
        let key = read_key_file(&workspace.get_path(&format!("{id}/secret.key"))).expect("a key");
        carriers[usize::from(ShardIndex::select(&key.public_key(), SHARD_COUNT).0)].push(id);
        if carriers.iter().all(|ids| ids.len() >= CARRIERS_PER_SHARD) {
            break;
        }
    }
    carriers
}

#[test]
fn extension_reopens_a_shard_that_was_down_when_it_was_adopted() {
    let mut round = ShardedRound::open("10m");
    round.submit_in_each_shard();
    round.stop_second_shard();
    round.workspace.run_command("exchange extend --by 40s", 0);
    round.sleep_until(10_000);
    round.start_second_shard();
    round.submit_in_each_shard();
    // The shard's downtime is within the outage window of the new close too.
    let status = (round.workspace).wait_for_status(|status| status["hold"].is_object());
    assert_eq!(get_close_time_ms(&status), round.close_time_ms + 40_000);
    round.workspace.run_command("exchange release --round 1", 0);
    round.assert_counted(4);
    let expected = json!([{ "close_time": status["close_time"], "end": "released" }]);
    assert_eq!(round.audit_archive()["holds"], expected);
}

#[test]
fn extension_at_the_close_reopens_every_shard_or_none() {
    let mut round = ShardedRound::open("5s");
    (0..2).for_each(|_| round.submit_in_each_shard());
    for ids in &round.carriers {
        let line = format!(
            "carrier prepare prices.csv --directory {}",
            ids[ids.len() - 1]
        );
        round.workspace.run_command(&line, 0);
    }
    round.sleep_until(-100);
    let mut command = round
        .workspace
        .create_command("exchange extend --round 1 --by 40s");
    let is_adopted = command
        .output()
        .expect("the binary starts")
        .status
        .success();
    round.sleep_until(3_000);
    for ids in &round.carriers {
        let line = format!("carrier submit --directory {}", ids[ids.len() - 1]);
        let report = round.workspace.run_json(&line, i32::from(!is_adopted));
        assert_eq!(report["accepted_count"], u8::from(is_adopted), "{report:#}");
    }
    round.assert_counted(if is_adopted { 6 } else { 4 });
}

#[test]
fn outage_of_one_shard_holds_the_round_and_an_extension_reopens_every_shard() {
    let mut round = ShardedRound::open("10m");
    round.submit_in_each_shard();
    round.stop_second_shard_across_close();
    round.start_second_shard();
    (round.workspace).wait_for_status(|status| status["hold"].is_object());
    let extended = round.workspace.run_json("exchange extend --close +40s", 0);
    round.submit_in_each_shard();
    let first_close = json!(round.close_time_ms);
    let expected = (round.workspace).wait_for_extended_close(&first_close, &extended["close_time"]);
    round.assert_counted(4);
    assert_eq!(round.audit_archive()["holds"], expected);
}

#[test]
fn cancellation_ends_a_round_in_which_only_one_shard_reached_the_close() {
    let mut round = ShardedRound::open("10m");
    let carriers = round.carriers.clone();
    (0..2).for_each(|_| round.submit_in_each_shard());
    round.stop_second_shard_across_close();
    (round.workspace).run_command("exchange cancel --round 1 --reason Outage", 0);
    round.start_second_shard();
    assert_eq!(round.audit_archive()["cancellation_kind"], "cancel");
    round.workspace.run_command("round result --round 1", 1);

    // The processes that missed the cancellation serve the next round.
    round.workspace.wait_for_round_everywhere(2);
    round.carriers = carriers;
    round.create_round("10m");
    round.submit_in_each_shard();
}

#[test]
fn cancellation_at_the_seal_leaves_the_whole_result_or_none() {
    let mut round = ShardedRound::open("5s");
    (0..2).for_each(|_| round.submit_in_each_shard());
    round.sleep_until(Manifest::DEFAULT_GRACE_MS.into());
    let mut command = (round.workspace).create_command("exchange cancel --round 1 --reason Late");
    if command
        .output()
        .expect("the binary starts")
        .status
        .success()
    {
        assert_eq!(round.audit_archive()["cancellation_kind"], "cancel");
        round.workspace.run_command("round result --round 1", 1);
    } else {
        round.assert_counted(4);
    }
}
