//! A temporary working directory, in which commands and node processes run.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use serde_json::Value;
use tally_node::NodeConfig;
use tally_testnet::local::{ReservedPort, reserve_ports};
use tempfile::TempDir;

/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(300);

pub struct Workspace {
    directory: TempDir,
    pub nodes: Vec<Child>,
    /// The peer, API and admin ports of each possible node.
    pub ports: Vec<[ReservedPort; 3]>,
}

impl Workspace {
    pub fn new() -> Self {
        Self {
            directory: tempfile::tempdir().expect("a temporary directory"),
            nodes: Vec::new(),
            ports: Vec::new(),
        }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), content).expect(name);
    }

    pub fn read_text(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).expect(name)
    }

    /// Checks that only the owner can read the file `name`.
    #[track_caller]
    pub fn assert_private(&self, name: &str) {
        let _metadata = self.get_path(name).metadata().expect(name);
        #[cfg(unix)]
        assert_eq!(
            std::os::unix::fs::MetadataExt::mode(&_metadata) & 0o777,
            0o600,
            "{name}"
        );
    }

    /// `line` is split at spaces. A stall of the machine near a close is an outage, so a new round
    /// gets an outage hold that expires after 5 s, unless `line` has another.
    pub fn create_command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_tally"));
        for (name, _) in
            std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"TALLY_"))
        {
            command.env_remove(name);
        }
        command
            .current_dir(&self.directory)
            .env("TZ", "UTC")
            .stdin(Stdio::null())
            .args(line.split(' '));
        if line.contains("exchange create")
            && !line.contains("--outage-hold")
            && !line.contains("--dry-run")
        {
            command.args(["--outage-hold", "5s"]);
        }
        command
    }

    /// Returns standard output, then standard error, after checking the exit code.
    #[track_caller]
    pub fn run_command(&self, line: &str, expected_code: i32) -> [String; 2] {
        let output = self
            .create_command(line)
            .output()
            .expect("the binary starts");
        let streams =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).expect("UTF-8"));
        assert_eq!(
            output.status.code(),
            Some(expected_code),
            "tally {line}\n{}",
            streams.concat()
        );
        streams
    }

    #[track_caller]
    pub fn run_json(&self, line: &str, expected_code: i32) -> Value {
        let [text, _] = self.run_command(&format!("--json {line}"), expected_code);
        serde_json::from_str(&text).expect("standard output is one JSON document")
    }

    #[track_caller]
    pub fn assert_output(&self, line: &str, expected_code: i32, expected_text: &str) {
        let text = self.run_command(line, expected_code).concat();
        assert!(
            text.contains(expected_text),
            "tally {line}\n{text}\ndoes not contain {expected_text:?}"
        );
    }

    /// Makes the directory `id` with a key and an enrolment request, and enrols it.
    pub fn enrol_carrier(&self, id: &str) {
        self.run_command(&format!("carrier init {id} --directory {id}"), 0);
        self.run_command(&format!("exchange roster enrol {id}/enrolment.toml"), 0);
    }

    /// Returns a node's peer, API and admin addresses, which stay reserved for this workspace.
    pub fn reserve_addresses(&mut self) -> [SocketAddr; 3] {
        let ports = [(); 3].map(|()| reserve_ports(1).expect("a free port").remove(0));
        let addresses = ports.each_ref().map(|port| port.address);
        self.ports.push(ports);
        addresses
    }

    /// Writes the configuration `node-i.toml`, the keys and the public part `firm-i.toml` of node `i`.
    pub fn create_firm(&mut self, node: usize, configure: impl Fn(usize, &mut NodeConfig)) {
        let [peer, api, admin] = self.reserve_addresses();
        let mut config = NodeConfig::new("committee.toml".into(), peer, api);
        config.policy.min_period_ms = 0;
        config.key_directory = format!("keys-{node}").into();
        config.data_directory = format!("data-{node}").into();
        (config.admin_listen, config.worker_count) = (Some(admin), Some(1));
        configure(node, &mut config);
        self.write_file(
            &format!("node-{node}.toml"),
            config.to_toml().expect("a valid configuration"),
        );
        let identity =
            format!("--key-directory keys-{node} --name firm-{node} --output firm-{node}.toml");
        self.run_command(
            &format!("identity create {identity} --peer-address {peer} --api-url http://{api}"),
            0,
        );
    }

    /// Starts a 3-of-4 committee on loopback. Node `i` has the configuration `node-i.toml`.
    pub fn start_committee(&mut self, configure: impl Fn(usize, &mut NodeConfig)) {
        for node in 1..=4 {
            self.create_firm(node, &configure);
        }
        let key = self.run_json("exchange key new", 0)["public_key"].take();
        let members = "firm-1.toml firm-2.toml firm-3.toml firm-4.toml";
        self.run_command(
            &format!(
                "committee assemble {members} --exchange-key {}",
                key.as_str().expect("a key")
            ),
            0,
        );
        (1..=4).for_each(|_| self.start_next_node());
        self.wait_for_status(|status| status["live_node_count"] == 4);
    }

    fn spawn_node(&self, node: usize) -> Child {
        let mut command =
            self.create_command(&format!("node --config node-{node}.toml --log error"));
        command.spawn().expect("the binary starts")
    }

    /// Starts the node with the lowest number that has not run yet.
    pub fn start_next_node(&mut self) {
        self.nodes.push(self.spawn_node(self.nodes.len() + 1));
    }

    pub fn restart_node(&mut self, node: usize) {
        self.stop_node(node);
        self.nodes[node - 1] = self.spawn_node(node);
    }

    pub fn stop_node(&mut self, node: usize) {
        let process = &mut self.nodes[node - 1];
        let _ = process.kill().and_then(|()| process.wait());
    }

    /// Extends a round that closes in 40 s for as long as `run_steps` takes, and returns its value.
    pub fn keep_round_open<T>(&self, run_steps: impl FnOnce() -> T) -> T {
        std::thread::scope(|scope| {
            let (_sender, receiver) = channel::<()>();
            scope.spawn(move || {
                while receiver.recv_timeout(Duration::from_secs(5))
                    == Err(RecvTimeoutError::Timeout)
                {
                    // It fails if the close is later, or while a test blocks the requests.
                    _ = self
                        .create_command("exchange extend --close +40s --timeout 10s")
                        .output();
                }
            });
            run_steps()
        })
    }

    /// Returns the first output of `tally round status` that satisfies `predicate`.
    #[track_caller]
    pub fn wait_for_status(&self, predicate: impl Fn(&Value) -> bool) -> Value {
        self.wait_for_json("round status", predicate)
    }

    /// Repeats the command `line` until its output satisfies `predicate`, and returns that output.
    #[track_caller]
    pub fn wait_for_json(&self, line: &str, predicate: impl Fn(&Value) -> bool) -> Value {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let output = self
                .create_command(&format!("--json {line}"))
                .output()
                .expect("the binary starts");
            let status = serde_json::from_slice(&output.stdout).expect("one JSON document");
            if predicate(&status) {
                return status;
            }
            assert!(Instant::now() < deadline, "the status is still {status:#}");
            std::thread::sleep(Duration::from_millis(100));
        }
    }
}

impl Drop for Workspace {
    fn drop(&mut self) {
        (1..=self.nodes.len()).for_each(|node| self.stop_node(node));
    }
}
