//! The runbooks that replace disks and firms, and what must survive them, on node processes.

#![allow(clippy::unwrap_used, reason = "helper functions of tests")]

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use serde_json::{Value, json};
use tally_node::NodeConfig;

use crate::awards::{list_outcomes, run_as_carriers, submit_bids};
use crate::carrier::list_field;
use crate::operators::wait_until;
use crate::workspace::Workspace;

/// Runs round 1 to its end. Carrier A wins lanes ONE and TWO, B wins TWO, and F bids only on TWO.
pub fn run_first_round() -> Workspace {
    let prices = [1100, 1200, 1300, 1400, 1500, 1600];
    let without_last = [1100, 1200, 1300, 1400, 1500, 0];
    let workspace = submit_bids(
        &[("ONE".into(), 1, without_last), ("TWO".into(), 2, prices)],
        "",
    );
    run_as_carriers(&workspace, "claim --wait", &["A", "B"]);
    workspace.wait_for_round_everywhere(2);
    workspace
}

impl Workspace {
    pub fn wait_for_round_everywhere(&self, round: u64) {
        self.wait_for_json("status", |report| {
            let mut nodes = report["nodes"].as_array().unwrap().iter();
            nodes.all(|node| node["status"]["round"] == round)
        });
    }

    pub fn load_config(&self, node: usize) -> NodeConfig {
        toml::from_str(&self.read_text(&format!("node-{node}.toml"))).unwrap()
    }

    pub fn wait_for_readiness_reply(&self, node: usize, expected: &str) {
        let address = self.load_config(node).admin_listen.unwrap();
        wait_until(|| {
            let (mut stream, mut reply) = (TcpStream::connect(address).ok()?, String::new());
            let request = "GET /ready HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n";
            stream.write_all(request.as_bytes()).ok()?;
            stream.read_to_string(&mut reply).ok()?;
            reply.contains(expected).then_some(())
        });
    }

    pub fn wait_for_readiness(&self, node: usize) {
        self.wait_for_readiness_reply(node, "200 OK");
    }

    pub fn replace_data_disks(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for node in nodes {
            self.stop_node(node);
            fs::remove_dir_all(self.get_path(&format!("data-{node}"))).unwrap();
            self.restart_node(node);
            self.wait_for_readiness(node);
        }
    }

    /// Checks that the nodes serve the awards of round 1 to a device that has only the key of A.
    #[track_caller]
    pub fn assert_awards_are_served(&self, options: &str) {
        let _ = fs::remove_dir_all(self.get_path("new"));
        self.run_command("carrier restore A/secret.key --directory new", 0);
        assert_eq!(
            list_outcomes(self, &format!("new --round 1{options}"), 0),
            json!(["awarded", "awarded"])
        );
    }

    fn get_awards_check(&self) -> String {
        let checks = self.wait_for_json("status", |_| true)["checks"].take();
        let mut checks = checks.as_array().unwrap().iter();
        let check = checks.find(|check| check["name"] == "awards");
        check.map(Value::to_string).unwrap_or_default()
    }

    pub fn copy_file(&self, source: &str, target: &str) {
        self.write_file(target, fs::read(self.get_path(source)).unwrap());
    }

    /// Assembles the committee of `firms`, and returns its fingerprint.
    pub fn assemble_firms(&self, firms: &[usize], key_file: &str, options: &str) -> String {
        let members: String = firms.iter().map(|n| format!("firm-{n}.toml ")).collect();
        let key = self.run_json(&format!("exchange key show --key {key_file}"), 0);
        let key = key["public_key"].as_str().unwrap();
        let line = format!("committee assemble {members}--exchange-key {key} {options}");
        self.run_json(&line, 0)["fingerprint"]
            .as_str()
            .unwrap()
            .to_owned()
    }

    /// Runs `tally identity export` or `renew`.
    pub fn write_public_part(&self, command: &str, node: usize) {
        let config = self.load_config(node);
        let line = format!(
            "identity {command} --key-directory keys-{node} --name firm-{node} --output \
             firm-{node}.toml --peer-address {} --api-url http://{}",
            config.peer_listen, config.api_listen
        );
        self.run_command(&line, 0);
    }

    /// Prepares `next.toml` and its endorsements. Returns its fingerprint, and the command that
    /// approves it.
    pub fn prepare_successor(
        &self,
        firms: &[usize],
        key_file: &str,
        round: u64,
    ) -> (String, String) {
        firms
            .iter()
            .for_each(|node| self.write_public_part("renew", *node));
        let options = format!("--first-round {round} --previous committee.toml --output next.toml");
        let fingerprint = self.assemble_firms(firms, key_file, &options);
        let mut approve = format!("node approve-successor --expect {fingerprint} next.toml");
        for node in firms {
            let line = format!(
                "identity endorse next.toml --key-directory keys-{node} --output {node}.endorsement"
            );
            self.run_command(&line, 0);
            approve += &format!(" {node}.endorsement");
        }
        (fingerprint, approve)
    }

    pub fn run_as_operators(&self, line: &str, nodes: &[usize], exit_code: i32) {
        for node in nodes {
            self.run_command(&format!("{line} --config node-{node}.toml"), exit_code);
        }
    }

    pub fn wait_for_certified_successor(&self) {
        self.wait_for_status(|status| {
            status
                .to_string()
                .contains("start the committee's successor")
        });
    }

    pub fn restart_nodes(&mut self, nodes: &[usize]) {
        nodes.iter().for_each(|node| self.restart_node(*node));
        nodes.iter().for_each(|node| self.wait_for_readiness(*node));
    }
}

#[test]
fn awards_survive_the_replacement_of_every_data_disk_and_retention() {
    let mut workspace = run_first_round();
    workspace.run_command("exchange award --round 1", 0);
    workspace.replace_data_disks(1..=4);
    workspace.assert_awards_are_served("");

    for node in 1..=4 {
        let mut config = workspace.load_config(node);
        config.retention.period_days = 0;
        workspace.write_file(&format!("node-{node}.toml"), config.to_toml().unwrap());
    }
    let export = "node export --round 1 --archive 1.archive";
    workspace.run_as_operators(export, &[1, 2, 3, 4], 0);
    workspace.restart_nodes(&[1, 2, 3, 4]);
    for node in 1..=4 {
        let path = workspace.get_path(&format!("data-{node}/round-1/batches-0"));
        wait_until(|| (!path.exists()).then_some(()));
    }
    workspace.assert_awards_are_served("");
    workspace.replace_data_disks(1..=4);
    workspace.assert_awards_are_served("");
    workspace.run_command("round result --round 1", 0);
    assert!(workspace.get_awards_check().contains("have all published"));
}

#[test]
fn nodes_report_missing_awards_until_a_peer_or_the_exchange_supplies_them() {
    let mut workspace = run_first_round();
    workspace.run_command("exchange award --round 1", 0);
    let delete_notices = |workspace: &mut Workspace, nodes: &[usize]| {
        (1..=4).for_each(|node| workspace.stop_node(node));
        for node in nodes {
            fs::remove_file(workspace.get_path(&format!("data-{node}/round-1/standings"))).unwrap();
        }
        nodes.iter().for_each(|node| workspace.restart_node(*node));
    };
    delete_notices(&mut workspace, &[1, 2, 3]);
    workspace.wait_for_readiness_reply(1, "restoring the awards of round 1");
    wait_until(|| (workspace.get_awards_check().contains("missing on")).then_some(()));
    workspace.restart_node(4);
    (1..=3).for_each(|node| workspace.wait_for_readiness(node));
    workspace.stop_node(4);
    workspace.assert_awards_are_served("");

    delete_notices(&mut workspace, &[1, 2, 3, 4]);
    (1..=4).for_each(|node| workspace.wait_for_readiness(node));
    assert!(workspace.get_awards_check().contains("missing on"));
    workspace.run_command("exchange award --round 1", 0);
    wait_until(|| (workspace.get_awards_check().contains("have all published")).then_some(()));
    workspace.assert_awards_are_served("");
}

#[test]
fn carrier_keeps_its_notice_and_exports_an_award_that_verifies_offline() {
    let mut workspace = run_first_round();
    let export = "carrier awards --round 1 --export B.award --directory B";
    workspace.assert_output(export, 3, "nothing to export");
    workspace.run_command("exchange award --round 1", 0);
    run_as_carriers(&workspace, "awards", &["A", "B"]);
    (1..=4).for_each(|node| workspace.stop_node(node));

    assert_eq!(
        list_outcomes(&workspace, "B", 0),
        json!(["above_clearing_price", "awarded"])
    );
    workspace.assert_output(&format!("{export} --lane ONE"), 1, "\"ONE\" is not awarded");
    workspace.run_command(export, 0);
    let verify = "carrier verify --directory nobody --award";
    let proven = workspace.run_json(&format!("{verify} B.award"), 0);
    assert_eq!(proven["carrier"]["id"], "B");
    assert_eq!(list_field(&proven["lanes"], "lane_id"), json!(["TWO"]));
    assert_eq!(proven["lanes"][0]["clearing_price"], "1200.00");
    workspace.run_command(
        "carrier awards --export A.award --lane ONE --directory A",
        0,
    );
    let proven = workspace.run_json(&format!("{verify} A.award"), 0);
    assert_eq!(list_field(&proven["lanes"], "lane_id"), json!(["ONE"]));

    // The file ends with the lane's index and its disclosure of 81 bytes.
    let mut forged = fs::read(workspace.get_path("B.award")).unwrap();
    let lane_offset = forged.len() - 85;
    forged[lane_offset] = 0;
    workspace.write_file("forged.award", forged);
    workspace.assert_output(
        &format!("{verify} forged.award"),
        1,
        "not shown to be an award",
    );
    workspace.assemble_firms(&[1, 2, 3], "exchange.key", "--output other.toml");
    let line = format!("{verify} B.award --committee other.toml");
    workspace.assert_output(&line, 1, "proves no award");
}

#[test]
fn commands_follow_a_successor_while_a_weak_quorum_runs_the_old_committee() {
    let mut workspace = run_first_round();
    let old_file = workspace.read_text("committee.toml");
    workspace.create_firm(5, |_, _| ());
    let (_, approve) = workspace.prepare_successor(&[2, 3, 4, 5], "exchange.key", 2);
    workspace.run_as_operators(&approve, &[1, 2, 3], 0);
    workspace.wait_for_certified_successor();
    workspace.run_command("committee update", 0);
    workspace.start_next_node();
    workspace.restart_nodes(&[3, 4, 5]);
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    workspace.write_file("next.csv", "lane_id,price\nONE,1100\n");
    for (line, expected) in [
        ("round status", "Round 2 takes bids"),
        ("status", "Round 2: bidding"),
        (
            "carrier claim --round 1 --wait 1m --directory A",
            "2 accepted",
        ),
        ("carrier submit next.csv --directory A", "Bids in round 2"),
    ] {
        workspace.write_file("old.toml", &old_file);
        workspace.assert_output(&format!("{line} --committee old.toml"), 0, expected);
        assert_ne!(workspace.read_text("old.toml"), old_file, "{line}");
    }
    // A committee file from a pipe cannot be updated.
    wait_until(|| {
        let mut command = workspace.create_command("status --committee /dev/stdin");
        let mut child = (command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()).unwrap();
        (child.stdin.take().unwrap().write_all(old_file.as_bytes())).unwrap();
        let output = child.wait_with_output().unwrap();
        assert_eq!(output.status.code(), Some(1));
        (output.stdout.starts_with(b"The round is unknown")).then_some(())
    });

    workspace.run_command("exchange cancel --round 2 --reason test", 0);
    workspace.write_file("old.toml", &old_file);
    let line = "carrier claim --round 2 --wait 1m --directory B --committee old.toml";
    let [_, errors] = workspace.run_command(line, 1);
    assert!(errors.contains("round 2 was cancelled"), "{errors}");
    assert!(
        !errors.contains("it runs committee"),
        "it retried: {errors}"
    );
}

#[test]
fn earlier_rounds_work_after_a_firm_is_replaced_without_a_certified_succession() {
    let mut workspace = run_first_round();
    workspace.copy_file("committee.toml", "old.toml");
    workspace.create_firm(5, |_, _| ());
    workspace.assemble_firms(&[2, 3, 4, 5], "exchange.key", "--first-round 2");
    workspace.copy_file("committee.toml", "new.toml");
    workspace.stop_node(1);
    workspace.start_next_node();
    workspace.restart_nodes(&[2, 3, 4, 5]);

    let old = " --committee old.toml";
    workspace.run_command(&format!("round result --round 1{old}"), 0);
    workspace.run_command(&format!("exchange award --round 1 --wait 1m{old}"), 0);
    workspace.assert_awards_are_served(old);
    workspace.assert_output(&format!("round status{old}"), 1, "one is outdated");

    // The new file lacks the old committee, until a command needs it and the nodes agree on it.
    let new = " --committee new.toml";
    workspace.assert_output(&format!("exchange award --round 1{new}"), 0, "on 4 nodes");
    workspace.replace_data_disks(2..=5);
    workspace.run_as_operators("node export --round 1 --archive 1.archive", &[5], 0);
    workspace.run_command(&format!("audit 1.archive{new}"), 0);
    workspace.run_command(&format!("audit 1.archive{old}"), 0);
    workspace.assert_awards_are_served(new);
    workspace.run_command(&format!("carrier verify --directory new{new}"), 0);
    workspace.run_command(&format!("carrier verify --directory A{new}"), 0);

    // The surviving nodes have new numbers, and sign a refusal with their old ones.
    workspace.write_file("late.csv", "lane_id,price\nONE,1100\n");
    let line = format!("carrier submit late.csv --round 1 --directory F{new}");
    workspace.assert_output(&line, 1, "refused: late");

    // The new firm alone serves the old committee's round.
    (2..=4).for_each(|node| workspace.stop_node(node));
    workspace.run_command(&format!("round archive --round 1{new}"), 0);
    workspace.assert_awards_are_served(new);
}

#[test]
fn carriers_follow_a_certified_successor_and_confirm_a_new_exchange_key() {
    let mut workspace = run_first_round();
    for name in ["carrier.toml", "stale.toml", "first.toml"] {
        workspace.copy_file("committee.toml", name);
    }
    workspace.create_firm(5, |_, _| ());
    let (fingerprint, approve) = workspace.prepare_successor(&[2, 3, 4, 5], "exchange.key", 2);
    let too_few = approve.replace(" 2.endorsement 3.endorsement", " --config node-1.toml");
    workspace.assert_output(&too_few, 2, "endorsements of 3 distinct nodes");
    workspace.run_as_operators(&approve, &[1, 2], 0);
    workspace.wait_for_json("node proposals --config node-3.toml", |proposals| {
        proposals[0]["approvals"] == json!([1, 2])
    });
    let update = "committee update --committee carrier.toml";
    assert_ne!(workspace.run_json(update, 0)["fingerprint"], fingerprint);
    workspace.run_command(&format!("{update} --accept {fingerprint}"), 3);
    workspace.run_as_operators(&approve, &[3], 0);
    workspace.wait_for_certified_successor();
    let create = "exchange create --lanes lanes.csv --step-count 16 --close +1h";
    workspace.assert_output(create, 3, "has adopted a successor");
    for node in 1..=4 {
        let path = workspace.get_path(&format!("keys-{node}/succession-0"));
        wait_until(|| (!path.exists()).then_some(()));
    }
    workspace.run_command("committee update", 0);
    workspace.run_command(&format!("committee show --expect {fingerprint}"), 0);
    workspace.stop_node(1);
    workspace.start_next_node();
    workspace.restart_nodes(&[2, 3, 4, 5]);

    workspace.assert_output("exchange award", 0, "on 4 nodes");
    workspace.run_command(create, 0);
    let submit = "carrier submit A.csv --directory A --committee carrier.toml";
    workspace.assert_output(submit, 0, "Updated carrier.toml");
    workspace.assert_awards_are_served(" --committee carrier.toml");

    // The exchange loses its key. An open round excludes a successor.
    workspace.run_command("exchange key new --key second.key", 0);
    let (fingerprint, approve) = workspace.prepare_successor(&[2, 3, 4, 5], "second.key", 3);
    let line = format!("{approve} --config node-2.toml");
    workspace.assert_output(&line, 1, "expected the current round, 2");
    workspace.run_command("exchange cancel --round 2 --reason test", 0);
    workspace.wait_for_round_everywhere(3);
    fs::remove_file(workspace.get_path("exchange.key")).unwrap();
    workspace.run_as_operators(&approve, &[2, 3, 5], 0);
    workspace.wait_for_certified_successor();
    let accept = format!("committee update --accept {fingerprint}");
    workspace.assert_output("committee update", 1, &accept);
    workspace.run_command(&accept, 0);
    workspace.restart_nodes(&[2, 3, 4, 5]);
    workspace.run_command(&format!("{create} --key second.key"), 0);

    let submit = submit.replace("carrier.toml", "stale.toml");
    workspace.assert_output(&submit, 1, "from round 3, the exchange's key is");
    assert_eq!(
        workspace.read_text("stale.toml"),
        workspace.read_text("first.toml")
    );
    workspace.run_command(&format!("{accept} --committee stale.toml"), 0);
    workspace.run_command(&submit, 0);
    workspace.assert_awards_are_served(" --committee stale.toml");

    let options = "--first-round 2 --previous first.toml --output fork.toml";
    workspace.assemble_firms(&[2, 3, 4], "second.key", options);
    workspace.assert_output("round status --committee fork.toml", 1, "two successors");
}

/// Starts a committee, and cancels its first round.
pub fn cancel_first_round() -> Workspace {
    let mut workspace = Workspace::new();
    for id in ["A", "B", "C", "D", "E"] {
        workspace.enrol_carrier(id);
    }
    let lanes = "lane_id,origin,destination,min_price,price_step,demand\nONE,x,y,1000,100,1\n";
    workspace.write_file("lanes.csv", lanes);
    workspace.start_committee(|_, _| ());
    workspace.run_command("exchange cancel --round 1 --reason test", 0);
    workspace.wait_for_round_everywhere(2);
    workspace
}

#[test]
fn waiting_command_follows_a_successor_that_another_command_has_saved() {
    let mut workspace = cancel_first_round();
    let mut command = workspace.create_command("round result --round 2 --wait 10m");
    let waiter = (command.stderr(Stdio::piped()).spawn()).unwrap();
    workspace.create_firm(5, |_, _| ());
    let (_, approve) = workspace.prepare_successor(&[2, 3, 4, 5], "exchange.key", 2);
    workspace.run_as_operators(&approve, &[1, 2, 3], 0);
    workspace.wait_for_certified_successor();
    workspace.run_command("committee update", 0);
    let early = (workspace.create_command("round status").output()).unwrap();
    workspace.start_next_node();
    workspace.restart_nodes(&[2, 3, 4, 5]);
    workspace.run_command("exchange cancel --round 2 --reason test", 0);
    let message = String::from_utf8(waiter.wait_with_output().unwrap().stderr).unwrap();
    assert!(message.contains("round 2 was cancelled"), "{message}");
    assert_eq!(early.status.code(), Some(3), "{early:?}");
    workspace.assert_output(
        "exchange cancel --round 1 --reason test",
        0,
        "Round 1 was cancelled",
    );
}

#[test]
fn command_for_an_earlier_round_updates_its_file_although_only_one_firm_stays() {
    let mut workspace = run_first_round();
    workspace.copy_file("committee.toml", "old.toml");
    (5..=7).for_each(|node| workspace.create_firm(node, |_, _| ()));
    let (fingerprint, approve) = workspace.prepare_successor(&[4, 5, 6, 7], "exchange.key", 2);
    workspace.run_as_operators(&approve, &[1, 2, 3], 0);
    workspace.wait_for_certified_successor();
    workspace.run_command(&format!("committee update --accept {fingerprint}"), 0);
    (1..=3).for_each(|node| workspace.stop_node(node));
    workspace.restart_node(4);
    (5..=7).for_each(|_| workspace.start_next_node());
    (4..=7).for_each(|node| workspace.wait_for_readiness(node));
    let line = "carrier recover --round 1 --directory A --committee old.toml";
    workspace.assert_output(line, 0, "Updated old.toml");
}

#[test]
fn carrier_commands_fail_for_a_round_that_was_cancelled_before_it_had_keys() {
    let workspace = cancel_first_round();
    for command in ["status", "verify", "awards", "submit", "claim --wait 1m"] {
        let line = format!("carrier {command} --round 1 --directory A");
        workspace.assert_output(&line, 1, "round 1 was cancelled");
    }
}

/// Without a quorum of answers, each download of the chain used to take 60 s.
#[test]
fn silent_addresses_of_the_predecessor_make_no_bid_late() {
    let mut workspace = cancel_first_round();
    workspace.copy_file("committee.toml", "old.toml");
    (5..=6).for_each(|node| workspace.create_firm(node, |_, _| ()));
    let (_, approve) = workspace.prepare_successor(&[3, 4, 5, 6], "exchange.key", 2);
    workspace.run_as_operators(&approve, &[2, 3, 4], 0);
    workspace.wait_for_certified_successor();
    workspace.run_command("committee update", 0);
    (5..=6).for_each(|_| workspace.start_next_node());
    workspace.restart_nodes(&[3, 4, 5, 6]);
    let _silent_listeners = [1, 2].map(|node| {
        workspace.stop_node(node);
        std::net::TcpListener::bind(workspace.load_config(node).api_listen).unwrap()
    });
    workspace.run_command("exchange create --lanes lanes.csv --close +55s", 0);
    workspace.write_file("A.csv", "lane_id,price\nONE,1100\n");
    workspace.run_command("carrier submit A.csv --directory A --committee old.toml", 0);
}

#[test]
fn committee_without_succession_keys_certifies_with_its_identities() {
    let mut workspace = cancel_first_round();
    for node in 1..=4 {
        fs::remove_file(workspace.get_path(&format!("keys-{node}/succession-0"))).unwrap();
        fs::remove_file(workspace.get_path(&format!("keys-{node}/committees.toml"))).unwrap();
        workspace.write_public_part("export", node);
    }
    workspace.assemble_firms(&[1, 2, 3, 4], "exchange.key", "--first-round 1");
    assert!(
        workspace
            .read_text("committee.toml")
            .starts_with("version = 1")
    );
    workspace.copy_file("committee.toml", "carrier.toml");
    workspace.restart_nodes(&[1, 2, 3, 4]);
    let (fingerprint, approve) = workspace.prepare_successor(&[1, 2, 3, 4], "exchange.key", 2);
    workspace.run_as_operators(&approve, &[1, 2, 3], 0);
    workspace.wait_for_certified_successor();
    workspace.run_command(&format!("committee update --accept {fingerprint}"), 0);
    workspace.restart_nodes(&[1, 2, 3, 4]);
    workspace.assert_output("round status --committee carrier.toml", 0, &fingerprint);
}

#[test]
fn previous_file_restores_a_committee_that_no_node_remembers() {
    let mut workspace = cancel_first_round();
    workspace.copy_file("committee.toml", "old.toml");
    for node in 1..=4 {
        workspace.stop_node(node);
        fs::remove_file(workspace.get_path(&format!("keys-{node}/committees.toml"))).unwrap();
    }
    let fingerprint = workspace.assemble_firms(&[2, 3, 4], "exchange.key", "--first-round 2");
    workspace.restart_nodes(&[2, 3, 4]);
    let export = "node export --round 1 --archive 1.archive";
    workspace.run_as_operators(export, &[2], 2);

    let options = "--first-round 2 --previous old.toml";
    assert_eq!(
        workspace.assemble_firms(&[2, 3, 4], "exchange.key", options),
        fingerprint
    );
    workspace.restart_nodes(&[2, 3, 4]);
    workspace.replace_data_disks([2]);
    assert!(workspace.get_path("data-2/round-1/archive-plan").exists());
    workspace.run_as_operators(export, &[2], 0);
}

#[test]
fn opened_round_excludes_a_successor() {
    let workspace = cancel_first_round();
    let (_, approve) = workspace.prepare_successor(&[1, 2, 3], "exchange.key", 2);
    workspace.run_as_operators(&approve, &[1, 2], 0);
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    workspace.wait_for_json("status", |report| {
        report["nodes"][2]["status"]["phase"] == "bidding"
    });
    let line = format!("{approve} --config node-3.toml");
    workspace.assert_output(&line, 1, "round 2 is already open");
    assert_eq!(
        workspace.run_json("committee update", 0)["predecessors"],
        json!([])
    );
}

#[test]
fn uncertified_successor_cannot_start_over_an_open_round_unless_that_is_abandoned() {
    let mut workspace = cancel_first_round();
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    wait_until(|| {
        workspace
            .get_path("data-1/round-2/archive-plan")
            .exists()
            .then_some(())
    });
    workspace.stop_node(1);
    workspace.assemble_firms(
        &[1, 2, 3],
        "exchange.key",
        "--first-round 3 --previous committee.toml",
    );
    for line in [
        "node check --config node-1.toml",
        "node --config node-1.toml",
    ] {
        workspace.assert_output(line, 2, "set abandoned_round = 2");
    }
    let key_path = workspace.get_path("keys-1/round-2");
    assert!(key_path.exists());

    workspace.write_file(
        "node-1.toml",
        format!(
            "abandoned_round = 2\n{}",
            workspace.read_text("node-1.toml")
        ),
    );
    workspace.restart_node(1);
    wait_until(|| (!key_path.exists()).then_some(()));
}

#[test]
fn reassembled_file_keeps_the_succession_keys_that_clients_have() {
    let workspace = cancel_first_round();
    workspace.copy_file("committee.toml", "old.toml");
    workspace.write_public_part("renew", 1);
    fs::remove_file(workspace.get_path("keys-2/succession-0")).unwrap();
    workspace.write_public_part("export", 2);
    workspace.assemble_firms(&[1, 2, 3, 4], "exchange.key", "--previous old.toml");
    assert_eq!(
        workspace.read_text("committee.toml"),
        workspace.read_text("old.toml")
    );
    workspace.assemble_firms(&[1, 2, 3, 4], "exchange.key", "--first-round 1");
    workspace.assert_output(
        "node check --config node-3.toml",
        2,
        "other succession keys",
    );
}

#[test]
fn successor_that_cannot_be_signed_or_cannot_serve_earlier_rounds_is_not_approved() {
    let mut workspace = cancel_first_round();
    (5..=6).for_each(|node| workspace.create_firm(node, |_, _| ()));
    let (_, approve) = workspace.prepare_successor(&[5, 6], "exchange.key", 2);
    workspace.assert_output(
        &format!("{approve} --config node-3.toml"),
        1,
        "no node of this committee",
    );

    for node in [1, 2] {
        fs::remove_file(workspace.get_path(&format!("keys-{node}/succession-0"))).unwrap();
    }
    workspace.restart_nodes(&[1, 2]);
    let (_, approve) = workspace.prepare_successor(&[1, 2, 3], "exchange.key", 2);
    for line in [
        &format!("{approve} --config node-3.toml"),
        "status --strict",
    ] {
        workspace.assert_output(line, 1, "at most 2 nodes can sign a successor");
    }
}

#[test]
fn succession_key_that_is_restored_after_the_start_signs_the_successor() {
    let mut workspace = cancel_first_round();
    let (_, approve) = workspace.prepare_successor(&[1, 2, 3], "exchange.key", 2);
    let move_keys = |workspace: &Workspace, source: &str, target: &str| {
        for directory in ["keys-1", "keys-2"].map(|name| workspace.get_path(name)) {
            fs::rename(directory.join(source), directory.join(target)).unwrap();
        }
    };
    let wait_for_key_states = |workspace: &Workspace, is_missing: bool| {
        for node in [1, 2] {
            wait_until(|| {
                (workspace.get_node_status(node)["lacks_succession_key"] == is_missing)
                    .then_some(())
            });
        }
    };
    move_keys(&workspace, "succession-0", "backup");
    workspace.restart_nodes(&[1, 2]);
    wait_for_key_states(&workspace, true);
    move_keys(&workspace, "backup", "succession-0");
    wait_for_key_states(&workspace, false);
    workspace.run_as_operators(&approve, &[1, 2, 3], 0);
    // A node erases its key once it has stored the certified successor.
    wait_until(|| (!workspace.get_path("keys-3/succession-0").exists()).then_some(()));
}

#[test]
fn successor_is_not_reported_as_approved_before_the_log_has_that() {
    let mut workspace = cancel_first_round();
    let (_, approve) = workspace.prepare_successor(&[1, 2, 3], "exchange.key", 2);
    workspace.wait_for_readiness(3);
    [1, 2]
        .into_iter()
        .for_each(|node| workspace.stop_node(node));
    workspace.assert_output(
        &format!("{approve} --config node-3.toml"),
        3,
        "not in the log yet",
    );
}

#[test]
fn firm_is_replaced_before_the_first_round() {
    let mut workspace = Workspace::new();
    workspace.start_committee(|_, _| ());
    workspace.stop_node(1);
    workspace.assemble_firms(
        &[2, 3, 4],
        "exchange.key",
        "--first-round 1 --previous committee.toml",
    );
    workspace.restart_nodes(&[2, 3, 4]);
    workspace.run_command("exchange cancel --round 1 --reason test", 0);
    workspace.wait_for_round_everywhere(2);
}

#[test]
fn successor_of_the_same_size_keeps_the_threshold() {
    let mut workspace = Workspace::new();
    (1..=4).for_each(|node| workspace.create_firm(node, |_, _| ()));
    workspace.run_command("exchange key new", 0);
    for options in ["--threshold 4", "--first-round 2 --previous committee.toml"] {
        workspace.assemble_firms(&[1, 2, 3, 4], "exchange.key", options);
    }
    assert_eq!(
        workspace.run_json("committee show", 0)["committee"]["threshold"],
        4
    );
}

#[test]
fn archive_of_another_network_is_no_export() {
    let (workspace, other) = (cancel_first_round(), cancel_first_round());
    let export = "node export --round 1 --archive 1.archive --config node-1.toml";
    other.run_command(export, 0);
    workspace.write_file("1.archive", fs::read(other.get_path("1.archive")).unwrap());
    workspace.write_file("other.toml", other.read_text("committee.toml"));
    workspace.assert_output(
        &format!("{export} --round-committee other.toml"),
        1,
        "another checkpoint",
    );
}

impl Workspace {
    /// Assembles the uncertified committee of `firms`, which starts after `round`, and sets
    /// `abandoned_round` on `declaring_nodes`.
    fn prepare_abandonment(&self, round: u64, firms: &[usize], declaring_nodes: &[usize]) {
        let options = format!("--first-round {} --previous committee.toml", round + 1);
        self.assemble_firms(firms, "exchange.key", &options);
        for name in declaring_nodes
            .iter()
            .map(|node| format!("node-{node}.toml"))
        {
            let config = format!("abandoned_round = {round}\n{}", self.read_text(&name));
            self.write_file(&name, config);
        }
    }

    /// Returns the entry of `round` in the `ended_rounds` of `node`, or `null`.
    fn get_ended_round(&self, node: usize, round: u64) -> Value {
        let status = self.get_node_status(node);
        let mut entries = status["ended_rounds"].as_array().unwrap().iter();
        entries
            .find(|ended| ended["round"] == round)
            .cloned()
            .unwrap_or_default()
    }
}

/// Deletes the saved reports of cancellations below a carrier's `directory`.
fn delete_cancellation_reports(directory: &std::path::Path) {
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            delete_cancellation_reports(&path);
        } else if path.extension().is_some_and(|name| name == "cancelled") {
            fs::remove_file(path).unwrap();
        }
    }
}

fn submit_bid_in_second_round() -> Workspace {
    let workspace = cancel_first_round();
    workspace.run_command("exchange create --lanes lanes.csv --close +1h", 0);
    workspace.write_file("A.csv", "lane_id,price\nONE,1100\n");
    workspace.run_command("carrier submit A.csv --directory A", 0);
    workspace
}

#[test]
fn abandoned_round_is_reported_to_its_carriers_and_deleted_by_retention() {
    let mut workspace = submit_bid_in_second_round();
    workspace.prepare_abandonment(2, &[1, 2, 3, 4], &[1, 2, 3, 4]);
    let mut config = workspace.load_config(1);
    config.retention.period_days = 0;
    workspace.write_file("node-1.toml", config.to_toml().unwrap());
    workspace.restart_nodes(&[1, 2, 3, 4]);
    (1..=4).for_each(|node| workspace.wait_for_readiness(node));
    for line in [
        "carrier status --round 2 --directory A",
        "carrier status --directory A",
    ] {
        delete_cancellation_reports(&workspace.get_path("A"));
        workspace.assert_output(line, 1, "none of its bids counts");
    }
    workspace.assert_output("round result --round 2", 1, "has no result");
    let export = "node export --round 2 --archive 2.archive --config node-2.toml";
    workspace.assert_output(export, 1, "was abandoned");
    let status = workspace.wait_for_json("status", |_| true);
    assert_eq!(status["nodes"][1]["status"]["missing_archives"], json!([]));
    let has_bids = |node| {
        workspace
            .get_path(&format!("data-{node}/round-2/batches-0"))
            .exists()
    };
    wait_until(|| (!has_bids(1)).then_some(()));
    assert!(has_bids(2));
}

#[test]
fn device_that_has_seen_an_abandonment_shows_it_offline() {
    let mut workspace = submit_bid_in_second_round();
    workspace.prepare_abandonment(2, &[1, 2, 3, 4], &[1, 2, 3, 4]);
    workspace.restart_nodes(&[1, 2, 3, 4]);
    wait_until(|| {
        (1..=4)
            .all(|node| workspace.get_ended_round(node, 2).is_object())
            .then_some(())
    });
    workspace.assert_output("carrier status --directory A", 1, "none of its bids counts");
    (1..=4).for_each(|node| workspace.stop_node(node));
    for command in ["status --offline", "status", "verify --offline"] {
        let line = format!("carrier {command} --directory A");
        workspace.assert_output(&line, 1, "none of its bids counts");
    }
}

/// One node of four stays, and a blocking minority has two.
#[test]
fn quorum_of_operators_abandons_a_round_whose_firms_have_left() {
    let mut workspace = submit_bid_in_second_round();
    (2..=4).for_each(|node| workspace.stop_node(node));
    (5..=7).for_each(|node| workspace.create_firm(node, |_, _| ()));
    workspace.prepare_abandonment(2, &[1, 5, 6, 7], &[1]);
    for name in [1, 5, 6].map(|node| format!("node-{node}.toml")) {
        let config = format!("unfinished_round = 2\n{}", workspace.read_text(&name));
        workspace.write_file(&name, config);
    }
    workspace.restart_node(1);
    (5..=7).for_each(|_| workspace.start_next_node());
    for node in [1, 5, 6, 7] {
        workspace.wait_for_readiness(node);
        wait_until(|| (workspace.get_ended_round(node, 2)["is_abandoned"] == true).then_some(()));
    }
    workspace.assert_output("carrier status --directory A", 1, "none of its bids counts");
}

#[test]
fn round_that_is_abandoned_after_its_result_keeps_both_on_replaced_disks() {
    let mut workspace = submit_bids(&[("ONE".into(), 1, [1100, 1200, 1300, 1400, 1500])], "");
    let result = workspace.run_json("round result --round 1 --wait 5m", 0);
    workspace.run_command("round archive --round 1", 0);
    workspace.run_command("round archive --round 1 --full", 0);
    workspace.run_command("carrier status --directory A --output receipts.csv", 0);
    (1..=4).for_each(|node| workspace.stop_node(node));
    workspace.copy_file("committee.toml", "old.toml");
    workspace.prepare_abandonment(1, &[1, 2, 3, 4], &[1, 2, 3, 4]);
    (1..=4).for_each(|node| workspace.restart_node(node));
    (1..=4).for_each(|node| workspace.wait_for_readiness(node));
    for node in 1..=4 {
        fs::remove_file(workspace.get_path(&format!("keys-{node}/abandoned-1"))).unwrap();
        workspace.replace_data_disks([node]);
    }
    assert_eq!(workspace.get_ended_round(1, 1)["is_abandoned"], true);
    assert_eq!(workspace.run_json("round result --round 1", 0), result);
    let line = "carrier verify --receipts receipts.csv --archive round-1-full.archive";
    workspace.assert_output(line, 1, "CANCELLED: round 1 was cancelled");
    for (line, code) in [("round result --round 1", 0), ("round awards --round 1", 1)] {
        workspace.assert_output(line, code, "abandoned it after the result");
    }
    for file in ["committee.toml", "old.toml"] {
        for command in [
            "verify --archive round-1.archive",
            "status",
            "awards",
            "claim",
        ] {
            // Each command must learn of the abandonment from the nodes.
            delete_cancellation_reports(&workspace.get_path("A"));
            let line = format!("carrier {command} --round 1 --directory A --committee {file}");
            workspace.assert_output(&line, 1, "was cancelled");
        }
    }
    workspace.run_command("exchange award --round 1", 1);

    // One node is no weak quorum, and the result that it serves does not show that the bids count.
    (2..=4).for_each(|node| workspace.stop_node(node));
    for file in ["committee.toml", "old.toml"] {
        let line = format!("carrier status --round 1 --directory B --committee {file}");
        assert_eq!(workspace.run_json(&line, 3)["is_cancelled"], Value::Null);
    }
}

#[test]
fn round_that_ended_without_a_node_is_not_abandoned_by_its_setting() {
    let mut workspace = submit_bid_in_second_round();
    workspace.stop_node(1);
    workspace.run_command("exchange cancel --round 2 --reason test", 0);
    wait_until(|| workspace.get_ended_round(2, 2).is_object().then_some(()));
    // The nodes that have the checkpoint leave.
    (2..=4).for_each(|node| workspace.stop_node(node));
    (5..=7).for_each(|node| workspace.create_firm(node, |_, _| ()));
    // The setting has no effect on a new firm.
    workspace.prepare_abandonment(2, &[1, 5, 6, 7], &[1, 5, 6, 7]);
    workspace.restart_node(1);
    (5..=7).for_each(|_| workspace.start_next_node());
    workspace.wait_for_readiness(1);
    assert_eq!(workspace.get_ended_round(1, 2), Value::Null);
    assert_eq!(workspace.get_node_status(1)["missing_archives"], json!([2]));
}
