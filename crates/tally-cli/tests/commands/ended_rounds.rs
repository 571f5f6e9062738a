//! What every node must still answer about an ended round after files and disks are lost.

#![allow(clippy::unwrap_used, reason = "helper functions of tests")]

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};

use crate::awards::submit_bids;
use crate::carrier::list_field;
use crate::operators::wait_until;
use crate::succession::run_first_round;
use crate::workspace::Workspace;

const NODES: [usize; 4] = [1, 2, 3, 4];

impl Workspace {
    /// Returns the status and the body of the reply of `node` alone. An empty `body` makes it a GET.
    pub fn send_api_request(&self, node: usize, path: &str, body: &str) -> (u16, Vec<u8>) {
        let mut stream = TcpStream::connect(self.load_config(node).api_listen).unwrap();
        let (method, length) = (if body.is_empty() { "GET" } else { "POST" }, body.len());
        let head = format!("Host: node\r\nConnection: close\r\nContent-Length: {length}");
        // The reply to this version is not chunked.
        let (request, mut reply) = (
            format!("{method} {path} HTTP/1.0\r\n{head}\r\n\r\n{body}"),
            Vec::new(),
        );
        stream.write_all(request.as_bytes()).unwrap();
        stream.read_to_end(&mut reply).unwrap();
        let head_length = reply.windows(4).position(|bytes| bytes == b"\r\n\r\n");
        let status = str::from_utf8(&reply[9..12]).unwrap().parse().unwrap();
        (status, reply.split_off(head_length.unwrap() + 4))
    }

    /// Returns the verdicts of `node` on the bids `ids`.
    fn query_verdicts(&self, node: usize, round: u64, ids: &Value) -> Value {
        let query = json!({ "kind": "bid", "ids": ids }).to_string();
        let (_, body) =
            self.send_api_request(node, &format!("/v1/rounds/{round}/outcomes"), &query);
        let reply: Value = serde_json::from_slice(&body).unwrap();
        let items = reply["items"].as_array().into_iter().flatten();
        items
            .map(|item| {
                item[if item["reason"].is_null() {
                    "status"
                } else {
                    "reason"
                }]
                .clone()
            })
            .collect()
    }

    pub fn get_node_status(&self, node: usize) -> Value {
        serde_json::from_slice(&self.send_api_request(node, "/v1/status", "").1).unwrap()
    }

    fn end_retention_period(&mut self) {
        for node in NODES {
            let mut config = self.load_config(node);
            config.retention.period_days = 0;
            self.write_file(&format!("node-{node}.toml"), config.to_toml().unwrap());
        }
        self.restart_nodes(&NODES);
    }

    /// Has every node export `round`, and waits until retention has deleted its archive.
    pub fn delete_archives(&mut self, round: u64) {
        NODES.iter().for_each(|node| self.wait_for_readiness(*node));
        let line = format!("node export --round {round} --archive {round}.archive");
        self.run_as_operators(&line, &NODES, 0);
        self.end_retention_period();
        for node in NODES {
            let path = self.get_path(&format!("data-{node}/round-{round}/batches-0"));
            wait_until(|| (!path.exists()).then_some(()));
        }
    }

    /// Deletes files of round 1 while all nodes are stopped, and starts them.
    fn delete_everywhere(&mut self, names: &[&str]) {
        NODES.into_iter().for_each(|node| self.stop_node(node));
        for (node, name) in NODES
            .iter()
            .flat_map(|node| names.iter().map(move |name| (node, name)))
        {
            let _ = fs::remove_file(self.get_path(&format!("data-{node}/round-1/{name}")));
        }
        self.restart_nodes(&NODES);
    }
}

#[test]
fn receipts_are_rebuilt_after_every_node_has_lost_them() {
    let mut workspace = run_first_round();
    let lanes = workspace.run_json("carrier status --round 1 --directory A", 0)["lanes"].take();
    let ids = list_field(&lanes, "id");
    let ids = json!([ids[0], ids[1], "0".repeat(64)]);
    let expected = json!(["accepted", "accepted", "late"]);
    let caches = [
        "outcomes",
        "certificates",
        "block-count",
        "commit-index",
        "batch-index-0",
    ];
    for names in [&caches[..1], &caches[1..2], &caches] {
        workspace.delete_everywhere(names);
        for node in NODES {
            wait_until(|| (workspace.query_verdicts(node, 1, &ids) == expected).then_some(()));
        }
    }
    workspace.delete_everywhere(&["outcomes", "commits"]);
    assert_eq!(workspace.get_node_status(1)["missing_archives"], json!([1]));
}

#[test]
fn old_rounds_survive_the_replacement_of_every_data_disk() {
    let mut workspace = run_first_round();
    for round in [2, 3] {
        workspace.run_command(&format!("exchange cancel --round {round} --reason test"), 0);
        workspace.wait_for_round_everywhere(round + 1);
    }
    workspace.end_retention_period();
    let assert_documents_are_served = |workspace: &Workspace| {
        for node in NODES {
            for path in [
                "1",
                "1/result",
                "1/declarations/totals",
                "1/ending",
                "2/ending",
            ] {
                let (status, _) =
                    workspace.send_api_request(node, &format!("/v1/rounds/{path}"), "");
                assert_eq!(status, 200, "node {node}, {path}");
            }
            let verdicts = workspace.query_verdicts(node, 2, &json!(["0".repeat(64)]));
            assert_eq!(verdicts, json!(["round_cancelled"]));
            let ended_rounds = &workspace.get_node_status(node)["ended_rounds"];
            assert_eq!(
                list_field(ended_rounds, "is_cancelled"),
                json!([false, true, true])
            );
        }
    };
    workspace.replace_data_disks(NODES);
    for round in 1..=3 {
        workspace.run_as_operators(
            &format!("node export --round {round} --archive {round}.archive"),
            &NODES,
            0,
        );
    }
    assert_documents_are_served(&workspace);

    workspace.restart_nodes(&NODES);
    let has_batches = |workspace: &Workspace| {
        let mut paths = NODES.iter().flat_map(|node| {
            (1..=3).map(move |round| format!("data-{node}/round-{round}/batches-0"))
        });
        paths.any(|path| workspace.get_path(&path).exists())
    };
    wait_until(|| (!has_batches(&workspace)).then_some(()));
    workspace.replace_data_disks(NODES);
    workspace.delete_everywhere(&[]);
    assert_documents_are_served(&workspace);
    assert!(!has_batches(&workspace));
    assert_eq!(workspace.get_node_status(1)["missing_archives"], json!([]));
    workspace.run_command("exchange award --round 1", 0);
    workspace.assert_awards_are_served("");
}

#[test]
fn replaced_disk_calls_a_bid_late_although_only_one_peer_keeps_the_round() {
    let mut workspace = run_first_round();
    for node in [3, 4] {
        let mut config = workspace.load_config(node);
        config.retention.period_days = 0;
        workspace.write_file(&format!("node-{node}.toml"), config.to_toml().unwrap());
        workspace.wait_for_readiness(node);
    }
    workspace.run_as_operators("node export --round 1 --archive 1.archive", &[3, 4], 0);
    workspace.restart_nodes(&[3, 4]);
    for node in [3, 4] {
        let path = workspace.get_path(&format!("data-{node}/round-1/batches-0"));
        wait_until(|| (!path.exists()).then_some(()));
    }
    for node in [1, 2] {
        workspace.replace_data_disks([node]);
        let verdicts = workspace.query_verdicts(node, 1, &json!(["0".repeat(64)]));
        assert_eq!(verdicts, json!(["late"]));
    }
}

#[test]
fn expired_round_is_not_missing_for_a_successor_with_one_remaining_firm() {
    let mut workspace = Workspace::new();
    workspace.start_committee(|_, config| config.retention.period_days = 0);
    workspace.run_command("exchange cancel --round 1 --reason test", 0);
    workspace.wait_for_round_everywhere(2);
    workspace.wait_for_readiness(1);
    workspace.run_as_operators("node export --round 1 --archive 1.archive", &[1], 0);
    wait_until(|| (!workspace.get_path("data-1/round-1/batches-0").exists()).then_some(()));
    NODES.into_iter().for_each(|node| workspace.stop_node(node));
    (5..=7).for_each(|node| workspace.create_firm(node, |_, _| ()));
    workspace.assemble_firms(
        &[1, 5, 6, 7],
        "exchange.key",
        "--first-round 2 --previous committee.toml",
    );
    workspace.restart_node(1);
    (5..=7).for_each(|_| workspace.start_next_node());
    for node in 5..=7 {
        workspace.wait_for_readiness(node);
        wait_until(|| {
            (workspace.get_node_status(node)["missing_archives"] == json!([])).then_some(())
        });
    }
}

/// Only a member of the round's committee can sign a refusal.
#[test]
#[should_panic(expected = "known issue: a new firm has no verdict")]
fn known_issue_new_firm_refuses_a_late_bid_of_an_earlier_round() {
    let mut workspace = run_first_round();
    NODES.into_iter().for_each(|node| workspace.stop_node(node));
    workspace.create_firm(5, |_, _| ());
    workspace.assemble_firms(
        &[1, 2, 3, 5],
        "exchange.key",
        "--first-round 2 --previous committee.toml",
    );
    (1..=3).for_each(|node| workspace.restart_node(node));
    workspace.start_next_node();
    workspace.wait_for_readiness(5);
    let ids = json!(["ab".repeat(32)]);
    wait_until(|| (workspace.query_verdicts(1, 1, &ids) == json!(["late"])).then_some(()));
    assert_eq!(
        workspace.query_verdicts(5, 1, &ids),
        json!(["late"]),
        "known issue: a new firm has no verdict"
    );
}

#[test]
fn download_never_replaces_an_export_that_has_more() {
    let workspace = run_first_round();
    workspace.run_as_operators("node export --round 1 --archive round-1.archive", &[1], 0);
    let exported = fs::read(workspace.get_path("round-1.archive")).unwrap();
    let full = "round archive --round 1 --full --output round-1.archive";
    for line in ["round archive --round 1", &format!("{full} --no-audit")] {
        workspace.assert_output(line, 2, "round-1.archive is a full archive");
        assert!(fs::read(workspace.get_path("round-1.archive")).unwrap() == exported);
    }
    workspace.run_command(full, 0);
}

#[test]
fn node_that_missed_the_last_refusal_does_not_call_it_late() {
    let mut workspace = submit_bids(&[("ONE".into(), 1, [1100, 1200, 1300, 1400, 1500])], "");
    workspace.run_command("carrier restore A/secret.key --directory A2", 0);
    workspace.run_command("carrier prepare B.csv --directory A2", 0);
    for carrier in ["A", "B", "C", "D", "E"] {
        let ids = list_field(
            &workspace.run_json(&format!("carrier status --directory {carrier}"), 0)["lanes"],
            "id",
        );
        wait_until(|| (workspace.query_verdicts(1, 1, &ids) == json!(["accepted"])).then_some(()));
    }
    workspace.stop_node(1);
    let lanes = workspace.run_json("carrier submit --directory A2", 1)["lanes"].take();
    assert!(lanes[0]["receipt"].is_string(), "{lanes}");
    workspace.wait_for_status(|status| status["round"] == 2);
    workspace.restart_node(1);
    workspace.wait_for_round_everywhere(2);
    workspace.wait_for_readiness(1);
    assert_eq!(
        workspace.query_verdicts(1, 1, &list_field(&lanes, "id")),
        json!(["duplicate"])
    );
}

#[test]
fn damage_that_a_read_finds_is_repaired_from_peers() {
    let mut workspace = run_first_round();
    workspace.run_command("exchange award --round 1", 0);
    let ids = list_field(
        &workspace.run_json("carrier status --round 1 --directory A", 0)["lanes"],
        "id",
    );
    let directory = workspace.get_path("data-1/round-1");
    let read_answers = |workspace: &Workspace| {
        let download = |name| workspace.send_api_request(1, &format!("/v1/rounds/1/{name}"), "");
        let standings = fs::read(directory.join("standings")).unwrap();
        (
            download("result").0,
            download("awards"),
            workspace.query_verdicts(1, 1, &ids),
            standings,
        )
    };
    wait_until(|| directory.join("lane-openings").exists().then_some(()));
    let expected = read_answers(&workspace);
    for name in [
        "archive-plan",
        "outcomes",
        "certificates",
        "lane-openings",
        "standings",
    ] {
        workspace.restart_nodes(&[1]);
        let mut bytes = fs::read(directory.join(name)).unwrap();
        bytes.iter_mut().step_by(50).for_each(|byte| *byte ^= 1);
        fs::write(directory.join(name), bytes).unwrap();
        if name == "standings" {
            // No request of this test reads that file, so the check after a start must find it.
            workspace.restart_nodes(&[1]);
        }
        wait_until(|| (read_answers(&workspace) == expected).then_some(()));
    }
}

/// The audit verifies every bid again, which takes minutes in a full round.
#[test]
fn node_that_missed_only_the_claims_restores_the_archive_without_an_audit() {
    let mut workspace = submit_bids(&[("ONE".into(), 1, [1100, 1200, 1300, 1400, 1500])], "");
    // A node first serves a plaintext check, and stores its shares once it has verified them.
    let wait_for_archive = |workspace: &Workspace| {
        wait_until(|| {
            let (status, archive) = workspace.send_api_request(1, "/v1/rounds/1/archive", "");
            workspace.write_file("archive", archive);
            (status == 200 && workspace.run_json("audit archive", 0)["has_lane_shares"] == true)
                .then_some(())
        })
    };
    wait_for_archive(&workspace);
    workspace.stop_node(1);
    for node in 2..=4 {
        wait_until(|| (workspace.get_node_status(node)["round"] == 2).then_some(()));
        // It reports its archive once it has inspected that.
        workspace.wait_for_readiness(node);
    }
    let log = fs::File::create(workspace.get_path("node-1.log")).unwrap();
    let mut command = workspace.create_command("node --config node-1.toml --log info");
    workspace.nodes[0] = command.stderr(log).spawn().unwrap();
    workspace.wait_for_round_everywhere(2);
    wait_for_archive(&workspace);
    workspace.wait_for_readiness(1);
    assert!(
        !workspace
            .read_text("node-1.log")
            .contains("auditing a peer's archive"),
        "the node audits the bids that it has verified"
    );
}
