//! The steps of `docs/operators.md`, with node processes on loopback.

#![allow(clippy::unwrap_used, reason = "helper functions of tests")]

use std::fs::{self, File};
use std::io::Write;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;
use tally_node::NodeConfig;
use tally_protocol::SigningKey;

use crate::workspace::{TIMEOUT, Workspace};

const TALLY: &str = env!("CARGO_BIN_EXE_tally");

/// A process that is killed if the test ends first.
pub struct Process(pub Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

impl Process {
    fn send_signal(&self, name: &str) {
        let command = format!("kill -{name} {}", self.0.id());
        assert!(
            Command::new("sh")
                .args(["-c", &command])
                .status()
                .unwrap()
                .success()
        );
    }

    fn wait_for_exit(&mut self) -> Option<i32> {
        wait_until(|| self.0.try_wait().unwrap()).code()
    }
}

#[track_caller]
pub fn wait_until<T>(mut poll: impl FnMut() -> Option<T>) -> T {
    let start = Instant::now();
    loop {
        if let Some(value) = poll() {
            return value;
        }
        assert!(start.elapsed() < TIMEOUT, "the condition never held");
        std::thread::sleep(Duration::from_millis(50));
    }
}

struct Firms {
    workspace: Workspace,
    exchange_key: String,
}

impl std::ops::Deref for Firms {
    type Target = Workspace;

    fn deref(&self) -> &Workspace {
        &self.workspace
    }
}

impl Firms {
    fn new(names: &[&str]) -> Self {
        let mut firms = Self {
            workspace: Workspace::new(),
            exchange_key: String::new(),
        };
        firms.exchange_key = firms.run_json("exchange key new", 0)["public_key"]
            .as_str()
            .unwrap()
            .to_owned();
        let sample = firms.run_json("node sample-config", 0);
        for name in names {
            let [peer, api, admin] = firms
                .workspace
                .reserve_addresses()
                .map(|address| address.to_string());
            firms.run_json(&format!(
                "identity create --key-directory {name}/keys --name {name} --peer-address {peer} \
                 --api-url http://{api} --output {name}.member"
            ), 0);
            let config = sample["config"]
                .as_str()
                .unwrap()
                .replace("/var/lib/tally", name)
                .replace("0.0.0.0:7400", &peer)
                .replace("0.0.0.0:7443", &api)
                .replace("127.0.0.1:7401", &admin)
                .replace("\ntls_", "\n#tls_")
                .replace("#worker_count = 8", "worker_count = 1")
                .replace(
                    "#require_operator_approval = false",
                    "require_operator_approval = true",
                );
            fs::write(firms.get_path(&format!("{name}.toml")), config).unwrap();
        }
        firms
    }

    /// Returns the exit code and output of a command that is polled.
    fn poll_command(&self, line: &str) -> (Option<i32>, Value) {
        let output = self
            .create_command(&format!("--json {line}"))
            .output()
            .unwrap();
        (
            output.status.code(),
            serde_json::from_slice(&output.stdout).unwrap(),
        )
    }

    fn assemble_committee(&self, names: &[&str], options: &str) -> Value {
        let members: String = names.iter().map(|name| format!("{name}.member ")).collect();
        self.run_json(
            &format!(
                "committee assemble {members}--exchange-key {} {options}",
                self.exchange_key
            ),
            0,
        )
    }

    fn spawn_command(&self, arguments: &str, log_name: &str) -> Process {
        let log = File::create(self.get_path(log_name)).unwrap();
        Process(
            self.create_command(&format!("--json {arguments}"))
                .stdout(Stdio::null())
                .stderr(log)
                .spawn()
                .unwrap(),
        )
    }

    fn start_nodes(&self, names: &[&str]) -> Vec<Process> {
        let start_node = |name| {
            self.spawn_command(
                &format!("node --config {name}.toml"),
                &format!("{name}.log"),
            )
        };
        let nodes = names.iter().map(start_node).collect();
        wait_until(|| (self.poll_command("status --strict").0 == Some(0)).then_some(()));
        nodes
    }

    /// Runs a command of the exchange, and has `names` approve its proposal. Returns the terms.
    fn approve_proposal(&self, arguments: &str, names: &[&str]) -> Value {
        let mut exchange = self.spawn_command(arguments, "exchange.log");
        let mut terms = Value::Null;
        for name in names {
            let digest = wait_until(|| {
                let proposals = self.run_json(&format!("node proposals --config {name}.toml"), 0);
                let pending = proposals.as_array()?.iter().find(|proposal| {
                    proposal["is_adopted"] == false && proposal["objections"][0].is_null()
                })?;
                Some(pending["digest"].as_str()?.to_owned())
            });
            terms = self.run_json(&format!("node inspect {digest} --config {name}.toml"), 0);
            self.run_json(&format!("node approve {digest} --config {name}.toml"), 0);
        }
        assert_eq!(exchange.wait_for_exit(), Some(0));
        terms
    }
}

fn write_lanes_and_roster(firms: &Firms) {
    fs::write(
        firms.get_path("lanes.csv"),
        "lane_id,origin,destination,min_price,price_step,demand\nL1,A,B,100,5,1\n",
    )
    .unwrap();
    let format_carrier = |number| {
        format!(
            "C{number},{}\n",
            SigningKey::from_seed(&[number; 32]).public_key()
        )
    };
    let carriers: String = (1..=5).map(format_carrier).collect();
    fs::write(
        firms.get_path("roster.csv"),
        format!("carrier_id,public_key\n{carriers}"),
    )
    .unwrap();
}

/// Requires that firm a has exported round 1 to `1.archive`, and that firm b has not.
fn assert_invalid_exports_fail(firms: &Firms) {
    let mut archive = fs::read(firms.get_path("1.archive")).unwrap();
    *archive.last_mut().unwrap() ^= 1;
    fs::write(firms.get_path("bad.archive"), archive).unwrap();
    firms.assert_output(
        "node export --round 1 --archive bad.archive --config b.toml",
        1,
        "fails the audit",
    );
    // Under another committee file every node's copy fails the audit, so none is kept.
    firms.assemble_committee(&["b", "c", "d", "e"], "--output other.toml");
    let [_, warnings] = firms.run_command(
        "node export --round 1 --archive 2.archive --round-committee other.toml --config a.toml",
        1,
    );
    assert!(
        warnings.contains("fails the audit") && warnings.contains("no other node serves one"),
        "{warnings}"
    );
    assert!(!firms.get_path("b/data/round-1/exported").exists());
    for entry in std::fs::read_dir(firms.get_path("")).unwrap() {
        let name = entry.unwrap().file_name();
        assert!(!name.to_string_lossy().starts_with("2.archive"), "{name:?}");
    }
}

fn assert_log_is_json_without_secrets(firms: &Firms) {
    let log = firms.read_text("a.log");
    let identity = firms.read_text("a/keys/identity");
    assert!(
        log.lines()
            .all(|line| serde_json::from_str::<Value>(line).is_ok()),
        "{log}"
    );
    assert!(log.contains("the operator approved") && !log.contains(&identity[20..60]));
}

#[test]
fn firms_approve_a_round_export_it_and_replace_a_member() {
    let firms = Firms::new(&["a", "b", "c", "d", "e"]);
    let fingerprint =
        firms.assemble_committee(&["d", "c", "b", "a"], "--output old.toml")["fingerprint"].clone();
    firms.assemble_committee(&["a", "b", "c", "d"], "--first-round 1");
    let show_expected = format!("committee show --expect {}", fingerprint.as_str().unwrap());
    assert_eq!(
        firms.run_json(&show_expected, 0)["committee"]["threshold"],
        3
    );
    firms.run_json("status", 3);
    firms.run_json("node check --strict --config a.toml", 1);
    firms.assert_output("node check --strict --config a.toml", 1, "bids/s (backend ");
    firms.assert_output("node proposals --config a.toml", 3, "no node answers");
    firms.assert_output("node --config e.toml", 2, "is not in committee.toml");

    let mut nodes = firms.start_nodes(&["a", "b", "c", "d"]);
    firms.assert_output("node --config a.toml", 2, "in use by another node");
    write_lanes_and_roster(&firms);
    for periods in ["--close +5m", "--close +1h --claim-period 1ms"] {
        let command = format!("exchange create --lanes lanes.csv {periods}");
        firms.assert_output(&command, 1, "shorter than the policy's min_period_ms");
    }
    let create_round = "exchange create --lanes lanes.csv --close +1h --step-count 16";
    let terms = firms.approve_proposal(create_round, &["a", "b", "c"]);
    assert_eq!(
        (&terms["motion"], &terms["lane_count"]),
        (&"open".into(), &1.into())
    );
    wait_until(|| {
        let checks = firms.poll_command("node check --config d.toml").1["checks"].to_string();
        (checks.contains("with usable key shares") && checks.contains("margin 1")).then_some(())
    });

    // A node survives the signal that reloads certificates, and its later exit code shows it.
    nodes[0].send_signal("HUP");
    wait_until(|| {
        firms
            .read_text("a.log")
            .contains("no certificate to reload")
            .then_some(())
    });
    firms.assemble_committee(
        &["a", "b", "c", "d"],
        "--threshold 4 --output outdated.toml",
    );
    for command in [
        "status",
        "round status",
        "round result --wait 1h",
        "carrier lanes x.csv",
        "carrier lanes --round 1 x.csv",
        create_round,
    ] {
        let command = format!("{command} --committee outdated.toml");
        firms.assert_output(&command, 1, "one is outdated");
    }

    let export = "node export --round 1 --archive 1.archive --config a.toml";
    firms.assert_output(export, 3, "has not ended");
    firms.approve_proposal("exchange cancel --round 1 --reason test", &["b", "c", "d"]);
    wait_until(|| {
        let report = firms.poll_command("status").1;
        report["nodes"]
            .as_array()?
            .iter()
            .all(|node| node["status"]["round"] == 2)
            .then_some(())
    });
    firms.run_json(export, 0);
    assert!(firms.get_path("a/data/round-1/exported").exists());
    assert_invalid_exports_fail(&firms);

    nodes[0].send_signal("TERM");
    assert_eq!(nodes[0].wait_for_exit(), Some(0));
    firms.run_json("status", 0);
    nodes.truncate(3);
    firms.run_json("status", 1);
    drop(nodes);
    assert_log_is_json_without_secrets(&firms);

    firms.assemble_committee(&["b", "c", "d", "e"], "--first-round 1");
    firms.assert_output("node check --config b.toml", 2, "first_round of at least 2");
    firms.assemble_committee(&["b", "c", "d", "e"], "--first-round 2");
    firms.assert_output(&show_expected, 1, "expected");
    let _nodes = firms.start_nodes(&["b", "c", "d", "e"]);
    assert_eq!(
        firms.approve_proposal(create_round, &["c", "d", "e"])["round"],
        2
    );
    firms.run_json(
        "node export --round 1 --archive b.archive --round-committee old.toml --config b.toml",
        0,
    );
}

#[test]
fn status_fails_if_every_node_answers_but_too_few_hear_each_other() {
    let mut workspace = Workspace::new();
    workspace.start_committee(|_, _| ());
    workspace.wait_for_json("status", |report| report["checks"][0]["severity"] == "ok");
    // Nodes 3 and 4 move to other peer ports, and dial only a port on which nothing listens.
    let [closed_address, third_address, fourth_address] = workspace.reserve_addresses();
    for (node, peer_listen) in [(3, third_address), (4, fourth_address)] {
        let name = format!("node-{node}.toml");
        let mut config = NodeConfig::load(&workspace.get_path(&name)).unwrap();
        config.peer_listen = peer_listen;
        config.peer_addresses = (1..=4)
            .map(|peer| (peer, closed_address.to_string()))
            .collect();
        workspace.write_file(&name, config.to_toml().unwrap());
        workspace.restart_node(node);
    }
    workspace.wait_for_json("status", |report| {
        let nodes = report["nodes"].as_array().unwrap();
        nodes.iter().all(|node| node["status"].is_object())
    });
    workspace.assert_output("status", 1, "of 4; 3 needed; margin -");
}

#[test]
fn node_runs_and_stops_while_standard_error_is_not_read() {
    let names = ["a", "b", "c", "d"];
    let firms = Firms::new(&names);
    firms.assemble_committee(&names, "--output committee.toml");
    let (_reader, writer) = std::io::pipe().unwrap();
    let start_node = |name| {
        let mut command = firms.create_command(&format!("node --config {name}.toml"));
        Process(command.stderr(writer.try_clone().unwrap()).spawn().unwrap())
    };
    let mut filler = writer.try_clone().unwrap();
    // This fills the pipe, and ends when the reader is dropped.
    std::thread::spawn(move || std::io::copy(&mut std::io::repeat(0), &mut filler));
    let mut nodes = names.map(start_node);
    wait_until(|| (firms.poll_command("status --strict").0 == Some(0)).then_some(()));
    nodes[0].send_signal("TERM");
    assert_eq!(nodes[0].wait_for_exit(), Some(0));
}

#[test]
fn hangup_during_the_start_does_not_end_the_node() {
    let names = ["a", "b", "c", "d"];
    let firms = Firms::new(&names);
    firms.assemble_committee(&names, "--output committee.toml");
    let path = firms.get_path("pipe.toml");
    assert!(
        Command::new("mkfifo")
            .arg(&path)
            .status()
            .unwrap()
            .success()
    );
    let node = firms.spawn_command("node --config pipe.toml", "a.log");
    // This returns once the node has opened its configuration.
    let mut config = File::options().write(true).open(&path).unwrap();
    node.send_signal("HUP");
    config
        .write_all(firms.read_text("a.toml").as_bytes())
        .unwrap();
    drop(config);
    firms.start_nodes(&names[1..]);
}

#[test]
fn busy_port_has_the_exit_code_that_the_unit_retries() {
    let firms = Firms::new(&["a", "b"]);
    firms.assemble_committee(&["a", "b"], "--first-round 1");
    let config = tally_node::NodeConfig::load(&firms.get_path("a.toml")).unwrap();
    let _listener = std::net::TcpListener::bind(config.api_listen).unwrap();
    firms.assert_output("node --config a.toml", 3, "cannot listen on");
}

#[test]
fn identity_is_never_replaced_or_quoted() {
    let firms = Firms::new(&["a", "b"]);
    let identity = firms.read_text("a/keys/identity");
    let options =
        "--key-directory a/keys --name a --api-url http://127.0.0.1:1 --peer-address 127.0.0.1";
    firms.assert_output(
        &format!("identity export {options} --output x"),
        2,
        "expected HOST:PORT",
    );
    firms.assert_output(
        &format!("identity create {options}:2 --output x"),
        2,
        "exists",
    );
    firms.assert_output(
        &format!("identity export {options}:2 --output a/keys/identity"),
        2,
        "is the identity file",
    );
    assert_eq!(firms.read_text("a/keys/identity"), identity);

    let assemble = format!(
        "committee assemble --exchange-key {} b.member",
        firms.exchange_key
    );
    assert!(
        !firms
            .run_json(&format!("{assemble} a/keys/identity"), 2)
            .to_string()
            .contains(&identity[20..60])
    );
    firms.assert_output(&format!("{assemble} b.member"), 2, "appears twice");
    firms.assert_output(
        &format!("{assemble} a.member --threshold 1"),
        2,
        "threshold is 1",
    );
    let fingerprint =
        firms.assemble_committee(&["a", "b"], "--first-round 1")["fingerprint"].clone();
    firms.run_json(&format!("identity export {options}:2 --output a.member"), 0);
    assert_eq!(
        firms.assemble_committee(&["a", "b"], "--first-round 1")["fingerprint"],
        fingerprint
    );
}

#[test]
fn node_exits_with_the_cause_when_a_write_fails() {
    let firms = Firms::new(&["a", "b"]);
    firms.assemble_committee(&["a", "b"], "--first-round 1");
    let _peer = firms.spawn_command("node --config b.toml", "b.log");
    // With SIGXFSZ ignored, a write past the file size limit fails as it does on a full disk.
    let script = "trap '' XFSZ; ulimit -f 8; exec \"$0\" node --config a.toml 2> a.log";
    let command = Command::new("sh")
        .current_dir(firms.get_path(""))
        .args(["-c", script, TALLY])
        .env("TALLY_LOG", "off")
        .spawn();
    assert_eq!(Process(command.unwrap()).wait_for_exit(), Some(1));
    let log = firms.read_text("a.log");
    assert!(
        log.contains("the node has stopped: cannot write a/") && log.contains("File too large"),
        "{log}"
    );
}

#[test]
fn start_on_a_full_disk_has_an_exit_code_that_the_unit_retries() {
    let firms = Firms::new(&["a", "b"]);
    firms.assemble_committee(&["a", "b"], "--first-round 1");
    let script = "trap '' XFSZ; ulimit -f 0; exec \"$0\" node --config a.toml";
    let mut command = Command::new("sh");
    let output = command
        .current_dir(firms.get_path(""))
        .args(["-c", script, TALLY])
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("File too large"));
    assert_eq!(output.status.code(), Some(1));
}
