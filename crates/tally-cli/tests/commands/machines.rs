//! The steps of `docs/machines.md`, with node processes on loopback.

use serde_json::{Value, json};
use tally_node::NodeConfig;

use crate::operators::Process;
use crate::workspace::Workspace;

fn find_check<'a>(report: &'a Value, name: &str) -> &'a Value {
    let mut checks = report["checks"].as_array().into_iter().flatten();
    checks
        .rfind(|check| check["name"] == name)
        .unwrap_or(&Value::Null)
}

#[test]
fn added_machine_takes_a_shard_and_its_loss_is_reported() {
    let mut workspace = Workspace::new();
    workspace.start_committee(|_, _| {});
    let committee = NodeConfig::load(&workspace.get_path("node-1.toml"))
        .and_then(|config| config.load_committee());
    let identity = committee.expect("a committee").file().members[0].public_key;
    let [peer, api, admin] = workspace.reserve_addresses();
    let mut config = NodeConfig::new("committee.toml".into(), peer, api);
    (config.admin_listen, config.worker_count) = (Some(admin), Some(1));
    let text = config.to_toml().expect("a valid configuration");
    workspace.write_file(
        "machine.toml",
        format!("{text}[coordinator]\npublic_key = \"{identity}\"\n"),
    );
    workspace.assert_output("node --config machine.toml", 2, "create-machine-key");
    workspace.assert_output(
        "node create-machine-key --config node-1.toml",
        2,
        "no [coordinator] table",
    );
    let [key, repeated] =
        [(); 2].map(|()| workspace.run_json("node create-machine-key --config machine.toml", 0));
    assert_eq!(key, repeated);
    workspace.assert_private("keys/machine-key");
    workspace.assert_output(
        "node proposals --config machine.toml",
        2,
        "on the coordinator",
    );
    workspace.write_file("keys/identity", "");
    workspace.assert_output(
        "node --config machine.toml",
        2,
        "must not have the identity",
    );
    std::fs::remove_file(workspace.get_path("keys/identity")).expect("the file exists");

    let command = workspace
        .create_command("node --config machine.toml --log error")
        .spawn();
    let machine = Process(command.expect("the binary starts"));
    let table = format!(
        "[[machines]]\npublic_key = {}\npeer_address = \"{peer}\"\napi_url = \"http://{api}\"\n",
        key["public_key"]
    );
    workspace.write_file("node-1.toml", workspace.read_text("node-1.toml") + &table);
    workspace.restart_node(1);
    workspace.wait_for_json("status", |report| {
        report["machines"][0]["status"]["is_recovering"] == false
    });
    for id in ["A", "B", "C", "D", "E"] {
        workspace.enrol_carrier(id);
    }
    workspace.write_file(
        "lanes.csv",
        "lane_id,origin,destination,min_price,price_step,demand\nL,x,y,100,10,1\n",
    );
    workspace.run_command(
        "exchange create --lanes lanes.csv --step-count 16 --close +1h --shards 3",
        0,
    );
    let report = workspace.wait_for_json("status", |report| {
        find_check(report, "shard replicas")["severity"] == "ok"
    });
    assert_eq!(report["machines"][0]["shards"], json!([1]));
    workspace.assert_output("status", 0, "1.2   firm-1, shard 1");
    let wait_for_check = |config: &str, expected: &str| {
        workspace.wait_for_json(&format!("node check --config {config}"), |report| {
            let detail = find_check(report, "machine")["detail"].as_str();
            detail.is_some_and(|detail| detail.starts_with(expected))
        })
    };
    for config in ["node-1.toml", "machine.toml"] {
        wait_for_check(config, "machine 2 runs shard 1;");
    }

    drop(machine);
    wait_for_check("node-1.toml", "machine 2 is not connected");
    let report = workspace.wait_for_json("status", |report| {
        find_check(report, "alarm")["detail"]
            == "node 1: machine 2 is not connected to its coordinator"
    });
    assert_eq!(
        find_check(&report, "machines")["detail"],
        "no answer from: 1.2"
    );
    assert_eq!(
        find_check(&report, "shard replicas")["detail"],
        "shard 1 has the fewest: 3 of 4; 3 needed; margin 0"
    );
}
